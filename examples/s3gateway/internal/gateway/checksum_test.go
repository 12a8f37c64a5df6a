package gateway_test

import (
	"crypto/sha256"
	"encoding/base64"
	"hash"
	"hash/crc32"
	"os"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func computeDigest(digest hash.Hash, data string) string {
	digest.Write([]byte(data))
	return string(digest.Sum(nil))
}

func encodeDigest(digest string) *string {
	return new(base64.StdEncoding.EncodeToString([]byte(digest)))
}

// uploadWithChecksums uploads minimalPart, copies "last" as the second part, and returns the
// request that completes the upload with the checksums that the gateway returned.
func (f *fixture) uploadWithChecksums(algorithm types.ChecksumAlgorithm, checksumType types.ChecksumType) s3.CompleteMultipartUploadInput {
	ctx, key := f.t.Context(), new("key")
	f.putObject(*key, "last")
	upload, err := f.first.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{
		Bucket: f.bucket, Key: key, ChecksumAlgorithm: algorithm, ChecksumType: checksumType,
	})
	require.NoError(f.t, err)
	first, err := f.second.UploadPart(ctx, &s3.UploadPartInput{
		Bucket: f.bucket, Key: key, UploadId: upload.UploadId, PartNumber: new(int32(1)),
		Body: strings.NewReader(minimalPart), ChecksumAlgorithm: algorithm,
	})
	require.NoError(f.t, err)
	copied, err := f.second.UploadPartCopy(ctx, &s3.UploadPartCopyInput{
		Bucket: f.bucket, Key: key, UploadId: upload.UploadId, PartNumber: new(int32(2)), CopySource: new(*f.bucket + "/key"),
	})
	require.NoError(f.t, err)
	second := copied.CopyPartResult
	return s3.CompleteMultipartUploadInput{
		Bucket: f.bucket, Key: key, UploadId: upload.UploadId,
		MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{
			{PartNumber: new(int32(1)), ETag: first.ETag, ChecksumCRC32: first.ChecksumCRC32, ChecksumSHA256: first.ChecksumSHA256},
			{PartNumber: new(int32(2)), ETag: second.ETag, ChecksumCRC32: second.ChecksumCRC32, ChecksumSHA256: second.ChecksumSHA256},
		}},
	}
}

func TestFullObjectChecksumIsVerified(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	for algorithm, checksumType := range map[types.ChecksumAlgorithm]types.ChecksumType{
		types.ChecksumAlgorithmCrc32: types.ChecksumTypeFullObject,
		"":                           "", // Only the completion has a checksum.
	} {
		input := f.uploadWithChecksums(algorithm, checksumType)
		input.ChecksumCRC32 = encodeDigest(computeDigest(crc32.NewIEEE(), minimalPart))
		require.Equal(t, "BadDigest", getErrorCode(f.first.CompleteMultipartUpload(ctx, &input)))
		require.Equal(t, "last", f.readObject("key"))

		input.ChecksumCRC32 = encodeDigest(computeDigest(crc32.NewIEEE(), minimalPart+"last"))
		output, err := f.first.CompleteMultipartUpload(ctx, &input)
		require.NoError(t, err)
		require.Equal(t, input.ChecksumCRC32, output.ChecksumCRC32)
		require.Equal(t, types.ChecksumTypeFullObject, output.ChecksumType)
		require.Len(t, f.listBlobs(), 1)
	}
}

func TestCompositeAndPartChecksumsAreVerified(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	input := f.uploadWithChecksums(types.ChecksumAlgorithmSha256, "")
	first, second := computeDigest(sha256.New(), minimalPart), computeDigest(sha256.New(), "last")
	parts := input.MultipartUpload.Parts
	require.Equal(t, []*string{encodeDigest(first), encodeDigest(second)}, []*string{parts[0].ChecksumSHA256, parts[1].ChecksumSHA256})
	composite := *encodeDigest(computeDigest(sha256.New(), first+second))

	for _, test := range []struct {
		expected string
		input    s3.CompleteMultipartUploadInput
	}{
		{"BadDigest", s3.CompleteMultipartUploadInput{ChecksumSHA256: encodeDigest(computeDigest(sha256.New(), minimalPart+"last"))}},
		{"BadDigest", s3.CompleteMultipartUploadInput{ChecksumSHA256: new(composite + "-3")}},
		{"InvalidRequest", s3.CompleteMultipartUploadInput{ChecksumCRC32: new("AAAAAA==")}},
		{"InvalidRequest", s3.CompleteMultipartUploadInput{ChecksumType: types.ChecksumTypeFullObject}},
	} {
		test.input.Bucket, test.input.Key, test.input.UploadId, test.input.MultipartUpload = f.bucket, input.Key, input.UploadId, input.MultipartUpload
		require.Equal(t, test.expected, getErrorCode(f.first.CompleteMultipartUpload(ctx, &test.input)))
	}
	parts[1].ChecksumSHA256 = encodeDigest(first)
	require.Equal(t, "InvalidPart", getErrorCode(f.first.CompleteMultipartUpload(ctx, &input)))
	require.Equal(t, "last", f.readObject("key"))

	parts[1].ChecksumSHA256, input.ChecksumSHA256 = encodeDigest(second), new(composite+"-2")
	output, err := f.first.CompleteMultipartUpload(ctx, &input)
	require.NoError(t, err)
	require.Equal(t, input.ChecksumSHA256, output.ChecksumSHA256)
	require.Len(t, f.listBlobs(), 1)
}

func TestChecksumIsStoredCopiedAndReturnedOnRequest(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	input := f.newPutInput("key", "body")
	input.ChecksumAlgorithm = types.ChecksumAlgorithmSha256
	put, err := f.first.PutObject(ctx, input)
	require.NoError(t, err)
	expected := encodeDigest(computeDigest(sha256.New(), "body"))
	require.Equal(t, expected, put.ChecksumSHA256)
	require.Equal(t, expected, f.headObject("key", nil).ChecksumSHA256)
	head, err := f.first.HeadObject(ctx, &s3.HeadObjectInput{Bucket: f.bucket, Key: input.Key})
	require.NoError(t, err)
	require.Nil(t, head.ChecksumSHA256)
	// The SDK would compare the checksum of the object with the bytes of the range.
	partial, err := f.first.GetObject(ctx, &s3.GetObjectInput{Bucket: f.bucket, Key: input.Key, Range: new("bytes=1-2"), ChecksumMode: types.ChecksumModeEnabled})
	require.NoError(t, err)
	require.Equal(t, "od", readBody(t, partial))
	require.Nil(t, partial.ChecksumSHA256)

	copyInput := &s3.CopyObjectInput{Bucket: f.bucket, Key: new("copy"), CopySource: new(*f.bucket + "/key")}
	require.Empty(t, getErrorCode(f.first.CopyObject(ctx, copyInput)))
	require.Equal(t, expected, f.headObject("copy", nil).ChecksumSHA256)
	copyInput.ChecksumAlgorithm = types.ChecksumAlgorithmCrc32
	require.Empty(t, getErrorCode(f.first.CopyObject(ctx, copyInput)))
	require.Equal(t, encodeDigest(computeDigest(crc32.NewIEEE(), "body")), f.headObject("copy", nil).ChecksumCRC32)

	omitChecksum := func(options *s3.Options) {
		options.RequestChecksumCalculation = aws.RequestChecksumCalculationWhenRequired
	}
	require.Empty(t, getErrorCode(f.first.PutObject(ctx, f.newPutInput("default", "123456789"), omitChecksum)))
	require.Equal(t, encodeDigest("\xae\x8b\x14\x86\x0a\x79\x98\x88"), f.headObject("default", nil).ChecksumCRC64NVME)
}

func TestPartsOfAnObjectAreDescribedAndReadByNumber(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	input := f.uploadWithChecksums(types.ChecksumAlgorithmSha256, "")
	completed, err := f.first.CompleteMultipartUpload(ctx, &input)
	require.NoError(t, err)
	require.Empty(t, getErrorCode(f.first.CopyObject(ctx, &s3.CopyObjectInput{Bucket: f.bucket, Key: new("copy"), CopySource: new(*f.bucket + "/key")})))
	f.deleteObject("key")
	require.Len(t, f.listBlobs(), 1)

	attributes, err := f.second.GetObjectAttributes(ctx, &s3.GetObjectAttributesInput{
		Bucket: f.bucket, Key: new("copy"), ObjectAttributes: types.ObjectAttributes("").Values(), PartNumberMarker: new("1"),
	})
	require.NoError(t, err)
	require.Equal(t, *completed.ETag, `"`+*attributes.ETag+`"`)
	require.EqualValues(t, len(minimalPart+"last"), *attributes.ObjectSize)
	require.Equal(t, &types.Checksum{ChecksumSHA256: completed.ChecksumSHA256, ChecksumType: types.ChecksumTypeComposite}, attributes.Checksum)
	lastChecksum := input.MultipartUpload.Parts[1].ChecksumSHA256
	require.Equal(t, &types.GetObjectAttributesParts{
		TotalPartsCount: new(int32(2)), PartNumberMarker: new("1"), NextPartNumberMarker: new("2"), MaxParts: new(int32(1000)), IsTruncated: new(false),
		Parts: []types.ObjectPart{{PartNumber: new(int32(2)), Size: new(int64(4)), ChecksumSHA256: lastChecksum}},
	}, attributes.ObjectParts)

	request := &s3.GetObjectInput{Bucket: f.bucket, Key: new("copy"), PartNumber: new(int32(2)), ChecksumMode: types.ChecksumModeEnabled}
	part, err := f.second.GetObject(ctx, request)
	require.NoError(t, err)
	require.Equal(t, "last", readBody(t, part))
	require.Equal(t, lastChecksum, part.ChecksumSHA256)
	require.EqualValues(t, 2, *part.PartsCount)
	*request.PartNumber = 3
	require.Equal(t, "InvalidPartNumber", getErrorCode(f.second.GetObject(ctx, request)))
}

func TestCompletionWithChecksumsRefusesAPartThatWasDamagedAfterItsUpload(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	input := f.uploadWithChecksums(types.ChecksumAlgorithmCrc32, types.ChecksumTypeFullObject)
	for _, path := range f.listFiles() {
		if info, err := os.Stat(path); assert.NoError(t, err) && info.Size() == int64(len(minimalPart)) {
			require.NoError(t, os.WriteFile(path, []byte("!"+minimalPart[1:]), 0o600))
		}
	}
	require.Equal(t, "InvalidPart", getErrorCode(f.first.CompleteMultipartUpload(ctx, &input)))
	input.MultipartUpload.Parts[0].ChecksumCRC32 = nil
	require.Equal(t, "InvalidPart", getErrorCode(f.first.CompleteMultipartUpload(ctx, &input)), "the upload's algorithm applies")

	require.Empty(t, getErrorCode(f.first.UploadPart(ctx, &s3.UploadPartInput{
		Bucket: f.bucket, Key: input.Key, UploadId: input.UploadId, PartNumber: new(int32(1)),
		Body: strings.NewReader(minimalPart), ChecksumAlgorithm: types.ChecksumAlgorithmCrc32,
	})))
	require.Empty(t, getErrorCode(f.first.CompleteMultipartUpload(ctx, &input)))
	require.Equal(t, minimalPart+"last", f.readObject("key"))
}
