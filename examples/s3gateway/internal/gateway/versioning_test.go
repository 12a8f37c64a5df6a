package gateway_test

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/client"
)

func (f *fixture) setVersioning(status types.BucketVersioningStatus) {
	f.t.Helper()
	assert.Empty(f.t, getErrorCode(f.first.PutBucketVersioning(f.t.Context(), &s3.PutBucketVersioningInput{
		Bucket: f.bucket, VersioningConfiguration: &types.VersioningConfiguration{Status: status},
	})))
}

// putVersion writes through the first gateway and returns the version ID, which is empty for a null version.
func (f *fixture) putVersion(key, body string) string {
	f.t.Helper()
	output, err := f.first.PutObject(f.t.Context(), f.newPutInput(key, body))
	require.NoError(f.t, err)
	return aws.ToString(output.VersionId)
}

func (f *fixture) readVersion(key, versionID string) string {
	f.t.Helper()
	output, err := f.second.GetObject(f.t.Context(), &s3.GetObjectInput{Bucket: f.bucket, Key: &key, VersionId: &versionID})
	require.NoError(f.t, err)
	return readBody(f.t, output)
}

func (f *fixture) headObject(key string, versionID *string) *s3.HeadObjectOutput {
	f.t.Helper()
	output, err := f.second.HeadObject(f.t.Context(), &s3.HeadObjectInput{
		Bucket: f.bucket, Key: &key, VersionId: versionID, ChecksumMode: types.ChecksumModeEnabled,
	})
	require.NoError(f.t, err)
	return output
}

func (f *fixture) deleteVersion(gateway *s3.Client, key, versionID string) string {
	return getErrorCode(gateway.DeleteObject(f.t.Context(), &s3.DeleteObjectInput{Bucket: f.bucket, Key: &key, VersionId: &versionID}))
}

type listedVersion struct {
	key, id, etag            string
	isLatest, isDeleteMarker bool
}

// listVersions returns the versions of all pages by key. Within a key, the order is newest first if pageSize is 1.
func (f *fixture) listVersions(pageSize int32) (versions []listedVersion) {
	f.t.Helper()
	pages := s3.NewListObjectVersionsPaginator(f.second, &s3.ListObjectVersionsInput{Bucket: f.bucket, MaxKeys: &pageSize})
	for pages.HasMorePages() {
		page, err := pages.NextPage(f.t.Context())
		require.NoError(f.t, err)
		for _, marker := range page.DeleteMarkers {
			versions = append(versions, listedVersion{key: *marker.Key, id: *marker.VersionId, isLatest: *marker.IsLatest, isDeleteMarker: true})
		}
		for _, version := range page.Versions {
			versions = append(versions, listedVersion{key: *version.Key, id: *version.VersionId, etag: *version.ETag, isLatest: *version.IsLatest})
		}
	}
	slices.SortStableFunc(versions, func(left, right listedVersion) int { return cmp.Compare(left.key, right.key) })
	return versions
}

// readHistory returns KEY=BODY for each version, newest first, with "-" for a delete marker and "(null)" after a null version.
func (f *fixture) readHistory() string {
	f.t.Helper()
	var entries []string
	previousKey := ""
	for _, version := range f.listVersions(1) {
		require.Equal(f.t, version.key != previousKey, version.isLatest)
		entry := version.key + "=-"
		if !version.isDeleteMarker {
			entry = version.key + "=" + f.readVersion(version.key, version.id)
		}
		if version.id == "null" {
			entry += "(null)"
		}
		entries, previousKey = append(entries, entry), version.key
	}
	return strings.Join(entries, " ")
}

func getErrorHeaders(t *testing.T, err error) http.Header {
	var failure *smithyhttp.ResponseError
	require.ErrorAs(t, err, &failure)
	return failure.Response.Header
}

func TestVersionsFollowEachStateOfTheBucket(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	require.Empty(t, f.putVersion("k", "a"))
	require.Nil(t, f.headObject("k", nil).VersionId)
	f.setVersioning(types.BucketVersioningStatusEnabled)
	versionID := f.putVersion("k", "b")
	require.Equal(t, versionID, *f.headObject("k", nil).VersionId)
	deleted, err := f.second.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: f.bucket, Key: new("k")})
	require.NoError(t, err)
	require.True(t, *deleted.DeleteMarker)
	require.Equal(t, "k=- k=b k=a(null)", f.readHistory())
	require.Len(t, f.listBlobs(), 2)
	require.Equal(t, "BucketNotEmpty", getErrorCode(f.first.DeleteBucket(ctx, &s3.DeleteBucketInput{Bucket: f.bucket})))

	for expectedCode, id := range map[string]*string{"NoSuchKey": nil, "MethodNotAllowed": deleted.VersionId} {
		_, err := f.first.GetObject(ctx, &s3.GetObjectInput{Bucket: f.bucket, Key: new("k"), VersionId: id})
		require.Equal(t, expectedCode, getErrorCode(nil, err))
		require.Equal(t, "true", getErrorHeaders(t, err).Get("x-amz-delete-marker"))
		require.Equal(t, *deleted.VersionId, getErrorHeaders(t, err).Get("x-amz-version-id"))
	}
	for id, expectedCode := range map[string]string{"7fffffffffffffff": "NoSuchVersion", "1": "InvalidArgument", "0000000000000000": "InvalidArgument"} {
		require.Equal(t, expectedCode, getErrorCode(f.first.GetObject(ctx, &s3.GetObjectInput{Bucket: f.bucket, Key: new("k"), VersionId: &id})))
	}

	f.setVersioning(types.BucketVersioningStatusSuspended)
	require.Empty(t, f.putVersion("k", "c"))
	require.Equal(t, "k=c(null) k=- k=b", f.readHistory())
	f.deleteObject("k")
	require.Equal(t, "k=-(null) k=- k=b", f.readHistory())
	require.Len(t, f.listBlobs(), 1)

	require.Empty(t, f.deleteVersion(f.first, "k", "null")+f.deleteVersion(f.first, "k", *deleted.VersionId))
	require.Equal(t, "b", f.readObject("k"))
	require.Empty(t, f.deleteVersion(f.first, "k", versionID)+f.deleteVersion(f.first, "k", versionID))
	require.Empty(t, f.listBlobs())
	require.Empty(t, getErrorCode(f.first.DeleteBucket(ctx, &s3.DeleteBucketInput{Bucket: f.bucket})))
}

func TestCopiedVersionOutlivesItsSource(t *testing.T) {
	f := newFixture(t)
	f.setVersioning(types.BucketVersioningStatusEnabled)
	oldID := f.putVersion("k", "old")
	f.putVersion("k", "new")
	copied, err := f.first.CopyObject(t.Context(), &s3.CopyObjectInput{Bucket: f.bucket, Key: new("k"), CopySource: new(*f.bucket + "/k?versionId=" + oldID)})
	require.NoError(t, err)
	require.Equal(t, oldID, *copied.CopySourceVersionId)
	require.Empty(t, f.deleteVersion(f.first, "k", oldID))
	require.Len(t, f.listBlobs(), 2)
	require.Equal(t, "k=old k=new", f.readHistory())
}

// A program that empties a bucket deletes each page before it requests the next.
func TestVersionListingContinuesAfterItsMarkerIsDeleted(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	for _, status := range []types.BucketVersioningStatus{"Enabled", "Suspended", "Enabled"} {
		f.setVersioning(status)
		for _, key := range []string{"a", "b/1", "b/2", "c"} {
			f.putObject(key, string(status))
		}
	}
	grouped, err := f.first.ListObjectVersions(ctx, &s3.ListObjectVersionsInput{Bucket: f.bucket, Delimiter: new("/"), MaxKeys: new(int32(4))})
	require.NoError(t, err)
	require.Len(t, grouped.Versions, 3)
	require.Equal(t, []string{"b/", "b/"}, []string{*grouped.CommonPrefixes[0].Prefix, *grouped.NextKeyMarker})
	afterNull, err := f.first.ListObjectVersions(ctx, &s3.ListObjectVersionsInput{Bucket: f.bucket, KeyMarker: new("c"), VersionIdMarker: new("null")})
	require.NoError(t, err)
	require.Len(t, afterNull.Versions, 1)

	var deletedCount int
	for pages := s3.NewListObjectVersionsPaginator(f.first, &s3.ListObjectVersionsInput{Bucket: f.bucket, MaxKeys: new(int32(1))}); pages.HasMorePages(); deletedCount++ {
		page, err := pages.NextPage(ctx)
		require.NoError(t, err)
		require.Empty(t, f.deleteVersion(f.second, *page.Versions[0].Key, *page.Versions[0].VersionId))
	}
	require.Equal(t, 12, deletedCount)
	require.Empty(t, f.listBlobs())
}

func TestDeleteObjectsTakesSeveralVersionsAndRepetitionsOfAKey(t *testing.T) {
	f := newFixture(t)
	f.setVersioning(types.BucketVersioningStatusEnabled)
	objects := []types.ObjectIdentifier{{Key: new("other")}}
	f.putObject("k", "kept")
	for index := range 20 {
		objects = append(objects, types.ObjectIdentifier{Key: new("k"), VersionId: new(f.putVersion("k", fmt.Sprint(index)))})
	}
	slices.Reverse(objects)
	objects = append(objects, objects[0], types.ObjectIdentifier{Key: new("k")}, types.ObjectIdentifier{Key: new("k"), VersionId: new("invalid")})
	output, err := f.first.DeleteObjects(t.Context(), &s3.DeleteObjectsInput{Bucket: f.bucket, Delete: &types.Delete{Objects: objects}})
	require.NoError(t, err)
	require.Len(t, output.Deleted, len(objects)-1)
	require.Equal(t, "InvalidArgument", *output.Errors[0].Code)
	require.Equal(t, "k=- k=kept other=-", f.readHistory())
	require.Equal(t, f.listVersions(1)[0].id, *output.Deleted[len(objects)-2].DeleteMarkerVersionId)
	require.Len(t, f.listBlobs(), 1)
}

func TestPutMakesFiveCallsAndUsesNoKeyOfTheWholeCluster(t *testing.T) {
	f := newFixture(t)
	f.createBucket(true)
	calls := make(chan string, 100)
	f.first = f.startGateway(interceptedMetadata{beforeCall: func(request any) error {
		switch request := request.(type) {
		case client.GetRequest:
			calls <- "get " + request.Key
		case client.WriteAttachmentsRequest:
			calls <- "attach " + request.Key
		case client.PutRequest:
			calls <- "put " + request.Key
		default:
			calls <- fmt.Sprintf("%T", request)
		}
		return nil
	}})
	etag := f.putObject("key", "body")
	writerKey := f.listWriterKeys()[0]
	for name, modify := range map[string]func(*s3.PutObjectInput){
		"plain":         func(*s3.PutObjectInput) {},
		"if-match":      func(input *s3.PutObjectInput) { input.IfMatch = etag },
		"if-none-match": func(input *s3.PutObjectInput) { input.Key, input.IfNoneMatch = new("new"), new("*") },
		"tags and lock": func(input *s3.PutObjectInput) { input.Tagging, input.ObjectLockLegalHoldStatus = new("a=b"), "ON" },
	} {
		for len(calls) > 0 {
			<-calls
		}
		input := f.newPutInput("key", "body")
		input.ChecksumAlgorithm = types.ChecksumAlgorithmCrc32
		modify(input)
		require.Empty(t, getErrorCode(f.first.PutObject(t.Context(), input)), name)
		require.Len(t, calls, 5, name)
		require.Equal(t, []string{"attach " + *input.Key, "get " + *f.bucket, "put " + writerKey, "get " + *f.bucket, "put " + *input.Key},
			[]string{<-calls, <-calls, <-calls, <-calls, <-calls}, name)
	}
}
