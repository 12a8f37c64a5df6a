package backupclient

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
	"github.com/zephyrline/zephyr/internal/backup/unproven"
	"github.com/zephyrline/zephyr/internal/client/adminclient"
	"github.com/zephyrline/zephyr/internal/client/importer"
)

const maxConcurrentUnprovenWrites = 128

// UnprovenOptions configures [ImportUnproven].
type UnprovenOptions struct {
	Metadata zephyrv1connect.MetadataServiceClient
	// Timeout limits each write, retries included.
	Timeout time.Duration
	// Progress also gets the name of each undecided key.
	Progress io.Writer
}

// UnprovenResult counts the keys of the input.
type UnprovenResult struct {
	WrittenCount int64 `json:"written_count"`
	// UnaffectedCount keys have no write whose condition holds.
	UnaffectedCount int64 `json:"unaffected_count"`
	// ChangedCount keys no longer have the backup's revision, because of a client or an earlier run.
	ChangedCount int64 `json:"changed_count"`
	// UndecidedCount keys are left as they are. See unproven.Line.FindLastEffective.
	UndecidedCount int64 `json:"undecided_count"`
}

// ImportUnproven checks all of input, and then makes one write per key, on the condition that the key is as
// the backup had it. So it can be repeated, and replaces nothing that a client has written since the restore.
// It enqueues no garbage, because an unproven write does not show that any bytes are unused.
func ImportUnproven(ctx context.Context, input io.ReadSeeker, options UnprovenOptions) (result UnprovenResult, _ error) {
	var effectiveCount int64
	err := unproven.VisitLines(input, func(line *unproven.Line) error {
		switch write, isDecided := findNeededWrite(line); {
		case !isDecided:
			result.UndecidedCount++
			fmt.Fprintf(options.Progress, "undecided: %q\n", line.Bucket+"/"+line.Key)
		case write == nil:
			result.UnaffectedCount++
		default:
			effectiveCount++
		}
		return ctx.Err()
	})
	if err != nil {
		return result, err
	}
	if _, err := input.Seek(0, io.SeekStart); err != nil {
		return result, err
	}
	var changedCount atomic.Int64
	err = importer.ReportProgress(options.Progress, "sent", effectiveCount, func(count *atomic.Int64) error {
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(maxConcurrentUnprovenWrites)
		err := unproven.VisitLines(input, func(line *unproven.Line) error {
			if write, isDecided := findNeededWrite(line); isDecided && write != nil {
				group.Go(func() error {
					defer count.Add(1)
					err := adminclient.CallWithRetries(ctx, options.Timeout, func(ctx context.Context) error { return sendWrite(ctx, options.Metadata, line, write) })
					if connect.CodeOf(err) == connect.CodeFailedPrecondition {
						changedCount.Add(1)
					} else if err != nil {
						return fmt.Errorf("write %q: %w", line.Bucket+"/"+line.Key, err)
					}
					return nil
				})
			}
			return ctx.Err()
		})
		return cmp.Or(group.Wait(), err)
	})
	result.ChangedCount, result.WrittenCount = changedCount.Load(), effectiveCount-changedCount.Load()
	return result, err
}

// findNeededWrite is unproven.Line.FindLastEffective, without the delete of a key that the backup lacks.
func findNeededWrite(line *unproven.Line) (_ *unproven.Write, isDecided bool) {
	write, isDecided := line.FindLastEffective()
	if write != nil && write.Operation == unproven.Delete && line.BackupVersion == 0 {
		write = nil
	}
	return write, isDecided
}

func sendWrite(ctx context.Context, metadata zephyrv1connect.MetadataServiceClient, line *unproven.Line, write *unproven.Write) (err error) {
	request := line.NewPutRequest(write)
	if write.Operation == unproven.Delete {
		_, err = metadata.Delete(ctx, connect.NewRequest(&zephyrv1.DeleteRequest{
			Bucket: line.Bucket, Key: line.Key, IfRevision: new(line.GetBackupRevision()),
			Versioning: request.Versioning, SourceVersion: request.SourceVersion, ModifiedAt: request.ModifiedAt,
		}))
		return err
	}
	if line.BackupVersion == 0 {
		request.IfAbsent = true
	} else {
		request.IfRevision = new(line.GetBackupRevision())
	}
	_, err = metadata.Put(ctx, connect.NewRequest(request))
	return err
}
