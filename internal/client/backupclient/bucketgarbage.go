package backupclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"connectrpc.com/connect"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/client/adminclient"
)

// maxPendingEntries bounds the garbage entries that wait for their acknowledgement.
const maxPendingEntries = 1000

// removeGarbage acknowledges the entries that have the key and the location of a restored version or attachment. A collector
// would otherwise delete its bytes.
func (r *bucketRestorer) removeGarbage(ctx context.Context) error {
	for _, bucket := range slices.Compact([]string{r.Bucket, r.TargetBucket}) {
		if err := r.removeBucketGarbage(ctx, bucket); err != nil {
			return fmt.Errorf("remove the restored objects from the garbage queue of bucket %s: %w", bucket, err)
		}
	}
	return nil
}

// removeBucketGarbage reads the stored records, because ListGarbage withholds those of keys with unacknowledged changes.
func (r *bucketRestorer) removeBucketGarbage(ctx context.Context, bucket string) error {
	nextHistory, stop := iter.Pull2(r.listHistories(ctx))
	defer stop()
	history := &keyHistory{} // No key is empty.
	attachments, stopAttachments := r.newVersionCursor(ctx, keys.Attachments)
	defer stopAttachments()
	attached := &keyHistory{} // Its values are the attachments of its key.
	var entries []*zephyrv1.ObjectVersion
	err := r.Loader.VisitRecords(ctx, getBucketSpan(bucket, keys.Garbage), func(garbageKey, garbageValue []byte) (err error) {
		_, key := keys.Decode(keys.GetOwnerKey(garbageKey))
		for history != nil && history.key < string(key) {
			if history, err, _ = nextHistory(); err != nil {
				return err
			}
		}
		if r.restoresAttachmentLocations && attached.key != string(key) {
			for attachments.value != nil && attachments.key < string(key) {
				attachments.advance()
			}
			attached = &keyHistory{key: string(key), values: attachments.takeValues(nil, string(key))}
		}
		if history == nil && attachments.value == nil && len(attached.values) == 0 || attachments.err != nil {
			return cmp.Or(attachments.err, errStopped)
		}
		value, _ := keys.DecodeGarbageValue(garbageValue)
		location := keys.GetLocation(value)
		if history != nil && history.key == string(key) && history.hasLocation(location) || len(location) > 0 && attached.hasLocation(location) {
			entries = append(entries, &zephyrv1.ObjectVersion{Bucket: bucket, Key: string(key), Version: keys.GetRevision(value)})
		}
		if len(entries) == maxPendingEntries {
			entries, err = nil, r.acknowledgeGarbage(ctx, entries)
		}
		return err
	})
	if err != nil && !errors.Is(err, errStopped) {
		return err
	}
	return r.acknowledgeGarbage(ctx, entries)
}

func (r *bucketRestorer) acknowledgeGarbage(ctx context.Context, entries []*zephyrv1.ObjectVersion) error {
	for batch := range keys.BatchAcknowledgements(entries) {
		err := adminclient.CallWithRetries(ctx, r.Timeout, func(ctx context.Context) error {
			_, err := r.Metadata.AckGarbage(ctx, connect.NewRequest(&zephyrv1.AckGarbageRequest{Entries: batch}))
			return err
		})
		if err != nil {
			return err
		}
		r.result.RemovedGarbageCount += len(batch)
	}
	return nil
}
