package gateway_test

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/client"
	"github.com/zephyrline/zephyr/examples/s3gateway/internal/blobstore"
	"github.com/zephyrline/zephyr/examples/s3gateway/internal/catalog"
)

// copyDirectory returns a fixture without gateways, of the same cluster and bucket.
func (f *fixture) copyDirectory() *fixture {
	copied := &fixture{t: f.t, endpoint: f.endpoint, directory: filepath.Join(f.t.TempDir(), "copy"), bucket: f.bucket}
	runCommand(f.t, "cp", "-al", f.directory, copied.directory)
	return copied
}

func (f *fixture) replaceDirectory(copied *fixture) {
	require.NoError(f.t, errors.Join(os.Rename(f.directory, filepath.Join(f.t.TempDir(), "replaced")), os.Rename(copied.directory, f.directory)))
}

func (f *fixture) requireStaleDirectory() {
	f.t.Helper()
	_, err := catalog.Open(f.t.Context(), f.dialZephyr(), f.directory)
	require.ErrorIs(f.t, err, catalog.ErrStaleDirectory)
}

func newTestContent() catalog.Content {
	return catalog.NewStreamContent(strings.NewReader("body"), func() catalog.Checksum { return catalog.Checksum{} })
}

func (f *fixture) putThroughCatalog(objects *catalog.Catalog, key string) error {
	_, _, err := objects.PutObject(f.t.Context(), *f.bucket, catalog.Write{Key: key, Content: newTestContent()})
	return err
}

func (f *fixture) listWriterKeys() (keys []string) {
	for item, err := range f.dialZephyr().ListAll(f.t.Context(), client.ListRequest{Bucket: settingsNamespace, Prefix: "writer/"}) {
		require.NoError(f.t, err)
		keys = append(keys, item.Object.Key)
	}
	return keys
}

func (f *fixture) requireMarkerCount(series string, expectedCount int) {
	f.t.Helper()
	markers, err := filepath.Glob(filepath.Join(f.directory, series+".*"))
	require.NoError(f.t, err)
	require.Len(f.t, markers, expectedCount)
}

// forgeIdentity gives the generation the identity that a process on f.directory computes, which saves that process
// the wait for an answer to its fence. No guarantee may depend on that wait.
func (f *fixture) forgeIdentity(zephyr *client.Client) {
	var status syscall.Stat_t
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	require.NoError(f.t, errors.Join(err, syscall.Stat(f.directory, &status)))
	identity := fmt.Sprint(strings.TrimSpace(string(bootID)), " ", status.Dev, " ", status.Ino)
	_, err = zephyr.Update(f.t.Context(), client.UpdateRequest{Bucket: settingsNamespace, Key: "generation", SetMetadata: map[string]string{"identity": identity}})
	require.NoError(f.t, err)
}

func TestStaleCopyOfDirectoryIsRefusedUntilItIsAdopted(t *testing.T) {
	ctx := t.Context()
	f := &fixture{t: t, endpoint: startPrivateCluster(t), directory: t.TempDir(), bucket: new("clips")}
	f.startGateways()
	require.NoError(t, f.collector.CreateBucket(ctx, *f.bucket, catalog.Settings{}))
	empty := f.copyDirectory()
	f.putObject("before", "body")
	copied := f.copyDirectory()
	f.putObject("after", "body")
	empty.requireStaleDirectory()
	copied.requireStaleDirectory()

	_, err := catalog.AdoptDirectory(ctx, f.dialZephyr(), copied.directory, catalog.Adoption{})
	require.ErrorIs(t, err, catalog.ErrMissingBlobs)
	copied.requireStaleDirectory()
	_, err = catalog.AdoptDirectory(ctx, f.dialZephyr(), copied.directory, catalog.Adoption{DeletesMissing: true})
	require.NoError(t, err)
	f.requireStaleDirectory()
	require.Equal(t, "InternalError", getErrorCode(f.first.PutObject(ctx, f.newPutInput("fenced", "body"))))
	copied.startGateways()
	require.Equal(t, []string{"before"}, copied.listV2("", "", 1000))
}

// Each copy is checked when the write of the record begins, so nothing that follows it can be needed.
func TestCopyIsStaleBeforeARecordNamesABlobThatItLacks(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	var copied *fixture
	var checkCount int
	gateway := f.startGateway(interceptedMetadata{beforeCall: func(request any) error {
		if write, _ := request.(client.WriteAttachmentsRequest); isRecordPut(request) || len(write.Attachments) > 1 && hasIntentAction(request, client.AttachmentDelete) {
			_, err := catalog.Open(ctx, f.dialZephyr(), copied.directory)
			assert.ErrorIs(t, err, catalog.ErrStaleDirectory)
			checkCount++
		}
		return nil
	}})
	copyOperation := uploadOperation{name: "copy", call: func(ctx context.Context, gateway *s3.Client, input s3.CompleteMultipartUploadInput) string {
		return getErrorCode(gateway.CopyObject(ctx, &s3.CopyObjectInput{Bucket: input.Bucket, Key: new("copy"), CopySource: new(*input.Bucket + "/key")}))
	}}
	// The first write claims the directory.
	for index, operation := range []uploadOperation{putOperation, putOperation, copyOperation, replacePartOperation, completeOperation} {
		input := f.uploadParts("key", "uploaded")
		copied = f.copyDirectory()
		require.Empty(t, operation.call(ctx, gateway, *input), operation.name)
		require.Equal(t, index+1, checkCount, operation.name)
	}
}

func TestCopyThatLacksTheLastObjectOfAKilledGatewayIsRefused(t *testing.T) {
	f, binary := newFixture(t), buildGateway(t)
	process := f.startProcess(binary)
	f.first = process.client
	f.putObject("before", "body")
	copied := f.copyDirectory()
	f.putObject("last", "body")
	require.NoError(t, process.Process.Kill())
	require.ErrorContains(t, process.Wait(), "killed")
	refused := spawnProcess(t, binary, "--endpoint", f.endpoint, "--dir", copied.directory)
	require.Contains(t, refused.readAfter(""), "outdated copy")
	require.Error(t, refused.Wait())

	// The next start deletes the record of the killed process.
	process = f.startProcess(binary)
	require.NoError(t, errors.Join(process.Process.Signal(syscall.SIGTERM), process.Wait()))
	require.Len(t, f.listWriterKeys(), 1)
	f.requireMarkerCount("WRITER", 0)
	copied.requireStaleDirectory()
}

func TestRunningGatewayChangesNothingOnceItsDirectoryIsStale(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	f.putObject("key", "replaced")
	f.putObject("key", "old")
	input := f.uploadParts("multipart", "uploaded")
	copied := f.copyDirectory()
	copied.startGateways()
	f.putObject("other", "body")

	require.Equal(t, "InternalError", getErrorCode(copied.first.PutObject(ctx, f.newPutInput("key", "new"))))
	require.Equal(t, "InternalError", replacePartOperation.call(ctx, copied.first, *input))
	require.Equal(t, "InternalError", completeOperation.call(ctx, copied.first, *input))
	require.Equal(t, "old", f.readObject("key"))
	require.ErrorIs(t, copied.collector.CollectGarbage(ctx, 0), catalog.ErrStaleDirectory)
	f.collectAfterCrash()
	f.requireExactBlobs()
}

func TestClaimThatLacksSpaceStillNoticesAGatewayOnTheOriginal(t *testing.T) {
	f := newFixture(t)
	f.putObject("key", "body")
	claimant := f.copyDirectory().openCatalog(interceptedMetadata{beforeCall: func(request any) error {
		if put, isPut := request.(client.PutRequest); isPut && put.Key == "generation" {
			require.NoError(t, f.gatewayCatalogs[0].AnswerFence(t.Context()))
			return syscall.ENOSPC
		}
		return nil
	}})
	require.ErrorIs(t, claimant.ClaimDirectory(t.Context()), catalog.ErrStaleDirectory)
}

// The gateway on the original answers no fence, like one that is paused. Each of the two PUTs is interrupted
// before each of its metadata calls by the other, and then continues or crashes.
func TestOneOfEqualCopiesStaysCurrentAndHasEveryObject(t *testing.T) {
	f := newFixture(t)
	f.putObject("earlier", "body")
	fixtures, zephyr := [2]*fixture{f, f.copyDirectory()}, f.dialZephyr()
	for outerIndex := range fixtures {
		for _, isCrash := range []bool{false, true} {
			for callIndex, isReached := int64(0), true; isReached; callIndex++ {
				t.Logf("directory %d is interrupted at call %d, isCrash %v", outerIndex, callIndex, isCrash)
				var currentIndex int
				currentIndex, isReached = raceEqualCopies(fixtures, zephyr, outerIndex, callIndex, isCrash)
				fixtures = [2]*fixture{fixtures[currentIndex], fixtures[1-currentIndex]}
			}
		}
	}
}

// raceEqualCopies makes the second directory a copy of the first, and returns the index of the one that stays current.
func raceEqualCopies(fixtures [2]*fixture, zephyr *client.Client, outerIndex int, callIndex int64, isCrash bool) (currentIndex int, isReached bool) {
	original, t := fixtures[0], fixtures[0].t
	var metadata [2]interruptibleMetadata
	openCatalog := func(index int) (*catalog.Catalog, error) {
		hooks := metadata[index].getHooks()
		hooks.Client = zephyr
		return catalog.Open(t.Context(), hooks, fixtures[index].directory)
	}
	var catalogs [2]*catalog.Catalog
	var failures [2]error
	original.forgeIdentity(zephyr)
	catalogs[0], failures[0] = openCatalog(0)
	require.NoError(t, errors.Join(failures[0], original.putThroughCatalog(catalogs[0], "earlier")))
	runCommand(t, "sh", "-c", `rm -f "$1"/*.* && cp -alf "$0"/. "$1"`, original.directory, fixtures[1].directory)
	catalogs[1], failures[1] = openCatalog(1)
	require.NoError(t, failures[1])
	fixtures[1].forgeIdentity(zephyr)

	putObject := func(index int) { failures[index] = original.putThroughCatalog(catalogs[index], fmt.Sprint(index)) }
	reached := metadata[outerIndex].interruptAt(callIndex, isCrash, func() { putObject(1 - outerIndex) })
	if putObject(outerIndex); !reached.Load() {
		putObject(1 - outerIndex)
	}
	metadata[outerIndex].beforeCall.Store(nil)
	require.False(t, failures[0] == nil && failures[1] == nil, "gateways on both copies have acknowledged a PUT")

	var currentIndexes []int
	for index := range fixtures {
		objects, err := openCatalog(index)
		if errors.Is(err, catalog.ErrStaleDirectory) {
			require.Error(t, failures[index])
			continue
		}
		require.NoError(t, err)
		currentIndexes = append(currentIndexes, index)
		bucket, err := objects.GetBucket(t.Context(), *original.bucket)
		require.NoError(t, err)
		for _, key := range []string{"earlier", "0", "1"} {
			if _, blob, err := bucket.OpenObject(t.Context(), key, ""); !errors.Is(err, client.ErrNotFound) {
				require.NoError(t, err)
				require.NoError(t, blob.Close())
			}
		}
	}
	require.Len(t, currentIndexes, 1)
	return currentIndexes[0], reached.Load()
}

// The directory of a running gateway is replaced with a copy that lacks only the object of another gateway.
func TestGatewayNoticesThatItsDirectoryHasBeenReplaced(t *testing.T) {
	f := newFixture(t)
	f.putObject("first", "body")
	require.NoError(t, f.putThroughCatalog(f.collector, "second"))
	f.putObject("first", "body")
	copied := f.copyDirectory()
	require.NoError(t, f.putThroughCatalog(f.collector, "last"))
	f.replaceDirectory(copied)
	require.Equal(t, "InternalError", getErrorCode(f.first.PutObject(t.Context(), f.newPutInput("first", "body"))))
	require.ErrorIs(t, f.putThroughCatalog(f.collector, "last"), catalog.ErrStaleDirectory)
}

// The copy is current, so the gateway may go on with it.
func TestWriteFailsIfItsBlobIsNotInTheCopyThatHasReplacedTheDirectory(t *testing.T) {
	f := newFixture(t)
	f.putObject("key", "old")
	require.NoError(t, f.collector.ClaimDirectory(t.Context()))
	content := func(blobs *blobstore.Store, id blobstore.ID) (catalog.Summary, error) {
		copied := f.copyDirectory()
		copied.forgeIdentity(f.dialZephyr())
		size, _, err := blobs.Write(id, strings.NewReader("new"))
		f.replaceDirectory(copied)
		return catalog.Summary{Size: size}, err
	}
	_, _, err := f.collector.PutObject(t.Context(), *f.bucket, catalog.Write{Key: "key", Content: content})
	require.ErrorIs(t, err, fs.ErrNotExist)
	require.Equal(t, "old", f.readObject("key"))
	require.NoError(t, f.putThroughCatalog(f.collector, "key"))
	require.Equal(t, "body", f.readObject("key"))
}

// claimWithoutTimeout is ClaimDirectory, but its first poll for an answer to its fence blocks until there is one.
// The result therefore does not depend on how soon the running gateway gets a CPU.
func (f *fixture) claimWithoutTimeout() error {
	zephyr, getGeneration := f.dialZephyr(), client.GetRequest{Bucket: settingsNamespace, Key: "generation"}
	initial, err := zephyr.Get(f.t.Context(), getGeneration)
	require.NoError(f.t, err)
	var hasFenced bool
	return f.openCatalog(interceptedMetadata{beforeCall: func(request any) error {
		_, isFence := request.(client.UpdateRequest)
		hasFenced = hasFenced || isFence
		if get, _ := request.(client.GetRequest); hasFenced && get.Key == getGeneration.Key {
			require.Eventually(f.t, func() bool {
				current, err := zephyr.Get(f.t.Context(), getGeneration)
				return err == nil && current.Version != initial.Version
			}, time.Minute, 10*time.Millisecond, "the running gateway answers the fence")
		}
		return nil
	}}).ClaimDirectory(f.t.Context())
}

// No gateway writes, so the copies stay equal.
func TestOnlyOneOfEqualCopiesGetsAGateway(t *testing.T) {
	f, binary := newFixture(t), buildGateway(t)
	running := f.startProcess(binary)
	require.ErrorIs(t, f.copyDirectory().claimWithoutTimeout(), catalog.ErrStaleDirectory)
	for _, process := range []*gatewayProcess{f.startProcess(binary), running} {
		require.NoError(t, errors.Join(process.Process.Signal(syscall.SIGTERM), process.Wait()))
	}

	var processes []*gatewayProcess
	for _, copied := range []*fixture{f.copyDirectory(), f.copyDirectory()} {
		processes = append(processes, spawnProcess(t, binary, "--endpoint", f.endpoint, "--dir", copied.directory))
	}
	var readyCount int
	for _, process := range processes {
		line := process.readAfter("")
		if strings.Contains(line, "may be a copy; checking") {
			line = process.readAfter("")
		}
		if strings.Contains(line, "ready: ") {
			readyCount++
			defer func() { _, _ = process.Process.Kill(), process.Wait() }()
		} else {
			require.Contains(t, line, "outdated copy")
			require.Error(t, process.Wait())
		}
	}
	require.Equal(t, 1, readyCount)
}

// A store at its disk reserve refuses puts, and only the collector's acknowledgements free its space.
func TestCollectorNeedsNoPut(t *testing.T) {
	f := newFixture(t)
	f.putObject("key", "replaced")
	f.putObject("key", "current")
	require.NoError(t, f.openCatalog(interceptedMetadata{beforeCall: refusePuts}).CollectGarbage(t.Context(), 0))
	f.requireExactBlobs()
}

// openClaimedCatalog returns a catalog that has claimed the directory, and then runs pause before the first
// request that isMatch accepts.
func (f *fixture) openClaimedCatalog(isMatch func(request any) bool, pause func()) *catalog.Catalog {
	var isClaimed bool
	pause = sync.OnceFunc(pause)
	objects := f.openCatalog(interceptedMetadata{beforeCall: func(request any) error {
		if isClaimed && isMatch(request) {
			pause()
		}
		return nil
	}})
	require.NoError(f.t, objects.ClaimDirectory(f.t.Context()))
	isClaimed = true
	return objects
}

// Both processes are fenced, so each PUT advances the generation. The marker that wins against the first attempt
// of the later PUT is older than its blob.
func TestCopyWithMarkerOfConcurrentPutIsStale(t *testing.T) {
	f := newFixture(t)
	isAdvance := func(request any) bool { put, _ := request.(client.PutRequest); return put.Key == "generation" }
	hasMarker, canCommit := make(chan struct{}), make(chan struct{})
	var earlierPut sync.WaitGroup
	earlier := f.openClaimedCatalog(isAdvance, func() { close(hasMarker); <-canCommit })
	later := f.openClaimedCatalog(isAdvance, func() { close(canCommit); earlierPut.Wait() })
	require.NoError(t, f.collector.ClaimDirectory(t.Context()))
	earlierPut.Go(func() { assert.NoError(t, f.putThroughCatalog(earlier, "earlier")) })
	<-hasMarker
	copied := f.copyDirectory()
	require.NoError(t, f.putThroughCatalog(later, "later"))
	copied.requireStaleDirectory()
}

func TestPutDoesNotShareCommitThatPrecedesItsBlob(t *testing.T) {
	f := newFixture(t)
	hasMarker, canCommit, results := make(chan struct{}), make(chan struct{}), make(chan error, 2)
	objects := f.openClaimedCatalog(isDirectoryCheck, func() { close(hasMarker); <-canCommit })
	go func() { results <- f.putThroughCatalog(objects, "earlier") }()
	<-hasMarker
	copied := f.copyDirectory()
	go func() { results <- f.putThroughCatalog(objects, "later") }()
	require.Eventually(t, func() bool { return len(f.listFiles()) == 2 }, time.Minute, time.Millisecond)
	time.Sleep(100 * time.Millisecond) // The later PUT fsyncs its blob, and could then join the running commit.
	close(canCommit)
	require.NoError(t, errors.Join(<-results, <-results))
	copied.requireStaleDirectory()
}

// The reply to the first replacement of the writer record is lost.
func TestCommitWithUnknownOutcomeKeepsTheDirectoryCurrent(t *testing.T) {
	f := newFixture(t)
	var hasFailed bool
	objects := f.openCatalog(interceptedMetadata{afterCall: func(request any, err error) error {
		if put, _ := request.(client.PutRequest); put.IfRevision != nil && isDirectoryCheck(request) && !hasFailed {
			hasFailed = true
			return client.ErrUnavailable
		}
		return err
	}})
	require.NoError(t, objects.ClaimDirectory(t.Context()))
	require.ErrorIs(t, f.putThroughCatalog(objects, "key"), client.ErrUnavailable)
	for range 2 {
		copied := f.copyDirectory()
		require.NoError(t, f.putThroughCatalog(objects, "key"))
		copied.requireStaleDirectory()
	}
	f.requireMarkerCount("WRITER", 1)
	f.collectAfterCrash()
	f.requireExactBlobs()
}

// The processes also claim the directory concurrently, and fence each other.
func TestConcurrentPutsKeepTheirDirectoryCurrent(t *testing.T) {
	const writerCount, putCount = 16, 10
	f := newFixture(t)
	var catalogs [4]*catalog.Catalog
	for index := range catalogs {
		catalogs[index] = f.openCatalog(interceptedMetadata{})
	}
	var writers sync.WaitGroup
	for index := range writerCount {
		writers.Go(func() {
			for range putCount {
				assert.NoError(t, f.putThroughCatalog(catalogs[index%len(catalogs)], fmt.Sprint(index)))
			}
		})
	}
	writers.Wait()
	for range 2 {
		f.putObject("last", "body")
	}
	require.Len(t, f.listWriterKeys(), 1)
	f.requireMarkerCount("GENERATION", 1)
	f.requireMarkerCount("WRITER", 1)
}
