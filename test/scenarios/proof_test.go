package scenarios

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/control/member"
	"github.com/zephyrline/zephyr/internal/store/raft"
	"github.com/zephyrline/zephyr/internal/store/recovery"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/test/simulation"
)

// maxSkipDuration is how long a restart beside a silent voter may stop a range if the witnesses have proof.
const maxSkipDuration = 5 * time.Second

func restartNodes(nodes ...*node) {
	for _, n := range nodes {
		n.Kill()
		n.Start()
	}
}

func (s *scenario) getSystemRoute() *wire.Route {
	start, _ := keys.GetSystemSpan(1)
	return s.Ranges.Find(start)
}

// requireNoElection fails if the range gets past a pre-vote within twice the dead timeout.
func (s *scenario) requireNoElection(rangeID uint64) {
	s.t.Helper()
	votes := s.observeRaftMessages(func(m raftMessage) bool { return m.RangeId == rangeID && m.hasType(raft.MsgVote) })
	s.RunFor(2 * member.DefaultDeadTimeout)
	require.False(s.t, votes.hasMatched())
}

func TestSilentVoterIsSkippedOnProof(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	s.putValue(leftKey)
	restartNodes(s.GetNodes(1, simulation.RoleWitness)...) // The idle leaders give them baselines.
	s.RunFor(settleDelay)
	silent, restarted, _ := s.getReplicas(leftKey)
	silent.Kill()
	restartNodes(restarted)
	s.requireWriteWithin(leftKey, maxSkipDuration)
	require.True(t, s.RunUntil(restarted.IsReady, maxSkipDuration), "the system ranges have not recovered")
}

// The leader fails sooner after it has reached the restarted witnesses than its next tick would come.
func TestRestartedWitnessGetsItsBaselineAtOnce(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	silent, restarted, _ := s.getReplicas(leftKey)
	s.transferLeadership(s.Ranges.FindByID(2), silent) // The restarted store needs the cell's system range too.
	s.RunFor(settleDelay)
	witnesses := s.GetNodes(1, simulation.RoleWitness)
	restartNodes(witnesses...)
	responses := s.observeMessages(func(p *simloop.Packet) bool { return p.To == silent.Address && p.Message.GetAnnounceResponse() != nil })
	s.waitUntil("every witness has answered the leader", func() bool {
		return !slices.ContainsFunc(witnesses, func(witness *node) bool {
			return !slices.ContainsFunc(responses.packets, func(p *simloop.Packet) bool { return p.From == witness.Address })
		})
	})
	s.RunFor(10 * time.Millisecond)
	silent.Kill()
	restartNodes(restarted)
	s.requireWriteWithin(leftKey, maxSkipDuration)
}

// Only the silent store has the last write. A witness that has restarted cannot know that.
func TestRestartedWitnessesProveNothing(t *testing.T) {
	for restartedCount := 2; restartedCount <= 3; restartedCount++ {
		t.Run(fmt.Sprint(restartedCount), func(t *testing.T) {
			s := newScenario(t, simulation.Options{})
			current, restored, lagging := s.getReplicas(leftKey)
			witnesses := s.GetNodes(1, simulation.RoleWitness)
			s.dropDurablePositions()
			lagging.Kill()
			image := restored.SaveDisk()
			latest := s.putValue(leftKey)

			current.Kill()
			restartNodes(witnesses[:restartedCount]...)
			s.setNodeDelay(witnesses[2], 20*time.Millisecond)
			s.restartWithDisk(restored, image)
			lagging.Start()
			s.requireNoWrite(rightKey, 2*member.DefaultDeadTimeout)
			current.Start()
			require.Equal(t, latest, s.getValue(leftKey))
		})
	}
}

// No node can tell this from TestRestartedWitnessesProveNothing.
func TestPowerLossWithALostStoreWaitsForTheOperator(t *testing.T) {
	s := newScenario(t, simulation.Options{StoreCount: 4})
	latest := s.putValue(leftKey)
	lost, restarted, _ := s.getReplicas(leftKey)
	for _, n := range s.Nodes {
		n.CutPower()
	}
	lost.Destroy()
	s.StartAll()
	s.requireNoWrite(rightKey, 2*member.DefaultDeadTimeout)
	require.Contains(t, s.getWait(restarted, lost).GetBlockingReason(), "has restarted")
	s.DeclareLost(lost.GetID())
	s.requireWriteWithin(rightKey, member.DefaultDeadTimeout/2)
	require.Equal(t, latest, s.getValue(leftKey))
}

func TestWitnessesKnowOfAControllerRecord(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	route := s.getSystemRoute()
	current := s.FindNode(route.LeaderStoreId)
	followers := s.selectStores(func(store *node) bool { return store != current })
	s.dropDurablePositions()
	followers[0].Kill()
	image := followers[1].SaveDisk()
	require.Nil(t, s.Call(func(done func(*wire.Message)) { s.Operator.SetDraining(s.readerCache, true, done) }).GetError())
	require.Nil(t, s.Call(func(done func(*wire.Message)) { s.Operator.SetDraining(s.readerCache, false, done) }).GetError())

	current.Kill()
	s.restartWithDisk(followers[1], image)
	followers[0].Start()
	s.requireNoElection(route.Range.RangeId)
	require.Contains(t, s.getWait(followers[1], current).GetBlockingReason(), "knows of entry")
}

func TestWitnessesKnowOfAChangeOfVoters(t *testing.T) {
	s := newScenario(t, simulation.Options{StoreCount: 4})
	current, restored, lagging := s.getReplicas(leftKey)
	added := s.getSpareStores(leftKey)[0]
	s.dropDurablePositions()
	lagging.Kill()
	image := restored.SaveDisk()
	s.finishChange(s.startMove(leftKey, current, restored, added))

	current.Kill()
	added.Kill()
	s.restartWithDisk(restored, image)
	lagging.Start()
	s.requireNoElection(s.getRangeID(leftKey))
}

// The leader is cut off from the other stores, but not from the witnesses. They hear of its entry only
// after they have told the restored follower that they know of none.
func TestForgottenAcknowledgementDoesNotCountAfterASkip(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	leader, restored, lagging := s.getReplicas(leftKey)
	rangeID := s.getRangeID(leftKey)
	s.dropDurablePositions()
	image := restored.SaveDisk()
	s.holdRaftMessages(func(m raftMessage) bool { return m.isFrom(leader) && m.isTo(lagging) })
	announcements := s.holdMessages(func(p *simloop.Packet) bool {
		return p.From == leader.Address && len(p.Message.GetAnnounceRequest().GetAnnouncements()) > 0
	})
	request := &wire.WriteRequest{RangeId: rangeID, Writes: []*wire.Write{{Key: encodeKey("lost")}}}
	s.startCall(leader, &wire.Message{Body: &wire.Message_WriteRequest{WriteRequest: request}}, time.Second)
	s.RunFor(20 * time.Millisecond)
	require.True(t, announcements.hasMatched())
	commitIndex := s.readGroup(leader, leftKey).Commit

	leader.Suspend()
	for _, follower := range []*node{restored, lagging} {
		s.SetPartition(follower.Address, leader.Address, true)
	}
	s.restartWithDisk(restored, image)
	s.waitForNewLeader(leftKey, leader)
	announcements.release()
	leader.Process.Wake()
	s.RunFor(5 * time.Second)
	require.Equal(t, commitIndex, s.readGroup(leader, leftKey).Commit)
}

// The silent store leads a term in which it has committed nothing, with a vote that is forgotten.
func TestSkippedVoterSharesNoTerm(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	lagging, silent, restored := s.getReplicas(leftKey)
	rangeID := s.getRangeID(leftKey)
	s.dropDurablePositions()
	image := restored.SaveDisk()
	s.holdMessages(func(p *simloop.Packet) bool { return p.From == silent.Address && p.Message.GetAnnounceRequest() != nil })
	campaigns := s.holdRaftMessages(func(m raftMessage) bool { return m.isFrom(restored) && m.hasType(raft.MsgPreVote) })
	appends := s.holdRaftMessages(func(m raftMessage) bool { return m.RangeId == rangeID && m.isFrom(silent) && m.hasType(raft.MsgAppend) })
	lagging.Kill()
	s.waitUntil("the store leads", appends.hasMatched)

	silent.Kill()
	campaigns.stop()
	s.restartWithDisk(restored, image)
	lagging.Start()
	votes := s.observeRaftMessages(func(m raftMessage) bool { return m.RangeId == rangeID && m.hasType(raft.MsgVote) })
	s.waitUntil("an election", votes.hasMatched)
	require.Greater(t, votes.raftMessages[0].Term, appends.raftMessages[0].Term)
}

// Two witnesses are cut off and revoked. They have run throughout, and have missed the last write.
func TestRevokedWitnessesProveNothing(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	current, restored, lagging := s.getReplicas(leftKey)
	cutOff := s.GetNodes(1, simulation.RoleWitness)[:2]
	s.dropDurablePositions()
	appends := s.holdAppends(leftKey, lagging)
	image := restored.SaveDisk()
	s.holdMessages(func(p *simloop.Packet) bool {
		return (p.To == cutOff[0].Address || p.To == cutOff[1].Address) && p.Message.GetEvidenceRequest() == nil
	})
	latest := s.putValue(leftKey)

	current.Kill()
	s.restartWithDisk(restored, image)
	s.requireNoElection(s.getRangeID(leftKey))
	appends.stop()
	current.Start()
	require.Equal(t, latest, s.getValue(leftKey))
}

func TestRolledBackCellWaitsForItsWitnesses(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	stores := s.GetNodes(1, simulation.RoleStore)
	older, current := map[*node]*vfs.MemFS{}, map[*node]*vfs.MemFS{}
	for _, images := range []map[*node]*vfs.MemFS{older, current} {
		s.putValue(leftKey)
		s.RunFor(settleDelay)
		for _, store := range stores {
			images[store] = store.SaveDisk()
		}
	}
	for _, witness := range s.GetNodes(1, simulation.RoleWitness) {
		witness.Kill()
	}
	for _, store := range stores {
		s.restartWithDisk(store, older[store])
	}
	s.requireNoElection(s.getRangeID(leftKey))
	require.NotNil(t, s.getWait(stores[0], s.GetNodes(1, simulation.RoleWitness)[0]))
	for _, store := range stores {
		store.RestoreDisk(current[store])
	}
}

// The stores and the one witness that runs are in the state that a power loss at the time of the images leaves.
func TestOutdatedWitnessVerifiesNoRolledBackCell(t *testing.T) {
	for _, isSecondWiped := range []bool{false, true} {
		t.Run(fmt.Sprint("second witness wiped=", isSecondWiped), func(t *testing.T) {
			s := newScenario(t, simulation.Options{})
			stores, witnesses := s.GetNodes(1, simulation.RoleStore), s.GetNodes(1, simulation.RoleWitness)
			witnesses[0].Kill()
			older, current := saveDisks(stores), map[*node]*vfs.MemFS{}
			latest := s.putValue(leftKey)
			s.RunFor(settleDelay)
			witnesses[1].Kill()
			witnesses[2].Kill()
			witnesses[0].Start()
			if isSecondWiped {
				witnesses[1].Wipe()
				witnesses[1].Start()
			}
			for _, store := range stores {
				current[store] = store.SaveDisk()
				s.restartWithDisk(store, older[store])
			}
			s.requireNoElection(s.getRangeID(leftKey))
			require.Contains(t, s.getWait(stores[0], witnesses[2]).GetBlockingReason(), "majority of the witnesses")
			for _, store := range stores {
				s.restartWithDisk(store, current[store])
			}
			s.StartAll()
			require.Equal(t, latest, s.getValue(leftKey))
		})
	}
}

func TestRestartedCellNeedsOnlyAMajorityOfItsWitnesses(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	s.GetNodes(1, simulation.RoleWitness)[0].Kill()
	restartNodes(s.GetNodes(1, simulation.RoleStore)...)
	s.requireWriteWithin(leftKey, maxSkipDuration)
}

func saveDisks(nodes []*node) map[*node]*vfs.MemFS {
	images := map[*node]*vfs.MemFS{}
	for _, n := range nodes {
		images[n] = n.SaveDisk()
	}
	return images
}

// Some 16,000 skips would exceed the highest term of a position.
func TestRestartsWithoutAMajorityUseNoTerms(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	latest := s.putValue(leftKey)
	s.RunFor(settleDelay)
	leader, follower, restarting := s.getReplicas(leftKey)
	term := s.readGroup(restarting, leftKey).Term
	leader.Kill()
	follower.Kill()
	for range 3 {
		restartNodes(restarting)
		s.RunFor(maxSkipDuration)
	}
	require.Equal(t, term, s.readGroup(restarting, leftKey).Term)

	follower.Start()
	s.putValue(rightKey)
	require.Equal(t, latest, s.getValue(leftKey))
	require.Greater(t, s.readGroup(restarting, leftKey).Term, term+recovery.SkippedTermCount)
}

// The leader is cut off from the other follower, so only the restarted one can depose it.
func TestPendingSkipAcknowledgesNothingInASkippedTerm(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	leader, follower, restarted := s.getReplicas(leftKey)
	rangeID, term := s.getRangeID(leftKey), s.getRoute(leftKey).Term
	leader.Suspend()
	follower.Kill()
	restartNodes(restarted)
	s.RunFor(maxSkipDuration)
	responses := s.observeRaftMessages(func(m raftMessage) bool {
		return m.RangeId == rangeID && m.isFrom(restarted) && (m.hasType(raft.MsgAppendResponse) || m.hasType(raft.MsgHeartbeatResponse))
	})
	leader.Process.Wake()
	s.putValue(leftKey)
	for _, response := range responses.raftMessages {
		require.Greater(t, response.Term, term)
	}
}

// See journal/bugs/restart-waits-for-drained-witnesses.md.
func TestKnownBugRestartedCellWaitsForDrainedWitnesses(t *testing.T) {
	s := newScenario(t, simulation.Options{WitnessCount: 6})
	s.controller.stop()
	drained := s.GetNodes(1, simulation.RoleWitness)[:3]
	s.drainWitnesses(drained)
	s.waitUntil("the range has other witnesses", func() bool {
		return !slices.ContainsFunc(drained, func(witness *node) bool {
			return routing.ContainsMember(s.getRoute(leftKey).Range.Witnesses, witness.GetID())
		})
	})
	s.RunFor(settleDelay)
	killNodes(drained...)
	stores := s.GetNodes(1, simulation.RoleStore)
	restartNodes(stores...)
	s.requireNoWrite(leftKey, 2*member.DefaultDeadTimeout)
	for _, store := range stores {
		require.NotEmpty(t, s.getWait(store, drained[0]).GetBlockingReason())
	}
	for _, witness := range drained {
		for _, store := range stores {
			request := &wire.StoreRequest{Operation: &wire.StoreRequest_DeclareLost{DeclareLost: &wire.DeclareLost{WitnessAddress: witness.Address}}}
			s.requireSuccess(s.startStoreRequest(store, request, time.Second))
		}
	}
	s.requireWriteWithin(leftKey, maxSkipDuration)
}

func TestRestartedCellDoesNotWaitForDrainedWitnessesThatHadStopped(t *testing.T) {
	s := newScenario(t, simulation.Options{WitnessCount: 6})
	s.controller.stop()
	drained := s.GetNodes(1, simulation.RoleWitness)[:3]
	s.drainWitnesses(drained)
	s.RunFor(5 * time.Second)
	killNodes(drained...)
	s.RunFor(2 * time.Second)
	restartNodes(s.GetNodes(1, simulation.RoleStore)...)
	s.requireWriteWithin(leftKey, maxSkipDuration)
}

// The running nodes have the same disks as in TestKnownBugRestartedCellWaitsForDrainedWitnesses.
func TestCancelledDrainHidesNoRollback(t *testing.T) {
	s := newScenario(t, simulation.Options{WitnessCount: 6})
	witnesses := s.GetNodes(1, simulation.RoleWitness)
	drained, restored := witnesses[:3], slices.Concat(s.GetNodes(1, simulation.RoleStore), witnesses[3:])
	s.drainWitnesses(drained)
	s.RunFor(settleDelay)
	older := saveDisks(restored)
	for _, witness := range drained {
		require.Nil(t, s.Call(func(done func(*wire.Message)) { s.Operator.SetDraining(witness, false, done) }).GetError())
	}
	latest := s.putValue(leftKey)
	s.RunFor(settleDelay)

	killNodes(drained...)
	current := saveDisks(restored)
	restoreDisks(restored, older)
	startNodes(restored...)
	s.requireNoElection(s.getRangeID(leftKey))
	restoreDisks(restored, current)
	s.StartAll()
	require.Equal(t, latest, s.getValue(leftKey))
}

func (s *scenario) drainWitnesses(witnesses []*node) {
	for _, witness := range witnesses {
		require.Nil(s.t, s.Call(func(done func(*wire.Message)) { s.Operator.SetDraining(witness, true, done) }).GetError())
	}
}

// rollBackWitnessReplacement boots all stores from images that list only three witnesses, which were down from
// before the images until after their drain. It reports whether any store keeps its ID, and undoes the rollback.
func rollBackWitnessReplacement(t *testing.T, returnsBeforeWrite, stopsReplacements bool) (isUnnoticed bool) {
	s := newScenario(t, simulation.Options{WitnessCount: 6})
	s.controller.stop()
	stores, witnesses := s.GetNodes(1, simulation.RoleStore), s.GetNodes(1, simulation.RoleWitness)
	drained, added := witnesses[:3], witnesses[3:]
	killNodes(added...)
	s.RunFor(2 * member.DefaultDeadTimeout)
	killNodes(drained...)
	older := saveDisks(stores)
	startNodes(added...)
	s.RunFor(maxSkipDuration)
	s.drainWitnesses(drained)
	s.RunFor(settleDelay)
	if returnsBeforeWrite {
		startNodes(drained...)
		s.RunFor(maxSkipDuration)
	}
	s.putValue(leftKey)
	s.RunFor(settleDelay)

	nodes := slices.Concat(stores, witnesses)
	current := saveDisks(nodes)
	messages := s.holdRaftMessages(func(raftMessage) bool { return true }) // No cache may learn of the older ranges.
	restoreDisks(stores, older)
	s.StartAll()
	if stopsReplacements {
		killNodes(added...)
	}
	s.RunFor(maxSkipDuration)
	isUnnoticed = slices.ContainsFunc(stores, func(store *node) bool { return store.GetID() != 0 })
	restoreDisks(nodes, current)
	messages.stop()
	s.StartAll()
	return isUnnoticed
}

func TestDrainingWitnessesRevealARollback(t *testing.T) {
	require.False(t, rollBackWitnessReplacement(t, true, true))
}

func TestReplacementWitnessesRevealARollback(t *testing.T) {
	require.False(t, rollBackWitnessReplacement(t, false, false))
}

// No running node knows of the lost write. See journal/bugs/outdated-witness.md.
func TestBeyondFaultModelReplacedWitnessesVerifyARolledBackCell(t *testing.T) {
	require.True(t, rollBackWitnessReplacement(t, false, true))
}

func TestRestartedCellDoesNotWaitForTheLeasesOfDrainedWitnesses(t *testing.T) {
	s := newScenario(t, simulation.Options{WitnessCount: 6, CacheCount: 3})
	s.controller.stop()
	drained := s.GetNodes(1, simulation.RoleWitness)[:3]
	s.drainWitnesses(drained)
	s.RunFor(5 * time.Second)
	// No revocation ends before the lease of the silent cache.
	for _, n := range append(slices.Clone(drained), s.GetNodes(1, simulation.RoleCache)[2]) {
		n.CutPower()
	}
	s.RunFor(5 * time.Second)
	restartNodes(s.GetNodes(1, simulation.RoleStore)...)
	s.requireWriteWithin(leftKey, maxSkipDuration)
}
