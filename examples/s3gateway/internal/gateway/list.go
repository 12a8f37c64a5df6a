package gateway

import (
	"cmp"
	"context"
	"encoding/base64"
	"fmt"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3response"

	"github.com/zephyrline/zephyr/examples/s3gateway/internal/catalog"
)

// listing is a page in the form that both versions of ListObjects share.
type listing struct {
	contents       []s3response.Object
	commonPrefixes []types.CommonPrefix
	nextAfter      string
}

func (b *s3Backend) ListObjects(ctx context.Context, input *s3.ListObjectsInput) (_ s3response.ListObjectsResult, err error) {
	defer translateError(&err)
	page, err := b.listPage(ctx, *input.Bucket, true, catalog.Query{
		Prefix: *input.Prefix, Delimiter: *input.Delimiter, After: *input.Marker, Limit: int(*input.MaxKeys),
	})
	return s3response.ListObjectsResult{
		Name: input.Bucket, Prefix: input.Prefix, Delimiter: backend.GetPtrFromString(*input.Delimiter),
		Marker: input.Marker, MaxKeys: input.MaxKeys,
		Contents: page.contents, CommonPrefixes: page.commonPrefixes,
		IsTruncated: new(page.nextAfter != ""), NextMarker: backend.GetPtrFromString(page.nextAfter),
	}, err
}

func (b *s3Backend) ListObjectsV2(ctx context.Context, input *s3.ListObjectsV2Input) (result s3response.ListObjectsV2Result, err error) {
	defer translateError(&err)
	// The token is the last name of the previous page. Unlike a key, it is never URL-encoded in a
	// response, so it must consist of characters that XML can carry.
	lastName, err := base64.RawURLEncoding.DecodeString(*input.ContinuationToken)
	if err != nil {
		return result, newInvalidArgumentError("continuation-token is not from a previous page")
	}
	page, err := b.listPage(ctx, *input.Bucket, *input.FetchOwner, catalog.Query{
		Prefix: *input.Prefix, Delimiter: *input.Delimiter,
		After: max(string(lastName), aws.ToString(input.StartAfter)), Limit: int(*input.MaxKeys),
	})
	return s3response.ListObjectsV2Result{
		Name: input.Bucket, Prefix: input.Prefix, Delimiter: backend.GetPtrFromString(*input.Delimiter),
		StartAfter:        backend.GetPtrFromString(aws.ToString(input.StartAfter)),
		ContinuationToken: backend.GetPtrFromString(*input.ContinuationToken), MaxKeys: input.MaxKeys,
		Contents: page.contents, CommonPrefixes: page.commonPrefixes,
		KeyCount: new(int32(len(page.contents) + len(page.commonPrefixes))), IsTruncated: new(page.nextAfter != ""),
		NextContinuationToken: backend.GetPtrFromString(base64.RawURLEncoding.EncodeToString([]byte(page.nextAfter))),
	}, err
}

func (b *s3Backend) listPage(ctx context.Context, bucketName string, includesOwner bool, query catalog.Query) (listing, error) {
	bucket, err := b.catalog.GetBucket(ctx, bucketName)
	if err != nil {
		return listing{}, err
	}
	page, err := bucket.ListObjects(ctx, query)
	result := listing{nextAfter: page.NextAfter}
	var owner *types.Owner
	if includesOwner {
		owner = b.getListedOwner()
	}
	for _, entry := range page.Entries {
		err = cmp.Or(err, validateListedName(ctx, entry.Name))
		if record := entry.Item; record == nil {
			result.commonPrefixes = append(result.commonPrefixes, types.CommonPrefix{Prefix: &entry.Name})
		} else {
			result.contents = append(result.contents, s3response.Object{
				Key: &record.Key, ETag: new(string(record.Checksum)), Size: new(int64(record.Size)),
				LastModified: &record.ModifiedAt, StorageClass: types.ObjectStorageClassStandard, Owner: owner,
			})
		}
	}
	return result, err
}

func (b *s3Backend) getListedOwner() *types.Owner {
	return &types.Owner{ID: &b.owner.ID, DisplayName: &b.owner.DisplayName}
}

// validateListedName fails if the response to the request of ctx would alter name. The XML encoder replaces
// each character that XML 1.0 lacks, and as a marker the altered name would skip other keys.
func validateListedName(ctx context.Context, name string) error {
	isOutsideXML := func(character rune) bool {
		return character < ' ' && !strings.ContainsRune("\t\n\r", character) || character == 0xfffe || character == 0xffff
	}
	if !strings.ContainsFunc(name, isOutsideXML) || len(getRequest(ctx).QueryArgs().Peek("encoding-type")) > 0 {
		return nil
	}
	return newInvalidArgumentError(fmt.Sprintf("XML cannot represent the name %+q: repeat the request with encoding-type=url", name))
}
