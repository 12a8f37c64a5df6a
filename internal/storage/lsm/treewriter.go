package lsm

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/table"
)

// treeChange is one atomic and durable change of the tree.
type treeChange struct {
	// deletedSpans are cut from all runs, before the files are added.
	deletedSpans []storage.Span
	// deltaFiles become the newest run. baseFiles overlap nothing that remains.
	deltaFiles, baseFiles []*file
	// flushed, unless it is nil, is the oldest memtable, which the change replaces.
	flushed *memTable
}

// treeWriter commits the changes of the tree, one at a time.
type treeWriter struct {
	engine         *Engine
	salt           uint64
	nextFileNumber atomic.Uint64

	// mutex guards the fields below, and keeps the current tree from changing.
	mutex     sync.Mutex
	manifest  *manifest
	lastRunID runID
	// replacedSpans has what has been cut from the tree or added to its base since the running step of a
	// merge took its inputs. The step's result is outdated there. isMerging says whether there is one.
	replacedSpans []storage.Span
	isMerging     bool
}

func (w *treeWriter) allocateFileID() table.ID {
	return table.ID{Number: w.nextFileNumber.Add(1) - 1, Salt: w.salt}
}

func (w *treeWriter) getTree() tree { return w.engine.versions.current.Load().tree }

// commitChange leaves the files to the caller if it fails.
func (w *treeWriter) commitChange(change treeChange) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	t, replacedSpans := w.getTree(), slices.Clone(change.deletedSpans)
	for _, span := range change.deletedSpans {
		t = t.cutSpan(span, allRuns)
	}
	var delta, base []*extent
	for _, f := range change.baseFiles {
		base = append(base, newWholeExtent(f))
	}
	for _, f := range change.deltaFiles {
		if canSkipDelta(t, f, w.engine.limits) {
			base, replacedSpans = append(base, newWholeExtent(f)), append(replacedSpans, f.span)
		} else {
			delta = append(delta, newWholeExtent(f))
		}
	}
	w.lastRunID++
	if err := w.commitTree(t.addExtents(baseID, base...).addExtents(w.lastRunID, delta...), change.flushed, change.flushed == nil); err != nil {
		return err
	}
	if w.isMerging {
		for _, span := range replacedSpans {
			w.replacedSpans = append(w.replacedSpans, cloneSpan(span))
		}
	}
	return nil
}

// beginMergeStep returns the tree that the step reads. endMergeStep must follow.
func (w *treeWriter) beginMergeStep(pin *spanPin) tree {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isMerging = true
	return w.engine.versions.pinSpans(pin).tree
}

func (w *treeWriter) endMergeStep(pin *spanPin) {
	w.mutex.Lock()
	w.isMerging, w.replacedSpans = false, nil
	w.mutex.Unlock()
	w.engine.versions.unpinSpans(pin)
}

// commitMergeStep replaces span in runs by outputs. It returns the outputs that it has not used.
func (w *treeWriter) commitMergeStep(span storage.Span, runs runRange, outputs []*file) (unused []*file, err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	t := replaceMerged(w.getTree(), span, runs, outputs, w.replacedSpans)
	if err := w.commitTree(t, nil, false); err != nil {
		return outputs, err
	}
	return slices.DeleteFunc(slices.Clone(outputs), t.getRun(runs.oldest).hasFile), nil
}

// replaceMerged returns t with outputs in place of what runs have in span, except within replacedSpans.
func replaceMerged(t tree, span storage.Span, runs runRange, outputs []*file, replacedSpans []storage.Span) tree {
	var extents []*extent
	for _, f := range outputs {
		extents = append(extents, newWholeExtent(f))
	}
	valid, merged := newRun(0, newExtent(nil, span)), newRun(0, extents...)
	for _, replaced := range replacedSpans {
		valid, merged = valid.cutSpan(replaced), merged.cutSpan(replaced)
	}
	for _, part := range valid.extents {
		t = t.cutSpan(part.Span, runs)
	}
	return t.addExtents(runs.oldest, merged.extents...)
}

func (w *treeWriter) commitTree(next tree, flushed *memTable, hasNewKeys bool) error {
	e, previous := w.engine, w.getTree()
	if err := e.checkWritable(); err != nil {
		return err
	}
	if err := w.manifest.commit(previous, next, w.nextFileNumber.Load()); err != nil {
		if errors.Is(err, errUnknownOutcome) {
			e.endLifetime(err)
		}
		return e.damage.convertWriteError(err)
	}
	added, removed := next.listMissing(previous), previous.listMissing(next)
	e.commitMutex.Lock()
	memTables := e.versions.current.Load().memTables
	if flushed != nil {
		memTables = slices.Clone(memTables[:len(memTables)-1])
	}
	if hasNewKeys {
		e.emptySpans.forgetAll()
		e.prefixWatches.EndAll()
	}
	e.versions.publish(memTables, next, added, removed)
	e.commitMutex.Unlock()
	e.damage.refresh()
	return nil
}

// discardFiles deletes the files of a change that has failed with err, unless the manifest may have them.
func (e *Engine) discardFiles(files []*file, err error) {
	if !errors.Is(err, errUnknownOutcome) {
		e.removeFiles(files)
	}
}

func cloneSpan(span storage.Span) storage.Span {
	return storage.Span{Start: slices.Clone(span.Start), End: slices.Clone(span.End)}
}
