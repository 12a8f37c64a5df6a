package backup

import (
	"context"
	"slices"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/storage"
)

// patchSizeRatio is the least factor between the sizes of two consecutive patch files of a part. So the number of
// files, and how often a record is written again, grow with the logarithm of the number of backups.
const patchSizeRatio = 2

func hasPatches(part *zephyrv1.BackupPart) bool { return len(part.Patches) > 0 }

// CountPatchRecords returns the number of records in the patch files of part.
func CountPatchRecords(part *zephyrv1.BackupPart) (recordCount uint64) {
	for _, file := range part.Patches {
		recordCount += file.RecordCount
	}
	return recordCount
}

// CanPatch reports whether ReadPatch may follow Prepare.
func (e *Export) CanPatch() bool {
	return e.Request.AcceptsPatches && e.Request.Previous.GetBase() != nil && e.isPreviousIntact()
}

// ReadPatch is like Read, but adds a patch file to the previous part. since is nil, or a mark at which the engine of view
// had the part's span in the previous part's state or an earlier one. It returns false if the span needs a scan instead.
func (e *Export) ReadPatch(view storage.View, state *wire.RangeState, since *storage.ChangeMark) (isRead bool, err error) {
	if e.part = e.newPart(state); !e.continuesPrevious() {
		return false, nil
	}
	if e.reusePrevious(); e.isUnchanged(e.part) || since == nil {
		return e.isUnchanged(e.part), nil
	}
	maxBytes := min(int(e.part.Base.Size)/maxDeltaDivisor, e.PartBytes)
	for _, file := range e.part.Patches {
		maxBytes -= int(file.Size)
	}
	changes, recordCount, decodedBytes := newPageWriter(e.Buffer), uint64(0), 0
	isTooLarge := func() bool {
		return recordCount > 0 && (len(changes.content) > maxBytes || decodedBytes > maxDecodedRatio*e.PartBytes ||
			CountPatchRecords(e.part)+recordCount > e.part.Base.FingerprintCount/maxDeltaDivisor)
	}
	for _, keyspace := range keys.Keyspaces {
		span := GetEngineSpan(e.part, keyspace)
		if span.IsEmpty() {
			continue
		}
		iterator := view.NewChangeIterator(span, *since, storage.IteratorOptions{IsPaced: e.IsPaced})
		if iterator == nil {
			return false, nil
		}
		for key, value := iterator.Seek(span.Start); key != nil && !isTooLarge(); key, value = iterator.Next() {
			changes.addRecord(key, value)
			recordCount, decodedBytes = recordCount+1, decodedBytes+len(key)+len(value)
		}
		if err := iterator.Close(); err != nil {
			return false, err
		}
	}
	if changes.finishPage(); recordCount > 0 {
		e.setContent(changes.content).RecordCount = recordCount
	}
	return !isTooLarge(), nil
}

// MergePatches follows a successful ReadPatch. It merges the new patch file with the previous ones that are not much
// larger. It returns false if one is unreadable, so that the span needs a scan.
func (e *Export) MergePatches(ctx context.Context) bool {
	if e.newFile == nil {
		return true
	}
	cursors, byteCount := []*pageCursor{{remaining: e.Buffer}}, e.newFile.Size
	for _, file := range slices.Backward(e.Request.Previous.Patches) {
		if file.Size >= patchSizeRatio*byteCount {
			break
		}
		content, err := readFile(ctx, e.Repository, getFileName(file), nil)
		if err != nil {
			return false
		}
		cursors, byteCount = slices.Insert(cursors, 0, &pageCursor{remaining: content}), byteCount+file.Size
	}
	if len(cursors) > 1 {
		merged, recordCount := newPageWriter(nil), uint64(0)
		err := mergeRecords(cursors, func(key, value []byte) error {
			merged.addRecord(key, value)
			recordCount++
			return nil
		})
		if err != nil {
			return false
		}
		merged.finishPage()
		e.setContent(merged.content).RecordCount = recordCount
	}
	e.part.Patches = append(e.part.Patches[:len(e.part.Patches)-len(cursors)+1], e.newFile)
	return true
}
