package backupclient

import (
	"bytes"
	"context"
	"fmt"
	"sync/atomic"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/backup"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/client/importer"
	"github.com/zephyrline/zephyr/internal/store/writeop"
)

// readAttachments adds one task to r.attachments for each attachment to restore.
//
// Since the backup, an object may have taken over the location of an attachment, and a front end that then removed the
// restored attachment would free that object's bytes. So each write requires that its key has no version, and attachments
// with a location are restored only under the bucket's own name.
func (r *bucketRestorer) readAttachments(ctx context.Context) error {
	return backup.VisitKeyspace(ctx, r.files, r.parts, keys.Attachments, nil, func(recordKey, value []byte) error {
		owner, suffix := keys.Attachments.DecodeKey(recordKey)
		name, isAttachment := bytes.CutPrefix(suffix, []byte{keys.AttachmentNameKind})
		if !isAttachment {
			return nil
		}
		_, key := keys.Decode(owner)
		attachment := &zephyrv1.Attachment{}
		if err := attachment.UnmarshalVT(value); err != nil {
			return fmt.Errorf("decode the attachment %q of %q: %w", name, key, err)
		}
		if len(attachment.Location) > 0 && r.TargetBucket != r.Bucket {
			r.result.OmittedAttachmentCount++
			return nil
		}
		r.hasLocations = r.hasLocations || len(attachment.Location) > 0
		write := &wire.Write{Key: keys.Encode(r.TargetBucket, string(key))}
		writeop.EncodeWriteAttachments(write, &zephyrv1.WriteAttachmentsRequest{IfLatestVersion: new(uint64(0)), Attachments: []*zephyrv1.AttachmentWrite{{
			Name: string(name), Action: zephyrv1.AttachmentAction_ATTACHMENT_ACTION_PUT, Value: attachment.Value, Location: attachment.Location, IfAbsent: true,
		}}})
		return r.attachments.AddTask([]*wire.Write{write})
	})
}

// restoreAttachments runs the prepared r.attachments. It leaves out the keys that plan skips, and each key on which a client
// has deleted anything since the job began: that may have been an attachment of the backup, whose bytes are garbage now.
func (r *bucketRestorer) restoreAttachments(ctx context.Context, plan importer.Plan) error {
	var restoredCount, omittedCount atomic.Int64
	err := r.attachments.Run(ctx, true, func(ctx context.Context, writer *importer.Writer, writes []*wire.Write, isExcluded bool) error {
		if isExcluded || plan.Skipped.Contains(writes[0].Key) {
			return nil
		}
		result, err := writer.WriteReclaiming(ctx, writes[0])
		if err == nil {
			err = importer.ConvertRefusal(result.ImportRefusal)
		}
		switch {
		case err != nil:
			return fmt.Errorf("restore the attachment %q of %s: %w", writes[0].Arguments.Attachments[0].Name, keys.Format(writes[0].Key), err)
		case result.Code == wire.Code_CODE_UNSPECIFIED, result.Reason == wire.Reason_REASON_ATTACHMENT_EXISTS:
			restoredCount.Add(1)
		default:
			omittedCount.Add(1)
		}
		return nil
	})
	r.result.AttachmentCount, r.result.OmittedAttachmentCount = restoredCount.Load(), r.result.OmittedAttachmentCount+omittedCount.Load()
	return err
}
