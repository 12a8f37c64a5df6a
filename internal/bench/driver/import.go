package driver

import (
	"cmp"
	"context"
	"iter"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/timestamppb"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/bench/keyspace"
	"github.com/zephyrline/zephyr/internal/client/adminclient"
	"github.com/zephyrline/zephyr/internal/client/importer"
)

const (
	importTimeout = 2 * time.Minute
	// Imported objects look like those of an old store: neighbours were written at unrelated times.
	importedAge          = 3 * 365 * 24 * time.Hour
	importedVersionRange = 1 << 26
)

// importKeys stores this generator's preloaded keys through the admin service of the given caches.
func (d *Driver) importKeys(ctx context.Context, admins []zephyrv1connect.AdminServiceClient) error {
	return importer.ReportProgress(d.config.Progress, "preload: imported", 0, func(count *atomic.Int64) error {
		group, ctx := errgroup.WithContext(ctx)
		for index := range d.config.PreloadStreamCount {
			preloaded := d.config.Dataset.GetPreloadedKeys(d.config.Share, keyspace.Share{Index: index, Count: d.config.PreloadStreamCount})
			admin := admins[(d.config.Share.Index*d.config.PreloadStreamCount+index)%len(admins)]
			group.Go(func() error { return importStream(ctx, admin, preloaded, count) })
		}
		return group.Wait()
	})
}

// importStream starts a range at its first key, so that streams do not wait for each other.
func importStream(ctx context.Context, admin zephyrv1connect.AdminServiceClient, preloaded iter.Seq[keyspace.Key], count *atomic.Int64) error {
	stream, now := importer.NewStream(admin, importTimeout), time.Now()
	var segment []*zephyrv1.ImportedObject
	byteCount := 0
	loadSegment := func() error {
		slices.SortFunc(segment, func(a, b *zephyrv1.ImportedObject) int {
			return cmp.Or(cmp.Compare(a.Bucket, b.Bucket), cmp.Compare(a.Key, b.Key))
		})
		err := stream.Load(ctx, segment)
		count.Add(int64(len(segment)))
		segment, byteCount = segment[:0], 0
		return err
	}
	isFirst := true
	for key := range preloaded {
		put := key.GetPreloadWrite().NewRequest()
		if isFirst {
			if err := adminclient.Split(ctx, admin, keys.Encode(put.Bucket, put.Key), 0); err != nil {
				return err
			}
			isFirst = false
		}
		object := &zephyrv1.ImportedObject{
			Bucket: put.Bucket, Key: put.Key, Size: put.Size, Checksum: put.Checksum, Location: put.Location, UserMetadata: put.UserMetadata,
			ModifiedAt: timestamppb.New(now.Add(-rand.N(importedAge))), VersionOffset: 1 + rand.Uint32N(importedVersionRange),
		}
		segment = append(segment, object)
		if byteCount += importer.GetEncodedSize(object); byteCount >= importer.MaxSegmentBytes {
			if err := loadSegment(); err != nil {
				return err
			}
		}
	}
	return loadSegment()
}
