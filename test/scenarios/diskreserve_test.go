package scenarios

import (
	"slices"
	"strings"
	"testing"
	"time"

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

func TestDeletesWaitForCompactionsBeforeTheyUseUpTheDiskReserve(t *testing.T) {
	const freeBytes, keyBytes = reserveBytes / 24, 1000
	s := newScenario(t, simulation.Options{})
	leader := s.getLeader(leftKey)
	s.setFreeSpace(leader, freeBytes)
	newDelete := func(index int) *wire.Message {
		request := newLargeDelete(index, false)
		request.GetDelete().Key += strings.Repeat("k", keyBytes-len(request.GetDelete().Key))
		return request
	}
	deletedBytes := 0
	for isRefused := false; !isRefused; {
		require.Less(t, deletedBytes, freeBytes/2, "no delete was refused")
		for _, call := range s.startCalls(s.writerCache, 100, func(index int) *wire.Message { return newDelete(deletedBytes/keyBytes + index) }) {
			s.waitUntil("the delete has a reply", func() bool { return call.reply != nil })
			if isRefused = isRefused || strings.Contains(call.reply.GetError().GetMessage(), "is full"); !isRefused {
				deletedBytes += keyBytes
			}
		}
		s.RunFor(50 * time.Millisecond)
	}
	s.RunFor(2 * settleDelay)
	s.requireSuccess(s.startCall(s.writerCache, newDelete(0), callTimeout))
}

// Each delete has a frame of its own, which fills a block.
func TestSingleDeletesLeaveTheLogWithinTheFreeSpace(t *testing.T) {
	const freeBytes = reserveBytes / 24
	s := newScenario(t, simulation.Options{})
	leader := s.getLeader(leftKey)
	s.setFreeSpace(leader, freeBytes)
	for index := range 600 {
		s.requireSuccess(s.startCall(s.writerCache, newLargeDelete(index, false), callTimeout))
		s.RunFor(5 * time.Millisecond)
	}
	image, logBytes := leader.SaveDisk(), int64(0)
	for _, filePath := range s.listFiles(image, s.getDirectory(image, "log"), "") {
		info, err := image.Stat(filePath)
		require.NoError(t, err)
		logBytes += info.Size()
	}
	require.Less(t, logBytes, int64(freeBytes/2))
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

func getStateBytes(t *testing.T, store *node) (byteCount uint64) {
	image := store.SaveDisk()
	for _, path := range store.ListFiles() {
		if info, err := image.Stat(path); err == nil && !strings.Contains(path, "/log/") {
			byteCount += uint64(info.Size())
		}
	}
	return byteCount
}

// startFullStoreWithOutdatedObjects returns a store that has missed the deletes of its objects. Its
// disk has space for their snapshot only without them.
func startFullStoreWithOutdatedObjects(t *testing.T) (s *scenario, full *node, capacityBytes uint64) {
	const objectCount, objectBytes = 200, 8000
	s = newScenario(t, simulation.Options{Store: store.Config{MaxLogMemoryBytes: 1, DisableLoadSplits: true}})
	s.putValue(leftKey)
	s.fillLargeBucket(objectCount)
	s.waitForCheckpoints()
	_, full, _ = s.getReplicas(leftKey)
	full.Kill()
	for index := range objectCount {
		s.requireSuccess(s.startCall(s.writerCache, newLargeDelete(index, false), callTimeout))
	}
	freeBytes := uint64(reserveBytes/16 - objectCount*objectBytes/2)
	s.setFreeSpace(full, freeBytes)
	capacityBytes = getStateBytes(t, full) + freeBytes
	full.Start()
	return s, full, capacityBytes
}

func TestOutdatedReplicaYieldsItsSpaceToItsSnapshot(t *testing.T) {
	s, full, capacityBytes := startFullStoreWithOutdatedObjects(t)
	s.pollUntil("the full store has caught up", func() bool {
		full.DiskUsage.AvailBytes = capacityBytes - getStateBytes(t, full)
		return s.getAppliedPosition(full, leftKey) == s.getAppliedPosition(s.getLeader(leftKey), leftKey)
	})
	s.setFreeSpace(full, diskBytes)
}

func TestOutdatedKeysStayUntilAMajorityHasAppliedTheirSnapshot(t *testing.T) {
	s := newScenario(t, simulation.Options{Store: store.Config{MaxLogMemoryBytes: 1}})
	s.writeUnflushedConditions(leftKey)
	s.RunFor(settleDelay)
	_, full, damaged := s.getReplicas(leftKey)
	damaged.CutPower()
	s.damageKey(damaged, encodeKey(leftKey), simulation.FlipBit(0.001))
	chunks := s.holdSnapshotChunks(damaged)
	damaged.Start()
	s.RunFor(settleDelay)
	full.Kill()
	s.fillLargeBucket(10) // The damaged replica acknowledges these, and cannot apply them.
	s.setFreeSpace(full, reserveBytes/20)
	offers := s.observeSnapshotOffers(full)
	full.Start()
	s.waitUntil("a snapshot is offered", offers.hasMatched)
	s.RunFor(settleDelay)
	rangeID := s.getRangeID(leftKey)
	require.False(t, s.inspectReplica(full, rangeID).LacksKeys)

	chunks.release()
	s.pollUntil("the keys are discarded", func() bool { return s.inspectReplica(full, rangeID).GetLacksKeys() })
	s.setFreeSpace(full, diskBytes)
}

func TestReplicaThatCannotApplyYieldsItsSpaceToItsSnapshot(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	s.writeUnflushedConditions(leftKey)
	s.RunFor(settleDelay)
	_, full, _ := s.getReplicas(leftKey)
	full.CutPower()
	s.damageKey(full, encodeKey(leftKey), simulation.FlipBit(0.001))
	s.setFreeSpace(full, reserveBytes/20)
	full.Start()
	s.pollUntil("the keys are discarded", func() bool { return s.inspectReplica(full, s.getRangeID(leftKey)).GetLacksKeys() })
	s.setFreeSpace(full, diskBytes)
}

func TestReplicaWithoutKeysVotesAndServesNoData(t *testing.T) {
	s, full, capacityBytes := startFullStoreWithOutdatedObjects(t)
	s.pollUntil("the full store has freed space", func() bool { return capacityBytes-getStateBytes(t, full) > reserveBytes/16 })
	full.Kill()
	require.Empty(t, s.salvageStores(full).Manifest.Parts, "the disk has no copy of the range")
	full.Start()
	s.RunFor(settleDelay)

	d := s.getRoute(leftKey).Range
	request := &wire.ReadRequest{RangeId: d.RangeId, WitnessEpoch: d.WitnessEpoch, Keys: [][]byte{encodeKey(leftKey)}, Accounts: []uint32{1}}
	s.requireError(s.startCall(full, &wire.Message{Body: &wire.Message_ReadRequest{ReadRequest: request}}, callTimeout), wire.Code_CODE_RANGE_MISMATCH)

	leader := s.getLeader(leftKey)
	leader.Kill()
	s.setFreeSpace(full, diskBytes)
	s.waitForNewLeader(leftKey, leader)
	s.putValue(rightKey)
	s.getValue(leftKey)
	leader.Start()
}

// newScenarioWithLostManifest returns a stopped store that will quarantine its data, and another follower.
func newScenarioWithLostManifest(t *testing.T) (s *scenario, damaged, other *simulation.Node, hasQuarantinedData func() bool) {
	s = newScenario(t, simulation.Options{})
	s.putValue(leftKey)
	_, damaged, other = s.getReplicas(leftKey)
	hasQuarantinedData = func() bool {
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
	return s, damaged, other, hasQuarantinedData
}

func TestQuarantinedDataStaysWhileTheRebuildHasSpace(t *testing.T) {
	s, damaged, _, hasQuarantinedData := newScenarioWithLostManifest(t)
	s.setFreeSpace(damaged, reserveBytes*3/2)
	damaged.Start()
	s.RunFor(time.Minute)
	require.True(t, hasQuarantinedData())

	s.controller.stop()
	s.pollUntil("the rebuild has ended", func() bool { return !hasQuarantinedData() })
}

func TestQuarantinedDataYieldsItsSpaceToTheRebuild(t *testing.T) {
	t.Run("below the reserve", func(t *testing.T) { testQuarantineRemoval(t, reserveBytes*3/4) })
	t.Run("just above the reserve", func(t *testing.T) { testQuarantineRemoval(t, reserveBytes*9/8) })
}

func testQuarantineRemoval(t *testing.T, freeBytes uint64) {
	s, damaged, other, hasQuarantinedData := newScenarioWithLostManifest(t)
	s.setFreeSpace(damaged, freeBytes)
	other.Process.Pause()
	s.RunFor(settleDelay)
	damaged.Start()
	s.RunFor(4 * settleDelay)
	require.True(t, hasQuarantinedData(), "no range has a majority")

	other.Process.Resume()
	s.pollUntil("the quarantined data is deleted", func() bool { return !hasQuarantinedData() })
	s.setFreeSpace(damaged, diskBytes)
}
