package client

import (
	"bytes"
	"context"
	"maps"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
)

// Object is the metadata of one version of a key.
type Object struct {
	Key string
	// Version is higher with each Put of the key than ever before, even after a delete.
	Version uint64
	// Revision rises strictly with each change of the key. It equals Version until an Update or a promotion.
	Revision     uint64
	Size         uint64
	Checksum     []byte
	Location     []byte
	ModifiedAt   time.Time
	UserMetadata map[string]string
	Attributes   []byte
	// IsVersioned is set if it was written with VersioningEnabled. Otherwise this is the key's null version.
	IsVersioned    bool
	IsDeleteMarker bool
	SourceVersion  string
}

// GetRequest names the key to read.
type GetRequest struct {
	// Bucket is 1 to 255 bytes of [A-Za-z0-9._-]. A bucket needs no creation.
	Bucket string
	// Key is 1 to 1,024 bytes of UTF-8.
	Key string
	// Account is the unit of fair queueing under overload. It defaults to Bucket.
	Account string
	// IsBackground makes the request use only spare capacity. Under load it waits, and is refused first.
	IsBackground bool
}

// PutRequest describes a write. Bucket, Key, Account and IsBackground are as in GetRequest.
type PutRequest struct {
	Bucket, Key, Account string
	IsBackground         bool

	Size uint64
	// Checksum has up to 64 bytes.
	Checksum []byte
	// Location has up to 1 KiB.
	Location []byte
	// UserMetadata has up to 8 KiB, names and values together.
	UserMetadata map[string]string
	// Attributes has up to 256 opaque bytes, which a listing with SummaryOnly keeps.
	Attributes []byte
	// ModifiedAt, unless it is zero, replaces the time of the write. It is for replication.
	ModifiedAt time.Time
	Versioning Versioning
	// SourceVersion is the version's ID in the system that it is copied from: up to 128 bytes, which no other
	// version of the key may have. It requires VersioningEnabled.
	SourceVersion string

	// IfVersion, if not nil, is the version that the key must have. 0 is invalid.
	IfVersion *uint64
	// IfLatestVersion, if not nil, must be the key's latest version, which may be a delete marker. 0 requires that
	// the key has no version at all.
	IfLatestVersion *uint64
	// IfAbsent requires that the key has no current object. It excludes the other conditions on that object.
	IfAbsent bool
	// IfExists requires that the key exists.
	IfExists bool
	// IfRevision, if not nil, is the revision that the key must have. Use it to write back fields that
	// you have read, because an Update changes those and keeps the version.
	IfRevision *uint64
	// IfChecksum and IfLocation, if not nil, are the values that the object must have, which may be empty.
	IfChecksum, IfLocation *[]byte
	// ReturnPrevious asks for the object that the write replaces.
	ReturnPrevious bool
	// EnqueuePrevious adds that object to the garbage queue, atomically with the write, unless it has a
	// Location and the write keeps it. See [Client.ListGarbage].
	EnqueuePrevious bool
	// ChangeLabel, of up to 256 bytes, adds a Change with this label to the change queue, atomically with
	// the write. See [Client.ConsumeChanges].
	ChangeLabel string
	// Attachments has up to 8 elements with up to 24 KiB, as in WriteAttachmentsRequest. They apply together with the
	// object, or nothing does. Those that the write puts get the object's Version as their Revision.
	Attachments []AttachmentWrite

	// RequestID, of up to 64 bytes, identifies the write: sending it again within 30 s of
	// FirstSentAt returns the first result, and a later attempt is never applied. The client
	// chooses both for its own retries. Set both to be able to repeat a call of unknown outcome.
	// RequestID without FirstSentAt is an invalid argument.
	RequestID   string
	FirstSentAt time.Time
}

// PutResult is the result of a successful Put.
type PutResult struct {
	Object Object
	// Previous is set if ReturnPrevious was set and the key existed.
	Previous *Object
}

// DeleteRequest describes a delete. Its fields are as in PutRequest.
type DeleteRequest struct {
	Bucket, Key, Account string
	IsBackground         bool
	// Versioning, if set, makes the write add a delete marker, with SourceVersion and ModifiedAt.
	Versioning    Versioning
	SourceVersion string
	ModifiedAt    time.Time

	IfVersion              *uint64
	IfLatestVersion        *uint64
	IfExists               bool
	IfRevision             *uint64
	IfChecksum, IfLocation *[]byte
	ReturnPrevious         bool
	EnqueuePrevious        bool
	ChangeLabel            string
	Attachments            []AttachmentWrite

	RequestID   string
	FirstSentAt time.Time
}

// DeleteResult is the result of a successful Delete.
type DeleteResult struct {
	// Previous is set if ReturnPrevious was set and the key existed.
	Previous *Object
	// DeleteMarker is set if Versioning was set.
	DeleteMarker *Object
}

// Get returns the current object of a key, or ErrNotFound. It sees every write that was
// acknowledged before it started.
func (c *Client) Get(ctx context.Context, request GetRequest) (*Object, error) {
	call := getMethod.allocateCall()
	request.encode(&call.request)
	value, err := getMethod.execute(ctx, c, call)
	if err != nil {
		return nil, err
	}
	return request.decodeResult(value)
}

func (r *GetRequest) encode(encoded *zephyrv1.GetRequest) {
	*encoded = zephyrv1.GetRequest{Bucket: r.Bucket, Key: r.Key, Account: r.Account, IsBackground: r.IsBackground}
}

// decodeResult takes ownership of value.
func (r *GetRequest) decodeResult(value []byte) (*Object, error) {
	if len(value) == 0 {
		return nil, &Error{Code: CodeNotFound, Message: keys.Format(keys.Encode(r.Bucket, r.Key)) + " does not exist"}
	}
	return decodeValue(r.Key, value)
}

// Put creates or replaces the object of a key. It returns ErrFailedPrecondition if the request has
// a condition that does not hold.
func (c *Client) Put(ctx context.Context, request PutRequest) (*PutResult, error) {
	call := putMethod.allocateCall()
	request.encode(&call.request)
	reply, err := putMethod.execute(ctx, c, call)
	if err != nil {
		return nil, err
	}
	return request.decodeResult(reply)
}

func (r *PutRequest) encode(encoded *zephyrv1.PutRequest) {
	*encoded = zephyrv1.PutRequest{
		Bucket: r.Bucket, Key: r.Key, Account: r.Account, IsBackground: r.IsBackground,
		Size: r.Size, Checksum: r.Checksum, Location: r.Location, UserMetadata: r.UserMetadata, Attributes: r.Attributes, ModifiedAt: encodeTime(r.ModifiedAt),
		Versioning: zephyrv1.Versioning(r.Versioning), SourceVersion: r.SourceVersion, IfVersion: r.IfVersion, IfAbsent: r.IfAbsent,
		IfExists: r.IfExists, IfRevision: r.IfRevision, IfChecksum: encodeOptional(r.IfChecksum), IfLocation: encodeOptional(r.IfLocation),
		ReturnPrevious: r.ReturnPrevious, EnqueuePrevious: r.EnqueuePrevious, ChangeLabel: r.ChangeLabel, RequestId: r.RequestID, FirstSentAt: encodeTime(r.FirstSentAt),
		Attachments: encodeAttachments(r.Attachments), IfLatestVersion: r.IfLatestVersion,
	}
}

func (r *PutRequest) decodeResult(reply *wire.WriteReply) (*PutResult, error) {
	previous, err := decodeValue(r.Key, bytes.Clone(reply.Previous))
	if err != nil {
		return nil, err
	}
	return &PutResult{Previous: previous, Object: Object{
		Key: r.Key, Version: reply.Version, Revision: reply.Version, ModifiedAt: time.Unix(0, reply.ModifiedUnixNanoseconds).UTC(),
		Size: r.Size, Checksum: bytes.Clone(r.Checksum), Location: bytes.Clone(r.Location),
		UserMetadata: maps.Clone(r.UserMetadata), Attributes: bytes.Clone(r.Attributes), IsVersioned: r.Versioning == VersioningEnabled, SourceVersion: r.SourceVersion,
	}}, nil
}

// Delete removes a key. A missing key is a success, unless the request has a condition.
func (c *Client) Delete(ctx context.Context, request DeleteRequest) (*DeleteResult, error) {
	call := deleteMethod.allocateCall()
	request.encode(&call.request)
	reply, err := deleteMethod.execute(ctx, c, call)
	if err != nil {
		return nil, err
	}
	return request.decodeResult(reply)
}

func (r *DeleteRequest) encode(encoded *zephyrv1.DeleteRequest) {
	*encoded = zephyrv1.DeleteRequest{
		Bucket: r.Bucket, Key: r.Key, Account: r.Account, IsBackground: r.IsBackground, IfVersion: r.IfVersion,
		Versioning: zephyrv1.Versioning(r.Versioning), SourceVersion: r.SourceVersion, ModifiedAt: encodeTime(r.ModifiedAt),
		IfExists: r.IfExists, IfRevision: r.IfRevision, IfChecksum: encodeOptional(r.IfChecksum), IfLocation: encodeOptional(r.IfLocation),
		ReturnPrevious: r.ReturnPrevious, EnqueuePrevious: r.EnqueuePrevious, ChangeLabel: r.ChangeLabel, RequestId: r.RequestID, FirstSentAt: encodeTime(r.FirstSentAt),
		Attachments: encodeAttachments(r.Attachments), IfLatestVersion: r.IfLatestVersion,
	}
}

func (r *DeleteRequest) decodeResult(reply *wire.WriteReply) (*DeleteResult, error) {
	previous, err := decodeValue(r.Key, bytes.Clone(reply.Previous))
	if err != nil {
		return nil, err
	}
	result := &DeleteResult{Previous: previous}
	if reply.Version != 0 {
		result.DeleteMarker = &Object{
			Key: r.Key, Version: reply.Version, Revision: reply.Version, ModifiedAt: time.Unix(0, reply.ModifiedUnixNanoseconds).UTC(),
			IsVersioned: r.Versioning == VersioningEnabled, IsDeleteMarker: true, SourceVersion: r.SourceVersion,
		}
	}
	return result, nil
}

// encodeOptional returns an optional field of type bytes, which is nil only if it is unset.
func encodeOptional(value *[]byte) []byte {
	switch {
	case value == nil:
		return nil
	case *value == nil:
		return []byte{}
	default:
		return *value
	}
}

func encodeTime(t time.Time) *timestamppb.Timestamp {
	if t.IsZero() {
		return nil
	}
	return timestamppb.New(t)
}
