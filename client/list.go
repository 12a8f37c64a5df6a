package client

import (
	"context"
	"iter"
	"strings"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
)

// ListRequest selects keys, as S3's ListObjectsV2 does. Bucket, Account and IsBackground are as in GetRequest.
type ListRequest struct {
	Bucket, Account string
	IsBackground    bool

	Prefix string
	// Delimiter groups the keys that contain it after Prefix into common prefixes.
	Delimiter string
	// StartAfter is an exclusive lower bound.
	StartAfter string
	// MaxKeys limits the objects and common prefixes of one page, together. 0 means 1,000, which
	// is also the cap.
	MaxKeys int
	// PageToken is the NextPageToken of the previous page.
	PageToken string
	// SummaryOnly leaves out the Location and UserMetadata of each object, as an S3 listing does.
	SummaryOnly bool
}

// ListPage is one page of a listing. A page before the last may be short or empty.
type ListPage struct {
	Objects        []Object
	CommonPrefixes []string
	// NextPageToken is empty on the last page.
	NextPageToken string
}

// ListItem is an object or a common prefix.
type ListItem struct {
	// Object is nil for a common prefix.
	Object       *Object
	CommonPrefix string
}

// List returns one page, in UTF-8 byte order. Each key is as fresh as in Get, but a listing is not
// a snapshot.
func (c *Client) List(ctx context.Context, request ListRequest) (*ListPage, error) {
	call := listMethod.allocateCall()
	call.request = zephyrv1.ListRequest{
		Bucket: request.Bucket, Account: request.Account, IsBackground: request.IsBackground,
		Prefix: request.Prefix, Delimiter: request.Delimiter, StartAfter: request.StartAfter,
		MaxKeys: int32(max(min(request.MaxKeys, keys.MaxListKeys), -1<<31)), PageToken: request.PageToken, SummaryOnly: request.SummaryOnly,
	}
	reply, err := listMethod.execute(ctx, c, call)
	if err != nil {
		return nil, err
	}
	page := &ListPage{NextPageToken: strings.Clone(reply.NextPageToken)}
	if err := page.decodeItems(reply.Items); err != nil {
		return nil, newDecodingError(err)
	}
	return page, nil
}

// ListAll iterates over the objects and common prefixes of all pages, merged in UTF-8 byte order.
// It requests a page when it needs one, and ends after yielding an error. Without a deadline in
// ctx, each page has 5 seconds.
func (c *Client) ListAll(ctx context.Context, request ListRequest) iter.Seq2[ListItem, error] {
	return func(yield func(ListItem, error) bool) {
		for request := request; ; {
			page, err := c.List(ctx, request)
			if err != nil {
				yield(ListItem{}, err)
				return
			}
			if !yieldItems(page.Objects, page.CommonPrefixes, yield) || page.NextPageToken == "" {
				return
			}
			request.PageToken = page.NextPageToken
		}
	}
}

func yieldItems(objects []Object, prefixes []string, yield func(ListItem, error) bool) bool {
	for len(objects)+len(prefixes) > 0 {
		var item ListItem
		if len(prefixes) == 0 || len(objects) > 0 && objects[0].Key < prefixes[0] {
			item.Object, objects = &objects[0], objects[1:]
		} else {
			item.CommonPrefix, prefixes = prefixes[0], prefixes[1:]
		}
		if !yield(item, nil) {
			return false
		}
	}
	return true
}
