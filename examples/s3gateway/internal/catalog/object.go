package catalog

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"strconv"
	"strings"

	"github.com/zephyrline/zephyr/client"
	"github.com/zephyrline/zephyr/examples/s3gateway/internal/blobstore"
)

// NullVersionID names the version that was written while versioning was not enabled.
const NullVersionID = "null"

// ErrInvalidVersionID means that no version can have the ID.
var ErrInvalidVersionID = errors.New("the version ID is invalid")

// Object is one version of a key. Its Location is the ID of its blob.
type Object struct {
	Record client.Object
	Properties
}

// DeleteMarkerError means that a read has found a delete marker instead of an object.
type DeleteMarkerError struct {
	Marker *Object
	// IsNamed is set if the read has named the marker's version. Otherwise the marker is the latest version.
	IsNamed bool
}

func (e *DeleteMarkerError) Error() string { return "the version is a delete marker" }

func decodeObject(record client.Object) (*Object, error) {
	properties, err := decodeProperties(record.UserMetadata)
	if err != nil {
		return nil, fmt.Errorf("version %d of %q: %w", record.Version, record.Key, err)
	}
	return &Object{Record: record, Properties: properties}, nil
}

// GetETag returns the ETag with its quotes.
func (o *Object) GetETag() string { return string(o.Record.Checksum) }

// GetVersionID returns the S3 version ID of record.
func GetVersionID(record client.Object) string {
	if !record.IsVersioned {
		return NullVersionID
	}
	return formatVersion(record.Version)
}

func formatVersion(version uint64) string { return fmt.Sprintf("%016x", version) }

func parseVersion(id string) (uint64, error) {
	version, err := strconv.ParseUint(id, 16, 64)
	if err != nil || version == 0 || formatVersion(version) != id {
		return 0, ErrInvalidVersionID
	}
	return version, nil
}

// GetObject returns a version of key, or the current one if versionID is empty. Its errors include
// client.ErrNotFound, ErrNoSuchVersion and *DeleteMarkerError.
func (b *Bucket) GetObject(ctx context.Context, key, versionID string) (*Object, error) {
	ctx, cancel := withTimeout(ctx)
	defer cancel()
	object, err := b.readVersion(ctx, key, versionID)
	// Only a store can tell a delete marker from a missing key, so a cache is asked first.
	if errors.Is(err, client.ErrNotFound) && b.Versioning != 0 {
		object, err = b.requestVersion(ctx, client.GetVersionRequest{Key: key})
	}
	if err == nil && object.Record.IsDeleteMarker {
		return nil, &DeleteMarkerError{Marker: object, IsNamed: versionID != ""}
	}
	return object, err
}

// readVersion is GetObject that returns a delete marker as an Object if versionID names it, and otherwise
// takes it for a missing key.
func (b *Bucket) readVersion(ctx context.Context, key, versionID string) (_ *Object, err error) {
	if versionID == "" {
		record, err := b.catalog.metadata.Get(ctx, client.GetRequest{Bucket: b.namespace, Key: key, Account: getAccount(ctx, b.Name)})
		if err != nil {
			return nil, err
		}
		return decodeObject(*record)
	}
	request := client.GetVersionRequest{Key: key, NullVersion: versionID == NullVersionID}
	if !request.NullVersion {
		request.Version = new(uint64)
		if *request.Version, err = parseVersion(versionID); err != nil {
			return nil, err
		}
	}
	object, err := b.requestVersion(ctx, request)
	if errors.Is(err, client.ErrNotFound) || err == nil && GetVersionID(object.Record) != versionID {
		return nil, ErrNoSuchVersion
	}
	return object, err
}

func (b *Bucket) requestVersion(ctx context.Context, request client.GetVersionRequest) (*Object, error) {
	request.Bucket, request.Account = b.namespace, getAccount(ctx, b.Name)
	entry, err := b.catalog.metadata.GetVersion(ctx, request)
	if err != nil {
		return nil, err
	}
	return decodeObject(entry.Object)
}

// OpenObject is GetObject that also opens the bytes. The caller closes the blob.
func (b *Bucket) OpenObject(ctx context.Context, key, versionID string) (object *Object, blob *blobstore.Blob, err error) {
	var staleRevision uint64
	err = retryConflicts(func() (err error) {
		if object, err = b.GetObject(ctx, key, versionID); err != nil {
			return err
		}
		blob, err = b.catalog.openBlob(object.Record.Location, object.Record.Size, object.GetETag())
		// Reads are linearizable, so the same revision twice means that the blob is lost.
		if errors.Is(err, fs.ErrNotExist) && object.Record.Revision != staleRevision {
			staleRevision, err = object.Record.Revision, errConflict
		}
		return err
	})
	return object, blob, err
}

// openBlob takes an empty etag if the bytes will not be read.
func (c *Catalog) openBlob(location []byte, size uint64, etag string) (*blobstore.Blob, error) {
	id, err := blobstore.ParseID(location)
	if err != nil {
		return nil, err
	}
	blob, err := c.blobs.OpenBlob(id, size)
	// A multipart object of format 1 is one file, and its ETag cannot be computed without the sizes of its parts.
	if digest, _, isMultipart := strings.Cut(strings.Trim(etag, `"`), "-"); err == nil && digest != "" && isMultipart == (blob.Parts != nil) {
		blob.ExpectedMD5, _ = hex.DecodeString(digest) // An invalid digest matches no bytes.
	}
	return blob, err
}

// UpdateObject atomically applies change to the properties of a version, which keeps its ID and its time.
// change is called again if the version changes before the write.
func (b *Bucket) UpdateObject(ctx context.Context, key, versionID string, change func(*Properties) error) (object *Object, err error) {
	err = retryConflicts(func() (err error) {
		if object, err = b.GetObject(ctx, key, versionID); err != nil {
			return err
		}
		if err := change(&object.Properties); err != nil {
			return err
		}
		request := client.UpdateRequest{
			Bucket: b.namespace, Key: key, Account: getAccount(ctx, b.Name), IfRevision: &object.Record.Revision, SetMetadata: object.encode(),
		}
		if versionID != "" {
			request.Version = &object.Record.Version
		}
		for name := range object.Record.UserMetadata {
			if _, isKept := request.SetMetadata[name]; !isKept {
				request.RemoveMetadata = append(request.RemoveMetadata, name)
			}
		}
		if len(request.SetMetadata)+len(request.RemoveMetadata) == 0 {
			return nil
		}
		_, err = callWithTimeout(ctx, b.catalog.metadata.Update, request)
		return err
	})
	return object, err
}
