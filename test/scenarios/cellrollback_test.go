package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/store/raft"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/test/simulation"
)

func killNodes(nodes ...*node) {
	for _, n := range nodes {
		n.Kill()
	}
}

func startNodes(nodes ...*node) {
	for _, n := range nodes {
		n.Start()
	}
}

func restoreDisks(nodes []*node, images map[*node]*vfs.MemFS) {
	for _, n := range nodes {
		n.RestoreDisk(images[n])
	}
}

// requireNoOldData fails if any range holds an election or leftKey can be read. It then starts the stores from
// currentImages, which must have the value latest.
func (s *scenario) requireNoOldData(currentImages map[*node]*vfs.MemFS, latest simulation.Value) {
	s.t.Helper()
	votes := s.observeRaftMessages(func(m raftMessage) bool { return m.hasType(raft.MsgVote) })
	s.RunFor(10 * time.Second)
	require.False(s.t, votes.hasMatched(), "the rolled-back stores hold an election")
	_, failure := s.attemptGet(leftKey)
	require.NotNil(s.t, failure)
	restoreDisks(s.GetNodes(1, simulation.RoleStore), currentImages)
	s.Heal()
	s.StartAll()
	require.Equal(s.t, latest, s.getValue(leftKey))
}

// The lagging stores were down during the lost write, so their disks are current and know nothing of it.
func TestLaggingStoreVerifiesNoRolledBackPeer(t *testing.T) {
	for name, boot := range map[string]func(s *scenario, lagging, peers, witnesses []*node){
		"the witnesses go down before the peers boot": func(s *scenario, lagging, peers, witnesses []*node) {
			startNodes(append(witnesses, lagging...)...)
			s.RunFor(settleDelay)
			killNodes(witnesses...)
			startNodes(peers...)
		},
		"the peers boot first and reach no witness": func(s *scenario, lagging, peers, witnesses []*node) {
			startNodes(append(peers, lagging...)...)
			s.RunFor(settleDelay)
			for _, witness := range witnesses {
				for _, peer := range peers {
					s.SetPartition(witness.Address, peer.Address, true)
				}
			}
			startNodes(witnesses...)
		},
		"one lagging store verifies the other": func(s *scenario, lagging, peers, witnesses []*node) {
			startNodes(append(witnesses, lagging[0])...)
			s.RunFor(settleDelay)
			killNodes(witnesses...)
			lagging[1].Start()
			s.RunFor(settleDelay)
			lagging[0].Wipe()
			startNodes(append(peers, lagging[0])...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, simulation.Options{ReplicationFactor: 5})
			stores, witnesses := s.GetNodes(1, simulation.RoleStore), s.GetNodes(1, simulation.RoleWitness)
			lagging, peers := stores[:2], stores[2:]
			killNodes(lagging...)
			older := saveDisks(stores)
			latest := s.putValue(leftKey)
			s.RunFor(settleDelay)
			killNodes(witnesses...)
			current := saveDisks(stores)
			restoreDisks(stores, older)
			boot(s, lagging, peers, witnesses)
			s.requireNoOldData(current, latest)
		})
	}
}

// A range has voters in two cells during a migration. The witnesses of the second know nothing of the first.
func TestStoreOfAnotherCellVerifiesNoDisk(t *testing.T) {
	s := newScenario(t, simulation.Options{CellCount: 2})
	stores, foreign := s.GetNodes(1, simulation.RoleStore), s.GetNodes(2, simulation.RoleStore)[0]
	s.finishChange(s.startMove(leftKey, stores[0], stores[1], foreign))
	s.RunFor(settleDelay)
	foreign.Kill()
	older := saveDisks(stores)
	latest := s.putValue(leftKey)
	s.RunFor(settleDelay)
	killNodes(s.GetNodes(1, simulation.RoleWitness)...)
	current := saveDisks(stores)
	restoreDisks(stores, older)
	foreign.Start()
	s.RunFor(settleDelay)
	startNodes(stores...)
	s.requireNoOldData(current, latest)
}

// The lagging store has seen its peers boot from the old disks, and keeps running.
func TestCurrentDisksReturnAfterARollback(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	stores := s.GetNodes(1, simulation.RoleStore)
	lagging, peers := stores[0], stores[1:]
	members := getMembers(stores)
	lagging.Kill()
	older := saveDisks(peers)
	latest := s.putValue(leftKey)
	s.RunFor(settleDelay)
	killNodes(s.GetNodes(1, simulation.RoleWitness)...)
	current := saveDisks(peers)
	restoreDisks(peers, older)
	startNodes(stores...)
	s.RunFor(settleDelay)

	restoreDisks(peers, current)
	batches := s.holdMessages(func(p *simloop.Packet) bool { return p.To == lagging.Address && p.Message.GetStoreBatch() != nil })
	s.StartAll()
	s.RunFor(settleDelay)
	require.True(t, batches.hasMatched())
	batches.stop()
	require.Equal(t, members, getMembers(stores))
	require.Equal(t, latest, s.getValue(leftKey))
}

// rollBackLastWrite stops all stores at the acknowledgement of a write, and gives them their disks from just before it.
func (s *scenario) rollBackLastWrite() (currentImages map[*node]*vfs.MemFS, latest simulation.Value) {
	stores := s.GetNodes(1, simulation.RoleStore)
	s.putValue(leftKey)
	s.RunFor(settleDelay)
	older := saveDisks(stores)
	latest = s.putValue(leftKey)
	currentImages = saveDisks(stores)
	restoreDisks(stores, older)
	return currentImages, latest
}

func TestWitnessesRevealARollbackOfTheLastWrite(t *testing.T) {
	for _, stopsWitnesses := range []bool{false, true} {
		t.Run(fmt.Sprint("witnesses stop gracefully=", stopsWitnesses), func(t *testing.T) {
			s := newScenario(t, simulation.Options{})
			current, latest := s.rollBackLastWrite()
			if stopsWitnesses {
				for _, witness := range s.GetNodes(1, simulation.RoleWitness) {
					witness.DrainAndStop()
					s.waitUntil("the witness has stopped", func() bool { return !witness.IsRunning() })
				}
			}
			s.StartAll()
			s.requireNoOldData(current, latest)
		})
	}
}

// The witnesses' announcements alone cannot tell this from TestWitnessesRevealARollbackOfTheLastWrite.
func TestAnnouncedWriteThatNoStoreHasSyncedIsNoRollback(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	stores, leader, latest := s.GetNodes(1, simulation.RoleStore), s.getLeader(leftKey), s.putValue(leftKey)
	s.RunFor(settleDelay)
	for _, store := range stores {
		store.Process.SetWorkDelay(simloop.Interval{Min: time.Second, Max: time.Second})
	}
	announcements := s.observeMessages(func(p *simloop.Packet) bool {
		return p.From == leader.Address && len(p.Message.GetAnnounceRequest().GetAnnouncements()) > 0
	})
	s.startWrite(s.writer, s.newWrite(rightKey))
	s.RunFor(100 * time.Millisecond)
	require.True(t, announcements.hasMatched())
	for _, store := range stores {
		store.CutPower()
	}
	s.StartAll()
	s.requireWriteWithin(splitKey, maxSkipDuration)
	require.Equal(t, latest, s.getValue(leftKey))
}

// The guarantees assume that this does not happen. See journal/bugs/short-rollback-of-all-stores.md.
func TestBeyondFaultModelCrashedWitnessesMissARollbackOfTheLastWrite(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	stores := s.GetNodes(1, simulation.RoleStore)
	older := saveDisks(stores)
	s.putObject(&zephyrv1.PutRequest{Key: "lost", Size: 1})
	killNodes(s.GetNodes(1, simulation.RoleWitness)...)
	restoreDisks(stores, older)
	s.StartAll()
	require.Zero(t, s.getValue("lost"))
}

// Only the designated witnesses have the position of the last write, and the others are a majority that answers first.
func TestDesignatedWitnessesRevealARollbackOfTheLastWrite(t *testing.T) {
	s := newScenario(t, simulation.Options{WitnessCount: 7})
	stores := s.GetNodes(1, simulation.RoleStore)
	s.RunFor(2 * settleDelay)
	s.holdMessages(func(p *simloop.Packet) bool { // the polls
		return p.Message.CallId != 0 && p.Message.GetEvidenceRequest().GetDurablePosition() != nil
	})
	published := s.observeMessages(func(p *simloop.Packet) bool { return p.Message.GetEvidenceRequest().GetDurablePosition() != nil })
	older := saveDisks(stores)
	latest := s.putValue(leftKey)
	s.RunFor(10 * time.Millisecond)
	current := saveDisks(stores)
	restoreDisks(stores, older)

	designated := map[string]bool{}
	for _, packet := range published.packets {
		designated[packet.To] = true
		for _, store := range stores {
			s.SetLinkDelay(packet.To, store.Address, 400*time.Millisecond)
		}
	}
	require.Len(t, designated, 3)
	s.interceptors = []*interceptor{s.controller}
	startNodes(stores...)
	s.requireNoOldData(current, latest)
}
