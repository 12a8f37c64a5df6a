package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/store/raft"
)

// parseRoles returns a descriptor with one replica per letter: v(oter), l(earner), i(ncoming) or
// o(utgoing). IDs count from 1, and "-" skips one.
func parseRoles(letters string) *wire.Descriptor {
	roles := map[rune]wire.ReplicaRole{'v': roleVoter, 'l': roleLearner, 'i': roleIncoming, 'o': roleOutgoing}
	d := &wire.Descriptor{}
	for index, letter := range letters {
		if role, exists := roles[letter]; exists {
			d.Replicas = append(d.Replicas, &wire.Replica{Id: uint32(index + 1), Role: role})
		}
	}
	return d
}

func TestQuorumNeedsMajorityOfEachHalf(t *testing.T) {
	for _, test := range []struct {
		roles, counted string
		expected       bool
	}{
		{"vvv", "xx-", true}, {"vvv", "--x", false},
		{"vvvv", "xx--", false}, {"vvvll", "x--xx", false},
		{"vvoi", "xx--", true}, {"vvoi", "x-xx", true}, {"vvoi", "x-x-", false}, {"vvoi", "x--x", false},
		{"oooiii", "xxxx--", false}, {"oooiii", "xx-xx-", true},
	} {
		isCounted := func(member *wire.Replica) bool { return test.counted[member.Id-1] == 'x' }
		require.Equal(t, test.expected, routing.HasQuorum(parseRoles(test.roles), isCounted), "%+v", test)
	}
}

func TestRaftMembersHaveTheHalvesOfTheirRoles(t *testing.T) {
	expected := []raft.Member{{ID: 1, IsOldVoter: true, IsNewVoter: true}, {ID: 2, IsOldVoter: true}, {ID: 4, IsNewVoter: true}, {ID: 5}}
	require.Equal(t, expected, getRaftMembers(parseRoles("vo-il")))
}

func TestConfigurationIsUnappliedFromItsCommitOn(t *testing.T) {
	for roles, expected := range map[string]bool{"vvvl": false, "vvv": true, "vvoi": true} {
		r := &Replica{state: &wire.RangeState{Range: parseRoles("vvvl")}}
		r.log.changes = []loggedChange{{7, &wire.Change{Range: parseRoles(roles)}}}
		r.log.Commit = 6
		require.False(t, r.hasUnappliedConfiguration(), roles)
		r.log.Commit = 7
		require.Equal(t, expected, r.hasUnappliedConfiguration(), roles)
	}
}
