package gateway_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/client"
)

// newInterleavedPut returns a function that writes through the first gateway when first called,
// and removes the replaced blob.
func (f *fixture) newInterleavedPut(key, body string) func() {
	return sync.OnceFunc(func() {
		assert.Empty(f.t, getErrorCode(f.first.PutObject(f.t.Context(), f.newPutInput(key, body))))
		assert.NoError(f.t, f.collector.CollectGarbage(f.t.Context(), 0))
	})
}

func TestExactlyOneConditionalWriteSucceeds(t *testing.T) {
	f := newFixture(t)
	var etag *string
	for round := range 4 {
		codes := make([]string, 8)
		var writers sync.WaitGroup
		for index := range codes {
			input := f.newPutInput("key", fmt.Sprint(round, index))
			if input.IfMatch = etag; etag == nil {
				input.IfNoneMatch = new("*")
			}
			writers.Go(func() {
				codes[index] = getErrorCode([]*s3.Client{f.first, f.second}[index%2].PutObject(t.Context(), input))
			})
		}
		writers.Wait()
		require.Equal(t, fmt.Sprint(round, slices.Index(codes, "")), f.readObject("key"))
		slices.Sort(codes)
		require.Equal(t, slices.Repeat([]string{"PreconditionFailed"}, len(codes)-1), codes[1:])
		require.Len(t, f.listBlobs(), 1)
		etag = f.putObject("key", fmt.Sprint(round))
	}
}

func TestDeleteSucceedsAlthoughItsKeyChangesBeforeEachWrite(t *testing.T) {
	f := newFixture(t)
	f.putObject("key", "body")
	gateway := f.startGateway(runBefore(func([]client.BatchOperation) { f.newInterleavedPut("key", "later")() }))
	require.Empty(t, getErrorCode(gateway.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: f.bucket, Key: new("key")})))
	require.Empty(t, f.listVersions(1000))
	require.Empty(t, f.listBlobs())
}

func TestGetSurvivesOverwriteBeforeOpen(t *testing.T) {
	f := newFixture(t)
	f.putObject("key", "old")
	overwrite := f.newInterleavedPut("key", "new")
	f.second = f.startGateway(runAfterGet("key", overwrite))
	require.Equal(t, "new", f.readObject("key"))
}

func TestGetSurvivesOverwriteDuringTransfer(t *testing.T) {
	f := newFixture(t)
	f.putObject("key", minimalPart)
	output, err := f.second.GetObject(t.Context(), &s3.GetObjectInput{Bucket: f.bucket, Key: new("key")})
	require.NoError(t, err)
	f.putObject("key", "new")
	require.Len(t, f.listBlobs(), 1)
	require.True(t, readBody(t, output) == minimalPart)
}

func TestGetOfPartsSurvivesOverwriteDuringTransfer(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	require.Empty(t, getErrorCode(f.first.CompleteMultipartUpload(ctx, f.uploadParts("key", minimalPart, "last"))))
	bucket, err := f.collector.GetBucket(ctx, *f.bucket)
	require.NoError(t, err)
	object, blob, err := bucket.OpenObject(ctx, "key", "")
	require.NoError(t, err)
	f.putObject("key", "new")
	require.Len(t, f.listBlobs(), 2)
	reader, err := blob.NewReader(0, object.Record.Size)
	require.NoError(t, err)
	body, err := io.ReadAll(reader)
	require.NoError(t, errors.Join(err, reader.Close()))
	require.True(t, string(body) == minimalPart+"last")
	require.Len(t, f.listBlobs(), 1)
}

func TestLostBlobIsAnInternalError(t *testing.T) {
	f := newFixture(t)
	f.putObject("key", "body")
	require.NoError(t, os.Remove(f.listBlobs()[0]))
	require.Equal(t, "InternalError", getErrorCode(f.second.GetObject(t.Context(), &s3.GetObjectInput{Bucket: f.bucket, Key: new("key")})))
}

// Each of the two is interrupted before each of its metadata calls by the other, and then continues or crashes.
func TestExactlyOneOfWriteAndBucketDeletionSucceeds(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	gateway := f.startInterruptibleGateway()
	deleteBucket := uploadOperation{name: "delete-bucket", call: func(ctx context.Context, gateway *s3.Client, input s3.CompleteMultipartUploadInput) string {
		return getErrorCode(gateway.DeleteBucket(ctx, &s3.DeleteBucketInput{Bucket: input.Bucket}))
	}}
	for _, pair := range [][2]uploadOperation{{putOperation, deleteBucket}, {deleteBucket, putOperation}, {completeOperation, deleteBucket}, {deleteBucket, completeOperation}} {
		for _, isCrash := range []bool{false, true} {
			for callIndex := int64(0); ; callIndex++ {
				f.createBucket(false)
				input, codes := f.uploadParts("key", "uploaded"), map[string]string{}
				isReached := gateway.interruptAt(callIndex, isCrash, func() { codes[pair[1].name] = pair[1].call(ctx, f.first, *input) })
				outerCode := pair[0].call(ctx, gateway.Client, *input)
				if isReached.Load() {
					codes[pair[0].name] = outerCode
					f.requireOneWinner(codes[deleteBucket.name], codes[putOperation.name]+codes[completeOperation.name])
				}
				_, _ = f.first.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: f.bucket, Key: input.Key}) // The bucket may be deleted.
				require.Contains(t, []string{"", "NoSuchBucket"}, deleteBucket.call(ctx, f.first, *input))
				if !isReached.Load() {
					break
				}
			}
		}
	}
	f.collectAfterCrash()
	require.Empty(t, f.listFiles())
}

func (f *fixture) requireOneWinner(deletionCode, writeCode string) {
	f.t.Helper()
	if writeCode == "" {
		require.Contains(f.t, []string{"BucketNotEmpty", unknownOutcome}, deletionCode)
		require.NotEmpty(f.t, f.readObject("key"))
	} else if writeCode != unknownOutcome {
		require.Contains(f.t, []string{"", unknownOutcome}, deletionCode)
		require.Contains(f.t, []string{"NoSuchBucket", "NoSuchUpload"}, writeCode)
	}
}

// The deletion reaches its last call while the PUT waits before its own.
func TestFencedPutFailsBucketDeletionThatHasSeenNoObject(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	isWaiting, canCommit, putCodes := make(chan struct{}), make(chan struct{}), make(chan string)
	waitOnce := sync.OnceFunc(func() { close(isWaiting); <-canCommit })
	writer := f.startGateway(runBefore(func(client.PutRequest) { waitOnce() }))
	go func() { putCodes <- getErrorCode(writer.PutObject(ctx, f.newPutInput("key", "body"))) }()
	<-isWaiting
	deleter := f.startGateway(runBefore(func(client.DeleteRequest) { close(canCommit); assert.Empty(t, <-putCodes) }))
	require.Equal(t, "BucketNotEmpty", getErrorCode(deleter.DeleteBucket(ctx, &s3.DeleteBucketInput{Bucket: f.bucket})))
	require.Equal(t, "body", f.readObject("key"))
}

func TestPutNeverWritesToAnEarlierBucketOfItsName(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	recreateBucket := func() {
		assert.Empty(t, getErrorCode(f.second.DeleteBucket(ctx, &s3.DeleteBucketInput{Bucket: f.bucket})))
		assert.Empty(t, getErrorCode(f.second.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: f.bucket})))
	}
	writer := f.startGateway(runBefore(func(client.PutRequest) { recreateBucket() }))
	require.Equal(t, "NoSuchBucket", getErrorCode(writer.PutObject(ctx, f.newPutInput("key", "body"))))
	require.Empty(t, f.listV2("", "", 1000))
	require.Empty(t, f.listBlobs())

	f.putObject("key", "body") // The first gateway has last seen the earlier bucket.
	require.Equal(t, "body", f.readObject("key"))
	require.Len(t, f.listBlobs(), 1)
}

// If each deletion wrote its own mark, concurrent deletions would fail each other.
func TestDeletionOfMarkedBucketKeepsTheMark(t *testing.T) {
	f := newFixture(t)
	input := &s3.DeleteBucketInput{Bucket: f.bucket}
	second := f.startGateway(runBefore(func(client.UpdateRequest) { assert.Fail(t, "the second deletion has written a mark") }))
	first := f.startGateway(runBefore(func(client.DeleteRequest) { assert.Empty(t, getErrorCode(second.DeleteBucket(t.Context(), input))) }))
	require.Equal(t, "NoSuchBucket", getErrorCode(first.DeleteBucket(t.Context(), input)))
}
