package gateway

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"github.com/zephyrline/zephyr/examples/s3gateway/internal/blobstore"
	"github.com/zephyrline/zephyr/examples/s3gateway/internal/catalog"
)

// maxSelfCopyAttempts limits how often a copy onto itself starts again after a concurrent write of its key.
const maxSelfCopyAttempts = 100

// errSourceChanged means that a copy onto itself has lost against another write.
var errSourceChanged = s3err.APIError{
	Code: "ConditionalRequestConflict", Description: "the object has changed during each attempt to copy it onto itself", HTTPStatusCode: http.StatusConflict,
}

func (b *s3Backend) CopyObject(ctx context.Context, input s3response.CopyObjectInput) (output s3response.CopyObjectOutput, err error) {
	defer translateError(&err)
	// versitygw accepts any case, and converts it only in the other requests.
	input.ChecksumAlgorithm = types.ChecksumAlgorithm(strings.ToUpper(string(input.ChecksumAlgorithm)))
	source, err := parseCopySource(ctx, *input.CopySource, input.CopySourceIfModifiedSince, input.CopySourceIfUnmodifiedSince)
	if err != nil {
		return output, err
	}
	write := catalog.Write{Key: *input.Key, Condition: getWriteCondition(ctx)}
	if write.Properties, err = newProperties(attributes{
		contentType: input.ContentType, contentEncoding: input.ContentEncoding,
		contentDisposition: input.ContentDisposition, contentLanguage: input.ContentLanguage,
		cacheControl: input.CacheControl, expires: input.Expires, userMetadata: input.Metadata,
	}, input.Tagging, input.ObjectLockMode, input.ObjectLockRetainUntilDate, input.ObjectLockLegalHoldStatus); err != nil {
		return output, err
	}
	if source.isDestinationOf(input) && input.MetadataDirective != types.MetadataDirectiveReplace && input.TaggingDirective != types.TaggingDirectiveReplace &&
		input.ChecksumAlgorithm == "" && input.StorageClass == "" && write.Lock == (catalog.Lock{}) {
		return output, s3err.GetAPIError(s3err.ErrInvalidCopyDest)
	}
	for range maxSelfCopyAttempts {
		if output, err = b.tryCopy(ctx, input, source, write); !errors.Is(err, errSourceChanged) {
			break
		}
	}
	return output, err
}

func (b *s3Backend) tryCopy(
	ctx context.Context, input s3response.CopyObjectInput, selector copySource, write catalog.Write,
) (output s3response.CopyObjectOutput, err error) {
	source, err := b.openCopySource(ctx, selector)
	if err != nil {
		return output, err
	}
	defer source.blob.Close()
	if input.MetadataDirective != types.MetadataDirectiveReplace {
		write.Headers = source.Headers
	}
	if input.TaggingDirective != types.TaggingDirectiveReplace {
		write.Tags = source.Tags
	}
	write.Content = catalog.NewClonedContent(source.Object, source.blob)
	if input.ChecksumAlgorithm != "" && string(input.ChecksumAlgorithm) != source.Checksum.Algorithm {
		var reader io.Closer
		if write.Content, reader, err = newCopiedContent(source.blob, 0, source.Record.Size, input.ChecksumAlgorithm); err != nil {
			return output, err
		}
		defer reader.Close()
	}
	// Without this condition, the copy would undo a concurrent PUT or DELETE.
	isSelfCopy := selector.isDestinationOf(input)
	if isSelfCopy {
		if err := write.Condition.Evaluate(source.Object); err != nil {
			return output, err
		}
		write.Condition = catalog.Condition{IfRevision: &source.Record.Revision}
	}
	bucket, object, err := b.catalog.PutObject(ctx, *input.Bucket, write)
	if isSelfCopy && errors.Is(err, catalog.ErrMismatch) {
		return output, errSourceChanged
	}
	if err != nil {
		return output, err
	}
	setExpirationHeader(ctx, bucket, object)
	output = s3response.CopyObjectOutput{
		VersionId: new(getCreatedVersionID(object)), CopySourceVersionId: &source.versionID,
		CopyObjectResult: &s3response.CopyObjectResult{ETag: new(object.GetETag()), LastModified: &object.Record.ModifiedAt},
	}
	storeChecksum(output.CopyObjectResult, object.Checksum)
	return output, nil
}

// copySource is the version that an x-amz-copy-source header names, with the conditions on it.
type copySource struct {
	bucket, key, versionID             string
	etags                              etagConditions
	ifModifiedSince, ifUnmodifiedSince *time.Time
}

func parseCopySource(ctx context.Context, header string, ifModifiedSince, ifUnmodifiedSince *time.Time) (copySource, error) {
	bucket, key, versionID, err := backend.ParseCopySource(header)
	return copySource{bucket, key, versionID, readETagConditions(ctx, copySourceHeader+"-"), ifModifiedSince, ifUnmodifiedSince}, err
}

// isDestinationOf reports whether input copies the current object of a key onto itself.
func (s copySource) isDestinationOf(input s3response.CopyObjectInput) bool {
	return s.bucket == *input.Bucket && s.key == *input.Key && s.versionID == ""
}

// openedSource is a copySource whose conditions hold.
type openedSource struct {
	*catalog.Object
	blob      *blobstore.Blob
	versionID string
}

func (b *s3Backend) openCopySource(ctx context.Context, source copySource) (openedSource, error) {
	bucket, err := b.catalog.GetBucket(ctx, source.bucket)
	if err != nil {
		return openedSource{}, err
	}
	object, blob, err := bucket.OpenObject(ctx, source.key, source.versionID)
	if marker, isMarker := errors.AsType[*catalog.DeleteMarkerError](err); isMarker && marker.IsNamed {
		err = s3err.APIError{Code: "InvalidRequest", Description: "the source of a copy cannot be a delete marker", HTTPStatusCode: http.StatusBadRequest}
	}
	if err != nil {
		return openedSource{}, err
	}
	conditions := source.etags.resolve(object, source.ifModifiedSince, source.ifUnmodifiedSince)
	if err := backend.EvaluateCopySourcePreconditions(object.GetETag(), object.Record.ModifiedAt, conditions); err != nil {
		_ = blob.Close() // The blob was not read.
		return openedSource{}, err
	}
	return openedSource{object, blob, getReadVersionID(bucket, object)}, nil
}
