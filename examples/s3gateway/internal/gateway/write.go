package gateway

import (
	"cmp"
	"context"
	"os"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"github.com/zephyrline/zephyr/client"
	"github.com/zephyrline/zephyr/examples/s3gateway/internal/catalog"
)

func (b *s3Backend) PutObject(ctx context.Context, input s3response.PutObjectInput) (output s3response.PutObjectOutput, err error) {
	defer translateError(&err)
	body, err := newChecksumReader(input.Body, "", &input)
	if err != nil {
		return output, err
	}
	bucket, err := b.catalog.GetBucket(ctx, *input.Bucket)
	if err != nil {
		return output, err
	}
	record, err := bucket.PutObject(ctx, *input.Key, catalog.Content{Body: body, Attributes: attributes{
		contentType: input.ContentType, contentEncoding: input.ContentEncoding,
		contentDisposition: input.ContentDisposition, contentLanguage: input.ContentLanguage,
		cacheControl: input.CacheControl, expires: input.Expires, userMetadata: input.Metadata,
	}.encode()}, newPutCondition(input.IfMatch, input.IfNoneMatch))
	if err != nil {
		return output, err
	}
	return s3response.PutObjectOutput{ETag: string(record.Checksum)}, nil
}

func (b *s3Backend) CopyObject(ctx context.Context, input s3response.CopyObjectInput) (output s3response.CopyObjectOutput, err error) {
	defer translateError(&err)
	bucket, err := b.catalog.GetBucket(ctx, *input.Bucket)
	if err != nil {
		return output, err
	}
	source, file, err := b.openCopySource(ctx, *input.CopySource, backend.PreConditions{
		IfMatch: input.CopySourceIfMatch, IfNoneMatch: input.CopySourceIfNoneMatch,
		IfModSince: input.CopySourceIfModifiedSince, IfUnmodeSince: input.CopySourceIfUnmodifiedSince,
	})
	if err != nil {
		return output, err
	}
	defer file.Close()
	content := catalog.Content{Body: file, Attributes: source.UserMetadata}
	if input.MetadataDirective == types.MetadataDirectiveReplace {
		content.Attributes = attributes{
			contentType: input.ContentType, contentEncoding: input.ContentEncoding,
			contentDisposition: input.ContentDisposition, contentLanguage: input.ContentLanguage,
			cacheControl: input.CacheControl, expires: input.Expires, userMetadata: input.Metadata,
		}.encode()
	}
	record, err := bucket.PutObject(ctx, *input.Key, content, newPutCondition(input.IfMatch, input.IfNoneMatch))
	if err != nil {
		return output, err
	}
	output.CopyObjectResult = &s3response.CopyObjectResult{ETag: new(string(record.Checksum)), LastModified: &record.ModifiedAt}
	return output, nil
}

func (b *s3Backend) DeleteObject(ctx context.Context, input *s3.DeleteObjectInput) (_ *s3.DeleteObjectOutput, err error) {
	defer translateError(&err)
	bucket, err := b.catalog.GetBucket(ctx, *input.Bucket)
	if err != nil {
		return nil, err
	}
	return &s3.DeleteObjectOutput{}, deleteObject(ctx, bucket, types.ObjectIdentifier{
		Key: input.Key, VersionId: input.VersionId,
		ETag: input.IfMatch, LastModifiedTime: input.IfMatchLastModifiedTime, Size: input.IfMatchSize,
	})
}

func (b *s3Backend) DeleteObjects(ctx context.Context, input *s3.DeleteObjectsInput) (result s3response.DeleteResult, err error) {
	defer translateError(&err)
	bucket, err := b.catalog.GetBucket(ctx, *input.Bucket)
	if err != nil {
		return result, err
	}
	for _, object := range input.Delete.Objects {
		if err := deleteObject(ctx, bucket, object); err != nil {
			result.Error = append(result.Error, s3err.ObjectDeleteError(object.Key, object.VersionId, err))
		} else {
			result.Deleted = append(result.Deleted, types.DeletedObject{Key: object.Key, VersionId: object.VersionId})
		}
	}
	return result, nil
}

func deleteObject(ctx context.Context, bucket *catalog.Bucket, object types.ObjectIdentifier) (err error) {
	defer translateError(&err)
	if err := rejectVersionID(object.VersionId); err != nil {
		return err
	}
	var condition catalog.Condition
	headers := backend.ObjectDeletePreconditions{
		IfMatch: object.ETag, IfMatchLastModTime: object.LastModifiedTime, IfMatchSize: object.Size,
	}
	if headers.IsSet() {
		condition = func(current *client.Object) error {
			if current == nil {
				return nil // As without a condition, so that a retry of a delete succeeds.
			}
			return backend.EvaluateObjectDeletePreconditions(string(current.Checksum), current.ModifiedAt, int64(current.Size), headers)
		}
	}
	return bucket.DeleteObject(ctx, aws.ToString(object.Key), condition)
}

// openCopySource opens the object that an x-amz-copy-source header names.
func (b *s3Backend) openCopySource(ctx context.Context, header string, conditions backend.PreConditions) (*client.Object, *os.File, error) {
	bucketName, key, versionID, err := backend.ParseCopySource(header)
	if err = cmp.Or(err, rejectVersionID(&versionID)); err != nil {
		return nil, nil, err
	}
	bucket, err := b.catalog.GetBucket(ctx, bucketName)
	if err != nil {
		return nil, nil, err
	}
	record, file, err := bucket.OpenObject(ctx, key)
	if err != nil {
		return nil, nil, err
	}
	if err := backend.EvaluateCopySourcePreconditions(string(record.Checksum), record.ModifiedAt, conditions); err != nil {
		_ = file.Close() // The file was only read.
		return nil, nil, err
	}
	return record, file, nil
}

func newPutCondition(ifMatch, ifNoneMatch *string) catalog.Condition {
	if ifMatch == nil && ifNoneMatch == nil {
		return nil
	}
	return func(current *client.Object) error {
		var etag string
		if current != nil {
			etag = strings.Trim(string(current.Checksum), `"`)
		}
		expectedETag := ifMatch
		if aws.ToString(ifMatch) == "*" { // It matches any object, which versitygw does not implement.
			expectedETag = &etag
		}
		return backend.EvaluateObjectPutPreconditions(etag, expectedETag, ifNoneMatch, current != nil)
	}
}
