package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3err"

	"github.com/zephyrline/zephyr/examples/s3gateway/internal/blobstore"
	"github.com/zephyrline/zephyr/examples/s3gateway/internal/catalog"
)

func (b *s3Backend) GetObject(ctx context.Context, input *s3.GetObjectInput) (_ *s3.GetObjectOutput, err error) {
	defer translateError(&err)
	bucket, err := b.catalog.GetBucket(ctx, *input.Bucket)
	if err != nil {
		return nil, err
	}
	object, blob, err := bucket.OpenObject(ctx, *input.Key, aws.ToString(input.VersionId))
	if err != nil {
		return describeDeleteMarker(err), err
	}
	output, offset, err := describeObject(ctx, bucket, object, blob.Parts, input)
	var body *blobstore.Reader
	if err == nil {
		body, err = blob.NewReader(uint64(offset), uint64(*output.ContentLength))
	}
	if err != nil {
		_ = blob.Close() // The blob was not read.
		return output, err
	}
	if err := body.VerifyAhead(); err != nil {
		return nil, errors.Join(err, body.Close())
	}
	output.Body = body
	return output, nil
}

func (b *s3Backend) HeadObject(ctx context.Context, input *s3.HeadObjectInput) (_ *s3.HeadObjectOutput, err error) {
	defer translateError(&err)
	bucket, err := b.catalog.GetBucket(ctx, *input.Bucket)
	if err != nil {
		return nil, err
	}
	object, parts, err := readObject(ctx, bucket, *input.Key, aws.ToString(input.VersionId), input.PartNumber != nil)
	output := describeDeleteMarker(err)
	if err == nil {
		output, _, err = describeObject(ctx, bucket, object, parts, &s3.GetObjectInput{
			VersionId: input.VersionId, Range: input.Range, PartNumber: input.PartNumber, ChecksumMode: input.ChecksumMode,
			IfModifiedSince: input.IfModifiedSince, IfUnmodifiedSince: input.IfUnmodifiedSince,
		})
	}
	head := &s3.HeadObjectOutput{
		ETag: output.ETag, LastModified: output.LastModified, VersionId: output.VersionId, DeleteMarker: output.DeleteMarker,
		AcceptRanges: output.AcceptRanges, ContentLength: output.ContentLength, ContentRange: output.ContentRange, PartsCount: output.PartsCount,
		ContentType: output.ContentType, ContentEncoding: output.ContentEncoding,
		ContentDisposition: output.ContentDisposition, ContentLanguage: output.ContentLanguage,
		CacheControl: output.CacheControl, ExpiresString: output.ExpiresString, Metadata: output.Metadata, TagCount: output.TagCount,
		ObjectLockMode: output.ObjectLockMode, ObjectLockRetainUntilDate: output.ObjectLockRetainUntilDate,
		ObjectLockLegalHoldStatus: output.ObjectLockLegalHoldStatus,
	}
	checksum, _ := findChecksum(output) // It has at most one.
	checksum.Type = string(output.ChecksumType)
	storeChecksum(head, checksum)
	return head, err
}

// readObject touches the blob only if the caller needs its parts.
func readObject(ctx context.Context, bucket *catalog.Bucket, key, versionID string, needsParts bool) (*catalog.Object, []blobstore.Part, error) {
	if !needsParts {
		object, err := bucket.GetObject(ctx, key, versionID)
		return object, nil, err
	}
	object, blob, err := bucket.OpenObject(ctx, key, versionID)
	if err != nil {
		return nil, nil, err
	}
	return object, blob.Parts, blob.Close()
}

func (b *s3Backend) getObject(ctx context.Context, bucketName, key, versionID string) (*catalog.Bucket, *catalog.Object, error) {
	bucket, err := b.catalog.GetBucket(ctx, bucketName)
	if err != nil {
		return nil, nil, err
	}
	object, err := bucket.GetObject(ctx, key, versionID)
	return bucket, object, err
}

// describeDeleteMarker returns the headers that accompany err.
func describeDeleteMarker(err error) *s3.GetObjectOutput {
	found, isMarker := errors.AsType[*catalog.DeleteMarkerError](err)
	if !isMarker {
		return &s3.GetObjectOutput{}
	}
	record := found.Marker.Record
	return &s3.GetObjectOutput{DeleteMarker: new(true), VersionId: new(catalog.GetVersionID(record)), LastModified: &record.ModifiedAt}
}

// getReadVersionID returns the x-amz-version-id of a read, which S3 omits in a bucket that has never had versioning.
func getReadVersionID(bucket *catalog.Bucket, object *catalog.Object) string {
	if bucket.Versioning == 0 {
		return getCreatedVersionID(object)
	}
	return catalog.GetVersionID(object.Record)
}

// describeObject evaluates the conditions and the byte range of input. It returns the headers also
// with an error, because a 304 response carries them.
func describeObject(
	ctx context.Context, bucket *catalog.Bucket, object *catalog.Object, parts []blobstore.Part, input *s3.GetObjectInput,
) (output *s3.GetObjectOutput, offset int64, err error) {
	headers, record := decodeAttributes(object.Headers), object.Record
	selected, rangeErr := selectSection(object, parts, input)
	output = &s3.GetObjectOutput{
		ETag: new(object.GetETag()), LastModified: &record.ModifiedAt, VersionId: new(getReadVersionID(bucket, object)),
		AcceptRanges: new("bytes"), ContentLength: &selected.length,
		ContentType: headers.contentType, ContentEncoding: headers.contentEncoding,
		ContentDisposition: headers.contentDisposition, ContentLanguage: headers.contentLanguage,
		CacheControl: headers.cacheControl, ExpiresString: headers.expires, Metadata: headers.userMetadata,
	}
	if selected.isPartial {
		output.ContentRange = new(fmt.Sprintf("bytes %d-%d/%d", selected.offset, selected.offset+selected.length-1, record.Size))
	}
	if input.PartNumber != nil && parts != nil {
		output.PartsCount = new(int32(len(parts)))
	}
	if input.ChecksumMode == types.ChecksumModeEnabled {
		storeChecksum(output, selected.checksum)
	}
	if len(object.Tags) > 0 {
		output.TagCount = new(int32(len(object.Tags)))
	}
	describeLock(output, object.Lock)
	if aws.ToString(input.VersionId) == "" {
		setExpirationHeader(ctx, bucket, object)
	}
	conditions := getAdmission(ctx).conditions.resolve(object, input.IfModifiedSince, input.IfUnmodifiedSince)
	conditionErr := backend.EvaluatePreconditions(*output.ETag, record.ModifiedAt, conditions)
	return output, selected.offset, cmp.Or(conditionErr, rangeErr)
}

// section is the bytes that a read selects.
type section struct {
	offset, length int64
	isPartial      bool
	// checksum is empty for a byte range.
	checksum catalog.Checksum
}

// selectSection takes an object without parts for a single part.
func selectSection(object *catalog.Object, parts []blobstore.Part, input *s3.GetObjectInput) (selected section, err error) {
	if input.PartNumber != nil && int(*input.PartNumber) > max(1, len(parts)) {
		return selected, s3err.GetInvalidPartNumberRangeErr(int32(max(1, len(parts))), *input.PartNumber)
	}
	if input.PartNumber == nil || parts == nil {
		selected.offset, selected.length, selected.isPartial, err = backend.ParseObjectRange(int64(object.Record.Size), aws.ToString(input.Range))
		if !selected.isPartial {
			selected.checksum = object.Checksum
		}
		return selected, err
	}
	index := *input.PartNumber - 1
	for _, part := range parts[:index] {
		selected.offset += int64(part.Size)
	}
	selected.length, selected.isPartial, selected.checksum = int64(parts[index].Size), parts[index].Size > 0, object.Checksum
	selected.checksum.Value = parts[index].Checksum
	return selected, nil
}
