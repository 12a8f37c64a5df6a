package catalog

import (
	"context"
	"encoding/json"
	"errors"

	"github.com/zephyrline/zephyr/client"
	"github.com/zephyrline/zephyr/examples/s3gateway/internal/blobstore"
)

// MaxPartCount is S3's limit on the parts of an upload, and on their numbers.
const MaxPartCount = 10_000

// Completion describes the object that an upload becomes.
type Completion struct {
	Key, UploadID string
	// ETag is derived from those of the selected parts, so it tells a repeated request from another one.
	ETag      string
	Condition Condition
	// SelectParts returns the parts of the object among the uploaded ones, each with its checksum in the algorithm of
	// the object's. It is called again if the upload changes before the write.
	SelectParts func(upload *Upload, uploaded []Part) ([]Part, Checksum, error)
}

// CompletionResult is the outcome of a completion. It stays for IntentLifetime, as the JSON value of an attachment
// whose revision is the object's version.
type CompletionResult struct {
	Summary
	IsVersioned bool `json:"is_versioned,omitzero"`
	// Object has only the fields of a version ID if an earlier request has completed the upload.
	Object *Object `json:"-"`
}

// CompleteUpload concatenates the parts into the object, if the condition holds, and ends the upload in the same
// write. A repetition changes nothing and returns the first result, even if the object has been replaced since.
func (b *Bucket) CompleteUpload(ctx context.Context, completion Completion) (result *CompletionResult, err error) {
	err = retryConflicts(func() error {
		upload, err := b.GetUpload(ctx, completion.Key, completion.UploadID)
		if errors.Is(err, ErrNoSuchUpload) {
			result, err = b.readCompletionResult(ctx, completion)
			return err
		}
		if err != nil {
			return err
		}
		result, err = upload.tryComplete(ctx, completion)
		return err
	})
	return result, err
}

func (b *Bucket) readCompletionResult(ctx context.Context, completion Completion) (*CompletionResult, error) {
	record, err := b.readAttachment(ctx, completion.Key, completionPrefix+completion.UploadID)
	result := &CompletionResult{}
	if err == nil {
		err = json.Unmarshal(record.Value, result)
	}
	if errors.Is(err, client.ErrNotFound) || err == nil && result.ETag != completion.ETag {
		return nil, ErrNoSuchUpload
	}
	result.Object = &Object{Record: client.Object{Version: record.Revision, IsVersioned: result.IsVersioned}}
	return result, err
}

// tryComplete returns errConflict if the upload or the bucket has changed since it was read.
func (u *Upload) tryComplete(ctx context.Context, completion Completion) (*CompletionResult, error) {
	uploaded, err := u.readParts(ctx, 0, MaxPartCount)
	if err != nil {
		return nil, err
	}
	pending, err := u.bucket.createObjectIntent(ctx, u.Key)
	if err != nil {
		return nil, err
	}
	defer pending.release(ctx)
	write := Write{Key: u.Key, Properties: u.Properties, Condition: completion.Condition, Content: u.newContent(completion, uploaded)}
	result := &CompletionResult{}
	if result.Summary, err = pending.storeObjectContent(ctx, write.Content); errors.Is(err, ErrIntentExpired) {
		return nil, errConflict
	} else if err != nil {
		return nil, u.confirmRefusal(ctx, err)
	}
	result.IsVersioned = pending.bucket.Versioning == client.VersioningEnabled
	encodedResult, err := json.Marshal(result)
	if err != nil {
		return nil, err
	}
	result.Object, err = pending.commitObject(ctx, write, result.Summary,
		client.AttachmentWrite{Name: u.record.Name, Action: client.AttachmentDelete, IfRevision: &u.record.Revision, EnqueuePrevious: true},
		client.AttachmentWrite{Name: completionPrefix + u.ID, Action: client.AttachmentPut, Value: encodedResult})
	if errors.Is(err, ErrMismatch) || errors.Is(err, ErrKeyExists) || errors.Is(err, client.ErrNotFound) {
		err = u.confirmRefusal(ctx, err)
	}
	if err != nil {
		return nil, err
	}
	u.bucket.tryRemoveParts(ctx, u.Key, u.ID)
	return result, nil
}

func (u *Upload) newContent(completion Completion, uploaded []Part) Content {
	return func(blobs *blobstore.Store, id blobstore.ID) (Summary, error) {
		selected, checksum, err := completion.SelectParts(u, uploaded)
		summary := Summary{ETag: completion.ETag, Checksum: checksum}
		sourceIDs, parts := make([]blobstore.ID, len(selected)), make([]blobstore.Part, len(selected))
		for index := 0; err == nil && index < len(selected); index++ {
			part := selected[index]
			summary.Size += part.Size
			parts[index] = blobstore.Part{Size: part.Size, Checksum: part.Checksum.Value}
			sourceIDs[index], err = blobstore.ParseID(part.location)
		}
		if err != nil {
			return summary, err
		}
		return summary, blobs.Concatenate(id, sourceIDs, parts)
	}
}

// confirmRefusal returns cause if the upload is unchanged. Otherwise a concurrent request may have replaced or
// removed a part, or written the object, so it returns errConflict.
func (u *Upload) confirmRefusal(ctx context.Context, cause error) error {
	current, err := u.bucket.GetUpload(ctx, u.Key, u.ID)
	switch {
	case errors.Is(err, ErrNoSuchUpload), err == nil && current.record.Revision != u.record.Revision:
		return errConflict
	case err != nil:
		return err
	}
	return cause
}
