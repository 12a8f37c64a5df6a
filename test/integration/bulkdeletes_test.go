package integration

import (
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

// The correct result lacks the key b. See journal/bug-restore-undoes-deletes.md.
func TestKnownBugRestoreUndoesADeleteAheadOfIt(t *testing.T) {
	t.Parallel()
	source, directory := startCluster(t, localcluster.Options{Caches: 1}), t.TempDir()
	source.runClientCommand("import", writeInput(t, threeObjects)).requireSuccess(t)
	source.runClientCommand("backup", "--to", "file://"+directory).requireSuccess(t)
	target := startCluster(t, localcluster.Options{Caches: 1})
	targetClient, ctx := target.dialClient(), newContext(t)
	require.NoError(t, target.runInterceptedRestore(directory, callBeforeFirstRecords(func() error {
		_, err := targetClient.Delete(ctx, client.DeleteRequest{Bucket: backupBucket, Key: "b"})
		return err
	})))
	target.requireKeys("a", "b", "z")
}

// The import should succeed. See journal/bug-import-of-many-buckets.md.
func TestKnownBugDeletesInOtherBucketsStopAnImportOfManyBuckets(t *testing.T) {
	t.Parallel()
	cluster, input := startCluster(t, localcluster.Options{Caches: 1}), &strings.Builder{}
	for index := range 64 {
		fmt.Fprintf(input, "{\"bucket\":\"before-%02d\",\"key\":\"k\"}\n", index)
	}
	input.WriteString(threeObjects)
	clusterClient, ctx := cluster.dialClient(), newContext(t)
	loader := cluster.connectLoader(callBeforeFirstRecords(func() (err error) {
		for index := 0; index < 100 && err == nil; index++ {
			_, err = clusterClient.Delete(ctx, client.DeleteRequest{Bucket: fmt.Sprint("between-", index), Key: strings.Repeat("k", 900)})
		}
		return err
	}))
	config := importer.Config{Admin: cluster.admin, Loader: loader, TemporaryDirectory: t.TempDir(), Progress: io.Discard}
	_, err := importer.Run(ctx, config, []importer.Input{{Reader: strings.NewReader(input.String())}})
	require.ErrorContains(t, err, "deleted too many keys")
	cluster.requireKeys()
}
