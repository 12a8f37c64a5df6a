package client

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/client/clientcore"
)

var (
	listGarbageMethod = method[zephyrv1.ListGarbageRequest, wire.ListReply, *wire.ListReply]{
		start: (*clientcore.Client).ListGarbage, retain: retainWhole[wire.ListReply],
	}
	ackGarbageMethod = method[zephyrv1.AckGarbageRequest, wire.WriteReply, *wire.WriteReply]{
		start: (*clientcore.Client).AckGarbage, retain: retainWhole[wire.WriteReply],
	}
)

// GarbageEntry is an object that a write with EnqueuePrevious has replaced or deleted.
type GarbageEntry struct {
	Bucket string
	// Object.Version identifies the entry. It is the revision of the replaced object, because Update can
	// enqueue one version several times.
	Object     Object
	ReplacedAt time.Time
	// OriginalVersion is the version of the replaced object if that differs from its revision, and otherwise 0.
	OriginalVersion uint64
}

// ListGarbageRequest selects entries of the garbage queue.
type ListGarbageRequest struct {
	// Bucket is empty for all buckets. Account is as in GetRequest.
	Bucket, Account string
	// MinAge leaves out the objects that were replaced more recently. It should exceed the longest
	// download, and the retention of backups, whose objects still refer to the bytes.
	MinAge time.Duration
	// MaxEntries limits one page. 0 means 1,000, which is also the cap.
	MaxEntries int
	// PageToken is the NextPageToken of the previous page.
	PageToken string
}

// GarbagePage is one page of the garbage queue. A page before the last may be short or empty.
type GarbagePage struct {
	Entries []GarbageEntry
	// NextPageToken is empty on the last page.
	NextPageToken string
}

// AckGarbageRequest names the entries whose bytes have been deleted.
type AckGarbageRequest struct {
	// Entries may have any length. Only the Bucket, Object.Key and Object.Version of each count.
	Entries []GarbageEntry
	// Account defaults to the bucket of each entry.
	Account string
	// IsBackground is as in GetRequest.
	IsBackground bool
}

// ListGarbage returns one page of the garbage queue, ordered by bucket, key and version. An entry is
// listed, to every caller, until it is acknowledged, but not while an unacknowledged Change may refer to its bytes.
func (c *Client) ListGarbage(ctx context.Context, request ListGarbageRequest) (*GarbagePage, error) {
	call := listGarbageMethod.allocateCall()
	call.request = zephyrv1.ListGarbageRequest{
		Bucket: request.Bucket, Account: request.Account, MinAge: durationpb.New(request.MinAge),
		MaxEntries: encodeMaxEntries(request.MaxEntries), PageToken: request.PageToken,
	}
	reply, err := listGarbageMethod.execute(ctx, c, call)
	if err != nil {
		return nil, err
	}
	var response zephyrv1.ListGarbageResponse
	if err := response.UnmarshalVT(reply.Items); err != nil {
		return nil, newDecodingError(err)
	}
	page := &GarbagePage{Entries: make([]GarbageEntry, len(response.Entries)), NextPageToken: strings.Clone(reply.NextPageToken)}
	for index, entry := range response.Entries {
		object := entry.GetObject()
		page.Entries[index] = GarbageEntry{Bucket: entry.Bucket, ReplacedAt: entry.ReplacedAt.AsTime(), OriginalVersion: entry.OriginalVersion, Object: Object{
			Key: object.GetKey(), Version: object.GetVersion(), Revision: object.GetVersion(), Size: object.GetSize(), Checksum: object.GetChecksum(),
			Location: object.GetLocation(), ModifiedAt: object.GetModifiedAt().AsTime(), UserMetadata: object.GetUserMetadata(), Attributes: object.GetAttributes(),
			IsVersioned: object.GetIsVersioned(), SourceVersion: object.GetSourceVersion(),
		}}
	}
	return page, nil
}

// AckGarbage removes entries from the garbage queue, and ignores those that are not in it. After an
// error some may have been removed, and the call can be repeated.
func (c *Client) AckGarbage(ctx context.Context, request AckGarbageRequest) error {
	versions := make([]*zephyrv1.ObjectVersion, len(request.Entries))
	for index, entry := range request.Entries {
		versions[index] = &zephyrv1.ObjectVersion{Bucket: entry.Bucket, Key: entry.Object.Key, Version: entry.Object.Version}
	}
	return acknowledgeInBatches(versions, func(batch []*zephyrv1.ObjectVersion) error {
		call := ackGarbageMethod.allocateCall()
		call.request = zephyrv1.AckGarbageRequest{Entries: batch, Account: request.Account, IsBackground: request.IsBackground}
		_, err := ackGarbageMethod.execute(ctx, c, call)
		return err
	})
}

// acknowledgeInBatches validates all entries, and then passes them to acknowledge in order.
func acknowledgeInBatches[Entry keys.Acknowledgement](entries []Entry, acknowledge func(batch []Entry) error) error {
	if err := keys.ValidateAcknowledgements(entries); err != nil {
		return &Error{Code: CodeInvalidArgument, Message: err.Error()}
	}
	removedCount := 0
	for batch := range keys.BatchAcknowledgements(entries) {
		if err := acknowledge(batch); err != nil {
			// CodeResourceExhausted promises that nothing changed.
			if failure, _ := errors.AsType[*Error](err); removedCount > 0 && failure.Code == CodeResourceExhausted {
				failure.Code = CodeUnavailable
				failure.Message = fmt.Sprintf("the first %d entries are acknowledged, and the next were shed: %s", removedCount, failure.Message)
			}
			return err
		}
		removedCount += len(batch)
	}
	return nil
}

// encodeMaxEntries keeps a negative count negative, so that it is refused.
func encodeMaxEntries(count int) int32 { return int32(max(min(count, keys.MaxListKeys), -1<<31)) }
