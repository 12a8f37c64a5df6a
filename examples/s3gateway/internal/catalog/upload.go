package catalog

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/google/uuid"

	"github.com/zephyrline/zephyr/client"
)

// maxUploadFieldBytes leaves room for a checksum and a default retention within Zephyr's limit of 8 KiB of user metadata.
const maxUploadFieldBytes = 8000

// Upload is an unfinished multipart upload: an attachment of the key that it will become.
//
// Each write of a part rewrites the attachment, and a completion or an abort deletes it, so its revision orders
// them all. Its location is its name, so that its entry in the garbage queue stands for its parts.
type Upload struct {
	ID, Key   string
	StartedAt time.Time
	// Properties are those of the object. Their checksum has no value.
	Properties

	bucket *Bucket
	record client.Attachment
}

// uploadValue is the JSON value of the attachment.
type uploadValue struct {
	StartedAt time.Time         `json:"started_at"`
	Fields    map[string]string `json:"fields"`
}

// CreateUpload starts a multipart upload and returns its ID. Later uploads have higher IDs.
func (b *Bucket) CreateUpload(ctx context.Context, key string, properties Properties) (string, error) {
	if _, err := b.resolveLock(properties.Lock); err != nil {
		return "", err
	}
	id, value := uuid.Must(uuid.NewV7()).String(), uploadValue{StartedAt: time.Now().UTC(), Fields: properties.encode()}
	// Zephyr would refuse these only at the completion.
	var byteCount int
	for name, text := range value.Fields {
		if byteCount += len(name) + len(text); !utf8.ValidString(name) || !utf8.ValidString(text) {
			return "", newInvalidArgumentError("the header or tag %q is not valid UTF-8", name)
		}
	}
	if byteCount > maxUploadFieldBytes {
		return "", newInvalidArgumentError("the headers and tags have %d bytes, the limit is %d", byteCount, maxUploadFieldBytes)
	}
	write, err := value.newWrite(id)
	if err == nil {
		_, err = b.writeAttachments(ctx, key, write)
	}
	return id, err
}

func (v uploadValue) newWrite(uploadID string) (client.AttachmentWrite, error) {
	var encoded bytes.Buffer
	encoder := json.NewEncoder(&encoded)
	encoder.SetEscapeHTML(false)
	err, name := encoder.Encode(v), uploadPrefix+uploadID
	return client.AttachmentWrite{Name: name, Action: client.AttachmentPut, Value: encoded.Bytes(), Location: []byte(name)}, err
}

// GetUpload returns an upload of key, or ErrNoSuchUpload.
func (b *Bucket) GetUpload(ctx context.Context, key, id string) (*Upload, error) {
	record, err := b.readAttachment(ctx, key, uploadPrefix+id)
	if errors.Is(err, client.ErrNotFound) {
		return nil, ErrNoSuchUpload
	}
	if err != nil {
		return nil, err
	}
	return b.decodeUpload(record)
}

func (b *Bucket) decodeUpload(record client.Attachment) (*Upload, error) {
	var value uploadValue
	upload := &Upload{ID: strings.TrimPrefix(record.Name, uploadPrefix), Key: record.Key, bucket: b, record: record}
	err := json.Unmarshal(record.Value, &value)
	if upload.StartedAt = value.StartedAt; err == nil {
		upload.Properties, err = decodeProperties(value.Fields)
	}
	if err != nil {
		return nil, fmt.Errorf("decode upload %s: %w", upload.ID, err)
	}
	return upload, nil
}

// AbortUpload ends an upload of key and frees its parts, or returns ErrNoSuchUpload.
func (b *Bucket) AbortUpload(ctx context.Context, key, id string) error {
	_, err := b.writeAttachments(ctx, key, client.AttachmentWrite{
		Name: uploadPrefix + id, Action: client.AttachmentDelete, IfExists: true, EnqueuePrevious: true,
	})
	if errors.Is(err, client.ErrFailedPrecondition) {
		return ErrNoSuchUpload
	}
	if err == nil {
		b.tryRemoveParts(ctx, key, id)
	}
	return err
}

// abortUploads aborts the uploads with keys that begin with prefix, if isSelected.
func (b *Bucket) abortUploads(ctx context.Context, prefix string, isSelected func(*Upload) bool) error {
	request := client.ListAttachmentsRequest{Prefix: prefix, NamePrefix: uploadPrefix}
	return visitItems(b.listAttachments(ctx, request), func(record client.Attachment) error {
		upload, err := b.decodeUpload(record)
		if err == nil && isSelected(upload) {
			err = b.AbortUpload(ctx, upload.Key, upload.ID)
		}
		if errors.Is(err, ErrNoSuchUpload) {
			return nil
		}
		return err
	})
}

// tryRemoveParts follows the end of an upload. A failure only leaves work for the collector.
func (b *Bucket) tryRemoveParts(ctx context.Context, key, uploadID string) {
	if err := b.removeParts(withoutWriteCheck(ctx), key, uploadID); err != nil {
		slog.Warn("could not remove the parts of an upload", "upload_id", uploadID, "error", err)
	}
}
