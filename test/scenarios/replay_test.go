package scenarios

import (
	"errors"
	"path"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/lsm"
	"github.com/zephyrline/zephyr/internal/store"
	"github.com/zephyrline/zephyr/internal/store/apply"
	"github.com/zephyrline/zephyr/internal/store/layout"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/test/simulation"
)

// waitForCheckpoint lets every store flush its state. The next checkpoint is 2 minutes away.
func (s *scenario) waitForCheckpoint() { s.RunFor(2*time.Minute + settleDelay) }

// mergeIntoUnflushedChild lets the child of an unflushed split absorb a range whose state is flushed.
// The replay of that range ends long before that of the split.
func (s *scenario) mergeIntoUnflushedChild() (absorbed *wire.Descriptor, latest simulation.Value) {
	s.splitRange(splitKey)
	latest = s.putValue(rightKey)
	s.waitForCheckpoint()
	for range 40 { // Each admin entry is a job of its own.
		s.requireSuccess(s.startLeaderRequest(leftKey, &wire.StoreRequest{Operation: &wire.StoreRequest_Verify{Verify: &wire.Verify{}}}))
	}
	s.splitRange(leftKey)
	absorbed = s.freezeRightRange()
	s.commitMerge(absorbed)
	s.RunFor(settleDelay)
	return absorbed, latest
}

func TestReplayKeepsFrozenReplicaThatTheControllerRemoves(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	absorbed, latest := s.mergeIntoUnflushedChild()
	stores, merged := s.GetNodes(1, simulation.RoleStore), s.getRoute(leftKey).Range
	members := getMembers(stores)
	removal := &wire.StoreRequest{RangeId: absorbed.RangeId, Operation: &wire.StoreRequest_RemoveReplica{RemoveReplica: &wire.RemoveReplica{Evidence: merged}}}
	for _, store := range stores {
		store.Kill()
	}
	for _, store := range stores {
		store.Start()
		store.Process.SetWorkDelay(simloop.Interval{Min: 10 * time.Millisecond, Max: 11 * time.Millisecond})
		s.requireSuccess(s.startStoreRequest(store, removal, time.Second))
		require.Nil(t, s.inspectReplica(store, merged.RangeId))
	}
	require.Equal(t, latest, s.getValue(rightKey))
	require.Equal(t, members, getMembers(stores))
}

func TestReplayKeepsFrozenReplicaThatASnapshotOverlaps(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	_, latest := s.mergeIntoUnflushedChild()
	s.splitRange(splitKey)
	s.RunFor(settleDelay)
	_, restarted, _ := s.getReplicas(rightKey)
	id, absorberID, offers := restarted.GetID(), s.getRangeID(leftKey), s.observeSnapshotOffers(restarted)
	restarted.Kill()
	restarted.Start()
	restarted.Process.SetWorkDelay(simloop.Interval{Min: 50 * time.Millisecond, Max: 51 * time.Millisecond})
	s.waitUntil("the leader offers a snapshot of the newest range", offers.hasMatched)
	require.Nil(t, s.inspectReplica(restarted, absorberID))

	s.RunFor(10 * time.Second)
	require.Equal(t, id, restarted.GetID())
	s.requireValue(s.startRead(restarted, s.getRoute(rightKey).Range, rightKey, 0), latest)
}

// writeUnflushedConditions gives each of keys a table file of its own, which a replay must read.
func (s *scenario) writeUnflushedConditions(keys ...string) (latest map[string]simulation.Value) {
	for _, key := range keys {
		s.putValue(key)
		s.waitForCheckpoint()
	}
	latest = map[string]simulation.Value{}
	for _, key := range keys {
		s.applyWrites(key, []*wire.Write{{Key: encodeKey(key), IfAbsent: true}})
		latest[key] = s.putValue(key)
	}
	return latest
}

// The replay of a conditional write reads a damaged table, before the replica is admitted.
func TestDamageDuringReplayCostsOnlyItsReplica(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	s.splitRange(splitKey)
	stores, damagedKeys := s.GetNodes(1, simulation.RoleStore), []string{leftKey, rightKey}
	members, latest := getMembers(stores), s.writeUnflushedConditions(damagedKeys...)
	s.RunFor(settleDelay)
	for _, store := range stores {
		store.CutPower()
	}
	for index, key := range damagedKeys {
		s.damageKey(stores[index], encodeKey(key), simulation.FlipBit(0.001))
		stores[index].Start()
	}
	offers := s.observeSnapshotOffers(stores[0])
	s.RunFor(time.Second)
	s.StartAll()
	s.RunFor(10 * time.Second)
	require.Equal(t, members, getMembers(stores))
	require.True(t, offers.hasMatched())
	for index, key := range damagedKeys {
		s.requireValue(s.startRead(stores[index], s.getRoute(key).Range, key, 0), latest[key])
	}
}

// damageBeforeUnflushedSplit leaves an acknowledged write of the child only in the logs of two stores that
// cannot replay its split. All stores are down.
func (s *scenario) damageBeforeUnflushedSplit() (lagging *node, damaged []*node, latest simulation.Value) {
	damagedKeys := []string{leftKey, rightKey}
	s.writeUnflushedConditions(damagedKeys...)
	s.splitRange(splitKey)
	s.RunFor(settleDelay)
	leader, follower, lagging := s.getReplicas(rightKey)
	lagging.Kill()
	latest, damaged = s.putValue(rightKey), []*node{leader, follower}
	s.RunFor(settleDelay) // The commit index reaches the disks.
	for index, store := range damaged {
		store.Kill()
		s.damageKey(store, encodeKey(damagedKeys[index]), simulation.FlipBit(0.001))
	}
	return lagging, damaged, latest
}

func TestDamageBeforeAReplayedSplitCostsNoStoreAndNoWrite(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	stores := s.GetNodes(1, simulation.RoleStore)
	members := getMembers(stores)
	_, _, latest := s.damageBeforeUnflushedSplit()
	s.StartAll()
	require.Equal(t, latest, s.getValue(rightKey))
	s.putValue(rightKey)
	s.RunFor(10 * time.Second)
	require.Equal(t, members, getMembers(stores))
}

func TestLogOfASkippedSplitOutlastsCheckpointsAndRestarts(t *testing.T) {
	t.Run("in memory", func(t *testing.T) { newScenario(t, simulation.Options{}).requireLogOfSkippedSplitIsKept() })
	t.Run("unloaded", func(t *testing.T) { newScenarioWithoutLogMemory(t).requireLogOfSkippedSplitIsKept() })
}

func (s *scenario) requireLogOfSkippedSplitIsKept() {
	t := s.t
	_, damaged, latest := s.damageBeforeUnflushedSplit()
	parentID, childID := s.getRangeID(leftKey), s.getRangeID(rightKey)
	offers := s.holdMessages(func(p *simloop.Packet) bool {
		return p.Message.GetStoreRequest().GetOfferSnapshot().GetState().GetRange().GetRangeId() == childID
	})
	s.StartAll()
	s.putValue(leftKey)
	s.waitForCheckpoint()
	for _, store := range damaged {
		require.Equal(t, encodeKey(splitKey), s.inspectReplica(store, parentID).Range.EndKey)
		require.Nil(t, s.inspectReplica(store, childID))
		require.Empty(t, s.queryEvidence(store, childID))
	}
	restartNodes(damaged...)
	s.requireNoElection(childID)
	offers.stop()
	require.Equal(t, latest, s.getValue(rightKey))
}

func TestCheckpointNeedsNoSnapshotOfAnUnreplayedReplica(t *testing.T) {
	t.Run("in memory", func(t *testing.T) { newScenario(t, simulation.Options{}).requireCheckpointBeforeSnapshot() })
	t.Run("unloaded", func(t *testing.T) { newScenarioWithoutLogMemory(t).requireCheckpointBeforeSnapshot() })
}

// The last write is only in the logs of a child whose split neither store can replay.
func (s *scenario) requireCheckpointBeforeSnapshot() {
	_, damaged, latest := s.damageBeforeUnflushedSplit()
	listSegments := func(store *node) []string {
		return s.listFiles(store.SaveDisk(), s.getDirectory(store.SaveDisk(), "log"), ".v1")
	}
	segments := [][]string{listSegments(damaged[0]), listSegments(damaged[1])}
	offers := s.holdMessages(func(p *simloop.Packet) bool { return p.Message.GetStoreRequest().GetOfferSnapshot() != nil })
	s.StartAll()
	s.waitForCheckpoint()
	s.RunFor(10 * time.Second) // The interval starts with the first write.
	for index, store := range damaged {
		require.NotSubset(s.t, listSegments(store), segments[index], "%s has released no segment", store.Name)
	}
	restartNodes(damaged...)
	offers.stop()
	require.Equal(s.t, latest, s.getValue(rightKey))
}

// The store flushed its state between the removal of a replica and its deletion, which is slow after the boot.
func TestStoreBootsWithAReplicaThatHasAppliedItsRemoval(t *testing.T) {
	var slow *node
	openEngine := func(options storage.Options) (storage.Engine, error) {
		if slow != nil { // The deletion starts before Node.Start returns.
			slow.Process.SetWorkDelay(simloop.Interval{Min: settleDelay, Max: settleDelay})
		}
		return simulation.OpenEngine(options)
	}
	s := newScenario(t, simulation.Options{StoreCount: 4, Store: store.Config{OpenEngine: openEngine, MaxLogMemoryBytes: 1}})
	s.putValue(leftKey)
	s.waitForCheckpoint()
	leader, follower, removed := s.getReplicas(leftKey)
	removed.Kill()
	moved := s.finishChange(s.startMove(leftKey, leader, follower, s.getSpareStores(leftKey)[0]))

	image := removed.SaveDisk()
	state := s.readState(image, moved.RangeId)
	state.Range = moved
	engine, err := lsm.Open(storage.Options{Zones: layout.Zones, FS: image, Directory: s.getDirectory(image, "state"), MemoryBytes: 1 << 20, IsDeterministic: true})
	require.NoError(t, err)
	machine, err := apply.New(engine)
	require.NoError(t, err)
	batch := machine.NewBatch()
	batch.CreateRange(state)
	require.NoError(t, errors.Join(batch.Commit(), engine.Flush(storage.Urgent), engine.Close()))

	slow = removed
	s.restartWithDisk(removed, image)
	slow = nil
	s.RunFor(time.Second)
	require.Empty(t, s.queryEvidence(removed, moved.RangeId), "the replica is already deleted")
	removed.Process.SetWorkDelay(simloop.DefaultWorkDelay)
	s.RunFor(2 * settleDelay)
	require.NotZero(t, s.queryEvidence(removed, moved.RangeId)[0].Tombstone)
}

// The store has lost its identity file, and is no founder. See journal/bugs/init-deletes-quarantined-data.md.
func TestStoreThatJoinsANewClusterKeepsItsEarlierData(t *testing.T) {
	s := newScenarioWithoutBootstrap(t, simulation.Options{StoreCount: 4})
	joining := s.GetNodes(1, simulation.RoleStore)[3]
	image, directory := vfs.NewCrashableMem(), path.Join(dataDirectory, "data-0000000000000001")
	require.NoError(t, image.MkdirAll(path.Join(directory, "log"), 0o700))
	s.syncDirectory(image, directory)
	s.syncDirectory(image, dataDirectory)
	s.restartWithDisk(joining, image)
	hasQuarantinedData := func() bool {
		_, err := joining.SaveDisk().Stat(directory + ".quarantined/log")
		return err == nil
	}
	require.True(t, hasQuarantinedData())
	require.NoError(t, s.Bootstrap())
	s.RunFor(time.Minute)
	require.NotZero(t, joining.GetID())
	require.True(t, hasQuarantinedData())
}
