package gateway

import (
	"cmp"
	"context"
	"os"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/valyala/fasthttp"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"github.com/zephyrline/zephyr/client"
	"github.com/zephyrline/zephyr/examples/s3gateway/internal/catalog"
)

func (b *s3Backend) PutObject(ctx context.Context, input s3response.PutObjectInput) (output s3response.PutObjectOutput, err error) {
	defer translateError(&err)
	body, err := newChecksumReader(input.Body, *input.ContentLength, "", &input)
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
	}.encode()}, newPutCondition(ctx, input.IfMatch, input.IfNoneMatch))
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
	record, err := b.writeCopy(ctx, bucket, input)
	if err != nil {
		return output, err
	}
	output.CopyObjectResult = &s3response.CopyObjectResult{ETag: new(string(record.Checksum)), LastModified: &record.ModifiedAt}
	return output, nil
}

func (b *s3Backend) writeCopy(ctx context.Context, bucket *catalog.Bucket, input s3response.CopyObjectInput) (*client.Object, error) {
	source, err := parseCopySource(ctx, *input.CopySource, backend.PreConditions{
		IfMatch: input.CopySourceIfMatch, IfNoneMatch: input.CopySourceIfNoneMatch,
		IfModSince: input.CopySourceIfModifiedSince, IfUnmodeSince: input.CopySourceIfUnmodifiedSince,
	})
	if err != nil {
		return nil, err
	}
	condition := newPutCondition(ctx, input.IfMatch, input.IfNoneMatch)
	if source.bucket == *input.Bucket && source.key == *input.Key {
		// Writing the bytes again would undo a concurrent PUT or DELETE.
		return bucket.UpdateAttributes(ctx, source.key, func(current *client.Object) (map[string]string, error) {
			err := source.evaluateConditions(current)
			if err == nil && condition != nil {
				err = condition(current)
			}
			return getCopyAttributes(input, current), err
		})
	}
	record, file, err := b.openCopySource(ctx, source)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return bucket.PutObject(ctx, *input.Key, catalog.Content{Body: file, Attributes: getCopyAttributes(input, record)}, condition)
}

func getCopyAttributes(input s3response.CopyObjectInput, source *client.Object) map[string]string {
	if input.MetadataDirective != types.MetadataDirectiveReplace {
		return source.UserMetadata
	}
	return attributes{
		contentType: input.ContentType, contentEncoding: input.ContentEncoding,
		contentDisposition: input.ContentDisposition, contentLanguage: input.ContentLanguage,
		cacheControl: input.CacheControl, expires: input.Expires, userMetadata: input.Metadata,
	}.encode()
}

func (b *s3Backend) DeleteObject(ctx context.Context, input *s3.DeleteObjectInput) (_ *s3.DeleteObjectOutput, err error) {
	defer translateError(&err)
	bucket, err := b.catalog.GetBucket(ctx, *input.Bucket)
	if err != nil {
		return nil, err
	}
	return &s3.DeleteObjectOutput{}, bucket.DeleteObject(ctx, *input.Key, newDeleteCondition(types.ObjectIdentifier{
		VersionId: input.VersionId, ETag: restoreETagList(ctx, fasthttp.HeaderIfMatch, input.IfMatch),
		LastModifiedTime: input.IfMatchLastModifiedTime, Size: input.IfMatchSize,
	}))
}

func (b *s3Backend) DeleteObjects(ctx context.Context, input *s3.DeleteObjectsInput) (result s3response.DeleteResult, err error) {
	defer translateError(&err)
	if err := validateDeleteBody(ctx.(*fasthttp.RequestCtx).Request.Body()); err != nil {
		return result, err
	}
	bucket, err := b.catalog.GetBucket(ctx, *input.Bucket)
	if err != nil {
		return result, err
	}
	var deletions []catalog.Deletion
	for _, object := range input.Delete.Objects {
		deletions = append(deletions, catalog.Deletion{Key: aws.ToString(object.Key), Condition: newDeleteCondition(object)})
	}
	for index, err := range bucket.DeleteObjects(ctx, deletions) {
		object := input.Delete.Objects[index]
		if translateError(&err); err != nil {
			result.Error = append(result.Error, s3err.ObjectDeleteError(object.Key, object.VersionId, err))
		} else {
			result.Deleted = append(result.Deleted, types.DeletedObject{Key: object.Key, VersionId: object.VersionId})
		}
	}
	return result, nil
}

func newDeleteCondition(object types.ObjectIdentifier) catalog.Condition {
	if err := rejectVersionID(object.VersionId); err != nil {
		return func(*client.Object) error { return err }
	}
	headers := backend.ObjectDeletePreconditions{
		IfMatch: object.ETag, IfMatchLastModTime: object.LastModifiedTime, IfMatchSize: object.Size,
	}
	if !headers.IsSet() {
		return nil
	}
	return func(current *client.Object) error {
		if current == nil {
			return nil // As without a condition, so that a retry of a delete succeeds.
		}
		resolved := headers
		resolved.IfMatch = resolveETagList(headers.IfMatch, current, false)
		return backend.EvaluateObjectDeletePreconditions(string(current.Checksum), current.ModifiedAt, int64(current.Size), resolved)
	}
}

// copySource is the object that an x-amz-copy-source header names, with the conditions on it.
type copySource struct {
	bucket, key string
	conditions  backend.PreConditions
}

func parseCopySource(ctx context.Context, header string, conditions backend.PreConditions) (copySource, error) {
	conditions.IfMatch = restoreETagList(ctx, copySourceHeader+"-If-Match", conditions.IfMatch)
	conditions.IfNoneMatch = restoreETagList(ctx, copySourceHeader+"-If-None-Match", conditions.IfNoneMatch)
	bucket, key, versionID, err := backend.ParseCopySource(header)
	return copySource{bucket, key, conditions}, cmp.Or(err, rejectVersionID(&versionID))
}

func (s copySource) evaluateConditions(record *client.Object) error {
	return backend.EvaluateCopySourcePreconditions(string(record.Checksum), record.ModifiedAt, resolveETagLists(s.conditions, record))
}

func (b *s3Backend) openCopySource(ctx context.Context, source copySource) (*client.Object, *os.File, error) {
	bucket, err := b.catalog.GetBucket(ctx, source.bucket)
	if err != nil {
		return nil, nil, err
	}
	record, file, err := bucket.OpenObject(ctx, source.key)
	if err != nil {
		return nil, nil, err
	}
	if err := source.evaluateConditions(record); err != nil {
		_ = file.Close() // The file was only read.
		return nil, nil, err
	}
	return record, file, nil
}

func newPutCondition(ctx context.Context, ifMatch, ifNoneMatch *string) catalog.Condition {
	if ifMatch == nil && ifNoneMatch == nil {
		return nil
	}
	ifMatch = restoreETagList(ctx, fasthttp.HeaderIfMatch, ifMatch)
	return func(current *client.Object) error {
		var etag string
		if current != nil {
			etag = strings.Trim(string(current.Checksum), `"`)
		}
		expectedETag := resolveETagList(ifMatch, current, false)
		if aws.ToString(ifMatch) == "*" { // It matches any object, which versitygw does not implement.
			expectedETag = &etag
		}
		return backend.EvaluateObjectPutPreconditions(etag, expectedETag, ifNoneMatch, current != nil)
	}
}
