package gateway

import (
	"cmp"
	"context"
	"fmt"
	"io"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/valyala/fasthttp"
	"github.com/versity/versitygw/backend"

	"github.com/zephyrline/zephyr/client"
)

// fileSection reads a byte range of a file, and closes the file.
type fileSection struct {
	*io.SectionReader
	io.Closer
}

func (b *s3Backend) GetObject(ctx context.Context, input *s3.GetObjectInput) (_ *s3.GetObjectOutput, err error) {
	defer translateError(&err)
	bucket, err := b.catalog.GetBucket(ctx, *input.Bucket)
	if err != nil {
		return nil, err
	}
	record, file, err := bucket.OpenObject(ctx, *input.Key)
	if err != nil {
		return nil, err
	}
	output, offset, err := describeObject(ctx, record, input)
	if err != nil {
		_ = file.Close() // The file was only read.
		return output, err
	}
	output.Body = fileSection{io.NewSectionReader(file, offset, *output.ContentLength), file}
	return output, nil
}

func (b *s3Backend) HeadObject(ctx context.Context, input *s3.HeadObjectInput) (_ *s3.HeadObjectOutput, err error) {
	defer translateError(&err)
	request := &s3.GetObjectInput{
		Range: input.Range, IfMatch: input.IfMatch, IfNoneMatch: input.IfNoneMatch,
		IfModifiedSince: input.IfModifiedSince, IfUnmodifiedSince: input.IfUnmodifiedSince,
	}
	bucket, err := b.catalog.GetBucket(ctx, *input.Bucket)
	if err != nil {
		return nil, err
	}
	record, err := bucket.GetObject(ctx, *input.Key)
	if err != nil {
		return nil, err
	}
	output, _, err := describeObject(ctx, record, request)
	return &s3.HeadObjectOutput{
		ETag: output.ETag, LastModified: output.LastModified, AcceptRanges: output.AcceptRanges,
		ContentLength: output.ContentLength, ContentRange: output.ContentRange,
		ContentType: output.ContentType, ContentEncoding: output.ContentEncoding,
		ContentDisposition: output.ContentDisposition, ContentLanguage: output.ContentLanguage,
		CacheControl: output.CacheControl, ExpiresString: output.ExpiresString, Metadata: output.Metadata,
	}, err
}

// GetObjectTagging returns no tags. The AWS CLI asks for them before a multipart copy.
func (b *s3Backend) GetObjectTagging(ctx context.Context, bucket, key, _ string) (map[string]string, error) {
	_, err := b.HeadObject(ctx, &s3.HeadObjectInput{Bucket: &bucket, Key: &key})
	return nil, err
}

// describeObject evaluates the conditions and the byte range of input. It returns the headers also
// with an error, because a 304 response carries them.
func describeObject(ctx context.Context, record *client.Object, input *s3.GetObjectInput) (output *s3.GetObjectOutput, offset int64, err error) {
	headers := decodeAttributes(record.UserMetadata)
	offset, length, isPartial, rangeErr := backend.ParseObjectRange(int64(record.Size), aws.ToString(input.Range))
	output = &s3.GetObjectOutput{
		ETag: new(string(record.Checksum)), LastModified: &record.ModifiedAt,
		AcceptRanges: new("bytes"), ContentLength: &length,
		ContentType: headers.contentType, ContentEncoding: headers.contentEncoding,
		ContentDisposition: headers.contentDisposition, ContentLanguage: headers.contentLanguage,
		CacheControl: headers.cacheControl, ExpiresString: headers.expires, Metadata: headers.userMetadata,
	}
	if isPartial {
		output.ContentRange = new(fmt.Sprintf("bytes %d-%d/%d", offset, offset+length-1, record.Size))
	}
	conditionErr := backend.EvaluatePreconditions(*output.ETag, record.ModifiedAt, resolveETagLists(backend.PreConditions{
		IfMatch:     restoreETagList(ctx, fasthttp.HeaderIfMatch, input.IfMatch),
		IfNoneMatch: restoreETagList(ctx, fasthttp.HeaderIfNoneMatch, input.IfNoneMatch),
		IfModSince:  input.IfModifiedSince, IfUnmodeSince: input.IfUnmodifiedSince,
	}, record))
	return output, offset, cmp.Or(conditionErr, rangeErr)
}
