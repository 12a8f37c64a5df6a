package scenarios

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/store"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/test/simulation"
)

// frequentCheckpoints starts a checkpoint at the first tick after each write.
// checkpointDelay is the age of a write at which a checkpoint flushes it at the latest.
const checkpointDelay = 2*time.Minute + settleDelay

var frequentCheckpoints = simulation.Options{Store: store.Config{CheckpointBytes: 1}}

// isBetweenHeaderAndFlush reports whether the newest log segment alone would leave a gap after the
// flushed state.
func (s *scenario) isBetweenHeaderAndFlush(store *node, key string) bool {
	image := store.SaveDisk()
	segments := slices.DeleteFunc(s.listFiles(image, s.getDirectory(image, "log"), ""), func(path string) bool { return strings.HasSuffix(path, ".free") })
	if len(segments) < 2 {
		return false
	}
	s.readLog(image) // releases a segment whose header is not durable
	if _, err := image.Stat(segments[len(segments)-1]); err != nil {
		return false
	}
	for _, segment := range segments[:len(segments)-1] {
		require.NoError(s.t, image.Remove(segment))
	}
	return uint64(s.readLog(image)[s.getGroupID(store, key)].Base) > s.readState(image, s.getRangeID(key)).GetAppliedPosition()
}

func TestPowerLossAtEverySyncOfApplyAndCheckpoint(t *testing.T) {
	const maxSyncCount = 40 // more than one write and its checkpoint take
	s := newScenario(t, frequentCheckpoints)
	_, follower, _ := s.getReplicas(leftKey)
	id, interruptedCount := follower.GetID(), 0
	for syncCount := 1; syncCount <= maxSyncCount; syncCount++ {
		follower.CutPowerAtSync(syncCount)
		for index := 0; follower.IsRunning(); index++ {
			s.putValue(fmt.Sprintf("key-%d-%d", syncCount, index))
			s.RunFor(100 * time.Millisecond)
		}
		if s.isBetweenHeaderAndFlush(follower, leftKey) {
			interruptedCount++
		}
		follower.Start()
		require.NoError(t, s.WaitUntilConsistent())
		s.RunFor(500 * time.Millisecond)
	}
	require.Positive(t, interruptedCount, "no power loss fell between a checkpoint's header and its flush")
	require.Equal(t, id, follower.GetID(), "the store found its data damaged")
}

func TestPowerLossOfAllReplicasAfterTruncation(t *testing.T) {
	s := newScenario(t, frequentCheckpoints)
	leader := s.getLeader(leftKey)
	truncated := s.putValue(leftKey)
	truncatedPosition := s.getAppliedPosition(leader, leftKey)
	s.RunFor(settleDelay) // The followers must apply it before their last checkpoint.
	s.putValue(splitKey)
	s.RunFor(settleDelay)
	var unflushed simulation.Value
	var unflushedPosition uint64
	s.pollUntil("a write is acknowledged before any store has flushed it", func() bool {
		unflushed = s.putValue(rightKey)
		unflushedPosition = s.getAppliedPosition(leader, leftKey)
		return len(s.selectStores(func(store *node) bool {
			return s.readState(store.SaveDisk(), s.getRangeID(leftKey)).AppliedPosition >= unflushedPosition
		})) == 0
	})

	// One write is now only in the flushed state, and the other only in the log.
	for _, store := range s.GetNodes(1, simulation.RoleStore) {
		store.CutPower()
		require.GreaterOrEqual(t, uint64(s.readGroup(store, leftKey).Base), truncatedPosition)
		require.Less(t, s.readState(store.SaveDisk(), s.getRangeID(leftKey)).AppliedPosition, unflushedPosition)
	}
	s.StartAll()
	require.Equal(t, truncated, s.getValue(leftKey))
	require.Equal(t, unflushed, s.getValue(rightKey))
}

// requireRebuilt waits until store has a new ID and a new replica that serves expected.
func (s *scenario) requireRebuilt(store *node, old *wire.Descriptor, expected simulation.Value) {
	s.t.Helper()
	s.controller.stop()
	s.waitUntil("the store has a new ID", func() bool { return store.GetID() != 0 && routing.FindReplicaOnStore(old, store.GetID()) == nil })
	require.NoError(s.t, s.WaitUntilConsistent())
	d := s.getRoute(leftKey).Range
	require.GreaterOrEqual(s.t, routing.FindReplicaOnStore(d, store.GetID()).GetId(), old.NextReplicaId)
	s.requireValue(s.startRead(store, d, leftKey, 0), expected)
}

// observeOldIdentity records the Raft messages that a stopped store later sends under its last ID.
func (s *scenario) observeOldIdentity(store *node) *interceptor {
	require.False(s.t, store.IsRunning())
	s.RunFor(time.Millisecond) // what it sent before it stopped is still in transit
	id := store.GetID()
	return s.observeRaftMessages(func(m raftMessage) bool { return m.packet.Message.GetStoreBatch().From.Id == id })
}

func TestStateOlderThanLogIsRebuilt(t *testing.T) {
	s := newScenario(t, frequentCheckpoints)
	_, follower, _ := s.getReplicas(leftKey)
	d := s.getRoute(leftKey).Range
	s.putValue(leftKey)
	s.RunFor(settleDelay)
	older := follower.SaveDisk()
	latest := s.putValue(leftKey)
	s.putValue(rightKey)
	s.RunFor(settleDelay)

	// The log is current, so the peers' durable positions cannot reveal the gap.
	image := follower.SaveDisk()
	directory := s.getDirectory(image, "state")
	require.NoError(t, image.RemoveAll(directory))
	_, err := vfs.Clone(older, image, directory, directory)
	require.NoError(t, err)
	s.syncDirectory(image, directory)
	follower.RestoreDisk(image)
	require.Less(t, s.readState(follower.SaveDisk(), d.RangeId).AppliedPosition, uint64(s.readGroup(follower, leftKey).Base))

	messages := s.observeOldIdentity(follower)
	follower.Start()
	s.RunFor(settleDelay)
	s.requireError(s.startRead(follower, d, leftKey, 0), wire.Code_CODE_RANGE_MISMATCH)
	s.requireRebuilt(follower, d, latest)
	require.False(t, messages.hasMatched())
}

func TestWipedStoreNeverVotesUnderOldIdentity(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	leader, wiped, lagging := s.getReplicas(leftKey)
	d := s.getRoute(leftKey).Range
	appends := s.holdAppends(leftKey, lagging)
	latest := s.putValue(leftKey)
	s.RunFor(settleDelay)

	// A vote of the wiped store would elect the replica that lacks the write.
	wiped.Wipe()
	leader.Kill()
	appends.stop()
	messages := s.observeOldIdentity(wiped)
	contacts := s.observeMessages(func(p *simloop.Packet) bool {
		return p.From == lagging.Address && p.To == wiped.Address && routing.FindReplicaOnStore(d, p.Message.GetStoreBatch().GetToStoreId()) != nil
	})
	wiped.Start()
	s.RunFor(5 * time.Second)
	require.False(t, contacts.hasMatched(), "the handshake must refuse a connection for the old ID")
	s.requireError(s.startReadIndexRead(lagging, d, leftKey), wire.Code_CODE_NOT_LEADER)

	leader.Start()
	s.requireRebuilt(wiped, d, latest)
	require.False(t, messages.hasMatched())
}

func TestOldDiskIsDetectedAfterRepeatedRestarts(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	leader, restored, other := s.getReplicas(leftKey)
	d, id := s.getRoute(leftKey).Range, restored.GetID()
	s.putValue(leftKey)
	s.RunFor(settleDelay)
	image := restored.SaveDisk()
	latest := s.putValue(leftKey)
	s.RunFor(settleDelay)

	// The peers hear the store in three newer boot epochs, none of which may replace their evidence.
	s.blockTrafficTo(restored)
	restored.RestoreDisk(image)
	messages, bootEpochs := s.observeOldIdentity(restored), map[uint64]bool{}
	s.observeMessages(func(p *simloop.Packet) bool {
		if heartbeat := p.Message.GetStoreBatch().GetHeartbeat(); heartbeat != nil && p.From == restored.Address {
			bootEpochs[p.Message.GetStoreBatch().BootEpoch] = true
		}
		return false
	})
	for range 3 {
		restored.Start()
		s.RunFor(settleDelay)
		s.requireError(s.startRead(restored, d, leftKey, 0), wire.Code_CODE_UNAVAILABLE)
		restored.Kill()
	}
	require.Len(t, bootEpochs, 3)
	require.Equal(t, id, restored.GetID())

	// The evidence also survives a power loss of the peers.
	leader.CutPower()
	other.CutPower()
	s.Heal()
	s.StartAll()
	s.requireRebuilt(restored, d, latest)
	require.False(t, messages.hasMatched())
}

func TestConditionOnCorruptBlockChangesNothing(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	_, damaged, _ := s.getReplicas(leftKey)
	d, latest := s.getRoute(leftKey).Range, s.putValue(leftKey)
	body, err := (&zephyrv1.Object{Location: make([]byte, 1000)}).MarshalVT()
	require.NoError(t, err)
	var creations []*wire.Write
	for index := range 100 {
		creations = append(creations, &wire.Write{Key: encodeKey(fmt.Sprint("key", index)), Body: body, IfAbsent: true})
	}
	s.applyWrites(leftKey, creations)
	s.RunFor(checkpointDelay)

	id := damaged.GetID()
	damaged.Kill()
	s.damageKey(damaged, encodeKey("key50"), simulation.FlipBit(0.01))
	offers := s.observeSnapshotOffers(damaged)
	damaged.Start()
	s.RunFor(settleDelay)
	require.False(t, offers.hasMatched(), "the damage was found before the conditional writes")

	// The replica can neither apply this entry nor skip it, and a restart would meet it again.
	for _, result := range s.applyWrites(leftKey, creations) {
		require.Equal(t, wire.Code_CODE_FAILED_PRECONDITION, result.Code)
	}
	s.waitUntil("the replica is repaired", offers.hasMatched)
	require.NoError(t, s.WaitUntilConsistent())
	require.Equal(t, id, damaged.GetID())
	s.requireValue(s.startRead(damaged, d, leftKey, 0), latest)
}

// The apply job and the fsync of the commit index start together, so the follower's jobs get
// random delays, and the race is repeated.
func TestAdminEntryAppliesOnlyAfterItsCommitIsDurable(t *testing.T) {
	const splitCount = 20
	s := newScenario(t, simulation.Options{})
	_, follower, _ := s.getReplicas(leftKey)
	follower.Process.SetWorkDelay(simloop.Interval{Max: 20 * time.Millisecond})
	for index := range splitCount {
		before := s.getRoute(leftKey).Range
		split := s.startSplit(fmt.Sprint(splitKey, 99-index))
		applied := s.inspectReplica(follower, before.RangeId)
		for deadline := s.Now() + waitTimeout; applied.Range.Generation == before.Generation; {
			require.Less(t, s.Now(), deadline)
			applied = s.inspectReplica(follower, before.RangeId)
		}
		require.GreaterOrEqual(t, s.readGroup(follower, leftKey).Commit, routing.Position(applied.AppliedPosition).Index())
		s.finishChange(split)
		s.RunFor(200 * time.Millisecond)
	}
}
