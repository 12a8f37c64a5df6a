package client

import (
	"context"
	"strings"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/client/clientcore"
)

var listSpansMethod = method[zephyrv1.ListSpansRequest, wire.ListReply, *wire.ListReply]{
	start: (*clientcore.Client).ListSpans, retain: retainWhole[wire.ListReply],
}

// Span is the keys from Start up to, but without, End. A bound compares with the bucket, a zero byte and the key,
// and need not be UTF-8. A span stays valid whatever happens to the cluster's ranges.
type Span struct{ Start, End string }

// Overlaps reports whether a key can be in both spans.
func (s Span) Overlaps(other Span) bool { return s.Start < other.End && other.Start < s.End }

func (s *Span) encode() *zephyrv1.KeySpan {
	if s == nil {
		return nil
	}
	return &zephyrv1.KeySpan{Start: []byte(s.Start), End: []byte(s.End)}
}

// ListSpansRequest selects the keys that match all of Bucket, Prefix and Span.
type ListSpansRequest struct {
	// Bucket is empty for all buckets. Prefix requires it. Account is as in GetRequest.
	Bucket, Prefix, Account string
	Span                    *Span
	// TargetBytes makes adjacent ranges share a span until it has about this much data. 0 gives each range its own.
	TargetBytes uint64
	// HasChanges leaves out the ranges whose change queue is reported as empty. That is only a hint, which may be out of date.
	HasChanges bool
	// PageToken is the NextPageToken of the previous page.
	PageToken string
}

// SpanPage is one page of disjoint spans, in key order.
type SpanPage struct {
	Spans []Span
	// NextPageToken is empty on the last page.
	NextPageToken string
}

// ListSpans divides keys among parallel workers. Without HasChanges, the spans of all pages tile the selected keys.
func (c *Client) ListSpans(ctx context.Context, request ListSpansRequest) (*SpanPage, error) {
	call := listSpansMethod.allocateCall()
	call.request = zephyrv1.ListSpansRequest{
		Bucket: request.Bucket, Prefix: request.Prefix, Account: request.Account, Span: request.Span.encode(),
		TargetBytes: request.TargetBytes, HasChanges: request.HasChanges, PageToken: request.PageToken,
	}
	reply, err := listSpansMethod.execute(ctx, c, call)
	if err != nil {
		return nil, err
	}
	var response zephyrv1.ListSpansResponse
	if err := response.UnmarshalVT(reply.Items); err != nil {
		return nil, newDecodingError(err)
	}
	page := &SpanPage{NextPageToken: strings.Clone(reply.NextPageToken)}
	for _, span := range response.Spans {
		page.Spans = append(page.Spans, Span{string(span.Start), string(span.End)})
	}
	return page, nil
}
