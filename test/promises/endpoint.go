package promises

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"strconv"
	"strings"
	"time"

	"github.com/zephyrline/zephyr/client"
)

// endpoint is one way into the public API. Each method makes one call and leaves its times unset.
type endpoint interface {
	sendGet(ctx context.Context, bucket, key string) call
	sendWrite(ctx context.Context, request *writeRequest) call
	sendList(ctx context.Context, request listRequest, pageToken string) page
	sendListGarbage(ctx context.Context, bucket string, maxEntries int, pageToken string) page
	sendAckGarbage(ctx context.Context, bucket string, entries []listedObject) call
}

// measureCall runs send with a timeout and sets the times of its result.
func measureCall(timeout time.Duration, send func(context.Context) call) call {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	start := readClock()
	measured := send(ctx)
	measured.start, measured.end = start, readClock()
	return measured
}

func callGet(target endpoint, timeout time.Duration, bucket, key string) call {
	return measureCall(timeout, func(ctx context.Context) call { return target.sendGet(ctx, bucket, key) })
}

func callWrite(target endpoint, timeout time.Duration, request *writeRequest) call {
	return measureCall(timeout, func(ctx context.Context) call { return target.sendWrite(ctx, request) })
}

func callList(target endpoint, timeout time.Duration, request listRequest, pageToken string) (listed page) {
	measured := measureCall(timeout, func(ctx context.Context) call {
		listed = target.sendList(ctx, request, pageToken)
		return listed.call
	})
	listed.call = measured
	return listed
}

// buildPayload derives every field of an object from its key and write ID, so that a reader can
// verify it without a record of the write. A quarter of the objects are nearly as large as possible,
// so that memtables fill, SSTs have many blocks, and LIST pages use the transport's pooled buffers.
func buildPayload(bucket, key string, writeID uint64) client.Object {
	digest := sha256.Sum256(fmt.Appendf(nil, "%s/%s/%d", bucket, key, writeID))
	metadata := map[string]string{"write": strconv.FormatUint(writeID, 10)}
	if digest[1]%4 == 0 {
		metadata["padding"] = strings.Repeat(hex.EncodeToString(digest[:]), 125)
	}
	return client.Object{
		Key: key, Size: writeID, Checksum: digest[:], Location: bytes.Repeat(digest[:], 1+int(digest[0]%8)), UserMetadata: metadata,
	}
}

// verifyObject converts an object that was returned for key. received may be nil.
func verifyObject(bucket, key string, received *client.Object) object {
	if received == nil {
		return object{}
	}
	verified := object{writeID: received.Size, version: cmp.Or(received.Revision, received.Version), modifiedAt: received.ModifiedAt.UnixNano()}
	expected := buildPayload(bucket, key, received.Size)
	if verified.version != received.Version {
		verified.putID, verified.putVersion = received.Size, received.Version
		verified.writeID, _ = strconv.ParseUint(string(received.Attributes), 10, 64)
		update := buildUpdate(bucket, key, verified.writeID)
		expected.Location, expected.Attributes = *update.Location, *update.Attributes
		maps.Copy(expected.UserMetadata, update.SetMetadata)
	}
	verified.isCorrupt = received.Key != key || !bytes.Equal(received.Checksum, expected.Checksum) || !bytes.Equal(received.Attributes, expected.Attributes) ||
		!bytes.Equal(received.Location, expected.Location) || !maps.Equal(received.UserMetadata, expected.UserMetadata)
	return verified
}

// verifyGarbage converts the object of a garbage entry, whose version is a revision.
func verifyGarbage(bucket string, received client.Object, originalVersion uint64) listedObject {
	received.Version, received.Revision = cmp.Or(originalVersion, received.Version), received.Version
	return listedObject{received.Key, verifyObject(bucket, received.Key, &received)}
}

// buildUpdate is buildPayload for an Update, whose write ID is in the attributes.
func buildUpdate(bucket, key string, writeID uint64) client.UpdateRequest {
	id := strconv.FormatUint(writeID, 10)
	return client.UpdateRequest{
		Bucket: bucket, Key: key, Location: new(buildPayload(bucket, key, writeID).Location), Attributes: new([]byte(id)), SetMetadata: map[string]string{"update": id},
	}
}

// nativeEndpoint is the Go client, which picks caches and retries by itself.
type nativeEndpoint struct{ client *client.Client }

func newNativeCall(err error) call {
	converted := call{endpoint: "go", result: result{code: codeOK}}
	if err != nil {
		converted.code, converted.message = "untyped error", err.Error()
	}
	if failure, isTyped := errors.AsType[*client.Error](err); isTyped {
		converted.code, converted.reason = code(failure.Code), failure.Reason
	}
	return converted
}

func (e nativeEndpoint) sendGet(ctx context.Context, bucket, key string) call {
	received, err := e.client.Get(ctx, client.GetRequest{Bucket: bucket, Key: key})
	converted := newNativeCall(err)
	converted.object = verifyObject(bucket, key, received)
	return converted
}

func (e nativeEndpoint) sendWrite(ctx context.Context, r *writeRequest) call {
	var ifVersion, ifRevision *uint64
	if r.ifVersion != 0 && r.usesRevision {
		ifRevision = &r.ifVersion
	} else if r.ifVersion != 0 {
		ifVersion = &r.ifVersion
	}
	if r.isUpdate {
		request := buildUpdate(r.bucket, r.key, r.id)
		request.IfExists, request.IfRevision, request.EnqueuePrevious = true, ifRevision, r.enqueuesPrevious
		request.RequestID, request.FirstSentAt, request.ChangeLabel = r.requestID, r.firstSentAt, r.changeLabel
		updated, err := e.client.Update(ctx, request)
		converted := newNativeCall(err)
		converted.object = verifyObject(r.bucket, r.key, updated)
		return converted
	}
	if r.isDelete {
		response, err := e.client.Delete(ctx, client.DeleteRequest{
			Bucket: r.bucket, Key: r.key, IfVersion: ifVersion, IfRevision: ifRevision, ReturnPrevious: r.returnsPrevious, EnqueuePrevious: r.enqueuesPrevious,
			RequestID: r.requestID, FirstSentAt: r.firstSentAt, ChangeLabel: r.changeLabel,
		})
		converted := newNativeCall(err)
		if err == nil {
			converted.previous = verifyObject(r.bucket, r.key, response.Previous)
		}
		return converted
	}
	payload := buildPayload(r.bucket, r.key, r.id)
	response, err := e.client.Put(ctx, client.PutRequest{
		Bucket: r.bucket, Key: r.key, Size: payload.Size, Checksum: payload.Checksum, Location: payload.Location, UserMetadata: payload.UserMetadata,
		IfVersion: ifVersion, IfRevision: ifRevision, IfAbsent: r.ifAbsent, ReturnPrevious: r.returnsPrevious, EnqueuePrevious: r.enqueuesPrevious,
		RequestID: r.requestID, FirstSentAt: r.firstSentAt, ChangeLabel: r.changeLabel,
	})
	converted := newNativeCall(err)
	if err == nil {
		converted.object = verifyObject(r.bucket, r.key, &response.Object)
		converted.previous = verifyObject(r.bucket, r.key, response.Previous)
	}
	return converted
}

func (e nativeEndpoint) sendList(ctx context.Context, r listRequest, pageToken string) page {
	response, err := e.client.List(ctx, client.ListRequest{
		Bucket: r.bucket, Prefix: r.prefix, Delimiter: r.delimiter, StartAfter: r.startAfter, MaxKeys: r.maxKeys, PageToken: pageToken,
	})
	converted := page{call: newNativeCall(err)}
	if err == nil {
		converted.commonPrefixes, converted.nextPageToken = response.CommonPrefixes, response.NextPageToken
		for _, listed := range response.Objects {
			converted.objects = append(converted.objects, listedObject{listed.Key, verifyObject(r.bucket, listed.Key, &listed)})
		}
	}
	return converted
}

func (e nativeEndpoint) sendListGarbage(ctx context.Context, bucket string, maxEntries int, pageToken string) page {
	response, err := e.client.ListGarbage(ctx, client.ListGarbageRequest{Bucket: bucket, MaxEntries: maxEntries, PageToken: pageToken})
	converted := page{call: newNativeCall(err)}
	if err == nil {
		converted.nextPageToken = response.NextPageToken
		for _, entry := range response.Entries {
			converted.objects = append(converted.objects, verifyGarbage(bucket, entry.Object, entry.OriginalVersion))
		}
	}
	return converted
}

func (e nativeEndpoint) sendAckGarbage(ctx context.Context, bucket string, entries []listedObject) call {
	var request client.AckGarbageRequest
	for _, entry := range entries {
		request.Entries = append(request.Entries, client.GarbageEntry{Bucket: bucket, Object: client.Object{Key: entry.key, Version: entry.version}})
	}
	return newNativeCall(e.client.AckGarbage(ctx, request))
}
