package importer

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"
	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/types/known/timestamppb"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
	"github.com/zephyrline/zephyr/internal/client/adminclient"
)

const maxConcurrentHistories = 256

// VersionsConfig configures [RunVersions].
type VersionsConfig struct {
	Metadata zephyrv1connect.MetadataServiceClient
	// Timeout limits each call, retries included.
	Timeout time.Duration
	// TemporaryDirectory needs about the size of the input.
	TemporaryDirectory string
	// MaxRate, unless it is 0, is the most versions that are written per second.
	MaxRate int
	// AllowsUnorderedTimes accepts a line whose modified_at is later than that of the previous line of its key.
	AllowsUnorderedTimes bool
	// Progress also gets the name of each skipped key. It must be safe for concurrent use.
	Progress io.Writer
}

// VersionsResult counts the versions of the input, and its keys that a client has written.
type VersionsResult struct {
	VersionCount    int64 `json:"version_count"`
	WrittenCount    int64 `json:"written_count"`
	SkippedKeyCount int64 `json:"skipped_key_count"`
}

// RunVersions checks all of inputs, and then writes the versions of each key, oldest first. Unlike [Run] it makes
// ordinary calls, because a version's record is under a number that only its range can assign.
//
// It continues a key after its latest version, so it can be repeated. It skips a key whose latest version is not in the input.
func RunVersions(ctx context.Context, config VersionsConfig, inputs []Input) (result VersionsResult, _ error) {
	spool, err := os.CreateTemp(config.TemporaryDirectory, "zephyr-versions-")
	if err != nil {
		return result, err
	}
	defer spool.Close()
	if err := os.Remove(spool.Name()); err != nil {
		return result, err
	}
	writer := bufio.NewWriter(spool)
	result.VersionCount, err = spoolVersions(ctx, inputs, config.AllowsUnorderedTimes, writer)
	if err := cmp.Or(err, writer.Flush()); err != nil {
		return result, err
	}
	if _, err := spool.Seek(0, io.SeekStart); err != nil {
		return result, err
	}
	return WriteHistories(ctx, config, result.VersionCount, func(visit func(history []*zephyrv1.BatchOperation) error) error {
		return visitHistories(bufio.NewReader(spool), visit)
	})
}

// WriteHistories is the last step of [RunVersions]. source supplies versionCount writes: those of one key at a time, newest first.
func WriteHistories(
	ctx context.Context, config VersionsConfig, versionCount int64, source func(visit func(history []*zephyrv1.BatchOperation) error) error,
) (VersionsResult, error) {
	w := &historyWriter{VersionsConfig: config, limiter: rate.NewLimiter(cmp.Or(rate.Limit(config.MaxRate), rate.Inf), 1)}
	err := ReportProgress(config.Progress, "sent", versionCount, func(count *atomic.Int64) error {
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(maxConcurrentHistories)
		err := source(func(history []*zephyrv1.BatchOperation) error {
			group.Go(func() error {
				defer count.Add(int64(len(history)))
				return w.writeHistory(ctx, history)
			})
			return context.Cause(ctx)
		})
		return cmp.Or(group.Wait(), err)
	})
	return VersionsResult{VersionCount: versionCount, WrittenCount: w.writtenCount.Load(), SkippedKeyCount: w.skippedKeyCount.Load()}, err
}

// versionWrite is what the put of a version and the delete that adds a marker have in common.
type versionWrite interface {
	GetBucket() string
	GetKey() string
	GetSourceVersion() string
	GetModifiedAt() *timestamppb.Timestamp
}

func getVersionWrite(operation *zephyrv1.BatchOperation) versionWrite {
	if put := operation.GetPut(); put != nil {
		return put
	}
	return operation.GetDelete()
}

// visitHistories calls visit with the writes of each key in spool, newest first.
func visitHistories(spool *bufio.Reader, visit func(history []*zephyrv1.BatchOperation) error) error {
	for history := []*zephyrv1.BatchOperation(nil); ; {
		next := &zephyrv1.BatchOperation{}
		err := protodelim.UnmarshalFrom(spool, next)
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		if len(history) > 0 { // At the end, next has no key.
			if first, write := getVersionWrite(history[0]), getVersionWrite(next); first.GetKey() != write.GetKey() || first.GetBucket() != write.GetBucket() {
				if err := visit(history); err != nil {
					return err
				}
				history = nil
			}
		}
		if err != nil {
			return nil //nolint:nilerr // It is io.EOF.
		}
		history = append(history, next)
	}
}

type historyWriter struct {
	VersionsConfig
	limiter                       *rate.Limiter
	writtenCount, skippedKeyCount atomic.Int64
}

// writeHistory writes the versions of history that are newer than its key's latest.
func (w *historyWriter) writeHistory(ctx context.Context, history []*zephyrv1.BatchOperation) error {
	name, remainingCount := getVersionWrite(history[0]), len(history)
	var latest *zephyrv1.Object
	err := adminclient.CallWithRetries(ctx, w.Timeout, func(ctx context.Context) error {
		response, err := w.Metadata.GetVersion(ctx, connect.NewRequest(&zephyrv1.GetVersionRequest{Bucket: name.GetBucket(), Key: name.GetKey()}))
		if err == nil {
			latest = response.Msg.Object
		} else if connect.CodeOf(err) == connect.CodeNotFound {
			return nil
		}
		return err
	})
	if latest != nil {
		remainingCount, err = w.findLatestIndex(ctx, history, latest)
	}
	for index := remainingCount - 1; index >= 0 && err == nil; index-- {
		if latest, err = w.writeVersion(ctx, history[index], latest); err == nil {
			w.writtenCount.Add(1)
		}
	}
	if remainingCount < 0 || connect.CodeOf(err) == connect.CodeFailedPrecondition {
		w.skippedKeyCount.Add(1)
		fmt.Fprintf(w.Progress, "skipped: %q\n", name.GetBucket()+"/"+name.GetKey())
	} else if err != nil {
		return fmt.Errorf("import the versions of %q: %w", name.GetBucket()+"/"+name.GetKey(), err)
	}
	return nil
}

// findLatestIndex returns the index in history of the write that has created latest, or -1. Versions without a
// source_version can be equal in all fields, and then only the key's number of versions tells them apart.
func (w *historyWriter) findLatestIndex(ctx context.Context, history []*zephyrv1.BatchOperation, latest *zephyrv1.Object) (int, error) {
	matchesLatest := func(operation *zephyrv1.BatchOperation) bool {
		write := getVersionWrite(operation)
		return write.GetSourceVersion() == latest.SourceVersion && write.GetModifiedAt().AsTime().Equal(latest.ModifiedAt.AsTime()) &&
			(operation.GetDelete() != nil) == latest.IsDeleteMarker && bytes.Equal(operation.GetPut().GetLocation(), latest.Location)
	}
	index := slices.IndexFunc(history, matchesLatest)
	if index < 0 || !slices.ContainsFunc(history[index+1:], matchesLatest) {
		return index, nil
	}
	versionCount, err := w.countVersions(ctx, getVersionWrite(history[0]).GetBucket(), latest.Key)
	if err != nil {
		return 0, err
	}
	if index = len(history) - versionCount; index < 0 || index == len(history) || !matchesLatest(history[index]) {
		return -1, nil
	}
	return index, nil
}

// countVersions includes the delete markers of key.
func (w *historyWriter) countVersions(ctx context.Context, bucket, key string) (versionCount int, _ error) {
	for request := (&zephyrv1.ListVersionsRequest{Bucket: bucket, Prefix: key, SummaryOnly: true}); ; {
		var page *zephyrv1.ListVersionsResponse
		err := adminclient.CallWithRetries(ctx, w.Timeout, func(ctx context.Context) error {
			response, err := w.Metadata.ListVersions(ctx, connect.NewRequest(request))
			if err == nil {
				page = response.Msg
			}
			return err
		})
		if err != nil {
			return 0, err
		}
		for _, entry := range page.Versions {
			if entry.Object.GetKey() != key {
				return versionCount, nil
			}
			versionCount++
		}
		if request.PageToken = page.NextPageToken; request.PageToken == "" {
			return versionCount, nil
		}
	}
}

// writeVersion adds a version above latest, which may be nil. Its condition fails if a client has written the key in the
// meantime, except that a delete has none for a key without an object.
func (w *historyWriter) writeVersion(ctx context.Context, operation *zephyrv1.BatchOperation, latest *zephyrv1.Object) (added *zephyrv1.Object, err error) {
	if err := w.limiter.Wait(ctx); err != nil {
		return nil, err
	}
	var ifVersion *uint64
	if latest != nil && !latest.IsDeleteMarker {
		ifVersion = &latest.Version
	}
	requestID, firstSentAt := rand.Text(), timestamppb.Now()
	err = adminclient.CallWithRetries(ctx, w.Timeout, func(ctx context.Context) error {
		if put := operation.GetPut(); put != nil {
			put.RequestId, put.FirstSentAt, put.IfVersion, put.IfAbsent = requestID, firstSentAt, ifVersion, ifVersion == nil
			response, err := w.Metadata.Put(ctx, connect.NewRequest(put))
			if err == nil {
				added = response.Msg.Object
			}
			return err
		}
		deletion := operation.GetDelete()
		deletion.RequestId, deletion.FirstSentAt, deletion.IfVersion = requestID, firstSentAt, ifVersion
		response, err := w.Metadata.Delete(ctx, connect.NewRequest(deletion))
		if err == nil {
			added = response.Msg.DeleteMarker
		}
		return err
	})
	return added, err
}
