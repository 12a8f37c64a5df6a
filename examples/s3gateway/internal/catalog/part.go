package catalog

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/zephyrline/zephyr/client"
)

// Part is an uploaded part: an attachment beside that of its upload, whose location is the ID of its blob.
type Part struct {
	Number int `json:"-"`
	Summary
	// ModifiedAt is stored only if it differs from the attachment's, as it does after an upgrade.
	ModifiedAt time.Time `json:"modified_at,omitzero"`

	location []byte
}

func getPartsPrefix(uploadID string) string { return partPrefix + uploadID + "/" }

func getPartName(uploadID string, number int) string {
	return fmt.Sprintf("%s%05d", getPartsPrefix(uploadID), number)
}

func (p *Part) newWrite(uploadID string) (client.AttachmentWrite, error) {
	value, err := json.Marshal(p)
	return client.AttachmentWrite{Name: getPartName(uploadID, p.Number), Action: client.AttachmentPut, Value: value, Location: p.location}, err
}

func decodePart(record client.Attachment) (Part, error) {
	part := Part{ModifiedAt: record.ModifiedAt, location: record.Location}
	number, err := strconv.Atoi(record.Name[strings.LastIndexByte(record.Name, '/')+1:])
	if err = cmp.Or(err, json.Unmarshal(record.Value, &part)); err != nil {
		return part, fmt.Errorf("decode %s: %w", record.Name, err)
	}
	part.Number = number
	return part, nil
}

// PutPart creates or replaces a part. It returns ErrNoSuchUpload if the upload ends first.
func (u *Upload) PutPart(ctx context.Context, number int, content Content) (*Part, error) {
	b := u.bucket
	pending, err := b.createIntent(ctx, u.Key)
	if err != nil {
		return nil, err
	}
	defer pending.release(ctx)
	part := &Part{Number: number, location: pending.blobID[:]}
	if part.Summary, err = pending.storeContent(ctx, content); err != nil {
		return nil, err
	}
	write, err := part.newWrite(u.ID)
	if err != nil {
		return nil, err
	}
	write.EnqueuePrevious = true
	request := client.WriteAttachmentsRequest{Bucket: b.namespace, Key: u.Key, Account: getAccount(ctx, b.Name), Attachments: []client.AttachmentWrite{
		write,
		{Name: u.record.Name, Action: client.AttachmentPut, Value: u.record.Value, Location: u.record.Location, IfExists: true},
		{Name: pending.getName(), Action: client.AttachmentDelete, IfExists: true},
	}}
	result, err := callWithTimeout(ctx, b.catalog.metadata.WriteAttachments, request)
	if pending.recordOutcome(err); errors.Is(err, client.ErrFailedPrecondition) {
		_, err = b.GetUpload(ctx, u.Key, u.ID)
		return nil, cmp.Or(err, ErrIntentExpired)
	}
	if err != nil {
		return nil, err
	}
	part.ModifiedAt = result.ModifiedAt
	return part, nil
}

// ListParts returns up to limit parts with numbers above afterNumber, in ascending order.
func (u *Upload) ListParts(ctx context.Context, afterNumber, limit int) ([]Part, error) {
	parts, err := u.readParts(ctx, afterNumber, limit)
	if err == nil {
		_, err = u.bucket.GetUpload(ctx, u.Key, u.ID) // If the upload has ended, some parts may be missing.
	}
	return parts, err
}

func (u *Upload) readParts(ctx context.Context, afterNumber, limit int) (parts []Part, err error) {
	request := client.ListAttachmentsRequest{
		Key: u.Key, NamePrefix: getPartsPrefix(u.ID), StartAfterName: getPartName(u.ID, afterNumber), MaxEntries: limit,
	}
	for records, err := range u.bucket.listAttachments(ctx, request) {
		if err != nil {
			return nil, err
		}
		for _, record := range records {
			part, err := decodePart(record)
			if parts = append(parts, part); err != nil || len(parts) == limit {
				return parts, err
			}
		}
	}
	return parts, nil
}

// CopyPart writes the bytes of a part of u to destination.
func (u *Upload) CopyPart(destination io.Writer, part Part) error {
	return u.bucket.catalog.copyBlob(destination, part.location, part.Size, part.ETag)
}

// copyBlob writes all bytes of a blob to destination, and fails unless they belong to etag.
func (c *Catalog) copyBlob(destination io.Writer, location []byte, size uint64, etag string) error {
	blob, err := c.openBlob(location, size, etag)
	if err != nil {
		return err
	}
	reader, err := blob.NewReader(0, size)
	if err != nil {
		return errors.Join(err, blob.Close())
	}
	_, err = reader.WriteTo(destination)
	return errors.Join(err, reader.Close())
}

// removeParts moves the parts of an upload that has ended to the garbage queue. No part can be added by then.
func (b *Bucket) removeParts(ctx context.Context, key, uploadID string) error {
	for records, err := range b.listAttachments(ctx, client.ListAttachmentsRequest{Key: key, NamePrefix: getPartsPrefix(uploadID)}) {
		if err != nil {
			return err
		}
		for chunk := range slices.Chunk(records, maxAttachmentsPerWrite) {
			writes := make([]client.AttachmentWrite, len(chunk))
			for index, record := range chunk {
				writes[index] = client.AttachmentWrite{Name: record.Name, Action: client.AttachmentDelete, EnqueuePrevious: true}
			}
			if _, err := b.writeAttachments(ctx, key, writes...); err != nil {
				return err
			}
		}
	}
	return nil
}
