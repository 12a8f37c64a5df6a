package gateway_test

import (
	"context"
	"crypto/md5"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/client"
	"github.com/zephyrline/zephyr/examples/s3gateway/internal/catalog"
)

var killCount = flag.Int("kills", 20, "number of gateways that TestKilledGatewaysNeitherLeakNorLoseBlobs kills")

// collectAfterCrash does what the collector has done once all intents have expired. The first pass
// enqueues the parts of ended uploads.
func (f *fixture) collectAfterCrash() {
	require.NoError(f.t, f.collector.ExpireAttachments(f.t.Context(), time.Now().Add(catalog.IntentLifetime+time.Minute)))
	for range 2 {
		require.NoError(f.t, f.collector.CollectGarbage(f.t.Context(), 0))
	}
}

// requireExactBlobs reads every version, and every part by completing its upload. It requires that the
// directory has had no other file.
func (f *fixture) requireExactBlobs() {
	ctx, fileCount := f.t.Context(), len(f.listFiles())
	var expectedCount int
	for _, version := range f.listVersions(1000) {
		if !version.isDeleteMarker {
			digest := md5.Sum([]byte(f.readVersion(version.key, version.id)))
			require.Contains(f.t, []string{fmt.Sprintf(`"%x"`, digest), fmt.Sprintf(`"%x-1"`, md5.Sum(digest[:]))}, version.etag)
			expectedCount++
		}
	}
	uploads, err := f.first.ListMultipartUploads(ctx, &s3.ListMultipartUploadsInput{Bucket: f.bucket})
	require.NoError(f.t, err)
	require.False(f.t, *uploads.IsTruncated)
	for _, upload := range uploads.Uploads {
		listed, err := f.first.ListParts(ctx, &s3.ListPartsInput{Bucket: f.bucket, Key: upload.Key, UploadId: upload.UploadId})
		require.NoError(f.t, err)
		for _, part := range listed.Parts {
			expectedCount++
			require.NoError(f.t, f.completeSinglePart(ctx, f.first, upload.Key, upload.UploadId, part.ETag))
		}
	}
	require.Equal(f.t, expectedCount, fileCount)
}

func (f *fixture) completeSinglePart(ctx context.Context, gateway *s3.Client, key, uploadID, etag *string) error {
	_, err := gateway.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
		Bucket: f.bucket, Key: key, UploadId: uploadID,
		MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: new(int32(1)), ETag: etag}}},
	})
	return err
}

func (f *fixture) runRandomOperation(ctx context.Context, gateway *s3.Client) (err error) {
	const keyCount = 16
	key, body := fmt.Sprint(rand.IntN(keyCount)), strings.Repeat(fmt.Sprint(rand.Int()), rand.IntN(1000))
	switch rand.IntN(8) {
	case 0:
		_, err = gateway.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: f.bucket, Key: &key})
	case 1:
		_, err = gateway.CopyObject(ctx, &s3.CopyObjectInput{Bucket: f.bucket, Key: new(key + "-copy"), CopySource: new(*f.bucket + "/" + key)})
	case 2:
		err = f.runRandomUpload(ctx, gateway, key, body)
	case 3:
		input := f.newPutInput(key, body)
		input.IfNoneMatch = new("*")
		_, err = gateway.PutObject(ctx, input)
	case 4:
		err = f.deleteRandomVersion(ctx, gateway, key)
	case 5:
		status := []types.BucketVersioningStatus{types.BucketVersioningStatusEnabled, types.BucketVersioningStatusSuspended}[rand.IntN(2)]
		_, err = gateway.PutBucketVersioning(ctx, &s3.PutBucketVersioningInput{Bucket: f.bucket, VersioningConfiguration: &types.VersioningConfiguration{Status: status}})
	default:
		_, err = gateway.PutObject(ctx, f.newPutInput(key, body))
	}
	return err
}

func (f *fixture) deleteRandomVersion(ctx context.Context, gateway *s3.Client, prefix string) error {
	listed, err := gateway.ListObjectVersions(ctx, &s3.ListObjectVersionsInput{Bucket: f.bucket, Prefix: &prefix})
	if err == nil && len(listed.Versions) > 0 {
		version := listed.Versions[rand.IntN(len(listed.Versions))]
		_, err = gateway.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: f.bucket, Key: version.Key, VersionId: version.VersionId})
	}
	return err
}

// runRandomUpload uploads a part, replaces it, and then completes or aborts the upload.
func (f *fixture) runRandomUpload(ctx context.Context, gateway *s3.Client, key, body string) error {
	upload, err := gateway.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: f.bucket, Key: &key})
	var part *s3.UploadPartOutput
	for count := 0; err == nil && count < 2; count++ {
		part, err = gateway.UploadPart(ctx, &s3.UploadPartInput{
			Bucket: f.bucket, Key: &key, UploadId: upload.UploadId, PartNumber: new(int32(1)), Body: strings.NewReader(body),
		})
	}
	if err != nil {
		return err
	}
	if rand.IntN(2) == 0 {
		return f.completeSinglePart(ctx, gateway, &key, upload.UploadId, part.ETag)
	}
	_, err = gateway.AbortMultipartUpload(ctx, &s3.AbortMultipartUploadInput{Bucket: f.bucket, Key: &key, UploadId: upload.UploadId})
	return err
}

// Each gateway also collects its predecessor's garbage, so some kills interrupt the collector.
func TestKilledGatewaysNeitherLeakNorLoseBlobs(t *testing.T) {
	f, binary := newFixture(t), buildGateway(t)
	for range *killCount {
		gateway := f.startProcess(binary)
		var remainingCount atomic.Int64
		remainingCount.Store(1 + rand.Int64N(30))
		var writers sync.WaitGroup
		for range 8 {
			writers.Go(func() {
				for isExpected := true; isExpected; {
					code := getErrorCode(nil, f.runRandomOperation(t.Context(), gateway.client))
					isExpected = remainingCount.Add(-1) > 0 && assert.Contains(t, []string{"", "NoSuchKey", "PreconditionFailed"}, code)
				}
				assert.NoError(t, gateway.Process.Kill())
			})
		}
		writers.Wait()
		require.ErrorContains(t, gateway.Wait(), "killed")
	}
	fileCount := len(f.listFiles())
	f.collectAfterCrash()
	t.Logf("the last collection left %d of %d files", len(f.listFiles()), fileCount)
	require.Less(t, len(f.listFiles()), fileCount)
	f.requireExactBlobs()
}

func TestCrashAtEveryCallOfPutLeaksNoBlob(t *testing.T) {
	f := newFixture(t)
	gateway := f.startInterruptibleGateway()
	for callIndex := int64(0); ; callIndex++ {
		f.putObject("key", "old")
		isReached := gateway.interruptAt(callIndex, true, func() {})
		_, err := gateway.PutObject(t.Context(), f.newPutInput("key", "new"))
		f.collectAfterCrash()
		if f.requireExactBlobs(); !isReached.Load() {
			require.NoError(t, err)
			require.EqualValues(t, 5, callIndex)
			return
		}
	}
}

func TestCrashAtEveryCallOfBucketDeletionLeaksNoPart(t *testing.T) {
	f := newFixture(t)
	gateway := f.startInterruptibleGateway()
	var codes []string
	for callIndex, hasCrashed := int64(0), true; hasCrashed; callIndex++ {
		f.createBucket(false)
		f.uploadParts("key", "part")
		input := &s3.DeleteBucketInput{Bucket: f.bucket}
		isReached := gateway.interruptAt(callIndex, true, func() {})
		code := getErrorCode(gateway.DeleteBucket(t.Context(), input))
		hasCrashed, codes = isReached.Load(), append(codes, code)
		repeatedCode := getErrorCode(f.first.DeleteBucket(t.Context(), input))
		require.True(t, repeatedCode == "NoSuchBucket" || repeatedCode == "" && code != "", "call %d: %q and then %q", callIndex, code, repeatedCode)
		f.collectAfterCrash()
		require.Empty(t, f.listFiles(), "call %d", callIndex)
	}
	// Only the last two calls, which list and remove the parts, are left to the collector if they fail.
	require.Equal(t, append(slices.Repeat([]string{unknownOutcome}, len(codes)-3), "", "", ""), codes)
}

// The bucket is deleted just before the write of a record, whose gateway then crashes.
func TestCrashedWriteIntoDeletedBucketLeaksNoBlob(t *testing.T) {
	f := newFixture(t)
	for _, operation := range []uploadOperation{putOperation, replacePartOperation} {
		f.createBucket(false)
		input := f.uploadParts("key", "part")
		var hasCrashed atomic.Bool
		writer := f.startGateway(interceptedMetadata{beforeCall: func(request any) error {
			if (isRecordPut(request) || hasIntentAction(request, client.AttachmentDelete)) && !hasCrashed.Swap(true) {
				assert.Empty(t, getErrorCode(f.first.DeleteBucket(t.Context(), &s3.DeleteBucketInput{Bucket: f.bucket})))
			}
			return map[bool]error{true: client.ErrUnavailable}[hasCrashed.Load()]
		}})
		require.Equal(t, unknownOutcome, operation.call(t.Context(), writer, *input))
		require.Len(t, f.listBlobs(), 1)
		f.collectAfterCrash()
		require.Empty(t, f.listFiles())
	}
}

// No clock and no delay matters: the write and the collector both need the intent, and only one of them gets it.
func TestWriteFailsOnceTheCollectorHasTakenItsBlob(t *testing.T) {
	f := newFixture(t)
	gateway := f.startInterruptibleGateway()
	for _, operation := range []uploadOperation{putOperation, replacePartOperation, completeOperation} {
		var codes []string
		for callIndex := int64(0); ; callIndex++ {
			input := f.uploadParts("key", "uploaded")
			isReached := gateway.interruptAt(callIndex, false, f.collectAfterCrash)
			codes = append(codes, operation.call(t.Context(), gateway.Client, *input))
			f.collectAfterCrash()
			if f.requireExactBlobs(); !isReached.Load() {
				break
			}
		}
		require.Subset(t, []string{"", "RequestTimeout"}, codes, operation.name)
		require.Equal(t, operation.name != completeOperation.name, slices.Contains(codes, "RequestTimeout"), "only a completion can start again")
	}
}

func TestCollectorKeepsBlobOfWriteWithUnknownOutcome(t *testing.T) {
	f := newFixture(t)
	gateway := f.startGateway(interceptedMetadata{afterCall: func(request any, err error) error {
		if isRecordPut(request) {
			return client.ErrUnavailable
		}
		return err
	}})
	require.Equal(t, unknownOutcome, getErrorCode(gateway.PutObject(t.Context(), f.newPutInput("key", "body"))))
	f.collectAfterCrash()
	require.Equal(t, "body", f.readObject("key"))
}

func TestRepeatedChangesOfABucketDoNotKeepTheBlobOfACrashedPut(t *testing.T) {
	f := newFixture(t)
	gateway := f.startGateway(interceptedMetadata{beforeCall: func(request any) error {
		return map[bool]error{true: client.ErrUnavailable}[isRecordPut(request)]
	}})
	require.Equal(t, unknownOutcome, getErrorCode(gateway.PutObject(t.Context(), f.newPutInput("key", "body"))))
	f.setVersioning(types.BucketVersioningStatusEnabled)
	require.Len(t, f.listBlobs(), 1)
	expiresAt := time.Now().Add(catalog.IntentLifetime)
	f.setVersioning(types.BucketVersioningStatusEnabled)
	require.NoError(t, f.collector.ExpireAttachments(t.Context(), expiresAt))
	require.Empty(t, f.listBlobs())
}

func TestCollectorKeepsBlobOfRunningPut(t *testing.T) {
	f := newFixture(t)
	f.first = f.startGateway(runBefore(func(client.PutRequest) {
		assert.NoError(t, errors.Join(f.collector.ExpireAttachments(t.Context(), time.Now()), f.collector.CollectGarbage(t.Context(), 0)))
	}))
	f.putObject("key", "body")
	require.Equal(t, "body", f.readObject("key"))
}

func TestCollectorKeepsRetainedAndForeignGarbage(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	zephyr := f.dialZephyr()
	for _, body := range []string{"old", "new"} {
		f.putObject("key", body)
		_, err := zephyr.Put(ctx, client.PutRequest{Bucket: *f.bucket, Key: "key", Location: []byte(body), EnqueuePrevious: true})
		require.NoError(t, err)
	}
	require.NoError(t, f.collector.CollectGarbage(ctx, time.Hour))
	require.Len(t, f.listFiles(), 2)
	require.Len(t, f.listBlobs(), 1)
	foreign, err := zephyr.ListGarbage(ctx, client.ListGarbageRequest{Bucket: *f.bucket})
	require.NoError(t, err)
	require.Len(t, foreign.Entries, 1)
}

func TestInvalidEntryDoesNotStopCollector(t *testing.T) {
	const namespace = "0_AAAAAAAAAAAA" // It sorts before that of every bucket.
	f, ctx := newFixture(t), t.Context()
	zephyr := f.dialZephyr()
	for _, body := range []string{"old", "new"} {
		f.putObject("key", body)
		_, err := zephyr.Put(ctx, client.PutRequest{Bucket: namespace, Key: "key", Location: []byte(body), EnqueuePrevious: true})
		require.NoError(t, err)
	}
	// In a repetition of the test, the first Put would enqueue this record.
	_, err := zephyr.Delete(ctx, client.DeleteRequest{Bucket: namespace, Key: "key"})
	require.NoError(t, err)
	require.ErrorContains(t, f.collector.CollectGarbage(ctx, 0), namespace+"/key")
	require.Len(t, f.listFiles(), 1)
	invalid, err := zephyr.ListGarbage(ctx, client.ListGarbageRequest{Bucket: namespace})
	require.NoError(t, err)
	require.Len(t, invalid.Entries, 1)
	require.NoError(t, zephyr.AckGarbage(ctx, client.AckGarbageRequest{Entries: invalid.Entries}))
}

func TestIntentThatCannotBeDeletedDoesNotStopCollector(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	gateway := f.startGateway(interceptedMetadata{beforeCall: func(request any) error {
		return map[bool]error{true: client.ErrUnavailable}[isRecordPut(request)]
	}})
	for _, key := range []string{"failing", "later"} {
		require.Equal(t, unknownOutcome, getErrorCode(gateway.PutObject(ctx, f.newPutInput(key, "body"))))
	}
	collector := f.openCatalog(interceptedMetadata{beforeCall: func(request any) error {
		write, _ := request.(client.WriteAttachmentsRequest)
		return map[bool]error{true: client.ErrUnavailable}[write.Key == "failing"]
	}})
	require.ErrorIs(t, collector.ExpireAttachments(ctx, time.Now().Add(catalog.IntentLifetime+time.Minute)), client.ErrUnavailable)
	require.Len(t, f.listBlobs(), 1)
	f.collectAfterCrash()
	require.Empty(t, f.listFiles())
}

// skewedMetadata lists garbage as a cluster whose clocks have jumped far ahead.
type skewedMetadata struct{ *client.Client }

func (m skewedMetadata) ListGarbage(ctx context.Context, request client.ListGarbageRequest) (*client.GarbagePage, error) {
	request.MinAge = 0
	return m.Client.ListGarbage(ctx, request)
}

func TestRetentionHoldsWhenClocksOfClusterAreAhead(t *testing.T) {
	f := newFixture(t)
	f.putObject("key", "old")
	f.putObject("key", "new")
	collector, err := catalog.Open(t.Context(), skewedMetadata{f.dialZephyr()}, f.directory)
	require.NoError(t, err)
	require.NoError(t, collector.CollectGarbage(t.Context(), time.Hour))
	require.Len(t, f.listFiles(), 2)
	require.Len(t, f.listBlobs(), 1)
}
