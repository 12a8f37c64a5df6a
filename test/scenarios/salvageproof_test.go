package scenarios

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/store/raft"
	"github.com/zephyrline/zephyr/test/simulation"
)

// The intact disk of a deposed leader has an uncommitted put, whose retry has got FAILED_PRECONDITION.
func TestSalvageOfADeposedLeaderRestoresNoRefusedPut(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	committed := map[string]simulation.Value{rightKey: s.putValue(rightKey)}
	s.RunFor(settleDelay)
	leader, first, second := s.getReplicas(leftKey)
	oldDisk := first.SaveDisk()
	s.SetPartition(leader.Address, first.Address, true)
	s.SetPartition(leader.Address, second.Address, true)
	refused := s.newWriteOf(simulation.Operation{Key: leftKey, Value: 1 << 20, IsConditional: true, Expected: simulation.Absent})
	s.startWrite(s.writer, refused)
	s.RunFor(100 * time.Millisecond)
	s.writerCache.Kill()
	leader.Kill()
	s.waitForNewLeader(leftKey, leader)
	winner := s.newWrite(leftKey)
	s.pollUntil("the second put succeeds", func() bool { return s.attemptWrite(s.reader, winner) == nil })
	s.pollUntil("the retry is answered", func() bool { return s.attemptWrite(s.reader, refused) == nil })
	require.Equal(t, simulation.OutcomeConditionFailed, refused.Outcome)
	s.RunFor(settleDelay)

	requireUnproven := func(stores ...*node) {
		salvaged := s.salvageStores(stores...)
		require.Equal(t, committed, s.readSalvagedValues(salvaged))
		require.False(t, salvaged.IsCurrent(leftKey))
		require.Len(t, salvaged.Unproven, 1)
		require.EqualValues(t, refused.Value, salvaged.Unproven[0].Writes[0].Size)
	}
	requireUnproven(leader)
	expected := map[string]simulation.Value{rightKey: committed[rightKey], leftKey: winner.Value}
	s.requireSalvaged(expected, leader, first)
	require.Empty(t, s.salvageStores(leader, first).Unproven)
	require.True(t, s.isSalvageComplete(leader, first, second))

	// A majority of the disks agrees on the refused put if one of them is an old copy.
	currentDisk := first.SaveDisk()
	first.RestoreDisk(oldDisk)
	requireUnproven(leader, first)
	s.requireSalvaged(expected, leader, first, second)

	first.RestoreDisk(currentDisk)
	s.SetPartition(leader.Address, first.Address, false)
	s.SetPartition(leader.Address, second.Address, false)
	s.StartAll()
}

// The write is acknowledged, no disk has its commit index, and only one still has its entry.
func TestSalvageOfAllVotersHasAWriteThatAnOldDiskHasLost(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	leader, follower, lagging := s.getReplicas(leftKey)
	s.putValue(leftKey)
	s.RunFor(settleDelay)
	oldDisk := leader.SaveDisk()
	s.holdAppends(leftKey, lagging)
	s.holdRaftMessages(func(m raftMessage) bool {
		return m.isTo(follower) && (!m.hasType(raft.MsgAppend) || len(m.Entries) == 0)
	})
	expected := map[string]simulation.Value{leftKey: s.putValue(leftKey)}
	defer leader.RestoreDisk(leader.SaveDisk())
	leader.RestoreDisk(oldDisk)
	s.requireRecovered(expected, leader, follower, lagging)
	require.False(t, s.isSalvageComplete(leader, lagging))
}

func TestSalvageAppliesTheLogOfOneDiskToTheStateOfAnother(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	_, damaged, lagging := s.getReplicas(leftKey)
	expected := map[string]simulation.Value{}
	s.flushByImport(expected)
	s.RunFor(settleDelay)
	lagging.Kill()
	s.splitRange(splitKey)
	expected[rightKey] = s.putValue(rightKey)
	s.RunFor(settleDelay)
	damaged.Kill()
	s.damageRangeRecords(damaged, "ad")
	s.requireSalvaged(expected, damaged, lagging)
	require.Empty(t, s.salvageStores(damaged, lagging).Unproven)
}

func TestSalvageSelectsTheNewestOfTwoStatesThatNoLogConnects(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	_, current, lagging := s.getReplicas(leftKey)
	s.putValue(leftKey)
	s.RunFor(settleDelay)
	oldDisk := lagging.SaveDisk()
	expected := map[string]simulation.Value{leftKey: s.putValue(leftKey)}
	s.waitForCheckpoints()
	defer lagging.RestoreDisk(lagging.SaveDisk())
	lagging.RestoreDisk(oldDisk)
	s.requireSalvaged(expected, lagging, current)
	s.requireSalvaged(expected, current, lagging)
}

func TestVotersThatHaveGivenUpARangeDoNotProveItCurrent(t *testing.T) {
	s := newScenario(t, simulation.Options{StoreCount: 6})
	leader, follower, stopped := s.getReplicas(leftKey)
	s.putValue(leftKey)
	s.RunFor(settleDelay)
	stopped.Kill()
	s.finishChange(s.startMove(leftKey, s.getSpareStores(leftKey)...))
	s.putValue(leftKey)
	s.waitForCheckpoints()
	require.False(t, s.salvageStores(leader, follower, stopped).IsCurrent(leftKey))
}

func TestLaggingVoterExposesTwoOldDisksToSalvage(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	leader, follower, lagging := s.getReplicas(leftKey)
	s.RunFor(settleDelay)
	oldLeaderDisk, oldFollowerDisk := leader.SaveDisk(), follower.SaveDisk()
	s.holdAppends(leftKey, lagging)
	s.putValue(leftKey)
	s.RunFor(settleDelay)
	lagging.Kill()
	defer leader.RestoreDisk(leader.SaveDisk())
	defer follower.RestoreDisk(follower.SaveDisk())
	leader.RestoreDisk(oldLeaderDisk)
	follower.RestoreDisk(oldFollowerDisk)
	require.False(t, s.salvageStores(leader, follower, lagging).IsCurrent(leftKey))
}

// The lost entry is the last of its range, so only the later frames of other ranges show the loss.
func TestDamagedLogsDoNotProveARangeCurrent(t *testing.T) {
	const lostKey = leftKey + "-lost"
	s := newScenario(t, simulation.Options{})
	s.splitRange(splitKey)
	leader, follower, stopped := s.getReplicas(leftKey)
	s.RunFor(settleDelay)
	stopped.Kill()
	s.RunFor(10 * time.Second) // The range records the absence of the stopped voter.
	s.writeUnrecorded(lostKey, false)
	s.putValue(rightKey)
	for _, store := range []*node{leader, follower} {
		intact := store.SaveDisk()
		defer store.RestoreDisk(intact)
		store.Kill()
		s.damageLogFrame(store, encodeKey(lostKey))
	}
	require.False(t, s.salvageStores(leader, follower, stopped).IsCurrent(lostKey))
}

// No disk can apply the entry before a merge, because its condition reads a damaged file.
func TestRangeThatCannotReachItsLastEntryIsNotCurrent(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	s.splitRange(splitKey)
	s.waitForImport(s.startImport(asFiles))
	s.applyWrites(firstImportedKey, []*wire.Write{{Key: encodeKey(firstImportedKey), IfAbsent: true}})
	s.commitMerge(s.freezeRightRange())
	expected := map[string]simulation.Value{leftKey: s.putValue(leftKey), rightKey: s.putValue(rightKey)}
	s.RunFor(settleDelay)
	stores := s.GetNodes(1, simulation.RoleStore)
	for _, store := range stores {
		defer store.RestoreDisk(store.SaveDisk())
		store.Kill()
		s.damageTables(store, encodeKey(""))
	}
	s.requireRetained(expected, stores...)
}

// The split is lost, so the state is that of the parent, and the child's log continues none.
func TestLogOfALaterRangeIsUnproven(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	_, survivor, _ := s.getReplicas(leftKey)
	s.splitRange(splitKey)
	expected := map[string]simulation.Value{rightKey: s.putValue(rightKey)}
	s.freezeRightRange() // The change shows a generation of the child.
	s.RunFor(settleDelay)
	survivor.Kill()
	s.damageLogFrame(survivor, encodeKey(splitKey))
	s.requireSalvaged(map[string]simulation.Value{}, survivor)
	s.requireRecovered(expected, survivor)
}
