package raft

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

var scheduleCount = flag.Int("raft-seeds", 150, "number of random schedules")

// randomSchedule loses, repeats and reorders messages, crashes replicas during their writes and changes the members.
type randomSchedule struct {
	*testGroup
	random     *rand.Rand
	isolatedID uint32
	// faultPercent and reorderPercent differ between schedules, so that some are calm and some are not.
	faultPercent, reorderPercent int
	// readFloors has, by leader, the length of the committed log at the start of its ReadIndex round,
	// and readIndexes the round's result.
	readFloors, readIndexes map[*testReplica]uint64
}

func TestRandomSchedulesAreSafeAndRecover(t *testing.T) {
	committedCount, changeCount := 0, 0
	for seed := range *scheduleCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := &randomSchedule{
				testGroup: newTestGroup(t, 5), random: rand.New(rand.NewPCG(uint64(seed), 0)),
				readFloors: map[*testReplica]uint64{}, readIndexes: map[*testReplica]uint64{},
			}
			s.faultPercent, s.reorderPercent = 1+s.random.IntN(6), s.random.IntN(60)
			for range 10_000 {
				s.runEvent()
			}
			s.requireRecovery()
			committedCount, changeCount = committedCount+len(s.committed), changeCount+len(s.configurations)
		})
	}
	require.Greater(t, committedCount, 10**scheduleCount)
	require.Greater(t, changeCount, 3**scheduleCount)
}

func (s *randomSchedule) runEvent() {
	r := s.replicas[s.random.IntN(len(s.replicas))]
	switch choice := s.random.IntN(1000); {
	case s.random.IntN(100) < s.faultPercent:
		s.injectFault(r)
	case choice < 450:
		s.deliverRandomMessage()
	case choice < 530:
		r.sync()
	case choice < 620:
		r.startSync()
	case choice < 710:
		r.releaseMessages()
	case choice < 788:
		r.applyEntries()
	case choice < 800:
		r.log.Truncate(r.appliedIndex)
	case choice < 820:
		r.finishSnapshots()
	case choice < 850:
		r.ForgetLeader()
	case choice < 865 && !r.hasChangeUpTo(r.log.Commit):
		r.Campaign()
	case r.IsLeader():
		s.runLeaderEvent(r)
	}
	r.check()
	s.checkReadRound(r)
}

func (s *randomSchedule) injectFault(r *testReplica) {
	switch s.random.IntN(10) {
	case 0:
		r.restart()
	case 1: // The batch in flight survives the crash.
		r.finishSync()
		r.restart()
	case 2:
		s.isolatedID = r.id
	case 3, 4:
		s.isolatedID, s.congestedID, s.ignoredID = 0, 0, 0
	case 5:
		s.congestedID = r.id
	case 6:
		s.ignoredID = r.id
	case 7: // Any replica may send a snapshot, which may be delayed.
		r.installSnapshot(s.committed[s.random.IntN(len(s.committed))].Position)
	case 8:
		for _, id := range r.snapshotTargets {
			r.FinishSnapshot(id, false)
		}
		r.snapshotTargets = nil
	default: // Recovery adopts the term of another replica.
		r.AdoptTerm(s.get(s.chooseID()).log.Term)
	}
}

func (s *randomSchedule) chooseID() uint32 { return uint32(s.random.IntN(len(s.replicas)) + 1) }

func (s *randomSchedule) deliverRandomMessage() {
	if len(s.network) == 0 {
		return
	}
	index := 0
	if s.random.IntN(100) < s.reorderPercent {
		index = s.random.IntN(len(s.network))
	}
	message, outcome := s.network[index], s.random.IntN(20)
	if outcome != 0 {
		s.network = slices.Delete(s.network, index, index+1)
	}
	receiver := s.get(message.To)
	if outcome != 1 && message.From != s.isolatedID && message.To != s.isolatedID &&
		(message.Type != MsgTimeoutNow || !receiver.hasChangeUpTo(receiver.log.Commit)) {
		s.deliver(message)
		s.checkReadRound(receiver)
	}
}

func (s *randomSchedule) runLeaderEvent(r *testReplica) {
	isEstablished := r.appliedIndex >= r.firstIndex
	canPropose := r.CanPropose() && isEstablished && !r.hasChangeUpTo(r.log.GetLastIndex())
	switch choice := s.random.IntN(100); {
	case choice < 25:
		r.Tick()
	case choice < 55:
		r.RaiseCommitLimit(r.log.GetLastIndex() - s.random.Uint64N(2))
	case choice < 75 && canPropose:
		r.Propose(fmt.Append(nil, s.random.Uint64()))
	case choice < 88 && canPropose:
		s.configurations[r.getNextPosition()] = s.chooseNextMembers(s.getMembers(r.appliedIndex))
		r.Propose([]byte("change"))
	case choice < 94 && isEstablished:
		s.readFloors[r], s.readIndexes[r] = uint64(len(s.committed)-1), r.log.Commit
		r.StartReadRound()
	case choice == 94:
		r.Quiesce()
	case choice == 95:
		r.BroadcastCommit()
	case choice == 97:
		r.SendCommitNotice(0)
	case choice == 96:
		if id := s.chooseID(); id != r.id {
			r.SendTimeoutNow(id)
		}
	case choice == 99:
		r.TransferLeadership(s.chooseID())
	default:
		r.ReportUnreachable(s.chooseID())
	}
}

// chooseNextMembers leaves a joint configuration, or enters one with any three voters.
func (s *randomSchedule) chooseNextMembers(current []Member) (next []Member) {
	isJoint := slices.ContainsFunc(current, func(m Member) bool { return m.IsOldVoter != m.IsNewVoter })
	for index, rank := range s.random.Perm(len(s.replicas)) {
		id := uint32(index + 1)
		isVoter := slices.ContainsFunc(current, func(m Member) bool { return m.ID == id && m.IsNewVoter })
		next = append(next, Member{id, isVoter, isJoint && isVoter || !isJoint && rank < 3})
	}
	return next
}

func (s *randomSchedule) checkReadRound(r *testReplica) {
	if r.IsLeader() && r.readRound > 0 && r.IsReadRoundConfirmed() && s.readIndexes[r] < s.readFloors[r] {
		s.t.Fatalf("replica %d confirmed a read at index %d after the commit of index %d", r.id, s.readIndexes[r], s.readFloors[r])
	}
}

// requireRecovery expects that all members catch up once no more messages are lost.
func (s *randomSchedule) requireRecovery() {
	s.congestedID, s.ignoredID = 0, 0
	for round := range 500 {
		index := slices.IndexFunc(s.replicas, func(r *testReplica) bool { return r.IsLeader() })
		for _, r := range s.replicas {
			r.applyEntries()
			r.finishSnapshots()
			if index < 0 {
				r.ForgetLeader()
			}
		}
		if index < 0 {
			s.replicas[round%len(s.replicas)].Campaign()
		} else if leader := s.replicas[index]; leader.IsLeader() {
			if leader.GetReplicatedIndex() == leader.log.GetLastIndex() && leader.appliedIndex == leader.log.GetLastIndex() {
				return
			}
			leader.RaiseCommitLimit(leader.log.GetLastIndex())
			leader.check()
			leader.Tick()
		}
		s.settleMatching(func(m Message) bool { return m.Type != MsgTimeoutNow })
	}
	s.t.Fatal("the group has not recovered")
}
