package gateway_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
)

var minimalPart = strings.Repeat("x", 5<<20)

// uploadParts starts an upload, alternates between the gateways for its parts, and returns the
// request that completes it.
func (f *fixture) uploadParts(key string, bodies ...string) *s3.CompleteMultipartUploadInput {
	upload, err := f.first.CreateMultipartUpload(f.t.Context(), &s3.CreateMultipartUploadInput{
		Bucket: f.bucket, Key: &key, Metadata: map[string]string{"owner": "ada"},
	})
	require.NoError(f.t, err)
	var parts []types.CompletedPart
	for index, body := range bodies {
		number := new(int32(index + 1))
		part, err := []*s3.Client{f.second, f.first}[index%2].UploadPart(f.t.Context(), &s3.UploadPartInput{
			Bucket: f.bucket, Key: &key, UploadId: upload.UploadId, PartNumber: number, Body: strings.NewReader(body),
		})
		require.NoError(f.t, err)
		parts = append(parts, types.CompletedPart{PartNumber: number, ETag: part.ETag})
	}
	return &s3.CompleteMultipartUploadInput{
		Bucket: f.bucket, Key: &key, UploadId: upload.UploadId, MultipartUpload: &types.CompletedMultipartUpload{Parts: parts},
	}
}

func TestMultipartUploadAcrossGateways(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	f.putObject("key", "0123456789")
	input := f.uploadParts("key", minimalPart, "replaced", "unused")
	copied, err := f.second.UploadPartCopy(ctx, &s3.UploadPartCopyInput{
		Bucket: f.bucket, Key: input.Key, UploadId: input.UploadId, PartNumber: new(int32(2)),
		CopySource: new(*f.bucket + "/key"), CopySourceRange: new("bytes=3-5"),
	})
	require.NoError(t, err)
	input.MultipartUpload.Parts = input.MultipartUpload.Parts[:2]
	input.MultipartUpload.Parts[1].ETag = copied.CopyPartResult.ETag

	parts, err := f.first.ListParts(ctx, &s3.ListPartsInput{
		Bucket: f.bucket, Key: input.Key, UploadId: input.UploadId, PartNumberMarker: new("1"), MaxParts: new(int32(1)),
	})
	require.NoError(t, err)
	require.True(t, *parts.IsTruncated)
	require.Equal(t, copied.CopyPartResult.ETag, parts.Parts[0].ETag)

	require.Empty(t, getErrorCode(f.first.CompleteMultipartUpload(ctx, input)))
	output, err := f.second.GetObject(ctx, &s3.GetObjectInput{Bucket: f.bucket, Key: input.Key})
	require.NoError(t, err)
	require.True(t, readBody(t, output) == minimalPart+"345")
	require.Regexp(t, `^"[0-9a-f]{32}-2"$`, *output.ETag)
	require.Equal(t, map[string]string{"owner": "ada"}, output.Metadata)
	require.Len(t, f.listBlobs(), 1)
}

func TestRefusedCompletionKeepsUploadUntilAbort(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	f.putObject("key", "original")
	input := f.uploadParts("key", "small", "last")
	input.IfNoneMatch = new("*")
	first, second := input.MultipartUpload.Parts[0], input.MultipartUpload.Parts[1]
	for expected, parts := range map[string][]types.CompletedPart{
		"EntityTooSmall":     {first, second},
		"InvalidPartOrder":   {second, first},
		"InvalidPart":        {{PartNumber: first.PartNumber, ETag: second.ETag}},
		"PreconditionFailed": {first},
	} {
		input.MultipartUpload.Parts = parts
		require.Equal(t, expected, getErrorCode(f.first.CompleteMultipartUpload(ctx, input)))
	}
	uploads, err := f.second.ListMultipartUploads(ctx, &s3.ListMultipartUploadsInput{Bucket: f.bucket})
	require.NoError(t, err)
	require.Len(t, uploads.Uploads, 1)
	require.Equal(t, input.UploadId, uploads.Uploads[0].UploadId)

	abort := &s3.AbortMultipartUploadInput{Bucket: f.bucket, Key: input.Key, UploadId: input.UploadId}
	require.Empty(t, getErrorCode(f.second.AbortMultipartUpload(ctx, abort)))
	require.Equal(t, "NoSuchUpload", getErrorCode(f.first.CompleteMultipartUpload(ctx, input)))
	require.Equal(t, "original", f.readObject("key"))
	require.Len(t, f.listBlobs(), 1)
}

func TestOverflowingPartNumberAndOversizedKeyAreRefused(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	completion := f.uploadParts("key", "first")
	for _, number := range []string{"4294967297", "-4294967295"} {
		require.Equal(t, "InvalidArgument", getErrorCode(f.first.UploadPart(ctx, &s3.UploadPartInput{
			Bucket: f.bucket, Key: completion.Key, UploadId: completion.UploadId, PartNumber: new(int32(1)), Body: strings.NewReader("second"),
		}, withRequestEdit(func(request *http.Request) {
			request.URL.RawQuery = strings.Replace(request.URL.RawQuery, "partNumber=1", "partNumber="+number, 1)
		}))))
	}
	require.Empty(t, getErrorCode(f.first.CompleteMultipartUpload(ctx, completion)))

	f.uploadParts(strings.Repeat("k", 1024))
	input := &s3.CreateMultipartUploadInput{Bucket: f.bucket, Key: new(strings.Repeat("k", 1025))}
	require.Equal(t, "KeyTooLongError", getErrorCode(f.first.CreateMultipartUpload(ctx, input)))
}
