package gateway_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/client"
	"github.com/zephyrline/zephyr/examples/s3gateway/internal/catalog"
)

// copyDirectory returns a fixture without gateways, of the same cluster and bucket.
func (f *fixture) copyDirectory() *fixture {
	copied := &fixture{t: f.t, endpoint: f.endpoint, directory: filepath.Join(f.t.TempDir(), "copy"), bucket: f.bucket}
	runCommand(f.t, "cp", "-al", f.directory, copied.directory)
	return copied
}

func (f *fixture) requireStaleDirectory() {
	f.t.Helper()
	_, err := catalog.Open(f.t.Context(), f.dialZephyr(), f.directory)
	require.ErrorIs(f.t, err, catalog.ErrStaleDirectory)
}

func (f *fixture) putThroughCatalog(objects *catalog.Catalog, key string) error {
	content := catalog.NewStreamContent(strings.NewReader("body"), func() catalog.Checksum { return catalog.Checksum{} })
	_, _, err := objects.PutObject(f.t.Context(), *f.bucket, catalog.Write{Key: key, Content: content})
	return err
}

// putAndAdvance does what a gateway has done shortly after a PUT.
func (f *fixture) putAndAdvance(objects *catalog.Catalog, key string) {
	assert.NoError(f.t, errors.Join(f.putThroughCatalog(objects, key), objects.SyncGeneration(f.t.Context())))
}

func TestStaleCopyOfDirectoryIsRefusedUntilItIsAdopted(t *testing.T) {
	ctx := t.Context()
	f := &fixture{t: t, endpoint: startPrivateCluster(t), directory: t.TempDir(), bucket: new("clips")}
	f.startGateways()
	require.NoError(t, f.collector.CreateBucket(ctx, *f.bucket, catalog.Settings{}))
	empty := f.copyDirectory()
	f.putAndAdvance(f.collector, "before")
	copied := f.copyDirectory()
	f.putAndAdvance(f.collector, "after")
	empty.requireStaleDirectory()
	copied.requireStaleDirectory()

	_, err := catalog.AdoptDirectory(ctx, f.dialZephyr(), copied.directory, catalog.Adoption{})
	require.ErrorIs(t, err, catalog.ErrMissingBlobs)
	copied.requireStaleDirectory()
	_, err = catalog.AdoptDirectory(ctx, f.dialZephyr(), copied.directory, catalog.Adoption{DeletesMissing: true})
	require.NoError(t, err)
	f.requireStaleDirectory()
	copied.startGateways()
	require.Equal(t, []string{"before"}, copied.listV2("", "", 1000))
}

// The gateway crashes after the PUT, before it has advanced the generation.
func TestKnownBugCopyThatLacksTheLastObjectPassesForCurrent(t *testing.T) {
	ctx := t.Context()
	f := &fixture{t: t, endpoint: startPrivateCluster(t), directory: t.TempDir(), bucket: new("clips")}
	f.startGateways()
	require.NoError(t, f.collector.CreateBucket(ctx, *f.bucket, catalog.Settings{}))
	f.putAndAdvance(f.collector, "before")
	copied := f.copyDirectory()
	require.NoError(t, f.putThroughCatalog(f.collector, "last"))

	_, err := catalog.AdoptDirectory(ctx, f.dialZephyr(), copied.directory, catalog.Adoption{})
	require.ErrorIs(t, err, catalog.ErrMissingBlobs)
	_, err = catalog.Open(ctx, f.dialZephyr(), copied.directory)
	require.NoError(t, err, "the copy should be refused as stale")
}

func TestRunningGatewayChangesNothingOnceItHasFoundItsDirectoryStale(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	f.putObject("key", "replaced")
	f.putObject("key", "old")
	copied := f.copyDirectory()
	copied.startGateways()
	f.putAndAdvance(f.collector, "other")

	require.ErrorIs(t, copied.collector.CollectGarbage(ctx, 0), catalog.ErrStaleDirectory)
	require.ErrorIs(t, copied.collector.SyncGeneration(ctx), catalog.ErrStaleDirectory)
	require.ErrorIs(t, f.putThroughCatalog(copied.collector, "key"), catalog.ErrStaleDirectory)
	require.Equal(t, "old", f.readObject("key"))
	f.collectAfterCrash()
	f.requireExactBlobs()
}

func TestGatewayMakesEarlierCopiesStaleWhileItRunsAndWhenItStops(t *testing.T) {
	f := newFixture(t)
	process := f.startProcess(buildGateway(t))
	f.first = process.client
	copied, zephyr := f.copyDirectory(), f.dialZephyr()
	f.putObject("key", "body")
	require.Eventually(t, func() bool {
		_, err := catalog.Open(t.Context(), zephyr, copied.directory)
		return errors.Is(err, catalog.ErrStaleDirectory)
	}, time.Minute, 50*time.Millisecond)

	copied = f.copyDirectory()
	f.putObject("key", "body")
	require.NoError(t, errors.Join(process.Process.Signal(syscall.SIGTERM), process.Wait()))
	copied.requireStaleDirectory()
}

// No gateway writes, so the copies stay equal.
func TestOnlyOneOfEqualCopiesGetsAGateway(t *testing.T) {
	f, binary := newFixture(t), buildGateway(t)
	spawnOnCopy := func(directory string) *gatewayProcess {
		return spawnProcess(t, binary, "--endpoint", f.endpoint, "--dir", directory)
	}
	readFirstLine := func(process *gatewayProcess) string { return process.readAfter("") }
	running := f.startProcess(binary)
	refused := spawnOnCopy(f.copyDirectory().directory)
	require.Contains(t, readFirstLine(refused), "outdated copy")
	require.Error(t, refused.Wait())
	for _, process := range []*gatewayProcess{f.startProcess(binary), running} {
		require.NoError(t, errors.Join(process.Process.Signal(syscall.SIGTERM), process.Wait()))
	}

	first, second := f.copyDirectory(), f.copyDirectory()
	var output string
	for _, process := range []*gatewayProcess{spawnOnCopy(first.directory), spawnOnCopy(second.directory)} {
		output += readFirstLine(process)
		defer func() { _, _ = process.Process.Kill(), process.Wait() }() // One has exited, and the other is killed.
	}
	require.Equal(t, 1, strings.Count(output, "ready: "), output)
	require.Contains(t, output, "outdated copy")
}

// pauseAtAdvance returns a catalog that runs pause before it first replaces the generation.
func (f *fixture) pauseAtAdvance(pause func()) *catalog.Catalog {
	pause = sync.OnceFunc(pause)
	return f.openCatalog(runBefore(func(request client.PutRequest) {
		if request.Key == "generation" {
			pause()
		}
	}))
}

// The marker that wins against the first attempt of an advance is older than the blob.
func TestCopyWithMarkerOfConcurrentAdvanceIsStale(t *testing.T) {
	f := newFixture(t)
	hasMarker, canCommit := make(chan struct{}), make(chan struct{})
	var earlier sync.WaitGroup
	objects := f.pauseAtAdvance(func() { close(hasMarker); <-canCommit })
	earlier.Go(func() { f.putAndAdvance(objects, "earlier") })
	<-hasMarker
	copied := f.copyDirectory()
	f.putAndAdvance(f.pauseAtAdvance(func() { close(canCommit); earlier.Wait() }), "later")
	copied.requireStaleDirectory()
}

func TestBlobThatIsStoredDuringAnAdvanceCausesAnother(t *testing.T) {
	f := newFixture(t)
	var objects *catalog.Catalog
	var copied *fixture
	objects = f.pauseAtAdvance(func() {
		copied = f.copyDirectory()
		assert.NoError(t, f.putThroughCatalog(objects, "later"))
	})
	f.putAndAdvance(objects, "earlier")
	require.NoError(t, objects.SyncGeneration(t.Context()))
	copied.requireStaleDirectory()
}

func TestConcurrentAdvancesKeepTheirDirectoryCurrent(t *testing.T) {
	const gatewayCount, putCount = 4, 20
	f := newFixture(t)
	var writers sync.WaitGroup
	for index := range gatewayCount {
		objects := f.openCatalog(interceptedMetadata{})
		writers.Go(func() {
			for range putCount {
				f.putAndAdvance(objects, fmt.Sprint(index))
			}
		})
	}
	writers.Wait()
	f.putAndAdvance(f.collector, "last")
	markers, err := filepath.Glob(filepath.Join(f.directory, "GENERATION.*"))
	require.NoError(t, err)
	require.Len(t, markers, 1)
}
