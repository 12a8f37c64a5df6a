package catalog

import (
	"context"
	"errors"
	"iter"

	"github.com/zephyrline/zephyr/client"
)

// The names of the attachments under an object's key begin with these.
const (
	// intentPrefix precedes a blob ID. See intent.
	intentPrefix = "intent/"
	// uploadPrefix precedes an upload ID. See Upload.
	uploadPrefix = "upload/"
	// partPrefix precedes UPLOAD_ID/NUMBER. See Part.
	partPrefix = "part/"
	// completionPrefix precedes the ID of a completed upload. See CompletionResult.
	completionPrefix = "completed/"
)

// maxAttachmentsPerWrite is Zephyr's limit.
const maxAttachmentsPerWrite = 256

func (b *Bucket) writeAttachments(ctx context.Context, key string, writes ...client.AttachmentWrite) (*client.WriteAttachmentsResult, error) {
	return callWithTimeout(ctx, b.catalog.metadata.WriteAttachments, client.WriteAttachmentsRequest{
		Bucket: b.namespace, Key: key, Account: getAccount(ctx, b.Name), Attachments: writes,
	})
}

// readAttachment returns client.ErrNotFound for a missing attachment.
func (b *Bucket) readAttachment(ctx context.Context, key, name string) (client.Attachment, error) {
	for attachments, err := range b.listAttachments(ctx, client.ListAttachmentsRequest{Key: key, NamePrefix: name}) {
		if err != nil {
			return client.Attachment{}, err
		}
		if len(attachments) > 0 && attachments[0].Name == name {
			return attachments[0], nil
		}
	}
	return client.Attachment{}, client.ErrNotFound
}

func (b *Bucket) listAttachments(ctx context.Context, request client.ListAttachmentsRequest) iter.Seq2[[]client.Attachment, error] {
	request.Bucket, request.Account = b.namespace, getAccount(ctx, b.Name)
	return b.catalog.listAttachments(ctx, request)
}

func (c *Catalog) listAttachments(ctx context.Context, request client.ListAttachmentsRequest) iter.Seq2[[]client.Attachment, error] {
	return readPages(func(token string) ([]client.Attachment, string, error) {
		request.PageToken = token
		page, err := callWithTimeout(ctx, c.metadata.ListAttachments, request)
		if err != nil {
			return nil, "", err
		}
		return page.Attachments, page.NextPageToken, nil
	})
}

// isAttachmentConflict reports whether a write has failed for the condition of an attachment.
func isAttachmentConflict(err error) bool {
	failure, isFailure := errors.AsType[*client.Error](err)
	return isFailure && (failure.Reason == client.ReasonAttachmentAbsent || failure.Reason == client.ReasonAttachmentMismatch)
}
