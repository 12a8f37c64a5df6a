package client

import (
	"context"
	"strings"
	"time"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/client/clientcore"
)

var (
	writeAttachmentsMethod = method[zephyrv1.WriteAttachmentsRequest, wire.WriteReply, *wire.WriteReply]{
		start: (*clientcore.Client).WriteAttachments, retain: retainWhole[wire.WriteReply],
	}
	listAttachmentsMethod = method[zephyrv1.ListAttachmentsRequest, wire.ListReply, *wire.ListReply]{
		start: (*clientcore.Client).ListAttachments, retain: retainWhole[wire.ListReply],
	}
)

// Attachment is a named record under a key, which need not have an object.
type Attachment struct {
	Bucket, Key, Name string
	Value, Location   []byte
	// Revision is higher with each put of the attachment than ever before, even after a delete.
	Revision   uint64
	ModifiedAt time.Time
}

// AttachmentAction says what an AttachmentWrite does. The zero value is invalid.
type AttachmentAction int32

const (
	// AttachmentPut creates or replaces the attachment.
	AttachmentPut = AttachmentAction(zephyrv1.AttachmentAction_ATTACHMENT_ACTION_PUT)
	// AttachmentDelete removes it. Without a condition, a missing one is a success.
	AttachmentDelete = AttachmentAction(zephyrv1.AttachmentAction_ATTACHMENT_ACTION_DELETE)
	// AttachmentCheck changes nothing, and requires a condition.
	AttachmentCheck = AttachmentAction(zephyrv1.AttachmentAction_ATTACHMENT_ACTION_CHECK)
)

// AttachmentWrite is the part of a write that concerns one attachment.
type AttachmentWrite struct {
	// Name is 1 to 128 bytes of UTF-8.
	Name   string
	Action AttachmentAction
	// Value has up to 16 KiB, and Location up to 1 KiB. Only AttachmentPut has them.
	Value, Location []byte

	// IfAbsent excludes the other two conditions. IfRevision, if not nil, is the revision that the attachment must have.
	IfAbsent, IfExists bool
	IfRevision         *uint64
	// EnqueuePrevious adds the Location of the replaced or deleted attachment to the garbage queue, atomically with
	// the write, unless it is empty or the request stores it again.
	EnqueuePrevious bool
}

// WriteAttachmentsRequest describes an atomic write. The fields without a comment are as in PutRequest.
type WriteAttachmentsRequest struct {
	Bucket, Key, Account string
	IsBackground         bool
	// Attachments has 1 to 256 elements with different names. Their names, values and locations have up to 32 KiB together.
	Attachments     []AttachmentWrite
	IfLatestVersion *uint64

	RequestID   string
	FirstSentAt time.Time
}

// WriteAttachmentsResult has the fields that all attachments share which the request has put. They are zero if there are none.
type WriteAttachmentsResult struct {
	Revision   uint64
	ModifiedAt time.Time
}

// ListAttachmentsRequest selects the attachments that match all its fields.
type ListAttachmentsRequest struct {
	// Bucket is empty for all buckets. Key, Prefix, Delimiter and StartAfter require it.
	Bucket, Account string
	IsBackground    bool

	// Key selects the attachments of one key. It excludes Prefix, Delimiter and StartAfter, which apply to keys as in ListRequest.
	Key, Prefix, Delimiter, StartAfter string
	// StartAfterName starts the listing above this name of Key, or of the key StartAfter.
	StartAfterName string
	Span           *Span
	// NamePrefix makes the listing seek past the other names of a key, however many there are.
	NamePrefix string
	// ModifiedBefore, unless it is zero, is an exclusive bound.
	ModifiedBefore time.Time
	// MaxEntries limits the attachments and common prefixes of one page. 0 means 1,000, which is also the cap.
	MaxEntries int
	// PageToken is the NextPageToken of the previous page.
	PageToken string
}

// AttachmentPage is one page of attachments. A page before the last may be short or empty.
type AttachmentPage struct {
	Attachments    []Attachment
	CommonPrefixes []string
	// NextPageToken is empty on the last page.
	NextPageToken string
}

// WriteAttachments puts, deletes or checks several attachments of one key, all or nothing. It returns
// ErrFailedPrecondition if a condition of any does not hold.
func (c *Client) WriteAttachments(ctx context.Context, request WriteAttachmentsRequest) (*WriteAttachmentsResult, error) {
	call := writeAttachmentsMethod.allocateCall()
	call.request = zephyrv1.WriteAttachmentsRequest{
		Bucket: request.Bucket, Key: request.Key, Account: request.Account, IsBackground: request.IsBackground, IfLatestVersion: request.IfLatestVersion,
		Attachments: encodeAttachments(request.Attachments), RequestId: request.RequestID, FirstSentAt: encodeTime(request.FirstSentAt),
	}
	reply, err := writeAttachmentsMethod.execute(ctx, c, call)
	if err != nil {
		return nil, err
	}
	result := &WriteAttachmentsResult{Revision: reply.Version}
	if reply.Version != 0 {
		result.ModifiedAt = time.Unix(0, reply.ModifiedUnixNanoseconds).UTC()
	}
	return result, nil
}

func encodeAttachments(attachments []AttachmentWrite) (encoded []*zephyrv1.AttachmentWrite) {
	for _, a := range attachments {
		encoded = append(encoded, &zephyrv1.AttachmentWrite{
			Name: a.Name, Action: zephyrv1.AttachmentAction(a.Action), Value: a.Value, Location: a.Location,
			IfAbsent: a.IfAbsent, IfExists: a.IfExists, IfRevision: a.IfRevision, EnqueuePrevious: a.EnqueuePrevious,
		})
	}
	return encoded
}

// ListAttachments returns one page of attachments, ordered by bucket, key and name. It sees every write that was
// acknowledged before it started.
func (c *Client) ListAttachments(ctx context.Context, request ListAttachmentsRequest) (*AttachmentPage, error) {
	call := listAttachmentsMethod.allocateCall()
	call.request = zephyrv1.ListAttachmentsRequest{
		Bucket: request.Bucket, Account: request.Account, IsBackground: request.IsBackground, Key: request.Key, Prefix: request.Prefix,
		Delimiter: request.Delimiter, StartAfter: request.StartAfter, StartAfterName: request.StartAfterName, Span: request.Span.encode(),
		NamePrefix: request.NamePrefix, ModifiedBefore: encodeTime(request.ModifiedBefore), MaxEntries: encodeMaxEntries(request.MaxEntries), PageToken: request.PageToken,
	}
	reply, err := listAttachmentsMethod.execute(ctx, c, call)
	if err != nil {
		return nil, err
	}
	var response zephyrv1.ListAttachmentsResponse
	if err := response.UnmarshalVT(reply.Items); err != nil {
		return nil, newDecodingError(err)
	}
	page := &AttachmentPage{CommonPrefixes: response.CommonPrefixes, NextPageToken: strings.Clone(reply.NextPageToken)}
	for _, a := range response.Attachments {
		page.Attachments = append(page.Attachments, Attachment{
			Bucket: a.Bucket, Key: a.Key, Name: a.Name, Value: a.Value, Location: a.Location, Revision: a.Revision, ModifiedAt: a.ModifiedAt.AsTime(),
		})
	}
	return page, nil
}
