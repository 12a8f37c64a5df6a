package importer

import (
	"bytes"
	"context"
	"fmt"

	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/store/importhistory"
)

// checkKeysAreNew returns an error if another input may have had a key of job, which has not begun. No range has
// then recorded for job which versions clients have removed.
func checkKeysAreNew(ctx context.Context, job *WriteJob) error {
	for index, history := range job.progress.histories {
		if importhistory.IsRestored(history) {
			return newUnknownRemovalsError("%s is in a range that a restore has loaded", job.progress.rangeSpans[index].Start)
		}
	}
	imported := job.progress.listSpansOfOtherInputs()
	cursors := []*recordCursor{{loader: job.config.Loader, keyspace: keys.Objects}, {loader: job.config.Loader, keyspace: keys.History}}
	return job.sorted.visitSpan(storage.AllKeys, func(entry *record) error {
		if imported.Contains(entry.key) {
			return newUnknownRemovalsError("%s is in the key span of an earlier import or restore", entry.key)
		}
		// The `versions import` of earlier releases has recorded no span.
		key, hasRecord := bytes.Clone(entry.key), false
		for _, cursor := range cursors {
			if err := cursor.visitKey(ctx, key, func(_, _ []byte) { hasRecord = true }); err != nil {
				return err
			}
		}
		if hasRecord {
			return newUnknownRemovalsError("%s already has a version", key)
		}
		return nil
	})
}

// checkImportsAreRecorded returns an error if an earlier release may have imported a key of job. Once clients have emptied
// such a key, nothing shows that.
func checkImportsAreRecorded(job *WriteJob) error {
	for index, history := range job.progress.histories {
		if history.GetMayLackVersionImports() {
			return fmt.Errorf("%s is in a range that an earlier release has written, whose imports of versions have left no record, so this run has written nothing; "+
				"--confirm-first-import confirms that no earlier release has imported a version of this input", keys.Format(job.progress.rangeSpans[index].Start))
		}
	}
	return nil
}

// checkNoImportHasOvertaken follows the opening of job's span, from which on the ranges record the removals of clients.
// It returns an error if another input has opened a span with a key of job since checkKeysAreNew. A loaded span of job
// proves that an earlier run has passed this check, and a later round that the operator has waived it.
func checkNoImportHasOvertaken(ctx context.Context, job *WriteJob) error {
	if run := job.progress.run; run.Round > 0 || len(importhistory.ListSpans(run, job.progress.histories, importhistory.Loaded)) > 0 {
		return nil
	}
	current, err := readProgress(ctx, job.config.Loader, job.sorted)
	if err != nil {
		return err
	}
	imported := current.listSpansOfOtherInputs()
	return job.sorted.visitSpan(storage.AllKeys, func(entry *record) error {
		if imported.Contains(entry.key) {
			return newUnknownRemovalsError("%s is in the key span of a concurrent import or restore", entry.key)
		}
		return nil
	})
}

func (p progress) listSpansOfOtherInputs() importhistory.SpanSet {
	var spans []storage.Span
	for _, history := range p.histories {
		for _, record := range history.GetSpans() {
			if !bytes.Equal(record.Run.InputId, p.run.InputId) {
				spans = append(spans, storage.Span{Start: record.StartKey, End: record.EndKey})
			}
		}
	}
	return importhistory.NewSpanSet(spans)
}

// newUnknownRemovalsError takes a format with one verb for key.
func newUnknownRemovalsError(format string, key []byte) error {
	return fmt.Errorf("%s, and no range has recorded which versions of this input clients have removed, so this run has written nothing; "+
		"--recreate-deleted continues each key after its latest version", fmt.Sprintf(format, keys.Format(key)))
}
