package integration

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/zephyrline/zephyr/client"
	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/backup"
	"github.com/zephyrline/zephyr/internal/backup/repository"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/bench/localcluster"
	"github.com/zephyrline/zephyr/internal/client/backupclient"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/store/importhistory"
)

// assertCommandLines is runCommandLines for any goroutine.
func (c *testCluster) assertCommandLines(commandLines ...string) error {
	for _, commandLine := range commandLines {
		result := c.runClientCommand(strings.Fields(commandLine)...)
		assert.Zero(c.t, result.exitCode, "%s: %+v", commandLine, result)
	}
	return nil
}

// restoreSharedCopy restores the bucket "original" from directory as targetBucket, with both confirmations.
func (c *testCluster) restoreSharedCopy(directory, targetBucket string, intercept func(*wire.Import) error) error {
	config := c.newInterceptedConfig(nil)
	_, err := backupclient.RestoreBucket(newContext(c.t), repository.Directory(directory), backupclient.BucketOptions{
		RestoreOptions: backupclient.RestoreOptions{Admin: c.admin, Loader: c.connectLoader(intercept), Progress: io.Discard},
		Bucket:         "original", TargetBucket: targetBucket, AreBytesKept: true, AllowsSharedBytes: true, Import: config.Config, Metadata: config.Metadata,
	})
	return err
}

// callBeforeRecordsOf returns an interceptor that calls action before the first records of keyspace.
func callBeforeRecordsOf(keyspace *keys.Keyspace, action func() error) func(*wire.Import) error {
	intercept := callBeforeFirstRecords(action)
	return func(load *wire.Import) error {
		if key, _ := protowire.ConsumeBytes(load.Records); keys.FindKeyspace(key) != keyspace {
			return nil
		}
		return intercept(load)
	}
}

// startClusterWithEnqueuedOriginal returns a cluster that has deleted original/k with deleteFlags, and the directory of an earlier backup.
func startClusterWithEnqueuedOriginal(t *testing.T, deleteFlags string) (_ *testCluster, directory string) {
	cluster, directory := startCluster(t, localcluster.Options{Caches: 1}), t.TempDir()
	cluster.runCommandLines("put original/k --location blob", "backup --to file://"+directory, "delete original/k --enqueue-previous "+deleteFlags)
	return cluster, directory
}

func TestCopyThatAClientTakesListsNoLocationOfTheOriginal(t *testing.T) {
	t.Parallel()
	cluster, directory := startClusterWithEnqueuedOriginal(t, "")
	cluster.runCommandLines("put original/k --location blob")
	require.NoError(t, cluster.restoreSharedCopy(directory, "clips", callBeforeFirstRecords(func() error { return cluster.assertCommandLines("delete clips/k") })))
	cluster.requireKeys()
	require.Empty(t, cluster.listGarbageLocations())
}

func TestCopyThatAClientTakesListsNoLocationOfAConcurrentCopy(t *testing.T) {
	t.Parallel()
	// The copy that is taken runs within the one that loads, and then the reverse.
	cluster, directory := startClusterWithEnqueuedOriginal(t, "")
	require.NoError(t, cluster.restoreSharedCopy(directory, "clips", callBeforeRecordsOf(keys.Objects, func() error {
		return cluster.restoreSharedCopy(directory, "taken", callBeforeFirstRecords(func() error { return cluster.assertCommandLines("delete taken/k") }))
	})))
	cluster.requireKeys("k")
	require.Empty(t, cluster.listGarbageLocations())

	cluster, directory = startClusterWithEnqueuedOriginal(t, "")
	require.NoError(t, cluster.restoreSharedCopy(directory, "taken", callBeforeRecordsOf(keys.Garbage, func() error {
		return cmp.Or(cluster.assertCommandLines("delete taken/k"), cluster.restoreSharedCopy(directory, "clips", func(*wire.Import) error { return nil }))
	})))
	cluster.requireKeys("k")
	require.Empty(t, cluster.listGarbageLocations())
}

func TestKnownBugCopyLeaksATakenKeyWhoseOriginalHasAnUnacknowledgedChange(t *testing.T) {
	t.Parallel()
	cluster, directory := startClusterWithEnqueuedOriginal(t, "--change-label replica")
	require.NoError(t, cluster.restoreSharedCopy(directory, "clips", callBeforeFirstRecords(func() error { return cluster.assertCommandLines("delete clips/k") })))
	cluster.requireKeys()
	require.NoError(t, cluster.connectLoader(nil).VisitRecords(newContext(t), storage.Span{Start: keys.Garbage.GetBound([]byte(keys.UserStart)), End: keys.Garbage.GetBound([]byte(keys.UserEnd))},
		func(_, _ []byte) error { return errors.New("the garbage queue has kept the entry") }))
}

// pausingAdmin calls action after the export of the first range, and before that of any other.
type pausingAdmin struct {
	zephyrv1connect.AdminServiceClient
	firstExport chan struct{}
	closeOnce   sync.Once
	action      func() error
}

func (a *pausingAdmin) ExportPart(ctx context.Context, request *connect.Request[zephyrv1.ExportPartRequest]) (*connect.Response[zephyrv1.ExportPartResponse], error) {
	if key, _ := backup.DecodeBound(request.Msg.StartBound); string(key) != keys.UserStart {
		select {
		case <-a.firstExport:
			return a.AdminServiceClient.ExportPart(ctx, request)
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	response, err := a.AdminServiceClient.ExportPart(ctx, request)
	if err == nil {
		a.closeOnce.Do(func() {
			err = a.action()
			close(a.firstExport)
		})
	}
	return response, err
}

// backUpBesideCopy adds a backup to directory that has original/k in the garbage queue, and its location in preview/k.
func (c *testCluster) backUpBesideCopy(directory string) {
	admin := &pausingAdmin{AdminServiceClient: c.admin, firstExport: make(chan struct{}), action: func() error {
		return c.restoreSharedCopy(directory, "preview", func(*wire.Import) error { return nil })
	}}
	summary, err := backupclient.BackUp(newContext(c.t), backupclient.Cluster{Admin: admin, Timeout: waitTimeout}, repository.Directory(directory),
		backupclient.Options{Location: &zephyrv1.BackupLocation{Url: "file://" + directory}, Mode: backup.Full, Progress: io.Discard})
	require.NoError(c.t, err)
	require.EqualValues(c.t, 2, summary.GarbageCount)
}

func TestRestoreRemovesTheGarbageThatACopyHasTakenOverDuringTheBackup(t *testing.T) {
	t.Parallel()
	source, directory := startClusterWithEnqueuedOriginal(t, "")
	source.runCommandLines("split p/k", "put original/k --location newer", "delete original/k --enqueue-previous", "delete zones/k --versioning enabled")
	source.backUpBesideCopy(directory)
	target := startCluster(t, localcluster.Options{Caches: 1})
	target.runCommandLines("restore --from file://"+directory, "get preview/k", "restore --from file://"+directory)
	require.Equal(t, []string{"newer"}, target.listGarbageLocations())
}

// firstRangeUnavailable is a source of a backup that cannot export the first user range.
type firstRangeUnavailable struct{ backupclient.Cluster }

func (s firstRangeUnavailable) ExportPart(ctx context.Context, request *zephyrv1.ExportPartRequest, listed *zephyrv1.RangeStatus) (*zephyrv1.ExportPartResponse, error) {
	if key, _ := backup.DecodeBound(request.StartBound); string(key) == keys.UserStart {
		return nil, backup.UnavailableError{EndBound: request.EndBound}
	}
	return s.Cluster.ExportPart(ctx, request, listed)
}

func TestKnownBugRestoreOfAPartialBackupRevivesAnOriginalBesideItsCopy(t *testing.T) {
	t.Parallel()
	source, directory := startCluster(t, localcluster.Options{Caches: 1}), t.TempDir()
	url := "file://" + directory
	source.runCommandLines("split p/k", "put original/k --location blob", "backup --to "+url, "delete original/k --enqueue-previous",
		"restore --bucket original --as preview --confirm-bytes-kept --from "+url)
	_, err := backupclient.BackUp(newContext(t), firstRangeUnavailable{backupclient.Cluster{Admin: source.admin, Timeout: waitTimeout}}, repository.Directory(directory),
		backupclient.Options{Location: &zephyrv1.BackupLocation{Url: url}, Mode: backup.Partial, Progress: io.Discard})
	require.NoError(t, err)
	target := startCluster(t, localcluster.Options{Caches: 1})
	target.runCommandLines("restore --allow-partial --from "+url, "delete original/k --enqueue-previous", "get preview/k")
	require.Equal(t, []string{"blob"}, target.listGarbageLocations())
}

func TestCellRestoreEnqueuesNoLocationOfACopy(t *testing.T) {
	t.Parallel()
	for _, isCompletedAsEmpty := range []bool{false, true} {
		t.Run(fmt.Sprint("isCompletedAsEmpty=", isCompletedAsEmpty), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, localcluster.Options{Cells: 2, Caches: 1, EnableFaults: true, ExtraArguments: map[string][]string{localcluster.RoleStore: {"--witness-lease=2s"}}})
			directory := t.TempDir()
			url := "file://" + directory
			c.runCommandLines("split m/k --cell 2", "put videos/a --location first", "put videos/b --location second", "put original/k --location pending", "backup --to "+url,
				"put videos/c --location third",
				"delete videos/a --enqueue-previous", "delete videos/b --enqueue-previous", "delete videos/c --enqueue-previous", "delete original/k --enqueue-previous", "backup --to "+url,
				"restore --bucket videos --as clips --number 1 --confirm-bytes-kept --from "+url, "delete clips/b",
				"restore --bucket original --as deleted --number 1 --confirm-bytes-kept --from "+url, "delete deleted/k --enqueue-previous")
			c.loseCell(2)
			if isCompletedAsEmpty {
				_, err := backupclient.RestoreCell(newContext(t), repository.Directory(directory), 2, backupclient.RestoreOptions{
					Admin: c.admin, Progress: io.Discard, Loader: c.connectLoader(func(load *wire.Import) error {
						if load.Clears {
							return errInterrupted
						}
						return nil
					}),
				})
				require.ErrorContains(t, err, errInterrupted.Error())
				c.runCommandLines("restore --cell 2 --confirm-stopped --empty")
			} else {
				c.runCommandLines("restore --cell 2 --confirm-stopped --from " + url)
			}
			var locations []string
			for _, entry := range listAllGarbage(t, c.dialFirstCell(), client.ListGarbageRequest{}) {
				locations = append(locations, string(entry.Object.Location))
			}
			require.Equal(t, []string{"pending", "second", "third"}, locations)
		})
	}
}

func (c *testCluster) readRestoringCell(bucket, key string) (restoringCell uint32) {
	require.NoError(c.t, c.connectLoader(nil).VisitRanges(newContext(c.t), keys.Encode(bucket, key), keys.Encode(bucket, key+"\x00"), func(target *wire.ImportTarget) error {
		restoringCell = target.Range.RestoringCell
		return nil
	}))
	return restoringCell
}

// Cell 2 goes back to a backup with three buckets that were deleted later, and then copied to cell 1.
func TestCellRestoreRevivesNoObjectWhoseBytesACopyWouldFree(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{Cells: 2, Caches: 1, EnableFaults: true, ExtraArguments: map[string][]string{localcluster.RoleStore: {"--witness-lease=2s"}}})
	directory := t.TempDir()
	url := "file://" + directory
	c.runCommandLines("split m/k --cell 2", "put original/k --location first", "put texts/k --location second", "put videos/k --location third", "backup --to "+url,
		"delete original/k --enqueue-previous", "delete texts/k --enqueue-previous", "delete videos/k --enqueue-previous",
		"restore --bucket texts --as deleted --confirm-bytes-kept --from "+url, "delete deleted/k --enqueue-previous",
		"restore --bucket videos --as clips --confirm-bytes-kept --from "+url)
	require.ErrorContains(t, c.restoreSharedCopy(directory, "interrupted", callBeforeRecordsOf(keys.Objects, func() error { return errInterrupted })), errInterrupted.Error())
	require.ElementsMatch(t, []string{"first", "second"}, c.listGarbageLocations())
	c.loseCell(2)
	restore := "restore --cell 2 --confirm-stopped --from " + url
	c.requireRefusal(restore, "of the backup refers to the same bytes as bucket")
	require.EqualValues(t, 2, c.readRestoringCell("videos", "k"))
	c.runCommandLines("delete clips/k")
	c.requireRefusal(restore, "bucket original of the backup refers to the same bytes as bucket interrupted")
	c.runCommandLines(restore+" --allow-shared-bytes", "get original/k", "get texts/k", "get videos/k")
	require.Empty(t, listAllGarbage(t, c.dialFirstCell(), client.ListGarbageRequest{}))
}

func TestMovedGarbageRaisesNoVersionBeyondWhatARecoverySkips(t *testing.T) {
	t.Parallel()
	cluster, directory := startCluster(t, localcluster.Options{Caches: 1}), t.TempDir()
	cluster.runCommandLines("split m/k")
	// The range of the original is as far ahead as one that has replaced a lost cell's.
	span := importhistory.GetCopySpan("original")
	require.NoError(t, cluster.connectLoader(func(*wire.Import) error { return nil }).UpdateRanges(newContext(t), span.Start, span.End, &wire.Import{MaxVersion: 1 << 48}))
	cluster.runCommandLines("put original/k --location blob", "backup --to file://"+directory, "delete original/k --enqueue-previous")
	require.NoError(t, cluster.restoreSharedCopy(directory, "clips", callBeforeFirstRecords(func() error { return cluster.assertCommandLines("delete clips/k") })))
	require.Equal(t, []string{"blob"}, cluster.listGarbageLocations())
	require.Less(t, cluster.putObject("later").Version, uint64(1<<30))
}

func TestKnownBugRecoveryBringsBackTheGarbageOfARestoredCopy(t *testing.T) {
	t.Parallel()
	cluster, url := startCluster(t, localcluster.Options{Stores: 6}), "file://"+t.TempDir()
	for index := range 8 {
		cluster.runCommandLines(fmt.Sprintf("split clips-%d/a", index))
	}
	ranges := waitUntilPlacementSettles(cluster)
	lostRange, lostStores := chooseLostStores(t, ranges)
	bucket, _ := keys.Decode(lostRange.StartKey)
	survivor := slices.DeleteFunc(slices.Clone(lostRange.Voters), func(name string) bool { return slices.Contains(lostStores, name) })[0]
	cluster.runCommandLines(fmt.Sprintf("put %s/k --location blob", bucket), "backup --to "+url, fmt.Sprintf("delete %s/k --enqueue-previous", bucket))
	cluster.waitUntilVerified()
	require.NoError(t, cluster.Kill(survivor))
	cluster.runCommandLines(fmt.Sprintf("restore --bucket %s --as archive --confirm-bytes-kept --from %s", bucket, url))
	for _, name := range lostStores {
		require.NoError(t, cluster.Kill(name))
	}
	require.NoError(t, cluster.Restart(newContext(t), survivor))
	// The bucket starts in the preceding range, which may have lost its majority too.
	for _, candidate := range ranges {
		if !slices.Contains(candidate.Voters, lostStores[0]) || !slices.Contains(candidate.Voters, lostStores[1]) {
			continue
		}
		waitUntil(t, "the range is recovered", func() error {
			for _, name := range lostStores {
				cluster.runClientCommand("remove", name)
			}
			if result := cluster.runClientCommand("recover", fmt.Sprint(candidate.Id), "--accept-data-loss"); result.exitCode != 0 {
				return fmt.Errorf("%+v", result)
			}
			return nil
		})
	}
	require.Len(t, listAllGarbage(t, cluster.dialClient(), client.ListGarbageRequest{Bucket: string(bucket)}), 1)
}
