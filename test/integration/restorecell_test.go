package integration

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/client"
	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/backup"
	"github.com/zephyrline/zephyr/internal/backup/repository"
	"github.com/zephyrline/zephyr/internal/bench/localcluster"
	"github.com/zephyrline/zephyr/internal/client/backupclient"
)

// dialFirstCell returns a client that starts from cell 1.
func (c *testCluster) dialFirstCell() *client.Client {
	dialed, err := client.Dial(newContext(c.t), client.Config{Endpoints: c.Endpoints()[:1], CertificateDirectory: c.CertificateDirectory()})
	require.NoError(c.t, err)
	c.t.Cleanup(func() { dialed.Close() })
	return dialed
}

func (c *testCluster) listStoreNames(cell int) (names []string) {
	for _, node := range c.Nodes() {
		if node.Cell == cell && node.Role == localcluster.RoleStore {
			names = append(names, node.Name)
		}
	}
	return names
}

// loseCell kills the stores of cell. Its caches and witnesses keep running.
func (c *testCluster) loseCell(cell int) {
	for _, name := range c.listStoreNames(cell) {
		require.NoError(c.t, c.Kill(name))
	}
	c.runClientCommand("remove", "--cell", fmt.Sprint(cell)).requireSuccess(c.t)
}

func newShortContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	t.Cleanup(cancel)
	return ctx
}

func TestLostCellRestoresIntoTheLiveCluster(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{Cells: 2, Caches: 1, TLS: true, EnableFaults: true, ExtraArguments: map[string][]string{
		localcluster.RoleStore: {"--witness-lease=2s", "--max-range-size=4MiB"},
	}})
	directory := t.TempDir()
	url, dialed := "file://"+directory, c.dialFirstCell()
	c.runClientCommand("split", backupBucket+"/000100", "--cell", "2").requireSuccess(t)
	c.runClientCommand("split", backupBucket+"/x", "--cell", "1").requireSuccess(t)
	c.importIntoBuckets(2500, 4000, backupBucket, "videos") // Cell 1 gets as many bytes, so no range leaves cell 2 for space.
	for range 2 {
		_, err := dialed.Put(newContext(t), client.PutRequest{Bucket: backupBucket, Key: "versioned", Versioning: client.VersioningEnabled})
		require.NoError(t, err)
	}
	c.runClientCommand("backup", "--to", url).requireSuccess(t)
	readVersions := func() []client.VersionEntry {
		page, err := dialed.ListVersions(newContext(t), client.ListVersionsRequest{Bucket: backupBucket, Prefix: "versioned"})
		require.NoError(t, err)
		return page.Versions
	}
	expected, expectedVersions := c.readContent(), readVersions()
	require.Len(t, expectedVersions, 2)
	c.runClientCommand("restore", "--from", url, "--cell", "2", "--confirm-stopped").requireFailure(t, 4, `run "zephyr remove --cell 2"`)

	const lostKey = "002000"
	lost := c.putObject(lostKey)
	lostEndpoint := c.Endpoints()[1]
	getThroughLostCell := func() commandResult {
		return runZephyr(t, "get", backupBucket+"/"+lostKey, "--json", "--timeout", "300ms", "--endpoint", lostEndpoint, "--certs-dir", c.CertificateDirectory())
	}
	waitUntil(t, "the cache of cell 2 has the object", func() error {
		if result := getThroughLostCell(); result.exitCode != 0 {
			return fmt.Errorf("%v", result)
		}
		return nil
	})
	c.loseCell(2)

	// An interrupted run leaves the ranges closed, and a backup does not take them for empty.
	options := backupclient.RestoreOptions{Admin: c.admin, Progress: t.Output(), Loader: c.connectLoader(func(load *wire.Import) error {
		if load.OpensRange {
			return errInterrupted
		}
		return nil
	})}
	_, err := backupclient.RestoreCell(newContext(t), repository.Directory(directory), 2, options)
	require.ErrorContains(t, err, errInterrupted.Error())
	_, err = dialed.Get(newShortContext(t), client.GetRequest{Bucket: backupBucket, Key: "absent"})
	require.Error(t, err)
	require.NotErrorIs(t, err, client.ErrNotFound)
	_, err = dialed.Put(newShortContext(t), client.PutRequest{Bucket: backupBucket, Key: "000100"})
	require.Error(t, err)
	waitUntil(t, "a backup names the closed range", func() error { // On a slow machine, another range can time out first.
		result := c.runClientCommand("backup", "--to", url, "--timeout", "1s")
		require.NotZero(t, result.exitCode, "%+v", result)
		if result.exitCode != 1 || !strings.Contains(result.stderr, "zephyr restore --cell") {
			return fmt.Errorf("%+v", result)
		}
		return nil
	})
	survivor := c.putObject("y")

	result := c.runClientCommand("restore", "--from", url, "--cell", "2", "--confirm-stopped")
	require.Contains(t, result.requireSuccess(t), "restored from backup 1")
	require.NotContains(t, result.stderr, "reading files in this command")
	_, err = dialed.Delete(newContext(t), client.DeleteRequest{Bucket: backupBucket, Key: "y", IfVersion: new(survivor.Version)})
	require.NoError(t, err)
	require.Equal(t, expected, c.readContent())
	require.Equal(t, expectedVersions, readVersions())
	newer, err := dialed.Put(newContext(t), client.PutRequest{Bucket: backupBucket, Key: lostKey, Size: 7777777})
	require.NoError(t, err)
	require.Greater(t, newer.Object.Version, lost.Version)

	_, err = dialed.Delete(newContext(t), client.DeleteRequest{Bucket: backupBucket, Key: "000100"})
	require.NoError(t, err)
	c.runClientCommand("restore", "--from", url, "--cell", "2", "--confirm-stopped").requireSuccess(t)
	_, err = dialed.Get(newContext(t), client.GetRequest{Bucket: backupBucket, Key: "000100"})
	require.ErrorIs(t, err, client.ErrNotFound)
	c.runClientCommand("backup", "--to", url).requireSuccess(t)
	waitUntil(t, "the restored range has split", func() error {
		if c.findRange(backupBucket, "000100").Id == c.findRange(backupBucket, "002499").Id {
			return errInterrupted
		}
		return nil
	})

	for _, name := range c.listStoreNames(2) {
		require.NoError(t, c.Restart(newContext(t), name))
	}
	for range 8 {
		if result := getThroughLostCell(); result.exitCode == 0 {
			require.Contains(t, result.stdout, "7777777")
		}
	}
}

func TestLostCellWithoutABackupBecomesEmpty(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{Cells: 2, Caches: 1, EnableFaults: true, ExtraArguments: map[string][]string{localcluster.RoleStore: {"--witness-lease=2s"}}})
	c.runClientCommand("split", backupBucket+"/m", "--cell", "2").requireSuccess(t)
	lost, dialed := c.putObject("z"), c.dialFirstCell()
	c.loseCell(2)
	c.runClientCommand("restore", "--empty").requireFailure(t, 2, "--empty needs --cell")
	c.runClientCommand("restore", "--from", "file://"+t.TempDir(), "--cell", "2", "--confirm-stopped").requireFailure(t, 1, "no complete backup")
	c.runClientCommand("restore", "--cell", "2", "--empty").requireFailure(t, 1, "not confirmed")
	require.Contains(t, c.runClientCommand("restore", "--cell", "2", "--empty", "--confirm-stopped").requireSuccess(t), "serving again: clips/m to (end)")
	created, err := dialed.Put(newContext(t), client.PutRequest{Bucket: backupBucket, Key: "z", IfAbsent: true})
	require.NoError(t, err)
	require.Greater(t, created.Object.Version, lost.Version)
}

func TestAbandonedRestoreTakesVersionedWrites(t *testing.T) {
	t.Parallel()
	source, target, directory := startCluster(t, localcluster.Options{Caches: 1}), startCluster(t, localcluster.Options{Caches: 1}), t.TempDir()
	source.runClientCommand("import", writeInput(t, threeObjects)).requireSuccess(t)
	source.runClientCommand("backup", "--to", "file://"+directory).requireSuccess(t)
	require.ErrorContains(t, target.runInterceptedRestore(directory, interruptAtLastObject), errInterrupted.Error())
	dialed, put := target.dialClient(), client.PutRequest{Bucket: backupBucket, Key: "new", Versioning: client.VersioningEnabled}
	_, err := dialed.Put(newShortContext(t), put)
	require.Error(t, err)

	require.Contains(t, target.runClientCommand("restore", "--abandon").requireSuccess(t), "in 1 ranges")
	target.runClientCommand("restore", "--from", "file://"+directory).requireFailure(t, 1, "was abandoned")
	_, err = dialed.Put(newContext(t), put)
	require.NoError(t, err)
}

func TestBackupOfManyRangesHasSegments(t *testing.T) {
	t.Parallel()
	source, directory := startCluster(t, localcluster.Options{Cells: 2, Caches: 1}), t.TempDir()
	url := "file://" + directory
	for index := range 70 {
		source.splitRange(backupBucket, fmt.Sprintf("%06d", (69-index)*10))
		if index == 0 {
			source.runClientCommand("split", backupBucket+"/000690", "--cell", "2").requireSuccess(t)
		}
	}
	source.importObjects(750, 10)
	source.runClientCommand("backup", "--to", url).requireSuccess(t)
	source.splitRange(backupBucket, "000005") // Every segment gets other bounds.
	source.putObject("000333")
	summary := parseSummary(t, source.runClientCommand("backup", "--to", url, "--keep", "1", "--json"))
	require.Less(t, summary.WrittenBytes, summary.TotalBytes/10)

	manifest, err := backup.FindRootManifest(t.Context(), repository.Directory(directory), 0)
	require.NoError(t, err)
	require.Empty(t, manifest.Parts)
	require.GreaterOrEqual(t, len(manifest.Segments), 4)
	require.False(t, slices.ContainsFunc(manifest.Segments, func(segment *zephyrv1.BackupSegment) bool { return segment.File.BackupNumber != 2 }))
	target := startCluster(t, localcluster.Options{Caches: 1})
	result := target.runClientCommand("restore", "--from", url)
	result.requireSuccess(t)
	require.NotContains(t, result.stderr, "reading files in this command")
	require.Equal(t, source.readContent(), target.readContent())
}
