package backupclient

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/backup"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/client/bulkjob"
	"github.com/zephyrline/zephyr/internal/client/importer"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/store/importhistory"
)

// This file finds the copies without a record, by comparing the cluster's locations with those of the backup.

// liveKeyspaces is the order in which a search reads the locations in use. History is read twice, because a write moves
// a version into it, and a DeleteVersion moves one out of it. An object can take over the location of an attachment.
var liveKeyspaces = []*keys.Keyspace{keys.Attachments, keys.History, keys.Objects, keys.History}

var errRangeIsRestoring = errors.New("a range has yet to load its records")

// searchAllBuckets returns a bucket other than the target with a location to restore, or "".
func (r *bucketRestorer) searchAllBuckets(ctx context.Context) (bucket string, _ error) {
	var spans []storage.Span
	err := r.Loader.VisitRanges(ctx, userStart, userEnd, func(target *wire.ImportTarget) error {
		if target.Range.RestoringCell != 0 || importhistory.IsRestoreUnfinished(target.ImportHistory, target.LastVersion) {
			return errRangeIsRestoring
		}
		spans = appendRangeSpan(spans, target)
		return nil
	})
	if err != nil {
		return "", err
	}
	return r.searchLiveLocations(ctx, spans)
}

// appendRangeSpan extends spans, which are adjacent and start at the first user key, to the end of the range of target.
func appendRangeSpan(spans []storage.Span, target *wire.ImportTarget) []storage.Span {
	start := userStart
	if len(spans) > 0 {
		start = spans[len(spans)-1].End
	}
	return append(spans, storage.Span{Start: start, End: target.SpanEnd})
}

// searchRestoredBuckets is searchAllBuckets for the buckets that a restore has loaded.
func (r *bucketRestorer) searchRestoredBuckets(ctx context.Context) (bucket string, _ error) {
	var spans []storage.Span
	err := r.Loader.VisitRanges(ctx, userStart, userEnd, func(target *wire.ImportTarget) error {
		for _, record := range target.ImportHistory.GetSpans() {
			if name, isRestored := bytes.CutPrefix(record.Run.InputId, []byte(restoredInputPrefix)); isRestored && string(name) != r.TargetBucket {
				spans = append(spans, storage.Span{Start: record.StartKey, End: record.EndKey})
			}
		}
		return nil
	})
	if err != nil || len(spans) == 0 {
		return "", err
	}
	return r.searchLiveLocations(ctx, spans)
}

func (r *bucketRestorer) searchLiveLocations(ctx context.Context, spans []storage.Span) (bucket string, _ error) {
	for _, keyspace := range liveKeyspaces {
		if buckets, err := r.searchKeyspace(ctx, keyspace, spans); err != nil {
			return "", err
		} else if len(buckets) > 0 {
			return buckets[0], nil
		}
	}
	return "", nil
}

// searchGarbage returns the buckets other than the target whose garbage has a location to restore.
func (r *bucketRestorer) searchGarbage(ctx context.Context) ([]string, error) {
	var spans []storage.Span
	err := r.Loader.VisitRanges(ctx, userStart, userEnd, func(target *wire.ImportTarget) error {
		spans = appendRangeSpan(spans, target)
		return nil
	})
	if err != nil {
		return nil, err
	}
	return r.searchKeyspace(ctx, keys.Garbage, spans)
}

func (r *bucketRestorer) searchKeyspace(ctx context.Context, keyspace *keys.Keyspace, spans []storage.Span) (buckets []string, err error) {
	if r.locations == nil {
		if r.locations, err = importer.NewLocationIndex(r.Import.TemporaryDirectory, func(add func(key, location []byte) error) error {
			return r.visitLocations(ctx, add)
		}); err != nil {
			return nil, err
		}
	}
	search := importer.BucketSearch{Keyspace: keyspace, Spans: spans, SkippedBucket: r.TargetBucket, RecordCount: &atomic.Int64{}}
	formatProgress := func() string {
		return fmt.Sprintf("searching for copies of bucket %s: read %d records of the cluster's %s", r.Bucket, search.RecordCount.Load(), keyspace.Name)
	}
	err = bulkjob.ReportProgress(r.Progress, formatProgress, func() (err error) {
		buckets, err = r.locations.FindBuckets(ctx, r.Loader, search)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("search the cluster's %s for copies of bucket %s: %w", keyspace.Name, r.Bucket, err)
	}
	return buckets, nil
}

// visitLocations calls visit for each location to restore.
func (r *bucketRestorer) visitLocations(ctx context.Context, visit func(key, location []byte) error) (err error) {
	keyspaces := []*keys.Keyspace{keys.Objects, keys.History}
	if r.TargetBucket == r.Bucket {
		keyspaces = append(keyspaces, keys.Attachments)
	}
	for index := 0; index < len(keyspaces) && err == nil; index++ {
		err = backup.VisitKeyspace(ctx, r.files, r.parts, keyspaces[index], nil, func(recordKey, value []byte) error {
			if location := keys.GetRecordLocation(recordKey, value); len(location) > 0 {
				_, key := keys.Decode(keys.GetOwnerKey(recordKey))
				return visit(key, location)
			}
			return nil
		})
	}
	return err
}

// markRangesAsLackingCopies makes every later restore into the cluster search it. The target may be a copy of any bucket,
// whose own backup has no record of that.
func (r *bucketRestorer) markRangesAsLackingCopies(ctx context.Context) error {
	var unmarked []*wire.ImportTarget
	err := r.Loader.VisitRanges(ctx, userStart, userEnd, func(target *wire.ImportTarget) error {
		if !importhistory.MayLackCopies(target.ImportHistory, target.Range) && target.Range.RestoringCell == 0 {
			target.ImportHistory = &wire.ImportHistory{MinSequence: target.ImportHistory.GetMinSequence()}
			unmarked = append(unmarked, target)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return bulkjob.ForEach(ctx, unmarked, maxLocalStreams, func(ctx context.Context, target *wire.ImportTarget) error {
		update := &wire.Import{Run: importhistory.NewRun(nil, []*wire.ImportHistory{target.ImportHistory}), MayLackCopies: true}
		return r.Loader.UpdateRanges(ctx, target.Range.StartKey, target.SpanEnd, update)
	})
}
