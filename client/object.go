package client

import (
	"bytes"
	"context"
	"maps"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
)

// Object is the metadata of one version of a key.
type Object struct {
	Key string
	// Version rises strictly per key and is never reused, even after a delete.
	Version      uint64
	Size         uint64
	Checksum     []byte
	Location     []byte
	ModifiedAt   time.Time
	UserMetadata map[string]string
}

// GetRequest names the key to read.
type GetRequest struct {
	// Bucket is 1 to 255 bytes of [A-Za-z0-9._-]. A bucket needs no creation.
	Bucket string
	// Key is 1 to 1,024 bytes of UTF-8.
	Key string
	// Account is the unit of fair queueing under overload. It defaults to Bucket.
	Account string
}

// PutRequest describes a write. Bucket, Key and Account are as in GetRequest.
type PutRequest struct {
	Bucket, Key, Account string

	Size uint64
	// Checksum has up to 64 bytes.
	Checksum []byte
	// Location has up to 1 KiB.
	Location []byte
	// UserMetadata has up to 8 KiB, names and values together.
	UserMetadata map[string]string

	// IfVersion, if not nil, is the version that the key must have. 0 is invalid.
	IfVersion *uint64
	// IfAbsent requires that the key does not exist. It excludes IfVersion.
	IfAbsent bool
	// ReturnPrevious asks for the object that the write replaces.
	ReturnPrevious bool
	// EnqueuePrevious adds that object to the garbage queue, atomically with the write, unless it has a
	// Location and the write keeps it. See [Client.ListGarbage].
	EnqueuePrevious bool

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

	IfVersion       *uint64
	ReturnPrevious  bool
	EnqueuePrevious bool

	RequestID   string
	FirstSentAt time.Time
}

// DeleteResult is the result of a successful Delete.
type DeleteResult struct {
	// Previous is set if ReturnPrevious was set and the key existed.
	Previous *Object
}

// Get returns the current object of a key, or ErrNotFound. It sees every write that was
// acknowledged before it started.
func (c *Client) Get(ctx context.Context, request GetRequest) (*Object, error) {
	call := getMethod.allocateCall()
	call.request = zephyrv1.GetRequest{Bucket: request.Bucket, Key: request.Key, Account: request.Account}
	value, err := getMethod.execute(ctx, c, call)
	if err != nil {
		return nil, err
	}
	if len(value) == 0 {
		return nil, &Error{Code: CodeNotFound, Message: keys.Format(keys.Encode(request.Bucket, request.Key)) + " does not exist"}
	}
	return decodeValue(request.Key, value)
}

// Put creates or replaces the object of a key. It returns ErrFailedPrecondition if the request has
// a condition that does not hold.
func (c *Client) Put(ctx context.Context, request PutRequest) (*PutResult, error) {
	call := putMethod.allocateCall()
	call.request = zephyrv1.PutRequest{
		Bucket: request.Bucket, Key: request.Key, Account: request.Account,
		Size: request.Size, Checksum: request.Checksum, Location: request.Location, UserMetadata: request.UserMetadata,
		IfVersion: request.IfVersion, IfAbsent: request.IfAbsent, ReturnPrevious: request.ReturnPrevious, EnqueuePrevious: request.EnqueuePrevious,
		RequestId: request.RequestID, FirstSentAt: encodeTime(request.FirstSentAt),
	}
	reply, err := putMethod.execute(ctx, c, call)
	if err != nil {
		return nil, err
	}
	previous, err := decodeValue(request.Key, bytes.Clone(reply.Previous))
	if err != nil {
		return nil, err
	}
	return &PutResult{Previous: previous, Object: Object{
		Key: request.Key, Version: reply.Version, ModifiedAt: time.Unix(0, reply.ModifiedUnixNanoseconds).UTC(),
		Size: request.Size, Checksum: bytes.Clone(request.Checksum), Location: bytes.Clone(request.Location),
		UserMetadata: maps.Clone(request.UserMetadata),
	}}, nil
}

// Delete removes a key. A missing key is a success, unless the request has IfVersion.
func (c *Client) Delete(ctx context.Context, request DeleteRequest) (*DeleteResult, error) {
	call := deleteMethod.allocateCall()
	call.request = zephyrv1.DeleteRequest{
		Bucket: request.Bucket, Key: request.Key, Account: request.Account,
		IfVersion: request.IfVersion, ReturnPrevious: request.ReturnPrevious, EnqueuePrevious: request.EnqueuePrevious,
		RequestId: request.RequestID, FirstSentAt: encodeTime(request.FirstSentAt),
	}
	reply, err := deleteMethod.execute(ctx, c, call)
	if err != nil {
		return nil, err
	}
	previous, err := decodeValue(request.Key, bytes.Clone(reply.Previous))
	if err != nil {
		return nil, err
	}
	return &DeleteResult{Previous: previous}, nil
}

func encodeTime(t time.Time) *timestamppb.Timestamp {
	if t.IsZero() {
		return nil
	}
	return timestamppb.New(t)
}
