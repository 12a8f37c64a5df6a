package gateway_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/client"
	"github.com/zephyrline/zephyr/examples/s3gateway/internal/catalog"
)

func (f *fixture) deleteObject(key string) {
	assert.Empty(f.t, getErrorCode(f.first.DeleteObject(f.t.Context(), &s3.DeleteObjectInput{Bucket: f.bucket, Key: &key})))
}

func (f *fixture) requireMissingObject(key string) {
	f.t.Helper()
	require.Equal(f.t, "NoSuchKey", getErrorCode(f.first.GetObject(f.t.Context(), &s3.GetObjectInput{Bucket: f.bucket, Key: &key})))
}

func TestCopyOntoItselfKeepsConcurrentWrite(t *testing.T) {
	f := newFixture(t)
	copyAroundWrite := func(write func(), sourceETag *string) string {
		write = sync.OnceFunc(write)
		gateway := f.startGateway(runAfterGet("key", write))
		return getErrorCode(gateway.CopyObject(t.Context(), &s3.CopyObjectInput{
			Bucket: f.bucket, Key: new("key"), CopySource: new(*f.bucket + "/key"), CopySourceIfMatch: sourceETag,
			MetadataDirective: types.MetadataDirectiveReplace, ContentType: new("video/mp4"),
		}))
	}
	require.Equal(t, "PreconditionFailed", copyAroundWrite(f.newInterleavedPut("key", "second"), f.putObject("key", "first")))
	require.Equal(t, "second", f.readObject("key"))

	require.Empty(t, copyAroundWrite(f.newInterleavedPut("key", "third"), nil))
	require.Len(t, f.listBlobs(), 1)
	output, err := f.first.GetObject(t.Context(), &s3.GetObjectInput{Bucket: f.bucket, Key: new("key")})
	require.NoError(t, err)
	require.Equal(t, "third", readBody(t, output))
	require.Equal(t, "video/mp4", *output.ContentType)

	require.Equal(t, "NoSuchKey", copyAroundWrite(func() { f.deleteObject("key") }, nil))
	f.requireMissingObject("key")
}

// No leader accepts a write more than 30 s after its FirstSentAt, however long the gateway is delayed.
func TestDeleteObjectsDatesAllWritesAtItsStart(t *testing.T) {
	f := newFixture(t)
	var objects []types.ObjectIdentifier
	for index := range 100 {
		objects = append(objects, types.ObjectIdentifier{Key: new(fmt.Sprint(index))})
	}
	f.putObject("98", "body")
	f.putObject("99", "body")
	objects[98].VersionId = new("null")
	objects[99].ETag = new("*")
	dates, overwrite := make(chan time.Time, 2*len(objects)), f.newInterleavedPut("99", "later")
	gateway := f.startGateway(runBefore(func(operations []client.BatchOperation) {
		overwrite() // This causes a second batch.
		for _, operation := range operations {
			if operation.Delete != nil {
				dates <- operation.Delete.FirstSentAt
			} else {
				dates <- operation.DeleteVersion.FirstSentAt
			}
		}
	}))
	output, err := gateway.DeleteObjects(t.Context(), &s3.DeleteObjectsInput{Bucket: f.bucket, Delete: &types.Delete{Objects: objects}})
	require.NoError(t, err)
	require.Len(t, output.Deleted, len(objects))
	f.requireMissingObject("98")
	f.requireMissingObject("99")
	close(dates)
	require.Len(t, dates, len(objects)+1)
	firstDate := <-dates
	require.NotZero(t, firstDate)
	for date := range dates {
		require.Equal(t, firstDate, date)
	}
}

func TestAbandonedRequestStartsNoWrite(t *testing.T) {
	const halfCloseTimeout = time.Second
	f := newFixture(t)
	for _, operation := range []uploadOperation{putOperation, completeOperation} {
		input := f.uploadParts(operation.name, "uploaded")
		ctx, disconnect := context.WithCancel(t.Context())
		canResume, hasEnded := make(chan struct{}), make(chan struct{})
		gateway := f.startGateway(interceptedMetadata{beforeCall: func(request any) error {
			if hasIntentAction(request, client.AttachmentPut) {
				disconnect()
				<-canResume
			} else if hasIntentAction(request, client.AttachmentDelete) {
				close(hasEnded)
			}
			return nil
		}})
		require.Contains(t, operation.call(ctx, gateway, *input), "canceled")
		f.putObject(operation.name, "later")
		time.Sleep(halfCloseTimeout + 100*time.Millisecond)
		close(canResume)
		<-hasEnded
		require.Equal(t, "later", f.readObject(operation.name))
	}
}

// newAbandonableContext returns a context whose write check fails with context.Canceled after a call of abandon.
func newAbandonableContext(t *testing.T) (ctx context.Context, abandon func()) {
	connection, abandon := context.WithCancel(t.Context())
	return context.WithValue(t.Context(), catalog.WriteCheckKey{}, connection.Err), abandon
}

func TestDeleteObjectsStopsWhenItsClientHasGone(t *testing.T) {
	f := newFixture(t)
	ctx, abandon := newAbandonableContext(t)
	bucket, err := f.openCatalog(runBefore(func([]client.BatchOperation) { abandon() })).GetBucket(ctx, *f.bucket)
	require.NoError(t, err)
	f.setVersioning(types.BucketVersioningStatusEnabled)
	f.putObject("key", "body")
	// One batch cannot have both.
	results := bucket.DeleteObjects(ctx, []catalog.Deletion{{Key: "key"}, {Key: "key", VersionID: *f.headObject("key", nil).VersionId}})
	require.NoError(t, results[0].Err)
	require.ErrorIs(t, results[1].Err, context.Canceled)
	require.Len(t, f.listVersions(1000), 2)
}

func TestDeleteThatIsAbandonedDuringItsConditionStartsNoWrite(t *testing.T) {
	f := newFixture(t)
	ctx, abandon := newAbandonableContext(t)
	bucket, err := f.collector.GetBucket(ctx, *f.bucket)
	require.NoError(t, err)
	f.putObject("key", "body")
	require.ErrorIs(t, bucket.DeleteObjects(ctx, []catalog.Deletion{{Key: "key", Condition: func(*catalog.Object) error {
		abandon()
		return nil
	}}})[0].Err, context.Canceled)
	require.Equal(t, "body", f.readObject("key"))
}
