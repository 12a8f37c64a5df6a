package gateway_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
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
		gateway := f.startGateway(interceptedMetadata{afterGet: func(request client.GetRequest) {
			if request.Key == "key" {
				write()
			}
		}})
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

func TestOtherCallsNeverApplyFailedCompletion(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	overwritten, deleted := f.crashCompletion("overwritten", false, 0), f.crashCompletion("deleted", false, 0)
	f.putObject("overwritten", "later")
	f.putObject("deleted", "later")
	f.deleteObject("deleted")

	require.Empty(t, abortOperation.call(ctx, f.first, *overwritten))
	require.Equal(t, "later", f.readObject("overwritten"))
	require.Empty(t, getErrorCode(f.first.ListMultipartUploads(ctx, &s3.ListMultipartUploadsInput{Bucket: f.bucket})))
	f.requireMissingObject("deleted")
	require.Empty(t, completeOperation.call(ctx, f.first, *deleted))
	require.Equal(t, "uploaded", f.readObject("deleted"))
}

// Zephyr has forgotten the result of the write, and the key is as it was before the claim.
func TestUnacknowledgedCompletionEndsUploadAfterDeletionOfObject(t *testing.T) {
	f := newFixture(t)
	for _, claimAge := range []time.Duration{time.Minute, time.Hour} {
		for _, isCollected := range []bool{false, true} {
			input := f.crashCompletion(fmt.Sprint(claimAge, isCollected), true, claimAge)
			f.deleteObject(*input.Key)
			if isCollected {
				require.NoError(t, f.collector.CollectGarbage(t.Context(), 0))
			}
			require.Equal(t, "NoSuchUpload", completeOperation.call(t.Context(), f.first, *input), *input.Key)
			f.requireMissingObject(*input.Key)
		}
	}
}

// No leader accepts a write more than 30 s after its FirstSentAt, however long the gateway is delayed.
func TestDeleteObjectsDatesAllWritesAtItsStart(t *testing.T) {
	f := newFixture(t)
	var objects []types.ObjectIdentifier
	for index := range 100 {
		objects = append(objects, types.ObjectIdentifier{Key: new(fmt.Sprint(index))})
	}
	f.putObject("99", "body")
	dates := make(chan time.Time, len(objects))
	gateway := f.startGateway(interceptedMetadata{beforeDelete: func(request client.DeleteRequest) { dates <- request.FirstSentAt }})
	output, err := gateway.DeleteObjects(t.Context(), &s3.DeleteObjectsInput{Bucket: f.bucket, Delete: &types.Delete{Objects: objects}})
	require.NoError(t, err)
	require.Len(t, output.Deleted, len(objects))
	f.requireMissingObject("99")
	close(dates)
	firstDate := <-dates
	require.NotZero(t, firstDate)
	for date := range dates {
		require.Equal(t, firstDate, date)
	}
}

func TestUploadOfListedPartSucceeds(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	for _, ending := range []uploadOperation{abortOperation, completeOperation} {
		input := f.uploadParts(ending.name, "uploaded")
		uploader := f.startGateway(interceptedMetadata{afterPut: func(request client.PutRequest, putErr error) error {
			if strings.HasSuffix(request.Bucket, "_parts") {
				listed, err := f.first.ListParts(ctx, &s3.ListPartsInput{Bucket: f.bucket, Key: input.Key, UploadId: input.UploadId})
				if assert.NoError(t, err) && assert.Equal(t, string(request.Checksum), *listed.Parts[0].ETag) {
					input.MultipartUpload.Parts[0].ETag = listed.Parts[0].ETag
					assert.Empty(t, ending.call(ctx, f.first, *input))
				}
			}
			return putErr
		}})
		require.Empty(t, replacePartOperation.call(ctx, uploader, *input), ending.name)
	}
	require.Equal(t, "replaced", f.readObject("complete"))
	require.Len(t, f.listBlobs(), 1)
}

// A leader that is cut off can commit a write at any later time, but not after a later write of the key.
func TestCollectorKeepsBlobOfWriteThatWaitsInLog(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	uncommitted := make(chan client.PutRequest, 1)
	writer := f.startGateway(interceptedMetadata{
		beforePut: func(request *client.PutRequest) {
			if request.Key == "key" {
				request.Key = "key" // The original aliases a buffer of the S3 request.
				uncommitted <- *request
				request.IfVersion = new(uint64(1))
			}
		},
		afterPut: func(request client.PutRequest, err error) error {
			if request.Key == "key" {
				return client.ErrUnavailable
			}
			return err
		},
	})
	require.Equal(t, unknownOutcome, getErrorCode(writer.PutObject(ctx, f.newPutInput("key", "body"))))

	zephyr, write := f.dialZephyr(), <-uncommitted
	commit := sync.OnceFunc(func() { assert.Empty(t, getErrorCode(zephyr.Put(ctx, write))) })
	f.collector = f.openCatalog(interceptedMetadata{beforeDelete: func(request client.DeleteRequest) {
		if request.Bucket == write.Bucket && request.Key == write.Key {
			commit()
		}
	}})
	f.collectAfterCrash()
	commit()
	require.Equal(t, "body", f.readObject("key"))
}

func TestAbortFailsIfWriteOfExpiredClaimWaitsInLog(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	zephyr, input := f.dialZephyr(), f.crashCompletion("key", false, time.Hour)
	var write client.PutRequest
	for item, err := range zephyr.ListAll(ctx, client.ListRequest{Bucket: "_s3gateway_intents"}) {
		require.NoError(t, err)
		if fields := item.Object.UserMetadata; fields["upload-id"] == *input.UploadId {
			write = client.PutRequest{Bucket: fields["namespace"], Key: "key", Location: item.Object.Location, Size: uint64(len("uploaded"))}
		}
	}
	gateway := f.startGateway(interceptedMetadata{beforeDelete: func(request client.DeleteRequest) {
		if request.Key == write.Key {
			assert.Empty(t, getErrorCode(zephyr.Put(ctx, write)))
		}
	}})
	require.Equal(t, "NoSuchUpload", abortOperation.call(ctx, gateway, *input))
	require.Equal(t, "uploaded", f.readObject("key"))
}

func TestAbandonedRequestStartsNoWrite(t *testing.T) {
	const intentsNamespace, halfCloseTimeout = "_s3gateway_intents", time.Second
	f := newFixture(t)
	for _, operation := range []uploadOperation{putOperation, completeOperation} {
		input := f.uploadParts(operation.name, "uploaded")
		ctx, disconnect := context.WithCancel(t.Context())
		canResume, hasEnded := make(chan struct{}), make(chan struct{})
		gateway := f.startGateway(interceptedMetadata{
			beforePut: func(request *client.PutRequest) {
				if request.Bucket == intentsNamespace {
					disconnect()
					<-canResume
				}
			},
			beforeDelete: func(request client.DeleteRequest) {
				if request.Bucket == intentsNamespace {
					close(hasEnded)
				}
			},
		})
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
	bucket, err := f.openCatalog(interceptedMetadata{beforeDelete: func(client.DeleteRequest) { abandon() }}).GetBucket(ctx, *f.bucket)
	require.NoError(t, err)
	deletions := make([]catalog.Deletion, 100)
	for index := range deletions {
		deletions[index].Key = fmt.Sprint(index)
	}
	f.putObject("99", "body")
	require.ErrorIs(t, bucket.DeleteObjects(ctx, deletions)[99], context.Canceled)
	require.Equal(t, "body", f.readObject("99"))
}

func TestDeleteThatIsAbandonedDuringItsConditionStartsNoWrite(t *testing.T) {
	f := newFixture(t)
	ctx, abandon := newAbandonableContext(t)
	bucket, err := f.collector.GetBucket(ctx, *f.bucket)
	require.NoError(t, err)
	f.putObject("key", "body")
	require.ErrorIs(t, bucket.DeleteObject(ctx, "key", func(*client.Object) error {
		abandon()
		return nil
	}), context.Canceled)
	require.Equal(t, "body", f.readObject("key"))
}

func TestCompleteThatIsAbandonedDuringItsClaimStartsNoWrite(t *testing.T) {
	const halfCloseTimeout = time.Second
	f := newFixture(t)
	input := f.uploadParts("key", "uploaded")
	ctx, disconnect := context.WithCancel(t.Context())
	canResume, hasEnded, putCount := make(chan struct{}), make(chan struct{}), 0
	gateway := f.startGateway(interceptedMetadata{afterPut: func(request client.PutRequest, err error) error {
		// The write after the claim either releases it or stores the object.
		if putCount > 0 || strings.Contains(fmt.Sprint(request.UserMetadata), "request_id") {
			switch putCount++; putCount {
			case 1:
				disconnect()
				<-canResume
			case 2:
				close(hasEnded)
			}
		}
		return err
	}})
	require.Contains(t, completeOperation.call(ctx, gateway, *input), "canceled")
	f.putObject("key", "later")
	time.Sleep(halfCloseTimeout + 100*time.Millisecond)
	close(canResume)
	<-hasEnded
	require.Equal(t, "later", f.readObject("key"))

	require.Empty(t, completeOperation.call(t.Context(), f.first, *input))
	f.collectAfterCrash()
	require.Equal(t, "uploaded", f.readObject("key"))
	require.Len(t, f.listBlobs(), 1)
}

func TestLostBlobOfUnappliedClaimKeepsUploadOpen(t *testing.T) {
	f := newFixture(t)
	f.putObject("key", "old")
	input := f.crashCompletion("key", false, time.Hour)
	for item, err := range f.dialZephyr().ListAll(t.Context(), client.ListRequest{Bucket: "_s3gateway_intents"}) {
		require.NoError(t, err)
		if name := item.Object.Key; item.Object.UserMetadata["upload-id"] == *input.UploadId {
			require.NoError(t, os.Remove(filepath.Join(f.directory, name[:2], name)))
		}
	}
	require.Empty(t, completeOperation.call(t.Context(), f.first, *input))
	require.Equal(t, "uploaded", f.readObject("key"))
}
