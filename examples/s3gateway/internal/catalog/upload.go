package catalog

import (
	"context"
	"encoding/json"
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

// The fields of an upload's record, beside the attributes of the object. No HTTP header has a colon.
const (
	objectKeyField = ":key"
	stateField     = ":state"
)

// Upload is an unfinished multipart upload. Its record's key is ID, and a part's is ID/NUMBER.
//
// The upload's record orders all operations on it. PutPart rewrites it, Abort deletes it and
// Complete claims it, each only at a version that has no claim. For Abort, a canceled claim counts as none.
type Upload struct {
	ID string
	// Key is the key of the object that the upload will become.
	Key string
	uploadState

	bucket     *Bucket
	attributes map[string]string
	// version is that of the record when it was read.
	version uint64
}

// uploadState is the JSON value of stateField.
type uploadState struct {
	StartedAt time.Time      `json:"started_at,omitzero"`
	Checksum  ChecksumScheme `json:"checksum,omitzero"`
	Claim     *claim         `json:"claim,omitempty"`
}

// ChecksumScheme is the checksum that an upload was created with. Both fields may be empty.
type ChecksumScheme struct {
	Algorithm string `json:"algorithm"`
	Type      string `json:"type"`
}

// Part is the record of an uploaded part.
type Part struct {
	Number int
	client.Object
}

// CreateUpload starts a multipart upload and returns its ID. Later uploads have higher IDs.
func (b *Bucket) CreateUpload(ctx context.Context, key string, attributes map[string]string, checksum ChecksumScheme) (string, error) {
	ctx, cancel := withTimeout(ctx)
	defer cancel()
	upload := Upload{ID: uuid.Must(uuid.NewV7()).String(), Key: key, uploadState: uploadState{Checksum: checksum}, bucket: b, attributes: attributes}
	return upload.ID, upload.writeRecord(ctx, nil)
}

// GetUpload returns an upload without a claim, or ErrNoSuchUpload. If a Complete call has claimed
// the upload, it first finishes or cancels that call's work, because the caller may have crashed.
// It also returns the upload with an error of that step.
func (b *Bucket) GetUpload(ctx context.Context, id string) (*Upload, error) {
	ctx, cancel := withTimeout(ctx)
	defer cancel()
	for {
		record, err := b.getUploads().get(ctx, id)
		if errors.Is(err, client.ErrNotFound) {
			return nil, ErrNoSuchUpload
		}
		if err != nil {
			return nil, err
		}
		upload, err := b.decodeUpload(*record)
		if err != nil || upload.Claim == nil {
			return upload, err
		}
		if err := upload.recoverClaim(ctx); err != nil {
			return upload, err
		}
	}
}

// GetAbortableUpload is GetUpload, but needs no put, which a full store refuses. The result may have a canceled claim.
// The collector must not use it, because the absence of that claim's blob would later count as proof of its write.
func (b *Bucket) GetAbortableUpload(ctx context.Context, id string) (*Upload, error) {
	upload, err := b.GetUpload(ctx, id)
	if errors.Is(err, errReleaseRefused) {
		return upload, nil
	}
	return upload, err
}

// ListUploads returns all uploads, in no useful order.
func (b *Bucket) ListUploads(ctx context.Context) (uploads []*Upload, err error) {
	records, err := b.getUploads().listAll(ctx, "")
	for _, record := range records {
		upload, err := b.decodeUpload(record)
		if err == nil && upload.Claim != nil {
			_, err = b.GetAbortableUpload(ctx, upload.ID)
		}
		switch {
		case err == nil, errors.Is(err, errClaimUnresolved):
			uploads = append(uploads, upload)
		case !errors.Is(err, ErrNoSuchUpload):
			return nil, err
		}
	}
	return uploads, err
}

func (b *Bucket) decodeUpload(record client.Object) (*Upload, error) {
	fields := record.UserMetadata
	upload := &Upload{ID: record.Key, Key: fields[objectKeyField], bucket: b, attributes: fields, version: record.Version}
	upload.StartedAt = record.ModifiedAt // Only a rewritten record stores it.
	if state, hasState := fields[stateField]; hasState {
		if err := json.Unmarshal([]byte(state), &upload.uploadState); err != nil {
			return nil, fmt.Errorf("decode the state of upload %s: %w", upload.ID, err)
		}
	}
	delete(fields, objectKeyField)
	delete(fields, stateField)
	return upload, nil
}

// writeRecord stores u with newClaim, which may be nil. It returns client.ErrFailedPrecondition if
// the record has changed since u was read.
func (u *Upload) writeRecord(ctx context.Context, newClaim *claim) error {
	state := u.uploadState
	state.Claim = newClaim
	encodedState, err := json.Marshal(state)
	if err != nil {
		return err
	}
	uploads := u.bucket.getUploads()
	request := client.PutRequest{
		Bucket: uploads.namespace, Account: uploads.account, Key: u.ID,
		UserMetadata: map[string]string{objectKeyField: u.Key, stateField: string(encodedState)},
	}
	maps.Copy(request.UserMetadata, u.attributes)
	if u.version != 0 {
		request.IfVersion = new(u.version)
	}
	result, err := u.bucket.catalog.metadata.Put(ctx, request)
	if err == nil {
		u.uploadState, u.version = state, result.Object.Version
	}
	return err
}

// deleteRecord ends the upload, with the same condition as writeRecord.
func (u *Upload) deleteRecord(ctx context.Context) error {
	uploads := u.bucket.getUploads()
	_, err := u.bucket.catalog.metadata.Delete(ctx, client.DeleteRequest{
		Bucket: uploads.namespace, Account: uploads.account, Key: u.ID, IfVersion: &u.version, EnqueuePrevious: true,
	})
	if err == nil {
		// The upload has ended, so a failure only leaves work for the collector.
		if err := u.bucket.removeParts(ctx, u.ID); err != nil {
			slog.Warn("could not remove the parts of an upload", "upload_id", u.ID, "error", err)
		}
	}
	return err
}

func (b *Bucket) removeParts(ctx context.Context, uploadID string) error {
	return b.getParts().removeAll(ctx, uploadID+"/")
}

// PutPart creates or replaces a part.
func (u *Upload) PutPart(ctx context.Context, number int, body io.Reader) (*client.Object, error) {
	parts, key := u.bucket.getParts(), fmt.Sprintf("%s/%05d", u.ID, number)
	return parts.put(ctx, key, Content{Body: body}, nil, func(pending intent) error {
		if err := u.advanceVersion(ctx); !errors.Is(err, ErrNoSuchUpload) {
			return err
		}
		// The call that ended the upload may have listed the parts before this one existed.
		if err := parts.remove(ctx, key, nil); err != nil {
			return err
		}
		if wasListed, err := pending.checkFinished(ctx); wasListed || err != nil {
			return err
		}
		return ErrNoSuchUpload
	})
}

// advanceVersion returns nil once no Complete call can succeed with the parts that it listed before.
func (u *Upload) advanceVersion(ctx context.Context) error {
	ctx, cancel := withTimeout(ctx)
	defer cancel()
	current, err := u.bucket.GetUpload(ctx, u.ID)
	if err != nil {
		return err
	}
	if err = current.writeRecord(ctx, nil); errors.Is(err, client.ErrFailedPrecondition) {
		// Another call has advanced the version, which suffices unless it ended the upload.
		_, err = u.bucket.GetUpload(ctx, u.ID)
	}
	return err
}

// ListParts returns all parts in ascending order. A part is listed before its PutPart call has
// advanced the version, so ListParts does that too: no later Complete uses an older part. It also
// finishes the part's intent, so that the PutPart call succeeds even if the upload has ended by then.
func (u *Upload) ListParts(ctx context.Context) ([]Part, error) {
	parts, err := u.readParts(ctx)
	if err != nil {
		return nil, err
	}
	if err := u.advanceVersion(ctx); err != nil {
		return nil, err
	}
	if err := u.bucket.getParts().finishIntents(ctx, parts); err != nil {
		return nil, err
	}
	// If the upload has ended meanwhile, a PutPart call may have found its intent and failed.
	_, err = u.bucket.GetUpload(ctx, u.ID)
	return parts, err
}

// readParts may miss parts if the upload ends meanwhile.
func (u *Upload) readParts(ctx context.Context) ([]Part, error) {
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

// Abort ends the upload and frees its parts. It returns ErrNoSuchUpload if a Complete call wins.
func (u *Upload) Abort(ctx context.Context) (err error) {
	ctx, cancel := withTimeout(ctx)
	defer cancel()
	for current := u; err == nil; current, err = u.bucket.GetAbortableUpload(ctx, u.ID) {
		if err := current.deleteRecord(ctx); !errors.Is(err, client.ErrFailedPrecondition) {
			return err
		}
	}
	return err
}
