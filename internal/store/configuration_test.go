package store

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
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

// A replica that applies each change must agree with one that restarts from the descriptor.
func TestConfChangesLeadToConfStateOfDescriptor(t *testing.T) {
	for _, path := range []string{
		"vvv vvvl vvoi vv-v",
		"vvv vvvl vvv",
		"vvv vvvl vvvll vvvii vvvvv",
		"vvvvv vvvoo vvv",
		"vvv vvvl vvvll vvvlll oooiii ---vvv",
	} {
		t.Run(path, func(t *testing.T) {
			steps := strings.Fields(path)
			current := parseRoles(steps[0])
			r := &replica{state: &wire.RangeState{Range: current}}
			node, err := raft.NewRawNode(&raft.Config{
				ID: 1, Storage: raftStorage{&r.log, r}, ElectionTick: 2, HeartbeatTick: 1, MaxInflightMsgs: 1, Logger: raftLogger,
			})
			require.NoError(t, err)
			for _, step := range steps[1:] {
				next := parseRoles(step)
				change := getConfChange(current, next)
				require.NotNil(t, change, step)
				requireSameConfState(t, getConfState(next), node.ApplyConfChange(change))
				require.Nil(t, getConfChange(next, next), step)
				current = next
			}
		})
	}
}

func requireSameConfState(t *testing.T, expected, actual *raftpb.ConfState) {
	require.ElementsMatch(t, expected.Voters, actual.Voters)
	require.ElementsMatch(t, expected.VotersOutgoing, actual.VotersOutgoing)
	require.ElementsMatch(t, expected.Learners, actual.Learners)
	require.False(t, actual.GetAutoLeave())
}
