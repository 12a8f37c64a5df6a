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

// Reclaimer finds the garbage entries that writes must delete, because they refer to the same bytes. Ascending keys cost the least.
type Reclaimer struct {
	garbage recordCursor
	// revisions has the entries of garbage.key, without those that a write has taken.
	revisions map[keys.DataID][]uint64
}

// NewReclaimer returns a reclaimer for one goroutine.
func NewReclaimer(loader *Loader) *Reclaimer {
	return &Reclaimer{garbage: recordCursor{loader: loader, keyspace: keys.Garbage}}
}

// PrepareWrite makes write a part of run, which may be nil, and gives it the entries of the bytes that it refers to.
func (r *Reclaimer) PrepareWrite(ctx context.Context, write *wire.Write, run *wire.ImportRun) error {
	if write.Arguments == nil {
		write.Arguments = &wire.WriteArguments{}
	}
	write.Arguments.Import = &wire.ImportedWrite{Run: run}
	var id keys.DataID
	switch arguments := write.Arguments; {
	case write.IsDelete:
		return nil
	case arguments.WritesOnlyAttachments:
		id = keys.NewDataID(arguments.Attachments[0].Location) // No entry has the ID of an empty location.
	default:
		id = keys.GetDataID(arguments.GetModifiedUnixNanoseconds(), write.Body)
	}
	if !bytes.Equal(write.Key, r.garbage.key) {
		r.revisions = map[keys.DataID][]uint64{}
		err := r.garbage.visitKey(ctx, write.Key, func(_, garbageValue []byte) {
			value, _ := keys.DecodeGarbageValue(garbageValue)
			entryID := keys.GetDataID(keys.SplitValue(value))
			r.revisions[entryID] = append(r.revisions[entryID], keys.GetRevision(value))
		})
		if err != nil {
			return err
		}
	}
	write.Arguments.Import.ReclaimedRevisions = r.revisions[id]
	delete(r.revisions, id)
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
