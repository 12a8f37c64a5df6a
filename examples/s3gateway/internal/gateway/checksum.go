package gateway

import (
	"bytes"
	"cmp"
	"io"
	"reflect"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/valyala/fasthttp"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"

	"github.com/zephyrline/zephyr/examples/s3gateway/internal/blobstore"
	"github.com/zephyrline/zephyr/examples/s3gateway/internal/catalog"
)

// defaultAlgorithm is S3's for a body without a checksum.
const defaultAlgorithm = types.ChecksumAlgorithmCrc64nvme

// getChecksumField returns the field of *message for algorithm. Every S3 message with checksums
// has one *string field for each algorithm, named ChecksumALGORITHM.
func getChecksumField(message any, algorithm string) **string {
	return reflect.ValueOf(message).Elem().FieldByName("Checksum" + algorithm).Addr().Interface().(**string)
}

// findChecksum returns the algorithm and the value of the checksum in *message, if any. S3 permits only one.
func findChecksum(message any) (found catalog.Checksum, err error) {
	for _, algorithm := range defaultAlgorithm.Values() {
		if value := aws.ToString(*getChecksumField(message, string(algorithm))); value != "" {
			if found.Value != "" {
				return found, s3err.GetAPIError(s3err.ErrMultipleChecksumHeaders)
			}
			found = catalog.Checksum{Algorithm: string(algorithm), Value: value}
		}
	}
	return found, nil
}

// storeChecksum sets the value in *message, and the type if that has a field for it. It omits an unknown algorithm.
func storeChecksum(message any, checksum catalog.Checksum) {
	if checksum.Value == "" || !slices.Contains(defaultAlgorithm.Values(), types.ChecksumAlgorithm(checksum.Algorithm)) {
		return
	}
	*getChecksumField(message, checksum.Algorithm) = &checksum.Value
	switch field, checksumType := reflect.ValueOf(message).Elem().FieldByName("ChecksumType"), types.ChecksumType(checksum.Type); field.Kind() {
	case reflect.String:
		field.Set(reflect.ValueOf(checksumType))
	case reflect.Pointer:
		field.Set(reflect.ValueOf(&checksumType))
	}
}

// validateChecksumHeaders answers BadDigest to a value that does not fit its algorithm, as S3 documents. versitygw
// would answer InvalidRequest.
func validateChecksumHeaders(request *fasthttp.RequestCtx) error {
	for _, algorithm := range defaultAlgorithm.Values() {
		digest, _, _ := strings.Cut(string(request.Request.Header.Peek("X-Amz-Checksum-"+string(algorithm))), "-")
		if digest != "" && !utils.IsValidChecksum(digest, algorithm) {
			return s3err.GetChecksumBadDigestErr(algorithm)
		}
	}
	return nil
}

// verifyContentMD5 is for a completion, the one request with a body whose Content-MD5 versitygw ignores.
func verifyContentMD5(request *fasthttp.RequestCtx) error {
	reader, err := utils.NewHashReader(bytes.NewReader(request.Request.Body()), string(request.Request.Header.Peek("Content-MD5")), utils.HashTypeContentMD5)
	if err == nil {
		_, err = io.Copy(io.Discard, reader)
	}
	return err
}

// chooseAlgorithm returns the algorithm that is not empty, and fails if they conflict.
func chooseAlgorithm(expected types.ChecksumAlgorithm, actual string) (types.ChecksumAlgorithm, error) {
	if expected != "" && actual != "" && string(expected) != actual {
		return "", s3err.GetChecksumTypeMismatchErr(expected, types.ChecksumAlgorithm(actual))
	}
	return cmp.Or(expected, types.ChecksumAlgorithm(actual)), nil
}

func getHashType(algorithm types.ChecksumAlgorithm) utils.HashType {
	return utils.HashType(strings.ToLower(string(algorithm)))
}

// newHashedContent computes the checksum of body, and fails at its end if that differs from a non-empty expectedValue.
func newHashedContent(body io.Reader, algorithm types.ChecksumAlgorithm, expectedValue string) (catalog.Content, error) {
	algorithm = cmp.Or(algorithm, defaultAlgorithm)
	reader, err := utils.NewHashReader(body, expectedValue, getHashType(algorithm))
	return catalog.NewStreamContent(reader, func() catalog.Checksum {
		return catalog.Checksum{Algorithm: string(algorithm), Type: string(types.ChecksumTypeFullObject), Value: reader.Sum()}
	}), err
}

// newUploadedContent fails unless body has length bytes and matches the checksum header in *input. versitygw and
// guardPayload verify the signed hash, Content-MD5 and trailing checksums.
func newUploadedContent(body io.Reader, length int64, algorithm types.ChecksumAlgorithm, input any) (catalog.Content, error) {
	expected, err := findChecksum(input)
	if err != nil {
		return nil, err
	}
	if algorithm, err = chooseAlgorithm(algorithm, expected.Algorithm); err != nil {
		return nil, err
	}
	return newHashedContent(&exactLengthReader{body, length}, algorithm, expected.Value)
}

// newCopiedContent returns a range of blob. The caller closes the reader.
func newCopiedContent(blob *blobstore.Blob, offset, length uint64, algorithm types.ChecksumAlgorithm) (catalog.Content, io.Closer, error) {
	reader, err := blob.NewReader(offset, length)
	if err != nil {
		return nil, nil, err
	}
	content, err := newHashedContent(reader, algorithm, "")
	if err != nil {
		_ = reader.Close() // The blob was not read.
	}
	return content, reader, err
}
