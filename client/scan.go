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

var scanMethod = method[zephyrv1.ScanRequest, wire.ListReply, *wire.ListReply]{start: (*clientcore.Client).Scan, retain: retainWhole[wire.ListReply]}

// Field numbers of zephyr.v1.ScanResponse.
const scannedObjectsField, usageField = 1, 2

// ScanRequest selects the keys that match all of Bucket, Prefix and Span.
type ScanRequest struct {
	// Bucket is empty for all buckets. Prefix requires it. Account is as in GetRequest.
	Bucket, Prefix, Account string
	Span                    *Span
	// IncludesHistory adds the noncurrent versions and the delete markers, newest first within a key.
	IncludesHistory bool
	Filter          ScanFilter
	// Aggregate asks for Usage in place of Objects.
	Aggregate bool
	// MaxKeys and SummaryOnly are as in ListRequest, and have no effect with Aggregate.
	MaxKeys     int
	SummaryOnly bool
	// PageToken is the NextPageToken of the previous page.
	PageToken string
}

// ScanFilter selects the objects that match all its fields. The zero value selects all.
type ScanFilter struct {
	// Unless they are zero, both are exclusive bounds. NoncurrentBefore requires IncludesHistory, and never selects the latest version.
	ModifiedBefore, NoncurrentBefore time.Time
	// MinSize and MaxSize, unless that is nil, are inclusive.
	MinSize uint64
	MaxSize *uint64
	// MetadataEquals has entries that UserMetadata must have.
	MetadataEquals map[string]string
}

// ScannedObject is an object, a noncurrent version or a delete marker.
type ScannedObject struct {
	Bucket string
	Object Object
	// NoncurrentAt is the ModifiedAt of the key's next version, or zero for the latest.
	NoncurrentAt time.Time
}

// Usage has the totals of some objects of one bucket.
type Usage struct {
	Bucket string
	// AttributeClass is the first byte of their Attributes, or empty for objects without any.
	AttributeClass          []byte
	ObjectCount, TotalBytes uint64
}

// ScanPage is one page of a scan. A page before the last may be short or empty.
type ScanPage struct {
	Objects []ScannedObject
	// Usage covers only this page, and may have one bucket and class repeatedly.
	Usage []Usage
	// NextPageToken is empty on the last page.
	NextPageToken string
}

// Scan returns one page of the objects that match a filter, or their totals. The stores evaluate it with their spare
// capacity, so under load it waits or fails with ErrResourceExhausted. [Client.ListSpans] divides a scan among workers.
func (c *Client) Scan(ctx context.Context, request ScanRequest) (*ScanPage, error) {
	call, filter := scanMethod.allocateCall(), request.Filter
	call.request = zephyrv1.ScanRequest{
		Bucket: request.Bucket, Prefix: request.Prefix, Account: request.Account, Span: request.Span.encode(), IncludesHistory: request.IncludesHistory,
		Aggregate: request.Aggregate, MaxKeys: encodeMaxEntries(request.MaxKeys), SummaryOnly: request.SummaryOnly, PageToken: request.PageToken,
		Filter: &zephyrv1.ScanFilter{
			ModifiedBefore: encodeTime(filter.ModifiedBefore), NoncurrentBefore: encodeTime(filter.NoncurrentBefore),
			MinSize: filter.MinSize, MaxSize: filter.MaxSize, MetadataEquals: filter.MetadataEquals,
		},
	}
	reply, err := scanMethod.execute(ctx, c, call)
	if err != nil {
		return nil, err
	}
	page := &ScanPage{NextPageToken: strings.Clone(reply.NextPageToken)}
	if err := page.decodeItems(reply.Items); err != nil {
		return nil, newDecodingError(err)
	}
	return page, nil
}

func (p *ScanPage) decodeItems(items []byte) (err error) {
	reader := keys.FieldReader{Rest: items}
	for err == nil && reader.ReadNext() {
		switch reader.Number {
		case scannedObjectsField:
			p.Objects = append(p.Objects, ScannedObject{})
			err = p.Objects[len(p.Objects)-1].decode(bytes.Clone(reader.Data))
		case usageField:
			var usage zephyrv1.Usage
			err = usage.UnmarshalVT(reader.Data)
			p.Usage = append(p.Usage, Usage{Bucket: usage.Bucket, AttributeClass: usage.AttributeClass, ObjectCount: usage.ObjectCount, TotalBytes: usage.TotalBytes})
		}
	}
	if reader.IsMalformed {
		return errMalformed
	}
	return err
}

// decode takes ownership of encoded.
func (o *ScannedObject) decode(encoded []byte) error {
	for reader := (keys.FieldReader{Rest: encoded}); reader.ReadNext(); {
		switch reader.Number {
		case keys.BucketField:
			o.Bucket = aliasString(reader.Data)
		case keys.NoncurrentAtField:
			var isValid bool
			if o.NoncurrentAt, isValid = keys.DecodeTimestamp(reader.Data); !isValid {
				return errMalformed
			}
		}
	}
	return o.Object.decode(encoded)
}
