package gateway_test

import (
	"cmp"
	"context"
	"os"
	"path/filepath"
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

func (f *fixture) enableVersioningThrough(objects *catalog.Catalog) error {
	return objects.UpdateSettings(f.t.Context(), *f.bucket, func(settings *catalog.Settings) { settings.Versioning = client.VersioningEnabled })
}

// enableVersioningWithoutFence fails between its write and its fence.
func (f *fixture) enableVersioningWithoutFence() {
	assert.ErrorIs(f.t, f.enableVersioningThrough(f.openCatalog(interceptedMetadata{beforeCall: func(request any) error {
		if _, isListing := request.(client.ListAttachmentsRequest); isListing {
			return client.ErrUnavailable
		}
		return nil
	}})), client.ErrUnavailable)
}

func (f *fixture) listAnnouncements() []os.DirEntry {
	entries, err := os.ReadDir(filepath.Join(f.directory, "announcements"))
	require.NoError(f.t, err)
	return entries
}

// The writer record is written between the content and the commit.
func TestUploadFollowsVersioningThatWasEnabledWithoutAFenceDuringItsContent(t *testing.T) {
	f := newFixture(t)
	for _, operation := range []uploadOperation{putOperation, completeOperation} {
		f.createBucket(false)
		f.putObject("key", "old")
		input, enable := f.uploadParts("key", "uploaded"), sync.OnceFunc(f.enableVersioningWithoutFence)
		gateway := f.startGateway(interceptedMetadata{beforeCall: func(request any) error {
			if isDirectoryCheck(request) {
				enable()
			}
			return nil
		}})
		require.Empty(t, operation.call(t.Context(), gateway, *input))
		require.Len(t, f.listVersions(1000), 2, operation.name)
		require.Equal(t, "old", f.readVersion("key", "null"))
	}
}

// Before each call of a write, versioning is enabled without a fence, and a client reads the setting.
func TestWriteFollowsVersioningThatAClientHasRead(t *testing.T) {
	f := newFixture(t)
	gateway := f.startInterruptibleGateway()
	for name, write := range map[string]func() string{
		"put": func() string { return getErrorCode(gateway.PutObject(t.Context(), f.newPutInput("key", "new"))) },
		"delete": func() string {
			return getErrorCode(gateway.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: f.bucket, Key: new("key")}))
		},
	} {
		for callIndex := int64(0); ; callIndex++ {
			f.createBucket(false)
			f.putObject("key", "old")
			var hadOldVersion atomic.Bool
			isReached := gateway.interruptAt(callIndex, false, func() {
				f.enableVersioningWithoutFence()
				output, err := f.second.GetBucketVersioning(t.Context(), &s3.GetBucketVersioningInput{Bucket: f.bucket})
				if assert.NoError(t, err) {
					assert.Equal(t, types.BucketVersioningStatusEnabled, output.Status)
				}
				hadOldVersion.Store(f.readHistory() == "key=old(null)")
			})
			if require.Empty(t, write()); !isReached.Load() {
				break
			}
			require.True(t, hadOldVersion.Load(), "%s, call %d", name, callIndex)
			require.Equal(t, "old", f.readVersion("key", "null"), "%s, call %d", name, callIndex)
		}
	}
}

func TestOnlyTheFirstReadOfUnfencedSettingsFences(t *testing.T) {
	f := newFixture(t)
	var listingCount atomic.Int64
	gateway := f.startGateway(runBefore(func(client.ListAttachmentsRequest) { listingCount.Add(1) }))
	for _, read := range []func(){
		func() {
			_, _ = gateway.GetBucketVersioning(t.Context(), &s3.GetBucketVersioningInput{Bucket: f.bucket})
		},
		func() {
			_, _ = gateway.GetObjectLockConfiguration(t.Context(), &s3.GetObjectLockConfigurationInput{Bucket: f.bucket})
		},
		func() {
			_, _ = gateway.GetBucketLifecycleConfiguration(t.Context(), &s3.GetBucketLifecycleConfigurationInput{Bucket: f.bucket})
		},
	} {
		require.NoError(t, f.enableVersioningThrough(f.collector))
		read()
		require.Zero(t, listingCount.Load())
		f.enableVersioningWithoutFence()
		read()
		require.Positive(t, listingCount.Swap(0))
		read()
		require.Zero(t, listingCount.Load())
	}
}

// Each intent is refused, and versioning is enabled before each call of the delete.
func TestDeleteWithoutAnIntentKeepsTheNullVersionOnceVersioningIsEnabled(t *testing.T) {
	f := newFixture(t)
	var metadata interruptibleMetadata
	gateway := f.startGateway(interceptedMetadata{beforeCall: func(request any) error {
		return cmp.Or(metadata.getHooks().beforeCall(request), refusePuts(request))
	}})
	for callIndex := int64(0); ; callIndex++ {
		f.createBucket(false)
		f.putObject("key", "old")
		isReached := metadata.interruptAt(callIndex, false, func() { f.setVersioning(types.BucketVersioningStatusEnabled) })
		code := getErrorCode(gateway.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: f.bucket, Key: new("key")}))
		if !isReached.Load() {
			require.Empty(t, code+f.readHistory())
			break
		}
		require.Equal(t, "SlowDown", code, "call %d", callIndex)
		require.Equal(t, "key=old(null)", f.readHistory(), "call %d", callIndex)
	}
	require.Empty(t, f.listAnnouncements())
}

func TestVersioningStaysUnsetWhileAFullStoreRefusesTheFenceOfADelete(t *testing.T) {
	f := newFixture(t)
	enabler := f.openCatalog(interceptedMetadata{beforeCall: func(request any) error {
		if update, isUpdate := request.(client.UpdateRequest); isUpdate && update.Bucket != bucketsNamespace {
			return client.ErrResourceExhausted
		}
		return nil
	}})
	require.Empty(t, f.deleteAtDiskReserve(func() { assert.ErrorIs(t, f.enableVersioningThrough(enabler), client.ErrResourceExhausted) }))
	bucket, err := enabler.GetBucket(t.Context(), *f.bucket)
	require.NoError(t, err)
	require.Zero(t, bucket.Versioning)
	require.NoError(t, f.enableVersioningThrough(enabler))
}

// The delete has no answer, and reaches the store after the enabling or after the expiry of its announcement.
func TestUnansweredDeleteWithoutAnIntentIsFenced(t *testing.T) {
	f := newFixture(t)
	var delayed atomic.Pointer[[]client.BatchOperation]
	gateway := f.startGateway(interceptedMetadata{beforeCall: func(request any) error {
		if operations, isBatch := request.([]client.BatchOperation); isBatch {
			delayed.Store(&operations)
			return client.ErrUnavailable
		}
		return refusePuts(request)
	}})
	for _, fence := range []func(){func() { f.setVersioning(types.BucketVersioningStatusEnabled) }, f.collectAfterCrash} {
		f.createBucket(false)
		f.putObject("key", "old")
		require.Equal(t, unknownOutcome, getErrorCode(gateway.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: f.bucket, Key: new("key")})))
		fence()
		results, err := f.dialZephyr().Batch(t.Context(), *delayed.Load())
		require.NoError(t, err)
		require.ErrorIs(t, results[0].Err, client.ErrFailedPrecondition)
	}
	require.Empty(t, f.listAnnouncements())
}

// timeoutRecorder fails the first calls of WriteAttachments with failures, and records the timeout of each.
type timeoutRecorder struct {
	*client.Client
	failures []error
	timeouts []time.Duration
}

func (r *timeoutRecorder) WriteAttachments(ctx context.Context, request client.WriteAttachmentsRequest) (*client.WriteAttachmentsResult, error) {
	deadline, _ := ctx.Deadline()
	if r.timeouts = append(r.timeouts, time.Until(deadline)); len(r.timeouts) <= len(r.failures) {
		return nil, r.failures[len(r.timeouts)-1]
	}
	return r.Client.WriteAttachments(ctx, request)
}

// The client repeats a refused call until its deadline.
func TestIntentOfAnUnversionedDeleteHasAShortTimeoutAndIsRepeatedOnlyWithoutAnAnswer(t *testing.T) {
	f := newFixture(t)
	f.putObject("key", "body")
	recorder := &timeoutRecorder{Client: f.dialZephyr(), failures: []error{client.ErrDeadlineExceeded, client.ErrUnavailable, client.ErrResourceExhausted}}
	objects, err := catalog.Open(t.Context(), recorder, f.directory)
	require.NoError(t, err)
	defer objects.Close()
	bucket, err := objects.GetBucket(t.Context(), *f.bucket)
	require.NoError(t, err)
	require.NoError(t, bucket.DeleteObjects(t.Context(), []catalog.Deletion{{Key: "key"}})[0].Err)
	require.Len(t, recorder.timeouts, 3)
	require.Less(t, recorder.timeouts[0], time.Second)
	f.requireMissingObject("key")
}
