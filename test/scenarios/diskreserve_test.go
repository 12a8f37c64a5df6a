package scenarios

import (
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/store"
	"github.com/zephyrline/zephyr/test/simulation"
)

// reserveBytes is the disk reserve of a store with diskBytes.
const diskBytes, reserveBytes = 800 << 20, 100 << 20

func (s *scenario) setFreeSpace(store *node, availableBytes uint64) {
	store.DiskUsage = &vfs.DiskUsage{TotalBytes: diskBytes, AvailBytes: availableBytes}
	s.RunFor(settleDelay)
}

func (s *scenario) requireDiskFullError(request *wire.Message) {
	s.t.Helper()
	call := s.startCall(s.writerCache, request, callTimeout)
	s.requireError(call, wire.Code_CODE_RESOURCE_EXHAUSTED)
	require.Contains(s.t, call.reply.GetError().Message, "is full")
}

func TestWritesLeaveTheDiskReserveOfAFollower(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	s.fillLargeBucket(3)
	_, follower, other := s.getReplicas(leftKey)

	s.setFreeSpace(follower, reserveBytes*3/4)
	s.requireDiskFullError(newLargePut(0))
	s.requireSuccess(s.startCall(s.writerCache, newLargeDelete(0, true), callTimeout))

	s.setFreeSpace(follower, reserveBytes/4)
	s.requireDiskFullError(newLargeDelete(1, true))
	s.requireSuccess(s.startCall(s.writerCache, newLargeDelete(1, false), callTimeout))

	// A disk that something else has filled stops the range only if the majority needs it.
	s.setFreeSpace(follower, 0)
	s.requireSuccess(s.startCall(s.writerCache, newLargePut(0), callTimeout))
	other.Kill()
	s.RunFor(settleDelay)
	s.requireDiskFullError(newLargePut(0))
	s.requireDiskFullError(newLargeDelete(2, false))

	s.setFreeSpace(follower, 2*reserveBytes)
	s.requireSuccess(s.startCall(s.writerCache, newLargePut(0), callTimeout))
}

func TestDeletesThatCopyTheirObjectsLeaveHalfOfTheDiskReserve(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	s.fillLargeBucket(1)
	s.setFreeSpace(s.getLeader(leftKey), reserveBytes*2/5)
	s.requireDiskFullError(newLargeDelete(0, true))
	s.requireSuccess(s.startCall(s.writerCache, newLargeDelete(0, false), callTimeout))
}

type unflushedEngine struct{ storage.Engine }

func (e unflushedEngine) GetStatus() storage.Status {
	status := e.Engine.GetStatus()
	status.UnflushedBytes += reserveBytes
	return status
}

func TestUnflushedDataCountsAsUsedDiskSpace(t *testing.T) {
	s := newScenario(t, simulation.Options{Store: store.Config{OpenEngine: func(options storage.Options) (storage.Engine, error) {
		engine, err := simulation.OpenEngine(options)
		return unflushedEngine{engine}, err
	}}})
	s.setFreeSpace(s.getLeader(leftKey), reserveBytes*3/2)
	s.requireDiskFullError(newLargePut(0))
}

func TestLogIsSmallOnASmallDisk(t *testing.T) {
	const smallDiskBytes, putCount = 8 << 20, 400
	s := newScenario(t, simulation.Options{})
	leader := s.getLeader(leftKey)
	leader.DiskUsage = &vfs.DiskUsage{TotalBytes: smallDiskBytes, AvailBytes: smallDiskBytes}
	s.RunFor(settleDelay)
	for range putCount {
		s.requireSuccess(s.startCall(s.writerCache, newLargePut(0), callTimeout))
	}
	image, logBytes := leader.SaveDisk(), 0
	for _, path := range leader.ListFiles() {
		if info, err := image.Stat(path); err == nil && strings.Contains(path, "/log/") {
			logBytes += int(info.Size())
		}
	}
	require.Positive(t, logBytes)
	require.Less(t, logBytes, smallDiskBytes/4)
}

// startFullStoreThatNeedsSnapshot also returns a function that reports whether that store has caught up.
func startFullStoreThatNeedsSnapshot(t *testing.T, availableBytes uint64) (*scenario, *node, func() bool) {
	s := newScenario(t, simulation.Options{Store: store.Config{MaxLogMemoryBytes: 1}})
	leader, full, _ := s.getReplicas(leftKey)
	full.Kill()
	s.fillLargeBucket(10)
	s.setFreeSpace(full, availableBytes)
	offers := s.observeSnapshotOffers(full)
	full.Start()
	s.waitUntil("the leader offers a snapshot", offers.hasMatched)
	return s, full, func() bool { return s.getAppliedPosition(full, leftKey) == s.getAppliedPosition(leader, leftKey) }
}

func TestFullStoreCatchesUpBySnapshot(t *testing.T) {
	s, _, hasCaughtUp := startFullStoreThatNeedsSnapshot(t, reserveBytes*3/4)
	s.pollUntil("the full store has caught up", hasCaughtUp)
}

// The store does not delete the outdated replica to make space for its snapshot.
func TestKnownBugSnapshotNeedsSpaceBesideOutdatedReplica(t *testing.T) {
	s, full, hasCaughtUp := startFullStoreThatNeedsSnapshot(t, reserveBytes/20)
	s.RunFor(4 * settleDelay)
	require.False(t, hasCaughtUp())
	s.setFreeSpace(full, diskBytes)
}

func TestQuarantinedDataYieldsItsSpaceToTheRebuild(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	s.putValue(leftKey)
	_, damaged, other := s.getReplicas(leftKey)
	hasQuarantinedData := func() bool {
		names, err := damaged.SaveDisk().List(dataDirectory)
		require.NoError(t, err)
		return slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, ".quarantined") })
	}
	damaged.Kill()
	for _, path := range damaged.ListFiles() {
		if strings.Contains(path, "/TREE-") {
			damaged.DamageFile(path, simulation.LoseFile)
		}
	}
	s.setFreeSpace(damaged, reserveBytes*3/4)
	other.Process.Pause()
	s.RunFor(settleDelay)
	damaged.Start()
	s.RunFor(4 * settleDelay)
	require.True(t, hasQuarantinedData(), "no range has a majority")

	other.Process.Resume()
	s.pollUntil("the quarantined data is deleted", func() bool { return !hasQuarantinedData() })
	s.setFreeSpace(damaged, diskBytes)
}
