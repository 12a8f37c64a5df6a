package gateway

import (
	"cmp"
	"context"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"github.com/zephyrline/zephyr/examples/s3gateway/internal/catalog"
)

func (b *s3Backend) CreateMultipartUpload(
	ctx context.Context, input s3response.CreateMultipartUploadInput,
) (result s3response.InitiateMultipartUploadResult, err error) {
	defer translateError(&err)
	properties, err := newProperties(attributes{
		contentType: input.ContentType, contentEncoding: input.ContentEncoding,
		contentDisposition: input.ContentDisposition, contentLanguage: input.ContentLanguage,
		cacheControl: input.CacheControl, expires: input.Expires, userMetadata: input.Metadata,
	}, input.Tagging, input.ObjectLockMode, input.ObjectLockRetainUntilDate, input.ObjectLockLegalHoldStatus)
	if err != nil {
		return result, err
	}
	properties.Checksum = catalog.Checksum{Algorithm: string(input.ChecksumAlgorithm), Type: string(input.ChecksumType)}
	bucket, err := b.catalog.GetBucket(ctx, *input.Bucket)
	if err != nil {
		return result, err
	}
	id, err := bucket.CreateUpload(ctx, *input.Key, properties)
	return s3response.InitiateMultipartUploadResult{Bucket: *input.Bucket, Key: *input.Key, UploadId: id}, err
}

func (b *s3Backend) UploadPart(ctx context.Context, input *s3.UploadPartInput) (_ *s3.UploadPartOutput, err error) {
	defer translateError(&err)
	upload, err := b.getUpload(ctx, *input.Bucket, *input.Key, *input.UploadId)
	if err != nil {
		return nil, err
	}
	algorithm, err := chooseAlgorithm(types.ChecksumAlgorithm(upload.Checksum.Algorithm), string(input.ChecksumAlgorithm))
	if err != nil {
		return nil, err
	}
	content, err := newUploadedContent(input.Body, *input.ContentLength, algorithm, input)
	if err != nil {
		return nil, err
	}
	part, err := upload.PutPart(ctx, int(*input.PartNumber), content)
	if err != nil {
		return nil, err
	}
	output := &s3.UploadPartOutput{ETag: &part.ETag}
	if algorithm != "" { // A client that repeated the default checksums of some parts could mix algorithms.
		storeChecksum(output, part.Checksum)
	}
	return output, nil
}

func (b *s3Backend) UploadPartCopy(ctx context.Context, input *s3.UploadPartCopyInput) (result s3response.CopyPartResult, err error) {
	defer translateError(&err)
	upload, err := b.getUpload(ctx, *input.Bucket, *input.Key, *input.UploadId)
	if err != nil {
		return result, err
	}
	selector, err := parseCopySource(ctx, *input.CopySource, input.CopySourceIfModifiedSince, input.CopySourceIfUnmodifiedSince)
	if err != nil {
		return result, err
	}
	source, err := b.openCopySource(ctx, selector)
	if err != nil {
		return result, err
	}
	defer source.blob.Close()
	// S3 requires both ends. versitygw would return a length beyond the end of the source.
	if byteRange := aws.ToString(input.CopySourceRange); strings.HasSuffix(byteRange, "-") {
		return result, s3err.GetInvalidArgumentErr(s3err.InvalidArgCopySourceRange, byteRange)
	}
	offset, length, err := backend.ParseCopySourceRange(int64(source.Record.Size), aws.ToString(input.CopySourceRange))
	if err != nil {
		return result, err
	}
	content, reader, err := newCopiedContent(source.blob, uint64(offset), uint64(length), types.ChecksumAlgorithm(upload.Checksum.Algorithm))
	if err != nil {
		return result, err
	}
	defer reader.Close()
	part, err := upload.PutPart(ctx, int(*input.PartNumber), content)
	if err != nil {
		return result, err
	}
	result = s3response.CopyPartResult{ETag: &part.ETag, LastModified: part.ModifiedAt, CopySourceVersionId: source.versionID}
	if upload.Checksum.Algorithm != "" {
		storeChecksum(&result, part.Checksum)
	}
	return result, nil
}

func (b *s3Backend) AbortMultipartUpload(ctx context.Context, input *s3.AbortMultipartUploadInput) (err error) {
	defer translateError(&err)
	bucket, err := b.catalog.GetBucket(ctx, *input.Bucket)
	if err != nil {
		return err
	}
	return bucket.AbortUpload(ctx, *input.Key, *input.UploadId)
}

func (b *s3Backend) ListParts(ctx context.Context, input *s3.ListPartsInput) (result s3response.ListPartsResult, err error) {
	defer translateError(&err)
	marker, err := parsePartNumberMarker(aws.ToString(input.PartNumberMarker))
	if err != nil {
		return result, err
	}
	upload, err := b.getUpload(ctx, *input.Bucket, *input.Key, *input.UploadId)
	if err != nil {
		return result, err
	}
	limit := int(*input.MaxParts)
	parts, err := upload.ListParts(ctx, marker, limit+1)
	result = s3response.ListPartsResult{
		Bucket: *input.Bucket, Key: upload.Key, UploadID: upload.ID, StorageClass: types.StorageClassStandard,
		Initiator: s3response.Initiator(b.owner), Owner: b.owner,
		ChecksumAlgorithm: types.ChecksumAlgorithm(upload.Checksum.Algorithm), ChecksumType: types.ChecksumType(upload.Checksum.Type),
		PartNumberMarker: marker, MaxParts: limit, IsTruncated: len(parts) > limit,
	}
	for _, part := range parts[:min(limit, len(parts))] {
		listed := s3response.Part{PartNumber: part.Number, ETag: part.ETag, Size: int64(part.Size), LastModified: part.ModifiedAt}
		if upload.Checksum.Algorithm != "" {
			storeChecksum(&listed, part.Checksum)
		}
		result.Parts, result.NextPartNumberMarker = append(result.Parts, listed), part.Number
	}
	return result, err
}

func (b *s3Backend) ListMultipartUploads(
	ctx context.Context, input *s3.ListMultipartUploadsInput,
) (result s3response.ListMultipartUploadsResult, err error) {
	defer translateError(&err)
	bucket, err := b.catalog.GetBucket(ctx, *input.Bucket)
	if err != nil {
		return result, err
	}
	page, err := bucket.ListUploads(ctx, catalog.Query{
		Prefix: *input.Prefix, Delimiter: *input.Delimiter, After: *input.KeyMarker, AfterID: *input.UploadIdMarker, Limit: int(*input.MaxUploads),
	})
	result = s3response.ListMultipartUploadsResult{
		Bucket: *input.Bucket, Prefix: *input.Prefix, Delimiter: *input.Delimiter,
		KeyMarker: *input.KeyMarker, UploadIDMarker: *input.UploadIdMarker, MaxUploads: int(*input.MaxUploads),
		IsTruncated: page.NextAfter != "", NextKeyMarker: page.NextAfter, NextUploadIDMarker: page.NextAfterID,
	}
	for _, entry := range page.Entries {
		err = cmp.Or(err, validateListedName(ctx, entry.Name))
		if upload := entry.Item; upload == nil {
			result.CommonPrefixes = append(result.CommonPrefixes, s3response.CommonPrefix{Prefix: entry.Name})
		} else {
			result.Uploads = append(result.Uploads, s3response.Upload{
				Key: upload.Key, UploadID: upload.ID, Initiated: upload.StartedAt, StorageClass: types.StorageClassStandard,
				Initiator: s3response.Initiator(b.owner), Owner: b.owner,
				ChecksumAlgorithm: types.ChecksumAlgorithm(upload.Checksum.Algorithm), ChecksumType: types.ChecksumType(upload.Checksum.Type),
			})
		}
	}
	return result, err
}

func (b *s3Backend) getUpload(ctx context.Context, bucketName, key, id string) (*catalog.Upload, error) {
	bucket, err := b.catalog.GetBucket(ctx, bucketName)
	if err != nil {
		return nil, err
	}
	return bucket.GetUpload(ctx, key, id)
}
