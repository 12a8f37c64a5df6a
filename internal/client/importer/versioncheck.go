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
	var importedSpans []storage.Span
	for index, history := range job.progress.histories {
		if importhistory.IsRestored(history) {
			return newUnknownRemovalsError("%s is in a range that a restore has loaded", job.progress.rangeSpans[index].Start)
		}
		for _, record := range history.GetSpans() {
			importedSpans = append(importedSpans, storage.Span{Start: record.StartKey, End: record.EndKey})
		}
	}
	imported := importhistory.NewSpanSet(importedSpans)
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

// newUnknownRemovalsError takes a format with one verb for key.
func newUnknownRemovalsError(format string, key []byte) error {
	return fmt.Errorf("%s, and no range has recorded which versions of this input clients have removed, so nothing was changed; "+
		"--recreate-deleted continues each key after its latest version", fmt.Sprintf(format, keys.Format(key)))
}
