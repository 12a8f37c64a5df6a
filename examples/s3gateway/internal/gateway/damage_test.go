package gateway_test

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/zephyrline/zephyr/client"
	"github.com/zephyrline/zephyr/examples/s3gateway/internal/catalog"
)

// findFiles returns the files of the directory that have body, including the parts of blobs.
func (f *fixture) findFiles(body string) (paths []string) {
	require.NoError(f.t, filepath.WalkDir(f.directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		actual, err := os.ReadFile(path)
		if string(actual) == body {
			paths = append(paths, path)
		}
		return err
	}))
	require.NotEmpty(f.t, paths)
	return paths
}

// damageFiles changes the last byte of each file that has body.
func (f *fixture) damageFiles(body string) {
	for _, path := range f.findFiles(body) {
		require.NoError(f.t, os.WriteFile(path, []byte(body[:len(body)-1]+"!"), 0o600))
	}
}

// requireUnreadableEnd requires that no request returns or copies the last byte of key, which has body.
func (f *fixture) requireUnreadableEnd(key, body string) {
	t, ctx, source := f.t, f.t.Context(), new(*f.bucket+"/"+key)
	if output, err := f.second.GetObject(ctx, &s3.GetObjectInput{Bucket: f.bucket, Key: &key}); err != nil {
		require.Equal(t, "InternalError", getErrorCode(nil, err))
	} else {
		received, err := io.ReadAll(output.Body)
		require.ErrorIs(t, err, io.ErrUnexpectedEOF)
		require.True(t, bytes.HasPrefix([]byte(body), received))
	}
	require.Equal(t, "InternalError", getErrorCode(f.second.GetObject(ctx, &s3.GetObjectInput{Bucket: f.bucket, Key: &key, Range: new("bytes=-1")})))
	require.Equal(t, "InternalError", getErrorCode(f.second.CopyObject(ctx, &s3.CopyObjectInput{
		Bucket: f.bucket, Key: new("target"), CopySource: source, ChecksumAlgorithm: types.ChecksumAlgorithmSha1,
	})))
	f.requireMissingObject("target")
	upload := f.uploadParts("target", "part")
	for _, byteRange := range []*string{nil, new(fmt.Sprintf("bytes=%d-%d", len(body)-1, len(body)-1))} {
		require.Equal(t, "InternalError", getErrorCode(f.second.UploadPartCopy(ctx, &s3.UploadPartCopyInput{
			Bucket: f.bucket, Key: upload.Key, UploadId: upload.UploadId, PartNumber: new(int32(2)), CopySource: source, CopySourceRange: byteRange,
		})))
	}
}

func TestDamagedBytesAreNeitherServedNorCopied(t *testing.T) {
	f, large := newFixture(t), strings.Repeat(minimalPart, 2)
	f.putObject("small", "body")
	f.putObject("large", large)
	require.Empty(t, getErrorCode(f.first.CompleteMultipartUpload(t.Context(), f.uploadParts("multipart", minimalPart, "last"))))
	for _, body := range []string{"body", large, "last"} {
		f.damageFiles(body)
	}
	require.Empty(t, getErrorCode(f.first.CopyObject(t.Context(), &s3.CopyObjectInput{Bucket: f.bucket, Key: new("linked"), CopySource: new(*f.bucket + "/small")})))
	for key, body := range map[string]string{"small": "body", "linked": "body", "large": large, "multipart": minimalPart + "last"} {
		f.requireUnreadableEnd(key, body)
	}
}

func TestDamagedBytesOfAnEarlierReleaseAreNeitherServedNorCopied(t *testing.T) {
	t.Parallel()
	f := adoptFormat2Data(t)
	f.damageFiles("plain bytes")
	f.damageFiles("tail")
	f.requireUnreadableEnd("plain", "plain bytes")
	for _, key := range []string{"multipart", "composite"} {
		f.requireUnreadableEnd(key, strings.Repeat("m", len(minimalPart))+"tail")
	}
}

func TestExchangedFilesAreNotServed(t *testing.T) {
	f := newFixture(t)
	f.putObject("a", "aaaa")
	f.putObject("b", "bbbb")
	for _, key := range []string{"c", "d"} {
		require.Empty(t, getErrorCode(f.first.CompleteMultipartUpload(t.Context(), f.uploadParts(key, minimalPart, strings.Repeat(key, 4)))))
	}
	f.collectAfterCrash()
	require.True(t, f.readObject("c") == minimalPart+"cccc") // The MD5s of its parts are now cached.
	for _, bodies := range [][2]string{{"aaaa", "bbbb"}, {"cccc", "dddd"}} {
		first, second := f.findFiles(bodies[0])[0], f.findFiles(bodies[1])[0]
		require.NoError(t, errors.Join(os.Rename(first, first+".old"), os.Rename(second, first), os.Rename(first+".old", second)))
	}
	for key, body := range map[string]string{"a": "aaaa", "b": "bbbb", "c": minimalPart + "cccc", "d": minimalPart + "dddd"} {
		f.requireUnreadableEnd(key, body)
	}
}

func TestDamagedChecksumAttributeIsRepaired(t *testing.T) {
	const name = "user.s3gateway.checksums"
	f := newFixture(t)
	f.putObject("plain", "body")
	require.Empty(t, getErrorCode(f.first.CompleteMultipartUpload(t.Context(), f.uploadParts("multipart", "part"))))
	f.collectAfterCrash()
	for key, body := range map[string]string{"plain": "body", "multipart": "part"} {
		path := f.findFiles(body)[0]
		readAttribute := func() []byte {
			value := make([]byte, 4096)
			length, err := unix.Getxattr(path, name, value)
			require.NoError(t, err)
			return value[:length]
		}
		intact := readAttribute()
		for index := range intact {
			damaged := bytes.Clone(intact)
			damaged[index] ^= 1
			require.NoError(t, unix.Setxattr(path, name, damaged, 0))
			require.Equal(t, body, f.readObject(key))
			require.Equal(t, intact, readAttribute())
		}
	}
}

func TestCopyAcceptsAChecksumAlgorithmInAnyCase(t *testing.T) {
	f := newFixture(t)
	f.putObject("key", "body")
	for _, algorithm := range []types.ChecksumAlgorithm{"sha256", "Sha256"} {
		require.Empty(t, getErrorCode(f.first.CopyObject(t.Context(), &s3.CopyObjectInput{
			Bucket: f.bucket, Key: new("key"), CopySource: new(*f.bucket + "/key"), ChecksumAlgorithm: algorithm,
		})))
		require.Equal(t, encodeDigest(computeDigest(sha256.New(), "body")), f.headObject("key", nil).ChecksumSHA256)
	}
}

func TestPartCopyRefusesAnOpenRange(t *testing.T) {
	f := newFixture(t)
	f.putObject("source", "body")
	upload := f.uploadParts("key", "part")
	require.Equal(t, "InvalidArgument", getErrorCode(f.first.UploadPartCopy(t.Context(), &s3.UploadPartCopyInput{
		Bucket: f.bucket, Key: upload.Key, UploadId: upload.UploadId, PartNumber: new(int32(2)),
		CopySource: new(*f.bucket + "/source"), CopySourceRange: new("bytes=1-"),
	})))
}

// Each file is missing, empty or zeroed in turn, as in a copy that was interrupted.
func TestIncompleteCopyIsRefusedAndLeavesTheOriginalCurrent(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	f.setVersioning(types.BucketVersioningStatusEnabled)
	f.putObject("key", "noncurrent")
	f.putObject("key", "current")
	f.uploadParts("unfinished", "uploaded")
	require.Empty(t, getErrorCode(f.first.CompleteMultipartUpload(ctx, f.uploadParts("multipart", "completed"))))
	f.collectAfterCrash()
	for _, body := range []string{"noncurrent", "current", "uploaded", "completed"} {
		for _, replacement := range [][]byte{nil, {}, make([]byte, len(body))} {
			copied := f.copyDirectory()
			path := copied.findFiles(body)[0]
			require.NoError(t, os.Remove(path))
			if replacement != nil {
				require.NoError(t, os.WriteFile(path, replacement, 0o600))
			}
			_, err := catalog.Open(ctx, f.dialZephyr(), copied.directory)
			require.ErrorIs(t, err, catalog.ErrIncompleteDirectory, body)
		}
	}
	f.putObject("later", "body")

	// A running gateway does not go on with such a copy either.
	copied := f.copyDirectory()
	require.NoError(t, os.Remove(copied.findFiles("current")[0]))
	f.replaceDirectory(copied)
	require.ErrorIs(t, f.putThroughCatalog(f.collector, "later"), catalog.ErrIncompleteDirectory)
}

func TestLostFileDoesNotKeepAGatewayFromItsOwnDirectoryAfterAReboot(t *testing.T) {
	f := newFixture(t)
	f.putObject("key", "body")
	require.NoError(t, os.Remove(f.findFiles("body")[0]))
	_, err := f.dialZephyr().Update(t.Context(), client.UpdateRequest{
		Bucket: settingsNamespace, Key: "generation", SetMetadata: map[string]string{"identity": "of the previous boot"},
	})
	require.NoError(t, err)
	f.openCatalog(interceptedMetadata{})
}

// Another gateway on the same copy frees a blob between the listing of its record and its check.
func TestCheckOfACopyIgnoresARecordThatIsReplacedMeanwhile(t *testing.T) {
	f := newFixture(t)
	f.putObject("key", "old")
	copied := f.copyDirectory()
	copied.forgeIdentity(f.dialZephyr())
	copied.startGateways()
	overwrite := copied.newInterleavedPut("key", "new")
	var hasListed bool
	copied.openCatalog(interceptedMetadata{afterCall: func(request any, err error) error {
		if _, isListing := request.(client.ListVersionsRequest); isListing {
			hasListed = true
			overwrite()
		}
		return err
	}})
	require.True(t, hasListed)
}

// simulateReboot gives the generation the identity of an earlier boot, and origin.
func (f *fixture) simulateReboot(origin string) {
	info, err := os.Stat(f.directory)
	require.NoError(f.t, err)
	identity := fmt.Sprint("previous-boot 1 ", info.Sys().(*syscall.Stat_t).Ino)
	_, err = f.dialZephyr().Update(f.t.Context(), client.UpdateRequest{
		Bucket: settingsNamespace, Key: "generation", SetMetadata: map[string]string{"identity": identity, "origin": origin},
	})
	require.NoError(f.t, err)
}

func TestDamagedFileDoesNotKeepAGatewayFromItsOwnDirectoryAfterARebootAndAnUpgrade(t *testing.T) {
	f := newFixture(t)
	f.putObject("key", "body")
	require.NoError(t, os.WriteFile(f.findFiles("body")[0], []byte("bodz"), 0o600))
	f.simulateReboot("")
	_, err := catalog.Open(t.Context(), f.dialZephyr(), f.copyDirectory().directory)
	require.ErrorIs(t, err, catalog.ErrIncompleteDirectory)
	f.openCatalog(interceptedMetadata{})
}

// The generation's time is the store's, so the marker of a gateway whose clock is ahead looks like a later copy.
func TestKnownBugDamagedFileStopsAGatewayWhoseClockWasAheadAfterARebootAndAnUpgrade(t *testing.T) {
	f := newFixture(t)
	f.putObject("key", "body")
	require.NoError(t, os.WriteFile(f.findFiles("body")[0], []byte("bodz"), 0o600))
	f.simulateReboot("")
	generation, err := f.dialZephyr().Get(t.Context(), client.GetRequest{Bucket: settingsNamespace, Key: "generation"})
	require.NoError(t, err)
	_, err = f.dialZephyr().Put(t.Context(), client.PutRequest{
		Bucket: settingsNamespace, Key: "generation", Location: generation.Location, UserMetadata: generation.UserMetadata, ModifiedAt: generation.ModifiedAt.Add(-time.Minute),
	})
	require.NoError(t, err)
	_, err = catalog.Open(t.Context(), f.dialZephyr(), f.directory)
	require.ErrorIs(t, err, catalog.ErrIncompleteDirectory, "the bug is fixed if the gateway starts")
}
