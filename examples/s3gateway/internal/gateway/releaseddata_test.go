package gateway_test

import (
	"crypto/sha256"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/examples/s3gateway/internal/catalog"
)

// adoptFormat2Data returns gateways on the data of 721eff7e, the first release with format 2.
func adoptFormat2Data(t *testing.T) *fixture {
	f := restoreReleasedData(t, "721eff7e")
	unreferencedCount, err := catalog.AdoptDirectory(t.Context(), f.dialZephyr(), f.directory, catalog.Adoption{})
	require.NoError(t, err)
	require.Zero(t, unreferencedCount)
	f.startGateways()
	return f
}

func TestReleasedDataOfFormat2OpensWhole(t *testing.T) {
	t.Parallel()
	f, ctx := adoptFormat2Data(t), t.Context()
	require.Len(t, f.listFiles(), 14)
	f.collectAfterCrash()
	require.Len(t, f.listFiles(), 9, "eight versions and one part")

	require.Equal(t, []string{"composite", "copy", "lower-case", "multipart", "plain", "replaced"}, f.listV2("", "", 1000))
	require.Equal(t, "plain bytes", f.readObject("plain"))
	require.Equal(t, "new", f.readObject("replaced"))
	for _, key := range []string{"composite", "copy", "multipart"} {
		require.Regexp(t, "^m+tail$", f.readObject(key))
	}
	head := f.headObject("plain", nil)
	require.Equal(t, "video/mp4", *head.ContentType)
	require.Equal(t, map[string]string{"camera": "7"}, head.Metadata)
	require.NotNil(t, head.ChecksumCRC64NVME)
	require.Equal(t, []types.Tag{{Key: new("stage"), Value: new("raw")}}, f.readTags("plain", nil))
	require.Equal(t, encodeDigest(computeDigest(sha256.New(), "plain bytes")), f.headObject("lower-case", nil).ChecksumSHA256, "its record has the algorithm sha256")
	part, err := f.first.GetObject(ctx, &s3.GetObjectInput{Bucket: f.bucket, Key: new("composite"), PartNumber: new(int32(2)), ChecksumMode: types.ChecksumModeEnabled})
	require.NoError(t, err)
	require.Equal(t, "tail", readBody(t, part))
	require.Equal(t, encodeDigest(computeDigest(sha256.New(), "tail")), part.ChecksumSHA256)

	uploads, err := f.first.ListMultipartUploads(ctx, &s3.ListMultipartUploadsInput{Bucket: f.bucket})
	require.NoError(t, err)
	require.Len(t, uploads.Uploads, 1)
	upload := uploads.Uploads[0]
	parts, err := f.first.ListParts(ctx, &s3.ListPartsInput{Bucket: f.bucket, Key: upload.Key, UploadId: upload.UploadId})
	require.NoError(t, err)
	require.NoError(t, f.completeSinglePart(ctx, f.first, upload.Key, upload.UploadId, parts.Parts[0].ETag))
	require.Equal(t, "part of unfinished", f.readObject("unfinished"))

	f.bucket = new("history")
	require.Equal(t, "key=- key=held version key=null version(null)", f.readHistory())
	require.Equal(t, "AccessDenied", f.deleteVersion(f.first, "key", f.listVersions(1)[1].id))
	rules, err := f.first.GetBucketLifecycleConfiguration(ctx, &s3.GetBucketLifecycleConfigurationInput{Bucket: f.bucket})
	require.NoError(t, err)
	require.EqualValues(t, 36500, *rules.Rules[0].NoncurrentVersionExpiration.NoncurrentDays)
}
