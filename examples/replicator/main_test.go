package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/client"
	"github.com/zephyrline/zephyr/internal/bench/localcluster"
	"github.com/zephyrline/zephyr/test/mutation"
)

func startCluster(t *testing.T, binaryPath string) (_ *client.Client, endpoint string) {
	cluster, err := localcluster.Start(t.Context(), localcluster.Options{Binary: binaryPath, Directory: t.TempDir()})
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, cluster.Stop()) })
	c, err := client.Dial(t.Context(), client.Config{Endpoints: cluster.Endpoints()})
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, c.Close()) })
	return c, cluster.Endpoints()[0]
}

// listObjects leaves out the versions, which each cluster assigns itself.
func listObjects(t require.TestingT, c *client.Client, bucket string) []client.Object {
	page, err := c.List(context.Background(), client.ListRequest{Bucket: bucket})
	require.NoError(t, err)
	for index := range page.Objects {
		page.Objects[index].Version, page.Objects[index].Revision = 0, 0
	}
	return page.Objects
}

func TestDestinationEqualsSourceAfterEachRun(t *testing.T) {
	binaryPath := filepath.Join(t.TempDir(), "zephyr")
	require.NoError(t, mutation.BuildBinary(t.Context(), binaryPath))
	source, sourceEndpoint := startCluster(t, binaryPath)
	destination, destinationEndpoint := startCluster(t, binaryPath)
	random := rand.New(rand.NewPCG(1, 2))
	writeRandomly := func(bucket string) {
		for number := range 100 {
			key, text := fmt.Sprint("key-", random.IntN(20)), fmt.Sprint(number)
			_, err := source.Put(t.Context(), client.PutRequest{
				Bucket: bucket, Key: key, Size: random.Uint64(), Checksum: []byte(text), Location: []byte(text), Attributes: []byte(text), ChangeLabel: "copy",
			})
			require.NoError(t, err)
			switch random.IntN(3) {
			case 0:
				_, err = source.Update(t.Context(), client.UpdateRequest{Bucket: bucket, Key: key, SetMetadata: map[string]string{"tag": text}, ChangeLabel: "copy"})
			case 1:
				_, err = source.Delete(t.Context(), client.DeleteRequest{Bucket: bucket, Key: key, ChangeLabel: "copy"})
			}
			require.NoError(t, err)
		}
	}
	writeRandomly("other")
	for number := range 10 { // A destination that was restored from a backup has histories.
		_, err := destination.Delete(t.Context(), client.DeleteRequest{Bucket: "clips", Key: fmt.Sprint("key-", number), Versioning: client.VersioningEnabled})
		require.NoError(t, err)
	}
	for range 2 {
		writeRandomly("clips") // while no replicator runs
		ctx, stop := context.WithCancel(t.Context())
		result := make(chan error)
		go func() { result <- replicateBucket(ctx, sourceEndpoint, destinationEndpoint, "clips") }()
		writeRandomly("clips")
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			page, err := source.ListChanges(ctx, client.ListChangesRequest{Bucket: "clips"})
			require.NoError(t, err)
			require.Equal(t, &client.ChangePage{Changes: []client.Change{}}, page)
		}, time.Minute, 20*time.Millisecond)
		stop()
		require.ErrorIs(t, <-result, context.Canceled)
		require.NotEmpty(t, listObjects(t, source, "clips"))
		require.Equal(t, listObjects(t, source, "clips"), listObjects(t, destination, "clips"))
	}
	require.Empty(t, listObjects(t, destination, "other"))
}

func TestOnlyAShedCopyIsRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		results := []error{client.ErrResourceExhausted, client.ErrResourceExhausted, client.ErrUnavailable, nil}
		require.ErrorIs(t, repeatWhileShed(t.Context(), func() (err error) {
			err, results = results[0], results[1:]
			return err
		}), client.ErrUnavailable)
	})
}
