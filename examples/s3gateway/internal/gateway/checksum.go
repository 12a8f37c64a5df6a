package gateway

import (
	"cmp"
	"fmt"
	"hash"
	"io"
	"reflect"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"

	"github.com/zephyrline/zephyr/examples/s3gateway/internal/catalog"
)

// checksum is the value of one x-amz-checksum-* header or element. Both fields may be empty.
type checksum struct {
	algorithm types.ChecksumAlgorithm
	value     string
}

// getChecksumField returns the field of *message for algorithm. Every S3 message with checksums
// has one *string field for each algorithm, named ChecksumALGORITHM.
func getChecksumField(message any, algorithm types.ChecksumAlgorithm) **string {
	return reflect.ValueOf(message).Elem().FieldByName("Checksum" + string(algorithm)).Addr().Interface().(**string)
}

// findChecksum returns the checksum in *message, if any. S3 permits only one.
func findChecksum(message any) (found checksum, err error) {
	for _, algorithm := range found.algorithm.Values() {
		if value := aws.ToString(*getChecksumField(message, algorithm)); value != "" {
			if found.value != "" {
				return found, s3err.GetAPIError(s3err.ErrMultipleChecksumHeaders)
			}
			found = checksum{algorithm, value}
		}
	}
	return found, nil
}

func (c checksum) storeIn(message any) {
	if c.algorithm != "" {
		*getChecksumField(message, c.algorithm) = &c.value
	}
}

// chooseAlgorithm returns the algorithm that is not empty, and fails if they conflict.
func chooseAlgorithm(expected, actual types.ChecksumAlgorithm) (types.ChecksumAlgorithm, error) {
	if expected != "" && actual != "" && expected != actual {
		return "", s3err.GetChecksumTypeMismatchErr(expected, actual)
	}
	return cmp.Or(expected, actual), nil
}

func getHashType(algorithm types.ChecksumAlgorithm) utils.HashType {
	return cmp.Or(utils.HashType(strings.ToLower(string(algorithm))), utils.HashTypeNone)
}

// newChecksumReader returns a reader that computes the checksum of body, and fails at EOF if it
// differs from the header in *input, or if body does not have length bytes. versitygw and guardPayload
// verify the signed hash, Content-MD5 and trailing checksums.
func newChecksumReader(body io.Reader, length int64, algorithm types.ChecksumAlgorithm, input any) (*utils.HashReader, error) {
	expected, err := findChecksum(input)
	if err != nil {
		return nil, err
	}
	if algorithm, err = chooseAlgorithm(algorithm, expected.algorithm); err != nil {
		return nil, err
	}
	return utils.NewHashReader(&exactLengthReader{body, length}, expected.value, getHashType(algorithm))
}

// completionVerifier checks the checksums of a CompleteMultipartUpload request against the bytes of
// its parts. A full-object checksum is that of all bytes. A composite checksum is that of the
// concatenated checksums of the parts, with the suffix -PART_COUNT.
type completionVerifier struct {
	uploadID string
	parts    []types.CompletedPart
	// expected has no algorithm if neither the upload nor the request has one.
	expected     checksum
	checksumType types.ChecksumType

	finishedPartCount    int
	partHash, objectHash hash.Hash
}

func newCompletionVerifier(scheme catalog.ChecksumScheme, input *s3.CompleteMultipartUploadInput) (v *completionVerifier, err error) {
	v = &completionVerifier{uploadID: *input.UploadId, parts: input.MultipartUpload.Parts}
	if v.expected, err = findChecksum(input); err != nil {
		return nil, err
	}
	algorithm, err := chooseAlgorithm(types.ChecksumAlgorithm(scheme.Algorithm), v.expected.algorithm)
	if err != nil {
		return nil, err
	}
	for index := range v.parts {
		part, err := findChecksum(&v.parts[index])
		if err != nil {
			return nil, err
		}
		if algorithm, err = chooseAlgorithm(algorithm, part.algorithm); err != nil {
			return nil, err
		}
	}
	v.expected.algorithm = algorithm

	defaultType := types.ChecksumTypeComposite
	if utils.IsChecksumComposable(algorithm) && !strings.Contains(v.expected.value, "-") {
		defaultType = types.ChecksumTypeFullObject
	}
	v.checksumType = cmp.Or(types.ChecksumType(scheme.Type), input.ChecksumType, defaultType)
	if input.ChecksumType != "" && input.ChecksumType != v.checksumType {
		return nil, s3err.GetChecksumTypeMismatchOnMpErr(v.checksumType)
	}
	if v.partHash, err = utils.NewHash(getHashType(algorithm)); err != nil {
		return nil, err
	}
	v.objectHash, err = utils.NewHash(getHashType(algorithm))
	return v, err
}

func (v *completionVerifier) Write(data []byte) (int, error) {
	v.partHash.Write(data)
	if v.checksumType == types.ChecksumTypeFullObject {
		v.objectHash.Write(data)
	}
	return len(data), nil
}

func (v *completionVerifier) FinishPart() error {
	part, sum := &v.parts[v.finishedPartCount], v.partHash.Sum(nil)
	v.finishedPartCount++
	v.partHash.Reset()
	if v.checksumType == types.ChecksumTypeComposite {
		v.objectHash.Write(sum)
	}
	expected, err := findChecksum(part)
	if expected.value != "" && expected.value != utils.Base64SumString(sum) {
		return s3err.GetInvalidPartErr(v.uploadID, *part.PartNumber, *part.ETag)
	}
	return err
}

// FinishObject accepts a composite checksum without its suffix too, as S3 does.
func (v *completionVerifier) FinishObject() error {
	actual := v.getChecksum().value
	actualDigest, _, _ := strings.Cut(actual, "-")
	if expected := v.expected.value; expected != "" && expected != actual && expected != actualDigest {
		return s3err.GetChecksumBadDigestErr(v.expected.algorithm)
	}
	return nil
}

// getChecksum returns the checksum of the object, once all parts are finished.
func (v *completionVerifier) getChecksum() checksum {
	value := utils.Base64SumString(v.objectHash.Sum(nil))
	if v.checksumType == types.ChecksumTypeComposite {
		value = fmt.Sprintf("%s-%d", value, len(v.parts))
	}
	return checksum{v.expected.algorithm, value}
}
