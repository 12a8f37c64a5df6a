package gateway_test

import (
	"fmt"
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

func TestGetSurvivesOverwriteBeforeOpen(t *testing.T) {
	f := newFixture(t)
	f.putObject("key", "old")
	overwrite := f.newInterleavedPut("key", "new")
	f.second = f.startGateway(interceptedMetadata{afterGet: func(request client.GetRequest) {
		if request.Key == "key" {
			overwrite()
		}
	}})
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

func TestLostBlobIsAnInternalError(t *testing.T) {
	f := newFixture(t)
	f.putObject("key", "body")
	require.NoError(t, os.Remove(f.listBlobs()[0]))
	require.Equal(t, "InternalError", getErrorCode(f.second.GetObject(t.Context(), &s3.GetObjectInput{Bucket: f.bucket, Key: new("key")})))
}

func TestPutAfterEmptinessCheckFailsBucketDeletion(t *testing.T) {
	f := newFixture(t)
	put := f.newInterleavedPut("key", "body")
	deleter := f.startGateway(interceptedMetadata{beforeDelete: func(client.DeleteRequest) { put() }})
	require.Equal(t, "BucketNotEmpty", getErrorCode(deleter.DeleteBucket(t.Context(), &s3.DeleteBucketInput{Bucket: f.bucket})))
	require.Equal(t, "body", f.readObject("key"))
}

func TestPutIntoDeletedBucketIsNotAcknowledged(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	writer := f.startGateway(interceptedMetadata{afterGet: func(request client.GetRequest) {
		if request.Key == "key" { // The condition is evaluated just before the write.
			assert.Empty(t, getErrorCode(f.first.DeleteBucket(ctx, &s3.DeleteBucketInput{Bucket: f.bucket})))
			assert.Empty(t, getErrorCode(f.first.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: f.bucket})))
		}
	}})
	input := f.newPutInput("key", "body")
	input.IfNoneMatch = new("*")
	require.Equal(t, "NoSuchBucket", getErrorCode(writer.PutObject(ctx, input)))
	require.Empty(t, f.listV2("", "", 1000))
	require.Empty(t, f.listBlobs())
}

// If each deletion wrote its own mark, concurrent deletions would fail each other.
func TestDeletionOfMarkedBucketKeepsTheMark(t *testing.T) {
	f := newFixture(t)
	input := &s3.DeleteBucketInput{Bucket: f.bucket}
	second := f.startGateway(interceptedMetadata{beforePut: func(request *client.PutRequest) { assert.NotEqual(t, *f.bucket, request.Key) }})
	first := f.startGateway(interceptedMetadata{beforeDelete: func(client.DeleteRequest) {
		assert.Empty(t, getErrorCode(second.DeleteBucket(t.Context(), input)))
	}})
	require.Equal(t, "NoSuchBucket", getErrorCode(first.DeleteBucket(t.Context(), input)))
}
