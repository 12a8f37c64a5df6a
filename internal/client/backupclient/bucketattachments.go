package backupclient

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/backup"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/client/adminclient"
)

// maxConcurrentAttachmentWrites lets the writes of one range share log entries.
const maxConcurrentAttachmentWrites = 64

// prepareLoad precedes the first change of the bucket's objects.
//
// Since the backup, an object may have taken over the location of an attachment, and a front end that then removed the
// restored attachment would free that object's bytes. So attachments are restored only while the target has no objects or
// versions, and those with a location only under the bucket's own name.
func (r *bucketRestorer) prepareLoad(ctx context.Context) error {
	isEmpty := true
	for _, keyspace := range []*keys.Keyspace{keys.Objects, keys.History} {
		err := r.Loader.VisitRecords(ctx, getBucketSpan(r.TargetBucket, keyspace), func(_, _ []byte) error { return errStopped })
		if errors.Is(err, errStopped) {
			isEmpty = false
		} else if err != nil {
			return err
		}
	}
	r.restoresAttachmentLocations = isEmpty && r.TargetBucket == r.Bucket
	if err := r.removeGarbage(ctx); err != nil {
		return err
	}
	writers, writerContext := errgroup.WithContext(ctx)
	writers.SetLimit(maxConcurrentAttachmentWrites)
	var restoredCount atomic.Int64
	err := backup.VisitKeyspace(writerContext, r.files, r.parts, keys.Attachments, nil, func(recordKey, value []byte) error {
		owner, suffix := keys.Attachments.DecodeKey(recordKey)
		name, isAttachment := bytes.CutPrefix(suffix, []byte{keys.AttachmentNameKind})
		if !isAttachment {
			return nil
		}
		_, key := keys.Decode(owner)
		attachment := &zephyrv1.Attachment{Key: string(key), Name: string(name)}
		if err := attachment.UnmarshalVT(value); err != nil {
			return fmt.Errorf("decode the attachment %q of %q: %w", name, key, err)
		}
		if !isEmpty || len(attachment.Location) > 0 && !r.restoresAttachmentLocations {
			r.result.OmittedAttachmentCount++
			return nil
		}
		writers.Go(func() error { return r.createAttachment(writerContext, attachment, &restoredCount) })
		return context.Cause(writerContext)
	})
	err = cmp.Or(writers.Wait(), err)
	r.result.AttachmentCount = restoredCount.Load()
	return err
}

// createAttachment leaves an existing attachment as it is, and counts both in restoredCount.
func (r *bucketRestorer) createAttachment(ctx context.Context, attachment *zephyrv1.Attachment, restoredCount *atomic.Int64) error {
	err := adminclient.CallWithRetries(ctx, r.Timeout, func(ctx context.Context) error {
		_, err := r.Metadata.WriteAttachments(ctx, connect.NewRequest(&zephyrv1.WriteAttachmentsRequest{
			Bucket: r.TargetBucket, Key: attachment.Key, Attachments: []*zephyrv1.AttachmentWrite{{
				Name: attachment.Name, Action: zephyrv1.AttachmentAction_ATTACHMENT_ACTION_PUT, Value: attachment.Value, Location: attachment.Location, IfAbsent: true,
			}},
		}))
		return err
	})
	if err != nil && connect.CodeOf(err) != connect.CodeFailedPrecondition {
		return fmt.Errorf("restore the attachment %q of %q: %w", attachment.Name, attachment.Key, err)
	}
	restoredCount.Add(1)
	return nil
}
