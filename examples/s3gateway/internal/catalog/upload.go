package catalog

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"strconv"
	"strings"
	"time"

	"github.com/google/uuid"

	"github.com/zephyrline/zephyr/client"
)

// objectKeyField holds Upload.Key in the upload's record, beside the attributes of the object.
const objectKeyField = ":key"

// ErrPartReplaced means that a part was uploaded again, or deleted, while Complete was reading.
var ErrPartReplaced = errors.New("a part changed while the upload was being completed")

// Upload is an unfinished multipart upload. Its record's key is ID, and a part's is ID/NUMBER.
type Upload struct {
	ID string
	// Key is the key of the object that the upload will become.
	Key       string
	StartedAt time.Time

	bucket     *Bucket
	attributes map[string]string
}

// Part is the record of an uploaded part.
type Part struct {
	Number int
	client.Object
}

// CreateUpload starts a multipart upload and returns its ID.
func (b *Bucket) CreateUpload(ctx context.Context, key string, attributes map[string]string) (string, error) {
	ctx, cancel := withTimeout(ctx)
	defer cancel()
	fields := map[string]string{objectKeyField: key}
	maps.Copy(fields, attributes)
	uploads, id := b.getUploads(), uuid.NewString()
	_, err := b.catalog.metadata.Put(ctx, client.PutRequest{
		Bucket: uploads.namespace, Account: uploads.account, Key: id, UserMetadata: fields,
	})
	return id, err
}

// GetUpload returns an upload, or ErrNoSuchUpload.
func (b *Bucket) GetUpload(ctx context.Context, id string) (*Upload, error) {
	record, err := b.getUploads().get(ctx, id)
	if errors.Is(err, client.ErrNotFound) {
		return nil, ErrNoSuchUpload
	}
	if err != nil {
		return nil, err
	}
	return b.decodeUpload(*record), nil
}

// ListUploads returns all uploads, in no useful order.
func (b *Bucket) ListUploads(ctx context.Context) ([]*Upload, error) {
	records, err := b.getUploads().listAll(ctx, "")
	uploads := make([]*Upload, len(records))
	for index, record := range records {
		uploads[index] = b.decodeUpload(record)
	}
	return uploads, err
}

func (b *Bucket) decodeUpload(record client.Object) *Upload {
	key := record.UserMetadata[objectKeyField]
	delete(record.UserMetadata, objectKeyField)
	return &Upload{ID: record.Key, Key: key, StartedAt: record.ModifiedAt, bucket: b, attributes: record.UserMetadata}
}

// PutPart creates or replaces a part.
func (u *Upload) PutPart(ctx context.Context, number int, body io.Reader) (*client.Object, error) {
	parts, key := u.bucket.getParts(), fmt.Sprintf("%s/%05d", u.ID, number)
	record, err := parts.put(ctx, key, Content{Body: body}, nil)
	if err != nil {
		return nil, err
	}
	// A concurrent Abort may have listed the parts before this one existed.
	if _, err = u.bucket.GetUpload(ctx, u.ID); errors.Is(err, ErrNoSuchUpload) {
		err = errors.Join(err, parts.remove(ctx, key, nil))
	}
	return record, err
}

// ListParts returns all parts in ascending order.
func (u *Upload) ListParts(ctx context.Context) ([]Part, error) {
	records, err := u.bucket.getParts().listAll(ctx, u.ID+"/")
	if err != nil {
		return nil, err
	}
	parts := make([]Part, len(records))
	for index, record := range records {
		number, err := strconv.Atoi(strings.TrimPrefix(record.Key, u.ID+"/"))
		if err != nil {
			return nil, fmt.Errorf("parse the part key %q: %w", record.Key, err)
		}
		parts[index] = Part{Number: number, Object: record}
	}
	return parts, nil
}

// Complete concatenates parts into the object, if condition holds, and then ends the upload.
func (u *Upload) Complete(ctx context.Context, parts []Part, etag string, condition Condition) error {
	reader, writer := io.Pipe()
	isCopied := make(chan struct{})
	go func() {
		defer close(isCopied)
		var err error
		for index := 0; err == nil && index < len(parts); index++ {
			err = u.copyPart(ctx, writer, parts[index])
		}
		writer.CloseWithError(err)
	}()
	_, err := u.bucket.PutObject(ctx, u.Key, Content{Body: reader, ETag: etag, Attributes: u.attributes}, condition)
	_ = reader.Close() // Closing a pipe never fails.
	<-isCopied
	if err != nil {
		return err
	}
	if err := u.Abort(ctx); err != nil {
		slog.Warn("could not remove a completed upload", "upload_id", u.ID, "error", err)
	}
	return nil
}

// Abort ends the upload and frees its parts.
func (u *Upload) Abort(ctx context.Context) error {
	if err := u.bucket.getUploads().remove(ctx, u.ID, nil); err != nil {
		return err
	}
	return u.bucket.getParts().removeAll(ctx, u.ID+"/")
}

func (u *Upload) copyPart(ctx context.Context, destination io.Writer, part Part) error {
	current, file, err := u.bucket.getParts().open(ctx, part.Key)
	if errors.Is(err, client.ErrNotFound) {
		return ErrPartReplaced
	}
	if err != nil {
		return err
	}
	defer file.Close()
	if string(current.Checksum) != string(part.Checksum) {
		return ErrPartReplaced
	}
	_, err = io.Copy(destination, file)
	return err
}
