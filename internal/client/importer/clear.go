package importer

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/store/importhistory"
)

// clearingInputID is that of the only span of a range whose records are being deleted. No run takes it for its own progress.
const clearingInputID = "clearing"

// ClearRanges deletes all records and the loaded spans of the ranges of the user keys in span. They must be closed for run,
// have version 6, and have fenced all earlier runs. The next load ends their generation, and with it any delayed entry.
func (l *Loader) ClearRanges(ctx context.Context, span storage.Span, run *wire.ImportRun) error {
	run = run.CloneVT()
	run.InputId = []byte(clearingInputID)
	err := l.UpdateRanges(ctx, span.Start, span.End, &wire.Import{Run: run, Clears: true, MarkedSpan: importhistory.NewSpan(nil, importhistory.Loaded, span)})
	for index := 0; index < len(keys.Keyspaces) && err == nil; index++ {
		keyspace := keys.Keyspaces[index]
		err = l.deleteRecords(ctx, storage.Span{Start: keyspace.GetBound(span.Start), End: keyspace.GetBound(span.End)}, run)
	}
	if err != nil {
		return err
	}
	return l.UpdateRanges(ctx, span.Start, span.End, &wire.Import{Run: run, Clears: true})
}

// deleteRecords deletes the stored keys of span, which is in one keyspace.
func (l *Loader) deleteRecords(ctx context.Context, span storage.Span, run *wire.ImportRun) error {
	return l.retry(ctx, &span.Start, func() (err error) {
		for target := (*wire.ImportTarget)(nil); !span.IsEmpty(); span.Start = target.ReadEnd {
			if target, err = l.prepareImport(ctx, &wire.PrepareImport{Key: span.Start, ReadBounds: [][]byte{span.Start, span.End}}, target); err != nil {
				return err
			}
			load := &wire.Import{Run: run, Clears: true}
			for key := range listRecords(target.ReadRecords) {
				load.Records = appendDeletedRecord(load.Records, key)
			}
			if err = checkTarget(target, run); err == nil && len(load.Records) > 0 {
				_, err = l.sendImport(target, load)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

func appendDeletedRecord(records, key []byte) []byte {
	return protowire.AppendBytes(protowire.AppendBytes(records, key), keys.AppendValue(nil, 1, 0, nil))
}

// DeleteRecords deletes the stored keys recordKeys, which it reorders. Their ranges must be closed for run.
func (l *Loader) DeleteRecords(ctx context.Context, recordKeys [][]byte, run *wire.ImportRun) error {
	slices.SortFunc(recordKeys, bytes.Compare)
	for recordKeys = slices.CompactFunc(recordKeys, bytes.Equal); len(recordKeys) > 0; {
		err := l.VisitRanges(ctx, recordKeys[0], append(bytes.Clone(recordKeys[0]), 0), func(target *wire.ImportTarget) error {
			load, count := &wire.Import{Run: run, Clears: true}, 0
			for ; count < len(recordKeys) && len(load.Records) < maxEntryBytes && bytes.Compare(recordKeys[count], target.SpanEnd) < 0; count++ {
				load.Records = appendDeletedRecord(load.Records, recordKeys[count])
			}
			err := cmp.Or(RequireVersion6(target, "removing the garbage entries whose bytes a restored copy has"), checkTarget(target, run))
			if err == nil {
				_, err = l.sendImport(target, load)
			}
			if err == nil {
				recordKeys = recordKeys[count:]
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}
