package model

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/store/recovery"
)

// Voter i is on machine i, which is in zone i%3.
var (
	fullReplicas = newBitSet(0, 1, 2)
	allMachines  = newBitSet(0, 1, 2, 3, 4, 5)
	// outages are the machines that are down at the end of an overlap of failures: a zone, or one machine.
	outages = []bitSet{newBitSet(0, 3), newBitSet(1, 4), newBitSet(2, 5), newBitSet(0), newBitSet(1), newBitSet(2), newBitSet(3)}
)

func newQuorumRule(size int) func(bitSet) bool {
	return func(voters bitSet) bool { return voters.count() >= size }
}

// newHolderModel returns the design that the product uses.
func newHolderModel(termCount, logLength uint8) raftModel {
	return raftModel{voterCount: 3, termCount: termCount, logLength: logLength, isQuorum: newQuorumRule(2), usesHolders: true}
}

// newFourVoterModel returns the smallest group in which any two quorums share two voters.
func newFourVoterModel(termCount, logLength uint8) raftModel {
	return raftModel{voterCount: 4, termCount: termCount, logLength: logLength, isQuorum: newQuorumRule(3)}
}

func newLogOnlyVoterModel(termCount, logLength uint8) raftModel {
	return raftModel{
		voterCount: 6, termCount: termCount, logLength: logLength, isQuorum: newQuorumRule(4), logOnlyVoters: allMachines &^ fullReplicas, maxCampaignCount: 2,
	}
}

func newWitnessTailModel(termCount, logLength uint8) raftModel {
	m := newLogOnlyVoterModel(termCount, logLength)
	m.isQuorum = func(voters bitSet) bool {
		return (voters&fullReplicas).count() >= 2 && (voters&^fullReplicas).count() >= 2
	}
	return m
}

func withLogOnlyVoters(m raftModel, voters bitSet) raftModel {
	m.logOnlyVoters = voters
	return m
}

func limitCampaigns(m raftModel, count uint8) raftModel {
	m.maxCampaignCount = count
	return m
}

func TestRaftIsSafeAgainstOneRollback(t *testing.T) {
	t.Parallel()
	models := map[string]raftModel{"position holders": newHolderModel(2, 1), "three of four voters": newFourVoterModel(1, 2)}
	if *isLarge {
		models = map[string]raftModel{
			"position holders": limitCampaigns(newHolderModel(2, 2), 3), "position holders in three terms": limitCampaigns(newHolderModel(3, 1), 3),
			"three of four voters": limitCampaigns(newFourVoterModel(2, 1), 3),
			"log-only voters":      newLogOnlyVoterModel(1, 1), "witnesses keep the log tail": newWitnessTailModel(1, 1),
			"two of four voters are log-only": withLogOnlyVoters(limitCampaigns(newFourVoterModel(2, 1), 3), newBitSet(2, 3)),
		}
	}
	for name, model := range models {
		t.Run(name, func(t *testing.T) { requireSafety(t, model) })
	}
}

func TestRaftMutantsFail(t *testing.T) {
	t.Parallel()
	for _, mutant := range []struct {
		name     string
		model    raftModel
		mutate   func(*raftModel)
		expected string
	}{
		{"a majority commits without protection", newHolderModel(2, 1), func(m *raftModel) { m.commitsUnprotected = true }, violationLostEntry},
		{"a majority elects without protection", newHolderModel(1, 1), func(m *raftModel) { m.electsUnprotected = true }, violationTwoLeaders},
		{"a proven disk takes no evidence", newHolderModel(1, 1), func(m *raftModel) { m.skipsEvidence = true }, violationTwoLeaders},
		{"a vote for another position counts", limitCampaigns(newHolderModel(2, 1), 3), func(m *raftModel) { m.countsVotesForOtherPosition = true }, violationLostEntry},
		{"quorums share one voter", newFourVoterModel(1, 1), func(m *raftModel) { m.voterCount, m.isQuorum = 3, newQuorumRule(2) }, violationTwoLeaders},
		{"one of four voters takes no evidence", newFourVoterModel(1, 1), func(m *raftModel) { m.skipsEvidence = true }, violationTwoLeaders},
	} {
		t.Run(mutant.name, func(t *testing.T) {
			mutant.mutate(&mutant.model)
			assertViolation(t, mutant.model, mutant.expected)
		})
	}
}

// TestRaftResumesAfterOverlappingFailures starts from every state that any faults but a rollback can cause. The
// machines of an outage stay down, all others have rebooted, and a new term must be able to commit.
func TestRaftResumesAfterOverlappingFailures(t *testing.T) {
	t.Parallel()
	models := map[string]raftModel{"position holders": newHolderModel(1, 2)}
	if *isLarge {
		models = map[string]raftModel{
			"position holders": limitCampaigns(newHolderModel(2, 2), 2), "log-only voters": newLogOnlyVoterModel(1, 1), "witnesses keep the log tail": newWitnessTailModel(1, 1),
		}
	}
	for name, model := range models {
		t.Run(name, func(t *testing.T) {
			model.forbidsRollback = true
			states := requireSafety(t, model)
			for _, outage := range outages {
				for _, state := range states {
					require.True(t, canResume(model, state, outage), fmt.Sprintf("the machines %06b are down in %+v", outage, state))
				}
			}
		})
	}
}

func TestRaftWithHoldersNeedsEveryVoterWithThreeMachines(t *testing.T) {
	t.Parallel()
	model := newHolderModel(1, 1)
	model.forbidsRollback = true
	require.False(t, canResume(model, raftState{}, newBitSet(0, 3, 4)))
	require.True(t, canResume(model, raftState{}, newBitSet(3, 4, 5)))
}

func canResume(m raftModel, state raftState, downMachines bitSet) bool {
	m.termCount, m.logLength, m.downVoters = m.termCount+1, m.logLength+1, downMachines
	m.minTerm, m.maxCampaignCount = m.termCount, 0
	for voter := range m.voterCount {
		tally := recovery.HolderTally{Total: routing.PositionHolderCount, Responded: (allMachines &^ downMachines &^ newBitSet(voter)).count()}
		if m.usesHolders && !tally.HasMajority() {
			m.votersWithoutHolders = m.votersWithoutHolders.add(voter)
		}
	}
	state.campaigners, state.recovering = 0, m.getAllVoters()
	return canReach(m, state, func(s raftState) bool { return m.getCommittedLog(&s, m.minTerm) != raftLog{} })
}
