package gateway

import (
	"cmp"
	"context"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"github.com/zephyrline/zephyr/examples/s3gateway/internal/catalog"
)

func (b *s3Backend) CreateMultipartUpload(
	ctx context.Context, input s3response.CreateMultipartUploadInput,
) (result s3response.InitiateMultipartUploadResult, err error) {
	defer translateError(&err)
	bucket, err := b.catalog.GetBucket(ctx, *input.Bucket)
	if err != nil {
		return result, err
	}
	id, err := bucket.CreateUpload(ctx, *input.Key, attributes{
		contentType: input.ContentType, contentEncoding: input.ContentEncoding,
		contentDisposition: input.ContentDisposition, contentLanguage: input.ContentLanguage,
		cacheControl: input.CacheControl, expires: input.Expires, userMetadata: input.Metadata,
	}.encode(), catalog.ChecksumScheme{Algorithm: string(input.ChecksumAlgorithm), Type: string(input.ChecksumType)})
	return s3response.InitiateMultipartUploadResult{Bucket: *input.Bucket, Key: *input.Key, UploadId: id}, err
}

func (b *s3Backend) UploadPart(ctx context.Context, input *s3.UploadPartInput) (_ *s3.UploadPartOutput, err error) {
	defer translateError(&err)
	upload, err := b.getUpload(ctx, *input.Bucket, *input.Key, *input.UploadId)
	if err != nil {
		return nil, err
	}
	algorithm, err := chooseAlgorithm(types.ChecksumAlgorithm(upload.Checksum.Algorithm), input.ChecksumAlgorithm)
	if err != nil {
		return nil, err
	}
	body, err := newChecksumReader(input.Body, *input.ContentLength, algorithm, input)
	if err != nil {
		return nil, err
	}
	record, err := upload.PutPart(ctx, int(*input.PartNumber), body)
	if err != nil {
		return nil, err
	}
	output := &s3.UploadPartOutput{ETag: new(string(record.Checksum))}
	checksum{algorithm, body.Sum()}.storeIn(output)
	return output, nil
}

func (b *s3Backend) UploadPartCopy(ctx context.Context, input *s3.UploadPartCopyInput) (result s3response.CopyPartResult, err error) {
	defer translateError(&err)
	upload, err := b.getUpload(ctx, *input.Bucket, *input.Key, *input.UploadId)
	if err != nil {
		return result, err
	}
	selector, err := parseCopySource(ctx, *input.CopySource, backend.PreConditions{
		IfMatch: input.CopySourceIfMatch, IfNoneMatch: input.CopySourceIfNoneMatch,
		IfModSince: input.CopySourceIfModifiedSince, IfUnmodeSince: input.CopySourceIfUnmodifiedSince,
	})
	if err != nil {
		return result, err
	}
	source, file, err := b.openCopySource(ctx, selector)
	if err != nil {
		return result, err
	}
	defer file.Close()
	offset, length, err := backend.ParseCopySourceRange(int64(source.Size), aws.ToString(input.CopySourceRange))
	if err != nil {
		return result, err
	}
	algorithm := types.ChecksumAlgorithm(upload.Checksum.Algorithm)
	body, err := utils.NewHashReader(io.NewSectionReader(file, offset, length), "", getHashType(algorithm))
	if err != nil {
		return result, err
	}
	record, err := upload.PutPart(ctx, int(*input.PartNumber), body)
	if err != nil {
		return result, err
	}
	result = s3response.CopyPartResult{ETag: new(string(record.Checksum)), LastModified: record.ModifiedAt}
	checksum{algorithm, body.Sum()}.storeIn(&result)
	return result, nil
}

func (b *s3Backend) CompleteMultipartUpload(
	ctx context.Context, input *s3.CompleteMultipartUploadInput,
) (result s3response.CompleteMultipartUploadResult, versionID string, err error) {
	defer translateError(&err)
	upload, err := b.getUpload(ctx, *input.Bucket, *input.Key, *input.UploadId)
	if err != nil {
		return result, "", err
	}
	etag, err := backend.ComputeMultipartETagFromPartETags(upload.ID, input.MultipartUpload.Parts)
	if err != nil {
		return result, "", err
	}
	parts, err := selectParts(ctx, upload, input)
	if err != nil {
		return result, "", err
	}
	verifier, err := newCompletionVerifier(upload.Checksum, input)
	if err != nil {
		return result, "", err
	}
	if err := upload.Complete(ctx, catalog.Completion{
		Parts: parts, ETag: etag, Condition: newPutCondition(ctx, unescapeWildcard(ctx, input.IfMatch), input.IfNoneMatch), Verifier: verifier,
	}); err != nil {
		return result, "", err
	}
	result = s3response.CompleteMultipartUploadResult{Bucket: input.Bucket, Key: input.Key, ETag: &etag}
	if sum := verifier.getChecksum(); sum.algorithm != "" {
		sum.storeIn(&result)
		result.ChecksumType = &verifier.checksumType
	}
	return result, "", nil
}

func (b *s3Backend) AbortMultipartUpload(ctx context.Context, input *s3.AbortMultipartUploadInput) (err error) {
	defer translateError(&err)
	upload, err := b.findUpload(ctx, *input.Bucket, *input.Key, *input.UploadId, (*catalog.Bucket).GetAbortableUpload)
	if err != nil {
		return err
	}
	return upload.Abort(ctx)
}

func (b *s3Backend) ListParts(ctx context.Context, input *s3.ListPartsInput) (result s3response.ListPartsResult, err error) {
	defer translateError(&err)
	marker, err := strconv.Atoi(cmp.Or(aws.ToString(input.PartNumberMarker), "0"))
	if err != nil {
		return result, newInvalidArgumentError("part-number-marker is not an integer")
	}
	upload, err := b.getUpload(ctx, *input.Bucket, *input.Key, *input.UploadId)
	if err != nil {
		return result, err
	}
	parts, err := upload.ListParts(ctx)
	parts = slices.DeleteFunc(parts, func(part catalog.Part) bool { return part.Number <= marker })
	limit := int(*input.MaxParts)
	result = s3response.ListPartsResult{
		Bucket: *input.Bucket, Key: upload.Key, UploadID: upload.ID, StorageClass: types.StorageClassStandard,
		PartNumberMarker: marker, MaxParts: limit, IsTruncated: len(parts) > limit,
	}
	for _, part := range parts[:min(limit, len(parts))] {
		result.NextPartNumberMarker = part.Number
		result.Parts = append(result.Parts, s3response.Part{
			PartNumber: part.Number, ETag: string(part.Checksum), Size: int64(part.Size), LastModified: part.ModifiedAt,
		})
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
	uploads, err := bucket.ListUploads(ctx)
	if err != nil {
		return result, err
	}
	result = s3response.ListMultipartUploadsResult{
		Bucket: *input.Bucket, Prefix: *input.Prefix, Delimiter: *input.Delimiter,
		KeyMarker: *input.KeyMarker, UploadIDMarker: *input.UploadIdMarker, MaxUploads: int(*input.MaxUploads),
	}
	err = fillUploadPage(ctx, &result, uploads)
	return result, err
}

// fillUploadPage adds the uploads that follow the markers of page, ordered by key and upload ID. The upload
// that the markers name need not exist any more.
func fillUploadPage(ctx context.Context, page *s3response.ListMultipartUploadsResult, uploads []*catalog.Upload) error {
	slices.SortFunc(uploads, func(left, right *catalog.Upload) int {
		return cmp.Or(cmp.Compare(left.Key, right.Key), cmp.Compare(left.ID, right.ID))
	})
	lastName, lastID := page.KeyMarker, page.UploadIDMarker
	for _, upload := range uploads {
		name, id := upload.Key, upload.ID
		suffix, hasPrefix := strings.CutPrefix(name, page.Prefix)
		if segment, _, hasDelimiter := strings.Cut(suffix, page.Delimiter); hasDelimiter && page.Delimiter != "" {
			name, id = page.Prefix+segment+page.Delimiter, ""
		}
		if !hasPrefix || name < lastName || name == lastName && (lastID == "" || id <= lastID) {
			continue
		}
		if len(page.Uploads)+len(page.CommonPrefixes) == page.MaxUploads {
			page.IsTruncated = page.MaxUploads > 0
			break
		}
		if err := validateListedName(ctx, name); err != nil {
			return err
		}
		if id == "" {
			page.CommonPrefixes = append(page.CommonPrefixes, s3response.CommonPrefix{Prefix: name})
		} else {
			page.Uploads = append(page.Uploads, s3response.Upload{
				Key: name, UploadID: id, Initiated: upload.StartedAt, StorageClass: types.StorageClassStandard,
			})
		}
		lastName, lastID = name, id
		page.NextKeyMarker, page.NextUploadIDMarker = name, id
	}
	return nil
}

func (b *s3Backend) getUpload(ctx context.Context, bucketName, key, id string) (*catalog.Upload, error) {
	return b.findUpload(ctx, bucketName, key, id, (*catalog.Bucket).GetUpload)
}

func (b *s3Backend) findUpload(
	ctx context.Context, bucketName, key, id string, readUpload func(*catalog.Bucket, context.Context, string) (*catalog.Upload, error),
) (*catalog.Upload, error) {
	bucket, err := b.catalog.GetBucket(ctx, bucketName)
	if err != nil {
		return nil, err
	}
	upload, err := readUpload(bucket, ctx, id)
	if err == nil && upload.Key != key {
		return nil, catalog.ErrNoSuchUpload
	}
	return upload, err
}

// selectParts returns the uploaded parts that input names, and enforces S3's rules for them.
func selectParts(ctx context.Context, upload *catalog.Upload, input *s3.CompleteMultipartUploadInput) ([]catalog.Part, error) {
	uploaded, err := upload.ListParts(ctx)
	if err != nil {
		return nil, err
	}
	var selected []catalog.Part
	var totalSize int64
	for _, requested := range input.MultipartUpload.Parts {
		number := int(*requested.PartNumber)
		index, isFound := slices.BinarySearchFunc(uploaded, number, func(part catalog.Part, number int) int {
			return cmp.Compare(part.Number, number)
		})
		if !isFound || !backend.AreEtagsSame(string(uploaded[index].Checksum), *requested.ETag) {
			return nil, s3err.GetInvalidPartErr(upload.ID, *requested.PartNumber, *requested.ETag)
		}
		if len(selected) > 0 {
			switch previous := selected[len(selected)-1]; {
			case previous.Number >= number:
				return nil, s3err.GetInvalidPartOrderErr(upload.ID)
			case previous.Size < backend.MinPartSize:
				return nil, s3err.GetEntityTooSmallErr(int64(previous.Size), backend.MinPartSize)
			}
		}
		selected = append(selected, uploaded[index])
		totalSize += int64(uploaded[index].Size)
	}
	if input.MpuObjectSize != nil && *input.MpuObjectSize != totalSize {
		return nil, s3err.GetIncorrectMpObjectSizeErr(totalSize, *input.MpuObjectSize)
	}
	return selected, nil
}
