package model

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// This file models a design that the product does not use. An entry commits on every member of an in-sync set of
// the three replicas. A register, which the model assumes to be correct, has the term and the set.

const inSyncReplicaCount = 3

type inSyncDisk struct {
	term uint8
	log  raftLog
}

// inSyncTerm is the leader of one term, and the acknowledgements that it may receive at any time.
type inSyncTerm struct {
	leader    uint8
	isRunning bool
	log       raftLog
	// awaited has the replicas without which the leader commits nothing.
	awaited    bitSet
	ackLengths [inSyncReplicaCount]uint8
}

type inSyncState struct {
	// term and excluded are the register. excluded is the complement of the in-sync set.
	term     uint8
	excluded bitSet
	disks    [inSyncReplicaCount]inSyncDisk
	// booted has the replicas that have not caught up with a leader since their boot.
	booted bitSet
	// terms starts with term 1.
	terms     [maxTermCount]inSyncTerm
	committed raftLog
	// committedTerm is the first term that has committed all of committed.
	committedTerm           uint8
	image                   inSyncDisk
	hasImage, hasRolledBack bool
}

type inSyncModel struct {
	termCount, logLength uint8
	downReplicas         bitSet
	forbidsFaults        bool

	// Each of these removes a rule.
	trustsBootedReplica, bootsWithOldTerm, stopsWaitingBeforeRemoval, addsLaggingReplica, allowsSetOfOne bool
}

func (m inSyncModel) visitSuccessors(s inSyncState, visit func(step, inSyncState)) {
	m.visitFaults(s, visit)
	for replica := range uint8(inSyncReplicaCount) {
		if m.downReplicas.contains(replica) {
			continue
		}
		m.visitElections(s, replica, visit)
		for term := uint8(1); term <= s.term; term++ {
			m.visitAppend(s, replica, term, visit)
			if leader := s.terms[term-1]; leader.isRunning && leader.leader == replica {
				m.visitLeaderSteps(s, term, visit)
			}
		}
	}
}

func (m inSyncModel) rebootReplica(s *inSyncState, replica uint8) {
	if !m.trustsBootedReplica {
		s.booted = s.booted.add(replica)
	}
	if !m.bootsWithOldTerm {
		s.disks[replica].term = s.term
	}
	for index := range s.terms {
		s.terms[index].isRunning = s.terms[index].isRunning && s.terms[index].leader != replica
	}
}

// visitFaults rolls back only replica 0, because all are alike.
func (m inSyncModel) visitFaults(s inSyncState, visit func(step, inSyncState)) {
	if m.forbidsFaults || s.hasRolledBack {
		return
	}
	if next := s; !s.hasImage {
		next.image, next.hasImage = s.disks[0], true
		visit(newStep("the disk of replica 0 is copied"), next)
	} else {
		next.disks[0], next.image, next.hasImage, next.hasRolledBack = s.image, inSyncDisk{}, false, true
		m.rebootReplica(&next, 0)
		visit(newStep("replica 0 boots from the copy"), next)
	}
}

// visitElections lets candidate fence one member that has not booted, or any two, and adopt the newest of their logs.
func (m inSyncModel) visitElections(s inSyncState, candidate uint8, visit func(step, inSyncState)) {
	members := fullReplicas &^ s.excluded
	for fenced := range fullReplicas + 1 {
		isEnough := fenced.count() == 2 || fenced.count() == 1 && (fenced&s.booted == 0 || members.count() == 1)
		if s.term == m.termCount || !isEnough || !fenced.contains(candidate) || fenced&(s.excluded|m.downReplicas) != 0 {
			continue
		}
		next := s
		next.term++
		leader := &next.terms[s.term]
		*leader = inSyncTerm{leader: candidate, isRunning: true, awaited: members}
		for replica := range uint8(inSyncReplicaCount) {
			if disk := &next.disks[replica]; fenced.contains(replica) {
				disk.term = next.term
				if disk.log.getLastPosition() > leader.log.getLastPosition() {
					leader.log = disk.log
				}
			}
		}
		visit(newStep("replica %d fences the replicas %03b and leads term %d", candidate, uint8(fenced), next.term), next)
	}
}

func (m inSyncModel) visitAppend(s inSyncState, replica, term uint8, visit func(step, inSyncState)) {
	leader := s.terms[term-1]
	for length := uint8(1); length <= leader.log.getLength() && term >= s.disks[replica].term; length++ {
		next := s
		disk := &next.disks[replica]
		disk.term = term
		if !disk.log.hasPrefix(leader.log.getPrefix(length)) {
			disk.log = leader.log.getPrefix(length)
		}
		next.terms[term-1].ackLengths[replica] = max(leader.ackLengths[replica], length)
		if term == s.term && leader.isRunning && length == leader.log.getLength() {
			next.booted &^= newBitSet(replica)
		}
		visit(newStep("replica %d syncs %d entries of the leader of term %d", replica, length, term), next)
	}
}

func (m inSyncModel) visitLeaderSteps(s inSyncState, term uint8, visit func(step, inSyncState)) {
	leader := s.terms[term-1]
	if next, length := s, leader.log.getLength(); length < m.logLength {
		next.terms[term-1].log[length] = term
		visit(newStep("the leader of term %d appends an entry", term), next)
	}
	length := leader.log.getLength()
	for replica := range uint8(inSyncReplicaCount) {
		if leader.awaited.contains(replica) {
			length = min(length, leader.ackLengths[replica])
		}
		m.visitSetChange(s, term, replica, visit)
	}
	if next := s; length > s.committed.getLength() && leader.log[length-1] == term {
		next.committed, next.committedTerm = leader.log.getPrefix(length), term
		visit(newStep("the leader of term %d commits %d entries", term, length), next)
	}
}

// visitSetChange has one step of the removal or the addition of replica. Only the register's term can change the set.
func (m inSyncModel) visitSetChange(s inSyncState, term, replica uint8, visit func(step, inSyncState)) {
	leader, bit := s.terms[term-1], newBitSet(replica)
	isMember := !s.excluded.contains(replica)
	if replica == leader.leader {
		return
	}
	if next := s; !leader.awaited.contains(replica) || m.stopsWaitingBeforeRemoval && leader.awaited.count() > 2 {
		next.terms[term-1].awaited ^= bit
		visit(newStep("the leader of term %d starts or stops waiting for replica %d", term, replica), next)
	}
	next := s
	next.excluded ^= bit
	switch {
	case term != s.term:
	case isMember && (s.excluded == 0 || m.allowsSetOfOne):
		next.terms[term-1].awaited &^= bit
		visit(newStep("the leader of term %d removes replica %d", term, replica), next)
	case !isMember && leader.awaited.contains(replica) && (leader.ackLengths[replica] >= s.committed.getLength() || m.addsLaggingReplica):
		visit(newStep("the leader of term %d adds replica %d", term, replica), next)
	}
}

func (m inSyncModel) findViolation(s inSyncState) string {
	for _, later := range s.terms[s.committedTerm:s.term] {
		if !later.log.hasPrefix(s.committed) {
			return violationLostEntry
		}
	}
	return ""
}

func TestInSyncSetIsSafeAgainstOneRollback(t *testing.T) {
	t.Parallel()
	model := inSyncModel{termCount: 2, logLength: 1}
	if *isLarge {
		model = inSyncModel{termCount: 2, logLength: 2}
	}
	requireSafety(t, model)
}

func TestInSyncSetMutantsFail(t *testing.T) {
	t.Parallel()
	for name, model := range map[string]inSyncModel{
		"a booted replica is enough":             {trustsBootedReplica: true},
		"a booted replica keeps its old term":    {bootsWithOldTerm: true},
		"the leader stops waiting first":         {stopsWaitingBeforeRemoval: true},
		"a replica that lacks entries is added":  {addsLaggingReplica: true},
		"the set may have only a single replica": {allowsSetOfOne: true},
	} {
		model.termCount, model.logLength = 2, 1
		t.Run(name, func(t *testing.T) { assertViolation(t, model, violationLostEntry) })
	}
}

// Replica 2 has been removed and is back, replica 1 is down, and replica 0 may have rebooted.
func TestInSyncSetOfTwoWaitsAfterALossAndAReboot(t *testing.T) {
	t.Parallel()
	model := inSyncModel{termCount: 1, logLength: 1, downReplicas: newBitSet(1), forbidsFaults: true}
	hasLeader := func(s inSyncState) bool { return s.term > 0 }
	require.True(t, canReach(model, inSyncState{excluded: newBitSet(2)}, hasLeader))
	require.False(t, canReach(model, inSyncState{excluded: newBitSet(2), booted: newBitSet(0)}, hasLeader))
}
