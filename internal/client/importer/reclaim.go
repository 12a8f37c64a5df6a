package importer

import (
	"bytes"
	"context"
	"slices"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/store/writeop"
)

// maxReclaimedRevisions bounds the garbage entries that one write deletes.
const maxReclaimedRevisions = 1000

// Reclaimer finds the garbage entries that writes must delete, because they store those locations again. It reads the queue
// in pages from the key that it is asked for, so ascending keys cost the least.
type Reclaimer struct {
	loader *Loader
	// revisions has the entries of key by their locations, without those that a write has taken.
	key       []byte
	revisions map[string][]uint64
	// page has the records above those of key, and below page.ReadEnd. It is nil before the first read.
	page *wire.ImportTarget
}

// NewReclaimer returns a reclaimer for one goroutine.
func NewReclaimer(loader *Loader) *Reclaimer { return &Reclaimer{loader: loader} }

// PrepareWrite makes write a part of run, which may be nil, and gives it the entries with the location that it stores.
func (r *Reclaimer) PrepareWrite(ctx context.Context, write *wire.Write, run *wire.ImportRun) error {
	if write.Arguments == nil {
		write.Arguments = &wire.WriteArguments{}
	}
	write.Arguments.Import = &wire.ImportedWrite{Run: run}
	location := keys.GetLocation(write.Body)
	if write.Arguments.WritesOnlyAttachments {
		location = write.Arguments.Attachments[0].Location
	}
	if write.IsDelete || write.Arguments.WritesOnlyAttachments && len(location) == 0 {
		return nil
	}
	if !bytes.Equal(write.Key, r.key) {
		if err := r.readEntries(ctx, write.Key); err != nil {
			return err
		}
	}
	write.Arguments.Import.ReclaimedRevisions = r.revisions[string(location)]
	delete(r.revisions, string(location))
	return nil
}

func (r *Reclaimer) readEntries(ctx context.Context, key []byte) error {
	start := keys.Garbage.AppendKeyPrefix(nil, key)
	end := keys.GetPrefixEnd(start)
	if bytes.Compare(key, r.key) < 0 {
		r.page = nil
	}
	r.key, r.revisions = key, map[string][]uint64{}
	for bytes.Compare(start, end) < 0 {
		if bytes.Compare(start, r.page.GetReadEnd()) >= 0 {
			err := r.loader.retry(ctx, &start, func() (err error) {
				r.page, err = r.loader.prepareImport(ctx, &wire.PrepareImport{Key: start, ReadBounds: [][]byte{start, []byte(keys.Garbage.End)}}, r.page)
				return err
			})
			if err != nil {
				return err
			}
		}
		for garbageKey, garbageValue := range listRecords(r.page.ReadRecords) {
			if bytes.Compare(garbageKey, end) >= 0 {
				break
			}
			r.page.ReadRecords = r.page.ReadRecords[getRecordBytes(garbageKey, garbageValue):]
			if bytes.Compare(garbageKey, start) >= 0 {
				value, _ := keys.DecodeGarbageValue(garbageValue)
				location := string(keys.GetLocation(value))
				r.revisions[location] = append(r.revisions[location], keys.GetRevision(value))
			}
		}
		start = r.page.ReadEnd
	}
	return nil
}

// WriteReclaiming is Write for a result of [Reclaimer.PrepareWrite]. It first deletes the garbage entries that do not fit
// into write. Those are duplicates, so the location stays in the queue unless write succeeds.
func (w *Writer) WriteReclaiming(ctx context.Context, write *wire.Write) (*wire.WriteResult, error) {
	if imported := write.Arguments.Import; len(imported.ReclaimedRevisions) > maxReclaimedRevisions {
		for revisions := range slices.Chunk(imported.ReclaimedRevisions[maxReclaimedRevisions:], maxReclaimedRevisions) {
			ack := &wire.Write{Key: write.Key, Arguments: &wire.WriteArguments{Import: &wire.ImportedWrite{ReclaimedRevisions: revisions[1:]}}}
			writeop.EncodeGarbageAck(ack, &zephyrv1.ObjectVersion{Version: revisions[0]})
			if _, err := w.Write(ctx, ack); err != nil {
				return nil, err
			}
		}
		imported.ReclaimedRevisions = imported.ReclaimedRevisions[:maxReclaimedRevisions]
	}
	return w.Write(ctx, write)
}
