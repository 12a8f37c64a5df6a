package gateway

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"
	"golang.org/x/sync/errgroup"

	"github.com/zephyrline/zephyr/examples/s3gateway/internal/blobstore"
	"github.com/zephyrline/zephyr/examples/s3gateway/internal/catalog"
)

func (b *s3Backend) CompleteMultipartUpload(
	ctx context.Context, input *s3.CompleteMultipartUploadInput,
) (output s3response.CompleteMultipartUploadResult, versionID string, err error) {
	defer translateError(&err)
	if err := verifyContentMD5(getRequest(ctx)); err != nil {
		return output, "", err
	}
	completion := catalog.Completion{Key: *input.Key, UploadID: *input.UploadId, Condition: getWriteCondition(ctx)}
	completion.SelectParts = func(upload *catalog.Upload, uploaded []catalog.Part) ([]catalog.Part, catalog.Checksum, error) {
		parts, err := selectParts(uploaded, input)
		if err != nil {
			return nil, catalog.Checksum{}, err
		}
		checksum, err := verifyChecksums(upload, parts, input)
		return parts, checksum, err
	}
	bucket, err := b.catalog.GetBucket(ctx, *input.Bucket)
	if err != nil {
		return output, "", err
	}
	if completion.ETag, err = backend.ComputeMultipartETagFromPartETags(completion.UploadID, input.MultipartUpload.Parts); err != nil {
		_, uploadErr := bucket.GetUpload(ctx, completion.Key, completion.UploadID)
		return output, "", cmp.Or(uploadErr, err)
	}
	result, err := bucket.CompleteUpload(ctx, completion)
	if err != nil {
		return output, "", err
	}
	if result.Object.Record.Key != "" {
		setExpirationHeader(ctx, bucket, result.Object)
	}
	output = s3response.CompleteMultipartUploadResult{Bucket: input.Bucket, Key: input.Key, ETag: &result.ETag}
	storeChecksum(&output, result.Checksum)
	return output, getCreatedVersionID(result.Object), nil
}

// selectParts returns the uploaded parts that input names, and enforces S3's rules for them.
func selectParts(uploaded []catalog.Part, input *s3.CompleteMultipartUploadInput) ([]catalog.Part, error) {
	var selected []catalog.Part
	var totalSize int64
	for _, requested := range input.MultipartUpload.Parts {
		number := int(*requested.PartNumber)
		index, isFound := slices.BinarySearchFunc(uploaded, number, func(part catalog.Part, number int) int {
			return cmp.Compare(part.Number, number)
		})
		if !isFound || !backend.AreEtagsSame(uploaded[index].ETag, *requested.ETag) {
			return nil, s3err.GetInvalidPartErr(*input.UploadId, *requested.PartNumber, *requested.ETag)
		}
		if len(selected) > 0 {
			switch previous := selected[len(selected)-1]; {
			case previous.Number >= number:
				return nil, s3err.GetInvalidPartOrderErr(*input.UploadId)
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

// verifyChecksums compares the checksums of input with those of parts, and returns that of the object. It leaves
// each part with its checksum in the object's algorithm.
func verifyChecksums(upload *catalog.Upload, parts []catalog.Part, input *s3.CompleteMultipartUploadInput) (catalog.Checksum, error) {
	expected, expectedPartValues, err := readExpectedChecksums(upload.Checksum, input)
	if err != nil {
		return expected, err
	}
	var readers errgroup.Group
	readers.SetLimit(runtime.GOMAXPROCS(0))
	for index := range parts {
		readers.Go(func() error { return verifyPart(upload, &parts[index], expected.Algorithm, expectedPartValues[index]) })
	}
	if err := readers.Wait(); err != nil {
		return expected, err
	}
	actual := expected
	if actual.Algorithm == "" {
		return catalog.Checksum{}, nil
	}
	if actual.Value, err = combineChecksums(parts, types.ChecksumAlgorithm(actual.Algorithm), types.ChecksumType(actual.Type)); err != nil {
		return actual, err
	}
	// S3 accepts a composite checksum without its suffix too.
	if digest, _, _ := strings.Cut(actual.Value, "-"); expected.Value != "" && expected.Value != actual.Value && expected.Value != digest {
		return actual, s3err.GetChecksumBadDigestErr(types.ChecksumAlgorithm(actual.Algorithm))
	}
	return actual, nil
}

// readExpectedChecksums returns the algorithm and the type on which the upload and the request agree, with the values
// that the request has. The algorithm is empty if neither has one.
func readExpectedChecksums(scheme catalog.Checksum, input *s3.CompleteMultipartUploadInput) (expected catalog.Checksum, partValues []string, err error) {
	if expected, err = findChecksum(input); err != nil {
		return expected, nil, err
	}
	algorithm, err := chooseAlgorithm(types.ChecksumAlgorithm(scheme.Algorithm), expected.Algorithm)
	for index := 0; err == nil && index < len(input.MultipartUpload.Parts); index++ {
		var part catalog.Checksum
		if part, err = findChecksum(&input.MultipartUpload.Parts[index]); err == nil {
			algorithm, err = chooseAlgorithm(algorithm, part.Algorithm)
		}
		partValues = append(partValues, part.Value)
	}
	if err != nil {
		return expected, nil, err
	}
	defaultType := types.ChecksumTypeComposite
	if utils.IsChecksumComposable(algorithm) && !strings.Contains(expected.Value, "-") {
		defaultType = types.ChecksumTypeFullObject
	}
	checksumType := cmp.Or(types.ChecksumType(scheme.Type), input.ChecksumType, defaultType)
	if input.ChecksumType != "" && input.ChecksumType != checksumType ||
		algorithm != "" && checksumType == types.ChecksumTypeFullObject && !utils.IsChecksumComposable(algorithm) {
		return expected, nil, s3err.GetChecksumTypeMismatchOnMpErr(cmp.Or(types.ChecksumType(scheme.Type), defaultType))
	}
	expected.Algorithm, expected.Type = string(algorithm), string(checksumType)
	return expected, partValues, nil
}

// verifyPart replaces the checksum of part with that of its stored bytes, or with none if algorithm is empty. It
// refuses bytes that have been damaged since their upload, because the client can still upload them again.
func verifyPart(upload *catalog.Upload, part *catalog.Part, algorithm, expectedValue string) error {
	uploaded := part.Checksum
	if part.Checksum = (catalog.Checksum{Algorithm: algorithm}); algorithm == "" {
		return nil
	}
	digest, err := utils.NewHash(getHashType(types.ChecksumAlgorithm(algorithm)))
	if err != nil {
		return err
	}
	if err = upload.CopyPart(digest, *part); err != nil && !errors.Is(err, blobstore.ErrDamaged) {
		return err
	}
	actualValue := utils.Base64SumString(digest.Sum(nil))
	if err != nil || expectedValue != "" && expectedValue != actualValue || uploaded.Algorithm == algorithm && uploaded.Value != actualValue {
		return s3err.GetInvalidPartErr(upload.ID, int32(part.Number), part.ETag)
	}
	part.Checksum.Value = actualValue
	return nil
}

// combineChecksums returns the checksum of all bytes, or as a composite that of the concatenated checksums of the
// parts, with the suffix -PART_COUNT.
func combineChecksums(parts []catalog.Part, algorithm types.ChecksumAlgorithm, checksumType types.ChecksumType) (value string, err error) {
	if checksumType == types.ChecksumTypeFullObject {
		value = parts[0].Checksum.Value
		for index := 1; err == nil && index < len(parts); index++ {
			value, err = utils.AddCRCChecksum(algorithm, value, parts[index].Checksum.Value, int64(parts[index].Size))
		}
		return value, err
	}
	digest, err := utils.NewHash(getHashType(algorithm))
	if err != nil {
		return "", err
	}
	for _, part := range parts {
		sum, err := base64.StdEncoding.DecodeString(part.Checksum.Value)
		if err != nil {
			return "", err
		}
		digest.Write(sum)
	}
	return fmt.Sprintf("%s-%d", utils.Base64SumString(digest.Sum(nil)), len(parts)), nil
}
