package client

import (
	"bytes"
	"context"
	"strings"
	"time"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/client/clientcore"
)

var (
	listChangesMethod = method[zephyrv1.ListChangesRequest, wire.ListReply, *wire.ListReply]{
		start: (*clientcore.Client).ListChanges, retain: retainWhole[wire.ListReply],
	}
	ackChangesMethod = method[zephyrv1.AckChangesRequest, wire.WriteReply, *wire.WriteReply]{
		start: (*clientcore.Client).AckChanges, retain: retainWhole[wire.WriteReply],
	}
)

// ChangeKind is the kind of write that has made a Change.
type ChangeKind int32

// The kinds of changes. A later release may add others.
const (
	ChangePut    = ChangeKind(zephyrv1.ChangeKind_CHANGE_KIND_PUT)
	ChangeDelete = ChangeKind(zephyrv1.ChangeKind_CHANGE_KIND_DELETE)
	ChangeUpdate = ChangeKind(zephyrv1.ChangeKind_CHANGE_KIND_UPDATE)
	// ChangeDeleteMarker is a Delete with Versioning. The change's Object is the marker.
	ChangeDeleteMarker = ChangeKind(zephyrv1.ChangeKind_CHANGE_KIND_DELETE_MARKER)
	// ChangeDeleteVersion is a DeleteVersion. The change's Object is the one that it has promoted, if any.
	ChangeDeleteVersion = ChangeKind(zephyrv1.ChangeKind_CHANGE_KIND_DELETE_VERSION)
)

// String returns a name such as "put".
func (k ChangeKind) String() string {
	return strings.ToLower(strings.TrimPrefix(zephyrv1.ChangeKind(k).String(), "CHANGE_KIND_"))
}

// Change is the effect of one write with a ChangeLabel.
type Change struct {
	Bucket, Key string
	// Revision rises strictly with each change of the key. The revisions of different keys cannot be compared.
	Revision uint64
	Kind     ChangeKind
	// Object is what the write has stored, or nil. Previous is what it has replaced, removed or made noncurrent, or nil.
	Object, Previous *Object
	// RemovedNullVersion is set if a write with VersioningSuspended has removed a noncurrent null version besides
	// making Previous noncurrent.
	RemovedNullVersion *Object
	ChangeLabel        string
	// CommittedAt is by the clock of the range's leader, so it need not rise with Revision.
	CommittedAt time.Time
}

// ListChangesRequest selects changes.
type ListChangesRequest struct {
	// Bucket is empty for all buckets. Account is as in GetRequest.
	Bucket, Account string
	// Span, if not nil, limits the listing to its keys.
	Span *Span
	// MaxEntries limits one page. 0 means 1,000, which is also the cap.
	MaxEntries int
	// PageToken is the NextPageToken of the previous page.
	PageToken string
}

// ChangePage is one page of the change queue. A page before the last may be short or empty.
type ChangePage struct {
	Changes []Change
	// NextPageToken is empty on the last page.
	NextPageToken string
}

// AckChangesRequest names the changes that have been handled.
type AckChangesRequest struct {
	// Entries may have any length. Only the Bucket, Key and Revision of each count.
	Entries []Change
	// Account defaults to the bucket of each entry.
	Account string
	// IsBackground is as in GetRequest.
	IsBackground bool
}

// ListChanges returns one page of the change queue, ordered by bucket, key and revision. A change is
// listed, to every caller, until it is acknowledged. Most programs need only [Client.ConsumeChanges].
func (c *Client) ListChanges(ctx context.Context, request ListChangesRequest) (*ChangePage, error) {
	call := listChangesMethod.allocateCall()
	call.request = zephyrv1.ListChangesRequest{
		Bucket: request.Bucket, Account: request.Account, Span: request.Span.encode(),
		MaxEntries: encodeMaxEntries(request.MaxEntries), PageToken: request.PageToken,
	}
	reply, err := listChangesMethod.execute(ctx, c, call)
	if err != nil {
		return nil, err
	}
	page := &ChangePage{NextPageToken: strings.Clone(reply.NextPageToken)}
	if err := page.decodeItems(reply.Items); err != nil {
		return nil, newDecodingError(err)
	}
	return page, nil
}

// decodeItems gives each change a buffer of its own, so that a caller who keeps one does not keep the page.
func (p *ChangePage) decodeItems(items []byte) error {
	count, reader := 0, keys.FieldReader{Rest: items}
	for reader.ReadNext() {
		count++
	}
	if reader.IsMalformed {
		return errMalformed
	}
	p.Changes, reader = make([]Change, count), keys.FieldReader{Rest: items}
	for index := 0; reader.ReadNext(); index++ {
		if err := p.Changes[index].decode(bytes.Clone(reader.Data)); err != nil {
			return err
		}
	}
	return nil
}

// decode takes ownership of an encoded zephyr.v1.Change.
func (c *Change) decode(encoded []byte) (err error) {
	reader, isValid := keys.FieldReader{Rest: encoded}, true
	for err == nil && isValid && reader.ReadNext() {
		switch reader.Number {
		case keys.ChangeBucketField:
			c.Bucket = aliasString(reader.Data)
		case keys.ChangeKeyField:
			c.Key = aliasString(reader.Data)
		case keys.ChangeRevisionField:
			c.Revision = reader.Integer
		case keys.ChangeKindField:
			c.Kind = ChangeKind(reader.Integer)
		case keys.ChangeObjectField:
			c.Object = &Object{}
			err = c.Object.decode(reader.Data)
		case keys.ChangePreviousField:
			c.Previous = &Object{}
			err = c.Previous.decode(reader.Data)
		case keys.ChangeRemovedNullField:
			c.RemovedNullVersion = &Object{}
			err = c.RemovedNullVersion.decode(reader.Data)
		case keys.ChangeLabelField:
			c.ChangeLabel = aliasString(reader.Data)
		case keys.ChangeCommittedAtField:
			c.CommittedAt, isValid = keys.DecodeTimestamp(reader.Data)
		}
	}
	if !isValid || reader.IsMalformed {
		return errMalformed
	}
	return err
}

// AckChanges removes changes from their queue, and ignores those that are not in it. After an error the call can be
// repeated. If the entries of a key are in the order of their listing, it never removes a later one without the earlier ones.
func (c *Client) AckChanges(ctx context.Context, request AckChangesRequest) error {
	values, revisions := make([]zephyrv1.ObjectRevision, len(request.Entries)), make([]*zephyrv1.ObjectRevision, len(request.Entries))
	for index := range request.Entries {
		entry, value := &request.Entries[index], &values[index]
		value.Bucket, value.Key, value.Revision, revisions[index] = entry.Bucket, entry.Key, entry.Revision, value
	}
	return acknowledgeInBatches(revisions, func(batch []*zephyrv1.ObjectRevision) error {
		call := ackChangesMethod.allocateCall()
		call.request = zephyrv1.AckChangesRequest{Entries: batch, Account: request.Account, IsBackground: request.IsBackground}
		_, err := ackChangesMethod.execute(ctx, c, call)
		return err
	})
}
