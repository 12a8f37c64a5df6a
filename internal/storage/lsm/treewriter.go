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
	mutex        sync.Mutex
	manifest     *manifest
	lastRunID    runID
	runningSteps []*mergeStep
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
	recordChange := func() {
		e := w.engine
		if e.recordTreeChange(change, base); change.flushed == nil {
			e.emptySpans.forgetAll()
			e.prefixWatches.EndAll()
		}
	}
	if err := w.commitTree(t.addExtents(baseID, base...).addExtents(w.lastRunID, delta...), change.flushed, recordChange); err != nil {
		return err
	}
	for _, step := range w.runningSteps {
		step.addReplacedSpans(replacedSpans...)
	}
	return nil
}

// beginMergeStep pins the inputs of job. endMergeStep must follow.
func (w *treeWriter) beginMergeStep(job mergeJob) *mergeStep {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	step := &mergeStep{mergeJob: job, pin: spanPin{spans: []storage.Span{job.span}}}
	if step.inputs = w.engine.versions.pinSpans(&step.pin).tree.selectRuns(job.runs); len(step.inputs) > 0 {
		step.runs.newest = step.inputs[0].id // Runs that are flushed during the step are newer than its inputs.
	}
	w.runningSteps = append(w.runningSteps, step)
	return step
}

func (w *treeWriter) endMergeStep(step *mergeStep) {
	w.mutex.Lock()
	w.runningSteps = slices.DeleteFunc(w.runningSteps, func(other *mergeStep) bool { return other == step })
	w.mutex.Unlock()
	w.engine.versions.unpinSpans(&step.pin)
}

// commitMergeStep replaces the inputs of step by its outputs. It returns the outputs that it has not used.
func (w *treeWriter) commitMergeStep(step *mergeStep) (unused []*file, err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	t := replaceMerged(w.getTree(), step.span, step.runs, step.outputs, step.replacedSpans)
	if err := w.commitTree(t, nil, func() { w.engine.recordMerge(step) }); err != nil {
		return step.outputs, err
	}
	for _, other := range w.runningSteps {
		if other.isOutdatedBy(step.runs) {
			other.addReplacedSpans(step.span)
		}
	}
	return slices.DeleteFunc(slices.Clone(step.outputs), t.getRun(step.runs.oldest).hasFile), nil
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

// commitTree calls beforePublish under commitMutex, unless it fails.
func (w *treeWriter) commitTree(next tree, flushed *memTable, beforePublish func()) error {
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
	directory, added, removed := newFileDirectory(next), next.listMissing(previous), previous.listMissing(next)
	e.commitMutex.Lock()
	memTables := e.versions.current.Load().memTables
	if flushed != nil {
		memTables = slices.Clone(memTables[:len(memTables)-1])
	}
	beforePublish()
	e.versions.publish(memTables, next, directory, added, removed)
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
