package gateway_test

import (
	"encoding/hex"
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/client"
	"github.com/zephyrline/zephyr/examples/s3gateway/internal/catalog"
)

const intentsBucket = "_s3gateway_intents"

func newPrivateFixture(t *testing.T) *fixture {
	f := &fixture{t: t, endpoint: startPrivateCluster(t), directory: t.TempDir(), bucket: new("clips")}
	f.startGateways()
	require.Empty(t, getErrorCode(f.first.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: f.bucket})))
	return f
}

func TestListPartsSkipsTheIntentsOfOtherUploads(t *testing.T) {
	const intentCount, writerCount, pageSize = 8000, 16, 1000
	f, ctx := newPrivateFixture(t), t.Context()
	input, zephyr := f.uploadParts("key", "a", "b", "c"), f.dialZephyr()
	putIntent := func(key string) {
		location, err := hex.DecodeString(key)
		assert.NoError(t, err)
		_, err = zephyr.Put(ctx, client.PutRequest{Bucket: intentsBucket, Key: key, Location: location})
		assert.NoError(t, err)
	}
	for _, path := range f.listFiles() {
		putIntent(filepath.Base(path))
	}
	var writers sync.WaitGroup
	for first := range writerCount {
		writers.Go(func() {
			for index := first; index < intentCount; index += writerCount {
				putIntent(fmt.Sprintf("%04x%028x", index<<16/intentCount, 0))
			}
		})
	}
	writers.Wait()

	var listedCount atomic.Int64
	gateway := f.startGateway(interceptedMetadata{afterList: func(page *client.ListPage) { listedCount.Add(int64(len(page.Objects))) }})
	listed, err := gateway.ListParts(ctx, &s3.ListPartsInput{Bucket: f.bucket, Key: input.Key, UploadId: input.UploadId})
	require.NoError(t, err)
	require.Positive(t, listedCount.Load())
	require.LessOrEqual(t, int(listedCount.Load()), (1+len(listed.Parts))*pageSize)
	var remainingCount int
	for _, err := range zephyr.ListAll(ctx, client.ListRequest{Bucket: intentsBucket}) {
		require.NoError(t, err)
		remainingCount++
	}
	require.Equal(t, intentCount, remainingCount, "only the intents of the parts are deleted")
}

// A backup has this state if it reads the object and the upload before their intents are resolved, and the intents afterwards.
func TestEnqueuedIntentFreesNoBlobOfAnObjectOrClaim(t *testing.T) {
	f, ctx := newPrivateFixture(t), t.Context()
	gateway := f.startGateway(interceptedMetadata{afterPut: func(request client.PutRequest, err error) error {
		if request.Key == "key" {
			return client.ErrUnavailable
		}
		return err
	}})
	require.Equal(t, unknownOutcome, getErrorCode(gateway.PutObject(ctx, f.newPutInput("key", "body"))))
	claimed, zephyr := f.crashCompletion("claimed", false, time.Hour), f.dialZephyr()
	intents, err := zephyr.List(ctx, client.ListRequest{Bucket: intentsBucket})
	require.NoError(t, err)
	require.Len(t, intents.Objects, 2)
	for _, record := range intents.Objects {
		_, err := zephyr.Delete(ctx, client.DeleteRequest{Bucket: intentsBucket, Key: record.Key, EnqueuePrevious: true})
		require.NoError(t, err)
	}

	assert.Len(t, f.listBlobs(), 2, "the object and the part")
	assert.Empty(t, completeOperation.call(ctx, f.first, *claimed))
	require.Equal(t, "body", f.readObject("key"))
	garbage, err := zephyr.ListGarbage(ctx, client.ListGarbageRequest{Bucket: intentsBucket})
	require.NoError(t, err)
	require.Empty(t, garbage.Entries)
}

func TestAdoptionAcknowledgesOnlyTheIntentOfALiveBlob(t *testing.T) {
	f, ctx := &fixture{t: t, endpoint: startPrivateCluster(t), directory: t.TempDir()}, t.Context()
	objects, zephyr := f.openCatalog(interceptedMetadata{}), f.dialZephyr()
	require.NoError(t, objects.CreateBucket(ctx, "clips"))
	bucket, err := objects.GetBucket(ctx, "clips")
	require.NoError(t, err)
	object, err := bucket.PutObject(ctx, "key", catalog.Content{Body: strings.NewReader("body")}, nil)
	require.NoError(t, err)
	require.NoError(t, objects.Close())
	bucketRecord, err := zephyr.Get(ctx, client.GetRequest{Bucket: "_s3gateway_buckets", Key: "clips"})
	require.NoError(t, err)
	for key, location := range map[string][]byte{"live": object.Location, "unused": make([]byte, len(object.Location))} {
		fields := map[string]string{"namespace": string(bucketRecord.Location), "key": "key"}
		_, err = zephyr.Put(ctx, client.PutRequest{Bucket: intentsBucket, Key: key, Location: location, UserMetadata: fields})
		require.NoError(t, err)
		_, err = zephyr.Delete(ctx, client.DeleteRequest{Bucket: intentsBucket, Key: key, EnqueuePrevious: true})
		require.NoError(t, err)
	}

	_, err = catalog.AdoptDirectory(ctx, zephyr, f.directory, catalog.Adoption{})
	require.NoError(t, err)
	garbage, err := zephyr.ListGarbage(ctx, client.ListGarbageRequest{Bucket: intentsBucket})
	require.NoError(t, err)
	require.Len(t, garbage.Entries, 1)
	require.Equal(t, "unused", garbage.Entries[0].Object.Key)
}
