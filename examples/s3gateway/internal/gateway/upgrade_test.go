package gateway_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/client"
	"github.com/zephyrline/zephyr/examples/s3gateway/internal/blobstore"
	"github.com/zephyrline/zephyr/examples/s3gateway/internal/catalog"
)

// releasedCommits have a fixture each, with three objects and an unfinished upload. 3fe7b7f added the generation.
var releasedCommits = []string{"07d79ff", "3fe7b7f", "4aa021f"}

func TestReleasedDataOpensWholeAfterARestore(t *testing.T) {
	for _, commit := range releasedCommits {
		t.Run(commit, func(t *testing.T) {
			t.Parallel()
			f, ctx := restoreReleasedData(t, commit), t.Context()
			// The directory names another cluster or none. Only one that was never restored binds the latter unasked, as in newFixture.
			_, err := catalog.Open(ctx, f.dialZephyr(), f.directory)
			require.ErrorIs(t, err, blobstore.ErrRestoredCluster)
			unreferencedCount, err := catalog.AdoptDirectory(ctx, f.dialZephyr(), f.directory, catalog.Adoption{FreesUnreferenced: true})
			require.NoError(t, err)
			require.Zero(t, unreferencedCount)
			f.requireReleasedData()
		})
	}
}

// originalMetadata makes a restored cluster pass for the one that wrote its backup, as after an upgrade in place.
type originalMetadata struct {
	*client.Client
	clusterID string
}

func (m originalMetadata) GetClusterID() string { return m.clusterID }

func TestReleasedDataIsUpgradedInPlaceAndItsGenerationIdentifiesItsDirectory(t *testing.T) {
	f := restoreReleasedData(t, "4aa021f")
	clusterID, err := os.Readlink(filepath.Join(f.directory, "CLUSTER"))
	require.NoError(t, err)
	metadata := originalMetadata{f.dialZephyr(), clusterID}
	_, err = catalog.Open(t.Context(), metadata, f.directory)
	require.ErrorIs(t, err, catalog.ErrEarlierFormat)
	require.NoError(t, catalog.Upgrade(t.Context(), metadata, f.directory, 0))
	objects, err := catalog.Open(t.Context(), metadata, f.directory)
	require.NoError(t, err)
	require.NoError(t, objects.Close())

	markers, err := filepath.Glob(filepath.Join(f.directory, "GENERATION.*"))
	require.NoError(t, err)
	require.Len(t, markers, 1)
	require.NoError(t, os.Remove(markers[0]))
	_, err = catalog.Open(t.Context(), metadata, f.directory)
	require.ErrorIs(t, err, catalog.ErrStaleDirectory)
	_, err = catalog.AdoptDirectory(t.Context(), f.dialZephyr(), f.directory, catalog.Adoption{})
	require.NoError(t, err)
	f.requireReleasedData()
}

// restoreReleasedData unpacks an archive with the blob directory of a gateway of commit, and a backup of its records.
func restoreReleasedData(t *testing.T, commit string) *fixture {
	root := t.TempDir()
	runCommand(t, "tar", "--no-same-owner", "-xzf", "testdata/"+commit+".tar.gz", "-C", root)
	f := &fixture{t: t, endpoint: startPrivateCluster(t), directory: filepath.Join(root, "blobs"), bucket: new("clips")}
	runCommand(t, zephyrBinary, "restore", "--endpoint", f.endpoint, "--from", "file://"+filepath.Join(root, "backup"))
	return f
}

func (f *fixture) requireReleasedData() {
	t, ctx := f.t, f.t.Context()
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
	f.setVersioning(types.BucketVersioningStatusEnabled)
	f.putObject("plain", "later")
	require.Len(t, f.listBlobs(), 5)
	require.Equal(t, "plain bytes", f.readVersion("plain", "null"))
}
