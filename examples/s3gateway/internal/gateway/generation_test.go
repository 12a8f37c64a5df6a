package gateway_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/client"
	"github.com/zephyrline/zephyr/examples/s3gateway/internal/catalog"
)

// copyDirectory returns a fixture without gateways, of the same cluster and bucket.
func (f *fixture) copyDirectory() *fixture {
	copied := &fixture{t: f.t, endpoint: f.endpoint, directory: filepath.Join(f.t.TempDir(), "copy"), bucket: f.bucket}
	runCommand(f.t, "cp", "-al", f.directory, copied.directory)
	return copied
}

func (f *fixture) requireStaleDirectory() {
	f.t.Helper()
	_, err := catalog.Open(f.t.Context(), f.dialZephyr(), f.directory)
	require.ErrorIs(f.t, err, catalog.ErrStaleDirectory)
}

func TestStaleCopyOfDirectoryIsRefusedUntilItIsAdopted(t *testing.T) {
	ctx := t.Context()
	f := &fixture{t: t, endpoint: startPrivateCluster(t), directory: t.TempDir(), bucket: new("clips")}
	f.startGateways()
	require.NoError(t, f.collector.CreateBucket(ctx, *f.bucket))
	empty := f.copyDirectory()
	f.putObject("before", "body")
	copied := f.copyDirectory()
	f.putObject("after", "body")
	empty.requireStaleDirectory()
	copied.requireStaleDirectory()

	_, err := catalog.AdoptDirectory(ctx, f.dialZephyr(), copied.directory, catalog.Adoption{})
	require.ErrorIs(t, err, catalog.ErrMissingBlobs)
	copied.requireStaleDirectory()
	_, err = catalog.AdoptDirectory(ctx, f.dialZephyr(), copied.directory, catalog.Adoption{DeletesMissing: true})
	require.NoError(t, err)
	f.requireStaleDirectory()
	copied.startGateways()
	require.Equal(t, []string{"before"}, copied.listV2("", "", 1000))
}

func TestAdoptedCopyKeepsTheUploadOfAnUnappliedCompletion(t *testing.T) {
	ctx := t.Context()
	f := &fixture{t: t, endpoint: startPrivateCluster(t), directory: t.TempDir(), bucket: new("clips")}
	f.startGateways()
	require.NoError(t, f.collector.CreateBucket(ctx, *f.bucket))
	unapplied, deleted := f.crashCompletion("unapplied", false, time.Hour), f.crashCompletion("deleted", true, time.Hour)
	copied := f.copyDirectory()
	var removedCount int
	for item, err := range f.dialZephyr().ListAll(ctx, client.ListRequest{Bucket: "_s3gateway_intents"}) {
		require.NoError(t, err)
		if item.Object.UserMetadata["upload-id"] != "" {
			require.NoError(t, os.Remove(filepath.Join(copied.directory, item.Object.Key[:2], item.Object.Key)))
			removedCount++
		}
	}
	require.Equal(t, 2, removedCount, "the blobs of both completions")
	require.Empty(t, getErrorCode(f.first.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: f.bucket, Key: deleted.Key})))

	_, err := catalog.AdoptDirectory(ctx, f.dialZephyr(), copied.directory, catalog.Adoption{})
	require.NoError(t, err)
	copied.startGateways()
	copied.listBlobs() // This empties the garbage queue.
	require.Equal(t, "NoSuchUpload", completeOperation.call(ctx, copied.first, *deleted))
	require.Empty(t, completeOperation.call(ctx, copied.first, *unapplied))
	require.Equal(t, "uploaded", copied.readObject("unapplied"))
}

func TestRunningGatewayChangesNothingOnceItsDirectoryIsStale(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	f.putObject("key", "replaced")
	f.putObject("key", "old")
	input := f.uploadParts("multipart", "part")
	copied := f.copyDirectory()
	copied.startGateways()
	claimed := f.crashCompletion("claimed", false, time.Hour)

	require.Equal(t, "InternalError", getErrorCode(copied.first.PutObject(ctx, f.newPutInput("key", "new"))))
	require.Equal(t, "InternalError", getErrorCode(copied.first.CompleteMultipartUpload(ctx, input)))
	require.Equal(t, "old", f.readObject("key"))
	// The copy lacks the blob of the claim, as if the object had been written, deleted and collected.
	require.Equal(t, "InternalError", abortOperation.call(ctx, copied.first, *claimed))
	require.Empty(t, completeOperation.call(ctx, f.first, *claimed))
	require.ErrorIs(t, copied.collector.CollectGarbage(ctx, 0), catalog.ErrStaleDirectory)
	f.collectAfterCrash()
	f.requireExactBlobs()
}

// A store at its disk reserve refuses puts, and only the collector's acknowledgements free its space.
func TestCollectorNeedsNoPut(t *testing.T) {
	f := newFixture(t)
	f.putObject("key", "replaced")
	f.putObject("key", "current")
	collector := f.openCatalog(interceptedMetadata{beforePut: func(request *client.PutRequest) {
		t.Errorf("the collector has put %s/%s", request.Bucket, request.Key)
	}})
	require.NoError(t, collector.CollectGarbage(t.Context(), 0))
	f.requireExactBlobs()
}

// The marker that wins against a PUT's first attempt is older than its blob.
func TestCopyWithMarkerOfConcurrentPutIsStale(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	hasMarker, canCommit, result := make(chan struct{}), make(chan struct{}), make(chan string, 1)
	earlier := f.startGateway(interceptedMetadata{beforePut: func(request *client.PutRequest) {
		if request.Key == "generation" {
			close(hasMarker)
			<-canCommit
		}
	}})
	go func() { result <- getErrorCode(earlier.PutObject(ctx, f.newPutInput("earlier", "body"))) }()
	<-hasMarker
	copied := f.copyDirectory()
	commitEarlier := sync.OnceFunc(func() { close(canCommit); assert.Empty(t, <-result) })
	f.first = f.startGateway(interceptedMetadata{beforePut: func(request *client.PutRequest) {
		if request.Key == "generation" {
			commitEarlier()
		}
	}})
	f.putObject("later", "body")
	copied.requireStaleDirectory()
}

func TestPutDoesNotShareAdvanceThatPrecedesItsBlob(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	hasMarker, canCommit, results := make(chan struct{}), make(chan struct{}), make(chan string, 2)
	delayFirstAdvance := sync.OnceFunc(func() { close(hasMarker); <-canCommit })
	gateway := f.startGateway(interceptedMetadata{beforePut: func(request *client.PutRequest) {
		if request.Key == "generation" {
			delayFirstAdvance()
		}
	}})
	putObject := func(key string) { results <- getErrorCode(gateway.PutObject(ctx, f.newPutInput(key, "body"))) }
	go putObject("earlier")
	<-hasMarker
	copied := f.copyDirectory()
	go putObject("later")
	require.Eventually(t, func() bool { return len(f.listFiles()) == 2 }, time.Minute, time.Millisecond)
	time.Sleep(100 * time.Millisecond) // The later PUT fsyncs its blob, and could then join the running advance.
	close(canCommit)
	require.Empty(t, <-results+<-results)
	copied.requireStaleDirectory()
}

func TestConcurrentPutsKeepTheirDirectoryCurrent(t *testing.T) {
	const writerCount, putCount = 16, 10
	f, ctx := newFixture(t), t.Context()
	var buckets [4]*catalog.Bucket
	for index := range buckets {
		var err error
		buckets[index], err = f.openCatalog(interceptedMetadata{}).GetBucket(ctx, *f.bucket)
		require.NoError(t, err)
	}
	failures := make([]error, writerCount)
	var writers sync.WaitGroup
	for index := range writerCount {
		writers.Go(func() {
			for range putCount {
				_, err := buckets[index%len(buckets)].PutObject(ctx, fmt.Sprint(index), catalog.Content{Body: strings.NewReader("body")}, nil)
				failures[index] = errors.Join(failures[index], err)
			}
		})
	}
	writers.Wait()
	require.NoError(t, errors.Join(failures...))
	f.putObject("last", "body")
	markers, err := filepath.Glob(filepath.Join(f.directory, "GENERATION.*"))
	require.NoError(t, err)
	require.Len(t, markers, 1)
}
