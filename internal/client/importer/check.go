package importer

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
)

const maxConcurrentChecks = 16

// checkBuckets fails if a bucket of the input holds an object that the input does not, and sets the
// existingCount of each segment.
func checkBuckets(ctx context.Context, config Config, staged *stagingFile, count *atomic.Int64) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentChecks)
	for index, s := range staged.segments {
		// A segment answers for the keys after its predecessor's last one and before its successor's first.
		var after, before []byte
		if index > 0 {
			after = staged.segments[index-1].lastKey
		}
		if index+1 < len(staged.segments) {
			before = staged.segments[index+1].firstKey
		}
		group.Go(func() error {
			objects, err := staged.readSegment(s)
			for err == nil && len(objects) > 0 {
				end := 1
				for end < len(objects) && objects[end].Bucket == objects[0].Bucket {
					end++
				}
				var existingCount int
				existingCount, err = checkBucket(ctx, config, objects[:end], after, before)
				s.existingCount, objects = s.existingCount+existingCount, objects[end:]
				count.Add(int64(end))
			}
			return err
		})
	}
	return group.Wait()
}

// checkBucket compares objects, which share a bucket, with what that holds between two storage keys.
func checkBucket(ctx context.Context, config Config, objects []*zephyrv1.ImportedObject, after, before []byte) (existingCount int, err error) {
	request := &zephyrv1.ListRequest{Bucket: objects[0].Bucket}
	if bucket, key := keys.Decode(after); string(bucket) == request.Bucket {
		request.StartAfter = string(key)
	}
	for {
		var page *connect.Response[zephyrv1.ListResponse]
		err := callWithRetries(ctx, config.Timeout, func(ctx context.Context) (err error) {
			page, err = config.Metadata.List(ctx, connect.NewRequest(request))
			return err
		})
		if err != nil {
			return 0, fmt.Errorf("list bucket %s: %w", request.Bucket, err)
		}
		for _, listed := range page.Msg.Objects {
			key := keys.Encode(request.Bucket, listed.Key)
			if before != nil && bytes.Compare(key, before) >= 0 {
				return existingCount, nil
			}
			index, isFound := slices.BinarySearchFunc(objects, listed.Key, func(object *zephyrv1.ImportedObject, key string) int {
				return strings.Compare(object.Key, key)
			})
			if !isFound || !isSameObject(objects[index], listed) {
				return 0, fmt.Errorf("bucket %s is not empty: %s is not from this import, and nothing was changed", request.Bucket, keys.Format(key))
			}
			existingCount++
		}
		if request.PageToken = page.Msg.NextPageToken; request.PageToken == "" {
			return existingCount, nil
		}
	}
}

func isSameObject(imported *zephyrv1.ImportedObject, listed *zephyrv1.Object) bool {
	return imported.Size == listed.Size && bytes.Equal(imported.Checksum, listed.Checksum) &&
		bytes.Equal(imported.Location, listed.Location) && maps.Equal(imported.UserMetadata, listed.UserMetadata) &&
		(imported.ModifiedAt == nil || imported.ModifiedAt.AsTime().Equal(listed.ModifiedAt.AsTime()))
}
