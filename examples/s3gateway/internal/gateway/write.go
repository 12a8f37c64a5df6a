package gateway

import (
	"context"

	"github.com/versity/versitygw/s3response"

	"github.com/zephyrline/zephyr/examples/s3gateway/internal/catalog"
)

func (b *s3Backend) PutObject(ctx context.Context, input s3response.PutObjectInput) (output s3response.PutObjectOutput, err error) {
	defer translateError(&err)
	write := catalog.Write{Key: *input.Key, Condition: getWriteCondition(ctx)}
	if write.Content, err = newUploadedContent(input.Body, *input.ContentLength, input.ChecksumAlgorithm, &input); err != nil {
		return output, err
	}
	if write.Properties, err = newProperties(attributes{
		contentType: input.ContentType, contentEncoding: input.ContentEncoding,
		contentDisposition: input.ContentDisposition, contentLanguage: input.ContentLanguage,
		cacheControl: input.CacheControl, expires: input.Expires, userMetadata: input.Metadata,
	}, input.Tagging, input.ObjectLockMode, input.ObjectLockRetainUntilDate, input.ObjectLockLegalHoldStatus); err != nil {
		return output, err
	}
	bucket, object, err := b.catalog.PutObject(ctx, *input.Bucket, write)
	if err != nil {
		return output, err
	}
	setExpirationHeader(ctx, bucket, object)
	output = s3response.PutObjectOutput{ETag: object.GetETag(), VersionID: getCreatedVersionID(object)}
	storeChecksum(&output, object.Checksum)
	return output, nil
}

// getCreatedVersionID returns the x-amz-version-id of a write, which S3 omits for a null version.
func getCreatedVersionID(object *catalog.Object) string {
	if !object.Record.IsVersioned {
		return ""
	}
	return catalog.GetVersionID(object.Record)
}
