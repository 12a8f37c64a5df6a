package integration

import (
	"errors"
	"io"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/client"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/backup/repository"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/bench/localcluster"
	"github.com/zephyrline/zephyr/internal/client/backupclient"
	"github.com/zephyrline/zephyr/internal/client/importer"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/store/importhistory"
)

var errInterrupted = errors.New("the test has interrupted the command")

// interceptedNetwork calls intercept before each import request, which fails for good if that does.
type interceptedNetwork struct {
	importer.Network
	intercept func(*wire.Import) error
}

func (n interceptedNetwork) StartCall(store *wire.Member, request *wire.StoreRequest) func() *wire.Message {
	if load := request.GetImport(); load != nil {
		if err := n.intercept(load); err != nil {
			return func() *wire.Message { return rpc.NewError(wire.Code_CODE_PERMISSION_DENIED, "%v", err) }
		}
	}
	return n.Network.StartCall(store, request)
}

func (c *testCluster) connectLoader(intercept func(*wire.Import) error) *importer.Loader {
	loader, err := importer.Connect(c.admin, c.CertificateDirectory(), waitTimeout)
	require.NoError(c.t, err)
	c.t.Cleanup(loader.Close)
	loader.Network = interceptedNetwork{loader.Network, intercept}
	return loader
}

func (c *testCluster) runInterceptedRestore(directory string, intercept func(*wire.Import) error) error {
	options := backupclient.RestoreOptions{Admin: c.admin, Loader: c.connectLoader(intercept), Progress: io.Discard}
	_, err := backupclient.Restore(newContext(c.t), repository.Directory(directory), options)
	return err
}

// interruptAtLastObject fails the entry with the last object of threeObjects.
func interruptAtLastObject(load *wire.Import) error {
	if strings.Contains(string(load.Records), "clips\x00z") {
		return errInterrupted
	}
	return nil
}

const threeObjects = `{"bucket":"clips","key":"a"}
{"bucket":"clips","key":"b"}
{"bucket":"clips","key":"z"}`

func (c *testCluster) requireKeys(expected ...string) {
	c.t.Helper()
	var listed []string
	for item, err := range c.dialClient().ListAll(newContext(c.t), client.ListRequest{Bucket: backupBucket}) {
		require.NoError(c.t, err)
		listed = append(listed, item.Object.Key)
	}
	require.Equal(c.t, expected, listed)
}

func (c *testCluster) deleteKeys(keys ...string) {
	for _, key := range keys {
		c.runClientCommand("delete", backupBucket+"/"+key).requireSuccess(c.t)
	}
}

// interruptImport loads the first two of threeObjects. A range must end between those and the last.
func (c *testCluster) interruptImport() {
	config := importer.Config{Admin: c.admin, Loader: c.connectLoader(interruptAtLastObject), TemporaryDirectory: c.t.TempDir(), Progress: io.Discard}
	_, err := importer.Run(newContext(c.t), config, []importer.Input{{Reader: strings.NewReader(threeObjects)}})
	require.ErrorContains(c.t, err, errInterrupted.Error())
}

func TestRepeatedImportKeepsTheWritesOfClients(t *testing.T) {
	t.Parallel()
	cluster, path := startCluster(t, localcluster.Options{Caches: 1}), writeInput(t, threeObjects)
	cluster.splitRange(backupBucket, "m")
	cluster.interruptImport()
	cluster.deleteKeys("a")
	cluster.putObject("aa")
	require.Contains(t, cluster.runClientCommand("import", path).requireSuccess(t), "had loaded 2\n1 of those have been deleted or replaced")
	cluster.requireKeys("aa", "b", "z")

	cluster.deleteKeys("aa", "b")
	cluster.runClientCommand("import", writeInput(t, "\n"+threeObjects)).requireSuccess(t)
	cluster.requireKeys("z")

	cluster.deleteKeys("z")
	cluster.runClientCommand("import", path).requireFailure(t, 1, "the buckets have been emptied since")
	cluster.requireKeys()
	cluster.runClientCommand("import", path, "--recreate-deleted").requireSuccess(t)
	cluster.requireKeys("a", "b", "z")
}

func TestInterruptedImportUndoesNoDelete(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ deleted, expected []string }{
		"all loaded objects":        {[]string{"a", "b"}, []string{"z"}},
		"a key ahead of the import": {[]string{"z"}, []string{"a", "b"}},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := startCluster(t, localcluster.Options{Caches: 1})
			cluster.splitRange(backupBucket, "m")
			cluster.interruptImport()
			cluster.deleteKeys(test.deleted...)
			cluster.runClientCommand("import", writeInput(t, threeObjects)).requireSuccess(t)
			cluster.requireKeys(test.expected...)
		})
	}
}

func TestImportRecordsNoDeleteOfABucketBetweenItsOwn(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{Caches: 1})
	require.ErrorContains(t, cluster.runInterceptedImport(`{"bucket":"a","key":"k"}`+"\n"+threeObjects, false, interruptAtLastObject), errInterrupted.Error())
	for _, name := range []string{"a/k", "between/key", backupBucket + "/z"} {
		cluster.runClientCommand("delete", name).requireSuccess(t)
	}
	var recorded []string
	loader := cluster.connectLoader(func(*wire.Import) error { return nil })
	require.NoError(t, loader.VisitRanges(newContext(t), []byte(keys.UserStart), []byte(keys.UserEnd), func(target *wire.ImportTarget) error {
		for _, record := range target.ImportHistory.Spans {
			if record.Kind == importhistory.Deleted {
				recorded = append(recorded, keys.Format(record.StartKey))
			}
		}
		return nil
	}))
	require.Equal(t, []string{"a/k", backupBucket + "/z"}, recorded)
}

func TestExtendedInputUndoesNoDelete(t *testing.T) {
	t.Parallel()
	cluster, extended := startCluster(t, localcluster.Options{Caches: 1}), writeInput(t, threeObjects+`
{"bucket":"clips","key":"zz"}`)
	cluster.runClientCommand("import", writeInput(t, threeObjects)).requireSuccess(t)
	cluster.deleteKeys("b")
	cluster.runClientCommand("import", extended).requireFailure(t, 1, "the buckets are not empty")
	cluster.requireKeys("a", "z")

	cluster.runClientCommand("import", extended, "--recreate-deleted").requireSuccess(t)
	cluster.deleteKeys("a")
	cluster.runClientCommand("import", extended).requireSuccess(t)
	cluster.requireKeys("b", "z", "zz")
}

func TestRepetitionAfterAFullHistoryIsRefused(t *testing.T) {
	t.Parallel()
	cluster, path := startCluster(t, localcluster.Options{Caches: 1}), writeInput(t, threeObjects)
	cluster.runClientCommand("import", path).requireSuccess(t)
	cluster.deleteKeys("a", "b", "z")
	cluster.fillImportHistory(0, 8, 10)
	cluster.runClientCommand("import", path).requireFailure(t, 1, "has no record of whether a client has deleted it")
	cluster.requireKeys()
}

// fillImportHistory adds count inputs, from the ID firstID on, to the last range. Seven of them overflow its history.
func (c *testCluster) fillImportHistory(firstID, count byte, sequence uint64) {
	loader, start := c.connectLoader(func(*wire.Import) error { return nil }), keys.Encode("other", "")
	span := storage.Span{Start: slices.Concat(start, make([]byte, 40_000)), End: keys.GetPrefixEnd(start)}
	for index := range count {
		run := &wire.ImportRun{InputId: []byte{firstID + index}, Sequence: sequence + uint64(index), DropsWholeInputs: true}
		require.NoError(c.t, loader.UpdateRanges(newContext(c.t), start, span.End, &wire.Import{Run: run, MarkedSpan: importhistory.NewSpan(nil, importhistory.Loaded, span)}))
	}
}

func TestRepetitionDoesNotOutliveItsHistory(t *testing.T) {
	t.Parallel()
	for name, isBeforeOverflow := range map[string]func(*wire.Import) bool{
		"before its first entry":  func(*wire.Import) bool { return true },
		"before its first object": func(load *wire.Import) bool { return len(load.Records) > 0 },
	} {
		t.Run(name, func(t *testing.T) {
			cluster := startCluster(t, localcluster.Options{Caches: 1})
			cluster.splitRange(backupBucket, "m")
			cluster.interruptImport()
			cluster.fillImportHistory(0, 6, 10)
			var overflow sync.Once
			loader := cluster.connectLoader(func(load *wire.Import) error {
				if isBeforeOverflow(load) {
					overflow.Do(func() {
						cluster.deleteKeys("z")
						cluster.fillImportHistory(6, 1, 100)
					})
				}
				return nil
			})
			config := importer.Config{Admin: cluster.admin, Loader: loader, TemporaryDirectory: t.TempDir(), Progress: io.Discard}
			if _, err := importer.Run(newContext(t), config, []importer.Input{{Reader: strings.NewReader(threeObjects)}}); err != nil {
				require.ErrorContains(t, err, "superseded")
			}
			cluster.requireKeys("a", "b")
		})
	}
}

func TestRepeatedRestores(t *testing.T) {
	t.Parallel()
	source, directory := startCluster(t, localcluster.Options{Caches: 1}), t.TempDir()
	url := "file://" + directory
	source.runClientCommand("import", writeInput(t, threeObjects)).requireSuccess(t)
	source.runClientCommand("backup", "--to", url).requireSuccess(t)

	lastVersion := uint64(100 << 40) // The source would reach this after 100 recoveries.
	for name, isStalled := range map[string]func(*wire.Import) bool{
		"a run stalls before its first change": func(*wire.Import) bool { return true },
		"a run stalls before its first object": func(load *wire.Import) bool { return len(load.Records) > 0 },
	} {
		t.Run(name, func(t *testing.T) {
			target := startCluster(t, localcluster.Options{Caches: 1})
			stalled, resumed, result := make(chan struct{}), make(chan struct{}), make(chan error)
			stall := sync.OnceFunc(func() { close(stalled); <-resumed })
			go func() {
				result <- target.runInterceptedRestore(directory, func(load *wire.Import) error {
					if isStalled(load) {
						stall()
					}
					return nil
				})
			}()
			select {
			case <-stalled:
			case err := <-result:
				require.FailNow(t, "the restore has ended before its stall", err)
			}
			target.runClientCommand("restore", "--from", url).requireSuccess(t)
			target.deleteKeys("a")
			close(resumed)
			require.Error(t, <-result)
			target.requireKeys("b", "z")

			version := target.putObject("a").Version
			require.Greater(t, version, lastVersion, "another cluster has issued this version")
			lastVersion = version
		})
	}

	t.Run("the last entry has applied", func(t *testing.T) {
		target := startCluster(t, localcluster.Options{Caches: 1})
		target.splitRange(backupBucket, "m")
		target.runClientCommand("restore", "--from", url, "--cluster-id", "0000000000000001", "--timeout", "1h").requireFailure(t, 1, "the request is for cluster")
		for range 2 {
			require.Contains(t, target.runClientCommand("restore", "--from", url).requireSuccess(t), "restored backup 1")
			target.requireKeys("a", "b", "z")
		}
		target.deleteKeys("z")
		target.runClientCommand("restore", "--from", url).requireFailure(t, 1, "the cluster is not empty")
	})

	t.Run("an earlier run ends before the fence", func(t *testing.T) {
		target := startCluster(t, localcluster.Options{Caches: 1})
		hasChecked, hasEnded, result := make(chan struct{}), make(chan struct{}), make(chan error, 1)
		reportCheck := sync.OnceFunc(func() { close(hasChecked) })
		startRepetition := sync.OnceFunc(func() {
			go func() {
				defer reportCheck()
				result <- target.runInterceptedRestore(directory, func(*wire.Import) error {
					reportCheck()
					<-hasEnded
					return nil
				})
			}()
		})
		err := target.runInterceptedRestore(directory, func(load *wire.Import) error {
			if load.Restore.GetIsComplete() {
				startRepetition()
				<-hasChecked
			}
			return nil
		})
		close(hasEnded)
		require.NoError(t, err)
		require.NoError(t, <-result)
		target.requireKeys("a", "b", "z")
	})

	t.Run("clients have deleted all loaded objects", func(t *testing.T) {
		target := startCluster(t, localcluster.Options{Caches: 1})
		target.splitRange(backupBucket, "m")
		require.ErrorContains(t, target.runInterceptedRestore(directory, interruptAtLastObject), errInterrupted.Error())
		target.deleteKeys("a", "b")
		target.runClientCommand("restore", "--from", url).requireSuccess(t)
		target.requireKeys("z")
	})

	t.Run("a newer backup follows an interruption", func(t *testing.T) {
		target := startCluster(t, localcluster.Options{Caches: 1})
		target.splitRange(backupBucket, "m")
		require.ErrorContains(t, target.runInterceptedRestore(directory, interruptAtLastObject), errInterrupted.Error())
		source.runClientCommand("backup", "--to", url).requireSuccess(t)
		target.deleteKeys("a")
		target.runClientCommand("restore", "--from", url, "--number", "2").requireFailure(t, 1, "interrupted restore of backup 1")
		require.Contains(t, target.runClientCommand("restore", "--from", url).requireSuccess(t), "restored backup 1")
		target.requireKeys("b", "z")
	})

	t.Run("a newer backup follows a complete run", func(t *testing.T) {
		target := startCluster(t, localcluster.Options{Caches: 1})
		target.runClientCommand("restore", "--from", url).requireSuccess(t)
		source.runClientCommand("backup", "--to", url).requireSuccess(t)
		target.runClientCommand("restore", "--from", url).requireFailure(t, 1, "the cluster is not empty: it has a completed restore")
	})
}
