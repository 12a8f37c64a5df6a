package gateway_test

import (
	"path/filepath"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/examples/s3gateway/internal/blobstore"
	"github.com/zephyrline/zephyr/examples/s3gateway/internal/catalog"
)

// The archive has the blob directory of a gateway of commit 07d79ff, and a backup of its records.
func TestDataOfSecondReleaseOpensWhole(t *testing.T) {
	root, ctx := t.TempDir(), t.Context()
	runCommand(t, "tar", "--no-same-owner", "-xzf", "testdata/07d79ff.tar.gz", "-C", root)
	f := &fixture{t: t, endpoint: startPrivateCluster(t), directory: filepath.Join(root, "blobs"), bucket: new("clips")}
	runCommand(t, zephyrBinary, "restore", "--endpoint", f.endpoint, "--from", "file://"+filepath.Join(root, "backup"))
	// The directory names no cluster. Only one that was never restored binds it unasked, as in newFixture.
	_, err := catalog.Open(ctx, f.dialZephyr(), f.directory)
	require.ErrorIs(t, err, blobstore.ErrRestoredCluster)
	unreferencedCount, err := catalog.AdoptDirectory(ctx, f.dialZephyr(), f.directory, catalog.Adoption{FreesUnreferenced: true})
	require.NoError(t, err)
	require.Zero(t, unreferencedCount)
	f.startGateways()

	require.Len(t, f.listFiles(), 8)
	f.collectAfterCrash()
	require.Len(t, f.listFiles(), 4, "three objects and one part")

	require.Equal(t, []string{"multipart", "plain", "replaced"}, f.listV2("", "", 1000))
	require.Equal(t, "plain bytes", f.readObject("plain"))
	require.Equal(t, "new", f.readObject("replaced"))
	require.Regexp(t, "^m+tail$", f.readObject("multipart"))
	head, err := f.first.HeadObject(ctx, &s3.HeadObjectInput{Bucket: f.bucket, Key: new("plain")})
	require.NoError(t, err)
	require.Equal(t, "video/mp4", *head.ContentType)
	require.Equal(t, map[string]string{"camera": "7"}, head.Metadata)

	listed, err := f.first.ListMultipartUploads(ctx, &s3.ListMultipartUploadsInput{Bucket: f.bucket})
	require.NoError(t, err)
	require.Len(t, listed.Uploads, 1)
	for _, upload := range listed.Uploads {
		parts, err := f.first.ListParts(ctx, &s3.ListPartsInput{Bucket: f.bucket, Key: upload.Key, UploadId: upload.UploadId})
		require.NoError(t, err)
		require.NoError(t, f.completeSinglePart(ctx, f.first, upload.Key, upload.UploadId, parts.Parts[0].ETag))
		require.Equal(t, "part of "+*upload.Key, f.readObject(*upload.Key))
	}
}
