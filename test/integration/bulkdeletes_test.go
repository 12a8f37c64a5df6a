package integration

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/client"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/bench/localcluster"
	"github.com/zephyrline/zephyr/internal/client/importer"
)

// callBeforeFirstRecords returns an interceptor that calls action once, before the first entry with records.
func callBeforeFirstRecords(action func() error) func(*wire.Import) error {
	callOnce := sync.OnceValue(action)
	return func(load *wire.Import) error {
		if len(load.Records) == 0 {
			return nil
		}
		return callOnce()
	}
}

// deleteLongKeys deletes more keys than a range records, each in a bucket of its own.
func deleteLongKeys(ctx context.Context, clusterClient *client.Client) (err error) {
	for index := 0; index < 100 && err == nil; index++ {
		_, err = clusterClient.Delete(ctx, client.DeleteRequest{Bucket: fmt.Sprint("between-", index), Key: strings.Repeat("k", 900)})
	}
	return err
}

func TestRestoreUndoesNoDelete(t *testing.T) {
	t.Parallel()
	source, directory := startCluster(t, localcluster.Options{Caches: 1}), t.TempDir()
	url := "file://" + directory
	source.runClientCommand("import", writeInput(t, threeObjects)).requireSuccess(t)
	source.runClientCommand("backup", "--to", url).requireSuccess(t)

	t.Run("during a run", func(t *testing.T) {
		target := startCluster(t, localcluster.Options{Caches: 1})
		targetClient, ctx := target.dialClient(), newContext(t)
		require.NoError(t, target.runInterceptedRestore(directory, callBeforeFirstRecords(func() error {
			_, err := targetClient.Delete(ctx, client.DeleteRequest{Bucket: backupBucket, Key: "b"})
			return err
		})))
		target.requireKeys("a", "z")
	})

	t.Run("between two runs", func(t *testing.T) {
		target := startCluster(t, localcluster.Options{Caches: 1})
		target.splitRange(backupBucket, "m")
		require.ErrorContains(t, target.runInterceptedRestore(directory, interruptAtLastObject), errInterrupted.Error())
		_, err := target.dialClient().Delete(newContext(t), client.DeleteRequest{Bucket: backupBucket, Key: "z"})
		require.NoError(t, err)
		target.runClientCommand("restore", "--from", url).requireSuccess(t)
		target.requireKeys("a", "b")
	})

	t.Run("more deletes than a range records", func(t *testing.T) {
		target := startCluster(t, localcluster.Options{Caches: 1})
		targetClient, ctx := target.dialClient(), newContext(t)
		err := target.runInterceptedRestore(directory, callBeforeFirstRecords(func() error { return deleteLongKeys(ctx, targetClient) }))
		require.ErrorIs(t, err, importer.ErrTooManyDeletes)
		target.runClientCommand("restore", "--from", url).requireFailure(t, 1, "restore into a new cluster")
		target.requireKeys()
	})

	t.Run("a truncated history", func(t *testing.T) {
		target := startCluster(t, localcluster.Options{Caches: 1})
		target.fillImportHistory(0, 8, 10)
		target.runClientCommand("restore", "--from", url).requireSuccess(t)
		target.requireKeys("a", "b", "z")
	})
}

// runInterceptedImport calls intercept before each import request.
func (c *testCluster) runInterceptedImport(input string, recreatesDeleted bool, intercept func(*wire.Import) error) error {
	config := importer.Config{Admin: c.admin, Loader: c.connectLoader(intercept), TemporaryDirectory: c.t.TempDir(), RecreatesDeleted: recreatesDeleted, Progress: io.Discard}
	_, err := importer.Run(newContext(c.t), config, []importer.Input{{Reader: strings.NewReader(input)}})
	return err
}

func TestImportOfManyBucketsRecordsOnlyTheirDeletes(t *testing.T) {
	t.Parallel()
	cluster, input := startCluster(t, localcluster.Options{Caches: 1}), &strings.Builder{}
	for index := range 5000 {
		fmt.Fprintf(input, "{\"bucket\":\"between-%d-imported\",\"key\":\"k\"}\n", index)
	}
	clusterClient, ctx := cluster.dialClient(), newContext(t)
	require.NoError(t, cluster.runInterceptedImport(input.String()+threeObjects, false, callBeforeFirstRecords(func() error {
		_, err := clusterClient.Delete(ctx, client.DeleteRequest{Bucket: backupBucket, Key: "b"})
		return errors.Join(err, deleteLongKeys(ctx, clusterClient))
	})))
	cluster.requireKeys("a", "z")
}

func TestRecreationUndoesNoDeleteAfterItsStart(t *testing.T) {
	t.Parallel()
	cluster, path := startCluster(t, localcluster.Options{Caches: 1}), writeInput(t, threeObjects)
	cluster.splitRange(backupBucket, "m")
	cluster.runClientCommand("import", path).requireSuccess(t)
	cluster.deleteKeys("a", "z")
	cluster.fillImportHistory(0, 8, 10)
	clusterClient, ctx := cluster.dialClient(), newContext(t)
	require.NoError(t, cluster.runInterceptedImport(threeObjects, true, callBeforeFirstRecords(func() error {
		_, err := clusterClient.Delete(ctx, client.DeleteRequest{Bucket: backupBucket, Key: "b"})
		return err
	})))
	cluster.requireKeys("a", "z")

	cluster.deleteKeys("a", "z")
	require.ErrorContains(t, cluster.runInterceptedImport(threeObjects, true, interruptAtLastObject), errInterrupted.Error())
	cluster.deleteKeys("a")
	cluster.runClientCommand("import", path).requireSuccess(t)
	cluster.requireKeys("b", "z")
}

// convertToFormat3 sends the entries of a run as disk format 3 did, which marked no span.
func convertToFormat3(load *wire.Import) error {
	if load.MarkedSpan = nil; load.Run != nil {
		load.Run = load.Run.CloneVT()
		load.Run.DropsWholeInputs = false
	}
	return nil
}

func TestRepetitionAfterAFullHistoryOfThePreviousFormatIsRefused(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{Caches: 1})
	require.NoError(t, cluster.runInterceptedImport(threeObjects, false, convertToFormat3))
	cluster.deleteKeys("a", "b", "z")
	for index := range 150 {
		require.NoError(t, cluster.runInterceptedImport(fmt.Sprintf(`{"bucket":"other-%d","key":"%01000d"}`, index, 0), true, convertToFormat3))
	}
	cluster.runClientCommand("import", writeInput(t, threeObjects)).requireFailure(t, 1, "has no record of whether a client has deleted it")
	cluster.requireKeys()
}

func TestImportAfterARestoreNeedsNoRecreation(t *testing.T) {
	t.Parallel()
	source, directory := startCluster(t, localcluster.Options{Caches: 1}), t.TempDir()
	source.runClientCommand("import", writeInput(t, `{"bucket":"before","key":"k"}`)).requireSuccess(t)
	source.runClientCommand("backup", "--to", "file://"+directory).requireSuccess(t)
	for name, intercept := range map[string]func(*wire.Import) error{"format 3": convertToFormat3, "current format": func(*wire.Import) error { return nil }} {
		t.Run(name, func(t *testing.T) {
			target := startCluster(t, localcluster.Options{Caches: 1})
			target.splitRange(backupBucket, "a")
			require.NoError(t, target.runInterceptedRestore(directory, intercept))
			target.runClientCommand("import", writeInput(t, threeObjects)).requireSuccess(t)
			target.requireKeys("a", "b", "z")
		})
	}
}
