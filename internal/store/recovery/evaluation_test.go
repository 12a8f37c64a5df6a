package recovery

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

// Stores are named by letters, and the replica that recovers is on store a. A store's replica ID is its letter too.

// parseDescriptor reads replicas such as "a b c*": * is absent, ? a learner, + incoming and - outgoing.
func parseDescriptor(generation uint64, replicas string) *wire.Descriptor {
	roles := map[string]wire.ReplicaRole{
		"": wire.ReplicaRole_REPLICA_ROLE_VOTER, "*": wire.ReplicaRole_REPLICA_ROLE_VOTER, "?": wire.ReplicaRole_REPLICA_ROLE_LEARNER,
		"+": wire.ReplicaRole_REPLICA_ROLE_INCOMING, "-": wire.ReplicaRole_REPLICA_ROLE_OUTGOING,
	}
	d := &wire.Descriptor{Generation: generation, EndKey: []byte("z")}
	for _, replica := range strings.Fields(replicas) {
		id := uint32(replica[0])
		d.Replicas = append(d.Replicas, &wire.Replica{Id: id, Store: &wire.Member{Id: id}, Role: roles[replica[1:]], IsAbsent: replica[1:] == "*"})
	}
	return d
}

func newAnswer(store rune, lastIndex uint64, committed *wire.Descriptor, uncommitted ...*wire.Descriptor) answer {
	return answer{uint32(store), &wire.ReplicaEvidence{
		Term: 1, LastPosition: uint64(routing.NewPosition(1, lastIndex)), Committed: committed, Uncommitted: uncommitted, IsRecovered: true,
	}}
}

func newTombstone(store rune) answer {
	return answer{uint32(store), &wire.ReplicaEvidence{Tombstone: uint32(store)}}
}

func formatStores(stores []*wire.Member) (names string) {
	for _, store := range stores {
		names += string(rune(store.Id))
	}
	return names
}

func TestEvaluate(t *testing.T) {
	initial, absent := parseDescriptor(1, "a b c"), parseDescriptor(2, "a b c*")
	adding, joint, moved := parseDescriptor(2, "a b c d?"), parseDescriptor(3, "a b c- d+"), parseDescriptor(4, "a b d")
	joining := parseDescriptor(2, "b c d a?")
	own := newAnswer('a', 5, initial)
	for name, test := range map[string]struct {
		answers        answerList
		lost, timedOut string

		isAdmitted bool
		voters     string
		floorIndex uint64
	}{
		"a majority is not enough": {answers: answerList{own, newAnswer('b', 5, initial)}, voters: "bc"},
		"the highest position is the floor": {
			answers: answerList{own, newAnswer('b', 5, initial), newAnswer('c', 9, initial)}, isAdmitted: true, voters: "bc", floorIndex: 9,
		},
		"a store that never had the replica has promised nothing": {
			answers: answerList{own, newAnswer('b', 6, initial), {'c', &wire.ReplicaEvidence{}}}, isAdmitted: true, voters: "bc", floorIndex: 6,
		},
		"a lost voter is skipped": {answers: answerList{own, newAnswer('b', 6, initial)}, lost: "c", isAdmitted: true, voters: "bc", floorIndex: 6},
		"a voter that timed out no longer sets the floor": {
			answers:  answerList{own, newAnswer('b', 6, initial), newAnswer('c', 9, initial)},
			timedOut: "c", isAdmitted: true, voters: "bc", floorIndex: 6,
		},
		"an absent voter is not needed":         {answers: answerList{own, newAnswer('b', 7, absent)}, isAdmitted: true, voters: "b", floorIndex: 7},
		"an uncommitted absence has no effect":  {answers: answerList{own, newAnswer('b', 7, initial, absent)}, voters: "bc"},
		"an uncommitted return has its effect":  {answers: answerList{own, newAnswer('b', 7, absent, parseDescriptor(3, "a b c"))}, voters: "bc"},
		"a loss makes the absent voter count":   {answers: answerList{newAnswer('a', 7, absent)}, lost: "b", voters: "bc"},
		"an uncommitted promotion adds a voter": {answers: answerList{own, newAnswer('b', 7, adding, joint), newAnswer('c', 6, adding)}, voters: "bcd"},
		"a learner sets no floor": {
			answers:    answerList{own, newAnswer('b', 7, adding, joint), newAnswer('c', 6, adding), newAnswer('d', 9, adding, joint)},
			isAdmitted: true, voters: "bcd", floorIndex: 7,
		},
		"the newest configuration replaces the replica's own": {
			answers: answerList{own, newAnswer('b', 8, moved), newAnswer('d', 8, moved)}, isAdmitted: true, voters: "bd", floorIndex: 8,
		},
		"a removed voter matters while another still lists it": {
			answers: answerList{own, newAnswer('b', 8, moved), newAnswer('d', 8, joint, moved)}, voters: "bdc",
		},
		"a tombstone is not a position": {answers: answerList{own, newAnswer('b', 5, initial), newTombstone('c')}, voters: "bc"},
		"a tombstone proves that its removal is committed": {
			answers:    answerList{own, newAnswer('b', 8, joint, moved), newAnswer('d', 8, joint, moved), newTombstone('c')},
			isAdmitted: true, voters: "bd", floorIndex: 8,
		},
		"a learner needs a quorum": {answers: answerList{newAnswer('a', 5, joining), newAnswer('b', 5, joining)}, voters: "bcd"},
		"a learner needs no more":  {answers: answerList{newAnswer('a', 5, joining), newAnswer('b', 5, joining), newAnswer('c', 5, joining)}, isAdmitted: true},
		"a learner counts no voter that has yet to recover": {
			answers: answerList{newAnswer('a', 5, joining), newAnswer('b', 5, joining), {'c', &wire.ReplicaEvidence{Committed: joining, IsAdmitted: true}}},
			voters:  "bcd",
		},
		"a learner may have been promoted": {
			answers: answerList{newAnswer('a', 5, joining), newAnswer('b', 5, joining), newAnswer('c', 6, joining, parseDescriptor(3, "b c d- a+"))},
			voters:  "bcd",
		},
	} {
		t.Run(name, func(t *testing.T) {
			v := evaluate(test.answers, func(store *wire.Member) storeState {
				switch {
				case strings.ContainsRune(test.lost, rune(store.Id)):
					return storeLost
				case strings.ContainsRune(test.timedOut, rune(store.Id)):
					return storeTimedOut
				}
				return storeExpected
			})
			require.Equal(t, test.isAdmitted, v.constraint.IsAdmitted)
			require.Equal(t, test.voters, formatStores(v.voters))
			require.Equal(t, test.timedOut, formatStores(v.timedOut))
			if test.isAdmitted {
				require.Equal(t, test.floorIndex, v.constraint.Floor.Index())
			}
		})
	}
}

func TestConstraintHasHighestTermAndLowestEndKey(t *testing.T) {
	initial, split := parseDescriptor(1, "a b c"), parseDescriptor(2, "a b c")
	split.EndKey = []byte("m")
	candidate := newAnswer('c', 5, initial)
	candidate.Term = 7
	v := evaluate(answerList{newAnswer('a', 5, initial), newAnswer('b', 6, initial, split), candidate}, func(*wire.Member) storeState { return storeExpected })
	require.Equal(t, VoteConstraint{IsAdmitted: true, Term: 7, Floor: routing.NewPosition(1, 6), EndKey: []byte("m"), Generation: 2}, v.constraint)
}
