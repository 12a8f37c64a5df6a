package backupclient

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/backup/unproven"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/client/importer"
	"github.com/zephyrline/zephyr/internal/store/importhistory"
	"github.com/zephyrline/zephyr/internal/store/writeop"
)

const maxConcurrentUnprovenWrites = 128

// UnprovenOptions configures [ImportUnproven].
type UnprovenOptions struct {
	Admin  zephyrv1connect.AdminServiceClient
	Loader *importer.Loader
	// RecreatesDeleted also creates the keys of UnknownCount.
	RecreatesDeleted bool
	// Progress also gets the name of each undecided, unrestored or unknown key. It must be safe for concurrent use.
	Progress io.Writer
}

// UnprovenResult counts the keys of the input.
type UnprovenResult struct {
	WrittenCount int64 `json:"written_count"`
	// UnaffectedCount keys have no write whose condition holds.
	UnaffectedCount int64 `json:"unaffected_count"`
	// ChangedCount keys are no longer as the backup had them, because of a client or an earlier run.
	ChangedCount int64 `json:"changed_count"`
	// UndecidedCount keys are left as they are. See unproven.Line.FindLastEffective.
	UndecidedCount int64 `json:"undecided_count"`
	// UnrestoredCount keys are in ranges that no restore has loaded. Those have the outcome of the writes already.
	UnrestoredCount int64 `json:"unrestored_count"`
	// UnknownCount keys were not created, because their ranges cannot tell whether a client has deleted them since the restore.
	UnknownCount int64 `json:"unknown_count"`
}

// ImportUnproven checks all of input, and then makes one write per restored key, on the condition that the key is as
// the backup had it. So it can be repeated, and undoes nothing that a client has written since the restore.
// It enqueues no garbage, because an unproven write does not show that any bytes are unused.
func ImportUnproven(ctx context.Context, input io.ReadSeeker, options UnprovenOptions) (result UnprovenResult, _ error) {
	// The loader would retry a wrong endpoint or cluster ID until its timeout.
	if _, err := options.Loader.ListCells(ctx, options.Admin); err != nil {
		return result, err
	}
	var effectiveCount int64
	restored := &restoredSpans{loader: options.Loader}
	err := unproven.VisitLines(input, func(line *unproven.Line) error {
		switch write, isDecided := findNeededWrite(line); {
		case !isDecided:
			result.UndecidedCount++
			fmt.Fprintf(options.Progress, "undecided: %q\n", line.Bucket+"/"+line.Key)
		case write == nil:
			result.UnaffectedCount++
		default:
			effectiveCount++
			return restored.readRange(ctx, keys.Encode(line.Bucket, line.Key))
		}
		return ctx.Err()
	})
	if err != nil {
		return result, err
	}
	if _, err := input.Seek(0, io.SeekStart); err != nil {
		return result, err
	}
	w := &unprovenWriter{UnprovenOptions: options, writer: importer.NewWriter(options.Loader), restored: restored.listSpans()}
	err = importer.ReportProgress(options.Progress, "sent", effectiveCount, func(count *atomic.Int64) error { return w.writeLines(ctx, input, count) })
	result.WrittenCount, result.ChangedCount, result.UnknownCount, result.UnrestoredCount = w.writtenCount.Load(), w.changedCount.Load(), w.unknownCount.Load(), w.unrestoredCount
	return result, err
}

type unprovenWriter struct {
	UnprovenOptions
	writer                                   *importer.Writer
	restored                                 importhistory.SpanSet
	writtenCount, changedCount, unknownCount atomic.Int64
	unrestoredCount                          int64
}

func (w *unprovenWriter) writeLines(ctx context.Context, input io.Reader, count *atomic.Int64) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentUnprovenWrites)
	reclaimer := importer.NewReclaimer(w.Loader)
	err := unproven.VisitLines(input, func(line *unproven.Line) error {
		needed, isDecided := findNeededWrite(line)
		if !isDecided || needed == nil {
			return nil
		}
		write, name := encodeUnprovenWrite(line, needed), line.Bucket+"/"+line.Key
		if !w.restored.Contains(write.Key) {
			w.unrestoredCount++
			fmt.Fprintf(w.Progress, "not restored: %q\n", name)
			return nil
		}
		var run *wire.ImportRun
		if write.IfAbsent { // A revision never returns, and absence does. A range that has dropped the span refuses any sequence.
			run = &wire.ImportRun{InputId: []byte(unprovenInputID), Sequence: math.MaxUint64}
		}
		if err := reclaimer.PrepareWrite(ctx, write, run); err != nil {
			return err
		}
		group.Go(func() error {
			defer count.Add(1)
			return w.sendWrite(ctx, name, write)
		})
		return context.Cause(ctx)
	})
	return cmp.Or(group.Wait(), err)
}

func (w *unprovenWriter) sendWrite(ctx context.Context, name string, write *wire.Write) error {
	result, err := w.writer.WriteReclaiming(ctx, write)
	switch isUnknown := importer.ConvertRefusal(result.GetImportRefusal()) != nil; {
	case err != nil:
		return fmt.Errorf("write %q: %w", name, err)
	case isUnknown && w.RecreatesDeleted:
		write.Arguments.Import.Run = nil
		return w.sendWrite(ctx, name, write)
	case isUnknown:
		w.unknownCount.Add(1)
		fmt.Fprintf(w.Progress, "possibly deleted: %q\n", name)
	case result.Code == wire.Code_CODE_UNSPECIFIED:
		w.writtenCount.Add(1)
	default:
		w.changedCount.Add(1)
	}
	return nil
}

// findNeededWrite is unproven.Line.FindLastEffective, without the delete of a key that the backup lacks.
func findNeededWrite(line *unproven.Line) (_ *unproven.Write, isDecided bool) {
	write, isDecided := line.FindLastEffective()
	if write != nil && write.Operation == unproven.Delete && line.BackupVersion == 0 {
		write = nil
	}
	return write, isDecided
}

// encodeUnprovenWrite returns write on the condition that its key is as the backup had it.
func encodeUnprovenWrite(line *unproven.Line, write *unproven.Write) *wire.Write {
	encoded, request := &wire.Write{Key: keys.Encode(line.Bucket, line.Key)}, line.NewPutRequest(write)
	if request.IfAbsent = line.BackupVersion == 0; !request.IfAbsent {
		request.IfRevision = new(line.GetBackupRevision())
	}
	if write.Operation == unproven.Delete {
		writeop.EncodeDelete(encoded, &zephyrv1.DeleteRequest{
			IfRevision: request.IfRevision, Versioning: request.Versioning, SourceVersion: request.SourceVersion, ModifiedAt: request.ModifiedAt,
		})
	} else {
		writeop.EncodePut(encoded, request)
	}
	return encoded
}
