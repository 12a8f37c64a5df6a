package client

import (
	"bytes"
	"context"
	"time"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/client/clientcore"
)

var updateMethod = method[zephyrv1.UpdateRequest, wire.WriteReply, *wire.WriteReply]{start: (*clientcore.Client).Update, retain: retainWhole[wire.WriteReply]}

// UpdateRequest describes a change of some fields of an object. The fields without a comment are as in PutRequest.
type UpdateRequest struct {
	Bucket, Key, Account string
	IsBackground         bool
	// At most one of these three names the version to update, to which the conditions then apply. The
	// default is the current object.
	Version       *uint64
	NullVersion   bool
	SourceVersion *string

	// Location and Attributes, if not nil, replace those of the object. An empty value clears the field.
	Location, Attributes *[]byte
	// SetMetadata has the entries of UserMetadata to add or replace. The limit of 8 KiB applies to the result.
	SetMetadata map[string]string
	// RemoveMetadata has up to 1,000 names to remove, none of them in SetMetadata.
	RemoveMetadata []string

	IfVersion              *uint64
	IfExists               bool
	IfRevision             *uint64
	IfChecksum, IfLocation *[]byte
	// EnqueuePrevious adds the object as it was before to the garbage queue, if the update changes its Location.
	EnqueuePrevious bool
	ChangeLabel     string

	RequestID   string
	FirstSentAt time.Time
}

// Update changes some fields of an object and returns it, or ErrNotFound. The object gets a new Revision,
// and keeps its Version, Size, Checksum and ModifiedAt.
func (c *Client) Update(ctx context.Context, request UpdateRequest) (*Object, error) {
	call := updateMethod.allocateCall()
	request.encode(&call.request)
	reply, err := updateMethod.execute(ctx, c, call)
	if err != nil {
		return nil, err
	}
	return request.decodeResult(reply)
}

func (r *UpdateRequest) encode(encoded *zephyrv1.UpdateRequest) {
	*encoded = zephyrv1.UpdateRequest{
		Bucket: r.Bucket, Key: r.Key, Account: r.Account, IsBackground: r.IsBackground, Version: r.Version, NullVersion: r.NullVersion, SourceVersion: r.SourceVersion,
		Location: encodeOptional(r.Location), Attributes: encodeOptional(r.Attributes), SetMetadata: r.SetMetadata, RemoveMetadata: r.RemoveMetadata,
		IfExists: r.IfExists, IfRevision: r.IfRevision, IfChecksum: encodeOptional(r.IfChecksum), IfLocation: encodeOptional(r.IfLocation),
		IfVersion: r.IfVersion, EnqueuePrevious: r.EnqueuePrevious, ChangeLabel: r.ChangeLabel, RequestId: r.RequestID, FirstSentAt: encodeTime(r.FirstSentAt),
	}
}

func (r *UpdateRequest) decodeResult(reply *wire.WriteReply) (*Object, error) {
	if len(reply.Previous) == 0 {
		return nil, newDecodingError(errMalformed)
	}
	return decodeValue(r.Key, bytes.Clone(reply.Previous))
}
