package backupclient

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/backup"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/client/importer"
)

// keyHistory is what a backup has of one key.
type keyHistory struct {
	key string
	// values are the stored values of the versions, newest first.
	values [][]byte
	// hasObject is set if values[0] is the current object.
	hasObject bool
	// dataIDs has those of values, once hasData has been called.
	dataIDs map[keys.DataID]bool
}

// versionCursor reads the objects of a bucket, its noncurrent versions and delete markers, or its attachments.
type versionCursor struct {
	next func() (key string, value []byte, exists bool)
	key  string
	// value is nil at the end, and after an error.
	value []byte
	err   error
}

func (r *bucketRestorer) newVersionCursor(ctx context.Context, keyspace *keys.Keyspace) (c *versionCursor, stop func()) {
	c = &versionCursor{}
	c.next, stop = iter.Pull2(func(yield func(string, []byte) bool) {
		c.err = backup.VisitKeyspace(ctx, r.files, r.parts, keyspace, nil, func(storageKey, value []byte) error {
			owner, suffix := keyspace.DecodeKey(storageKey)
			if keyspace == keys.History && suffix[0] != keys.HistoryVersionKind {
				return nil
			}
			if _, key := keys.Decode(owner); !yield(string(key), bytes.Clone(value)) {
				return errStopped
			}
			return nil
		})
	})
	c.advance()
	return c, stop
}

func (c *versionCursor) advance() { c.key, c.value, _ = c.next() }

// takeValues passes the records of key, and appends their values to values.
func (c *versionCursor) takeValues(values [][]byte, key string) [][]byte {
	for ; c.value != nil && c.key == key; c.advance() {
		values = append(values, c.value)
	}
	return values
}

// listHistories yields the keys of the bucket in order. It ends after an error.
func (r *bucketRestorer) listHistories(ctx context.Context) iter.Seq2[*keyHistory, error] {
	return func(yield func(*keyHistory, error) bool) {
		objects, stopObjects := r.newVersionCursor(ctx, keys.Objects)
		defer stopObjects()
		versions, stopVersions := r.newVersionCursor(ctx, keys.History)
		defer stopVersions()
		for {
			h := &keyHistory{key: versions.key, hasObject: objects.value != nil && (versions.value == nil || objects.key <= versions.key)}
			if h.hasObject {
				h.key = objects.key
			}
			h.values = versions.takeValues(objects.takeValues(nil, h.key), h.key)
			if err := errors.Join(objects.err, versions.err); err != nil {
				yield(nil, err)
				return
			}
			if len(h.values) == 0 || !yield(h, nil) {
				return
			}
		}
	}
}

func (h *keyHistory) hasData(id keys.DataID) bool {
	if h.dataIDs == nil {
		h.dataIDs = map[keys.DataID]bool{}
		for _, value := range h.values {
			if !keys.DecodeVersionFields(value).IsDeleteMarker {
				h.dataIDs[keys.GetDataID(keys.SplitValue(value))] = true
			}
		}
	}
	return h.dataIDs[id]
}

// newWrites returns the writes that create h in bucket, newest first. Before version 6, imports and writes during a restore could leave two states
// that no versioned write creates. A second null version becomes a numbered one, and a key without a latest version gets a delete marker.
func (h *keyHistory) newWrites(bucket string) (writes []*wire.Write, _ error) {
	var hasNullVersion bool
	for index, value := range h.values {
		object := &zephyrv1.Object{}
		if err := object.UnmarshalVT(value); err != nil {
			return nil, fmt.Errorf("decode a version of %q: %w", h.key, err)
		}
		request := &zephyrv1.PutRequest{Bucket: bucket, Key: h.key, Versioning: zephyrv1.Versioning_VERSIONING_ENABLED, ModifiedAt: object.ModifiedAt}
		if index == 0 && !h.hasObject && !object.IsDeleteMarker {
			writes = append(writes, importer.EncodeVersion(request, true))
		}
		if !object.IsVersioned && !hasNullVersion {
			request.Versioning, hasNullVersion = zephyrv1.Versioning_VERSIONING_SUSPENDED, true
		}
		request.SourceVersion, request.Size, request.Checksum, request.Location = object.SourceVersion, object.Size, object.Checksum, object.Location
		request.Attributes, request.UserMetadata = object.Attributes, object.UserMetadata
		writes = append(writes, importer.EncodeVersion(request, object.IsDeleteMarker))
	}
	return writes, nil
}
