package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/store/raftlog"
	"github.com/zephyrline/zephyr/internal/store/recovery"
	"github.com/zephyrline/zephyr/internal/store/replica"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

func newSpan(start, end string) *wire.Descriptor {
	return &wire.Descriptor{RangeId: uint64(start[0]), StartKey: []byte(start), EndKey: []byte(end)}
}

// newTestSet has the replicas [b, d), [d, f) and [h, k).
func newTestSet(logs map[raftlog.GroupID]*raftlog.Recovered) (*replicaSet, []*localReplica) {
	loop := simloop.NewWorld(1).StartProcess("store")
	environment := &replica.Environment{Clock: loop, Random: loop.Rand(), Peers: downPeers{}}
	set := newReplicaSet(loop, map[uint64]uint32{}, logs)
	var replicas []*localReplica
	for _, d := range []*wire.Descriptor{newSpan("b", "d"), newSpan("d", "f"), newSpan("h", "k")} {
		r := &localReplica{}
		routing.AssignVoters(d, []*wire.Member{{Id: 1}})
		r.Start(environment, 1, &wire.RangeState{Range: d}, nil, recovery.VoteConstraint{})
		replicas = append(replicas, r)
	}
	for _, index := range []int{2, 0, 1} {
		set.add(replicas[index])
	}
	return set, replicas
}

func TestReplicaSetFindsByKeyAndSpan(t *testing.T) {
	set, replicas := newTestSet(nil)
	for key, expected := range map[string]*localReplica{"a": nil, "b": replicas[0], "cz": replicas[0], "d": replicas[1], "f": nil, "k": nil} {
		require.Same(t, expected, set.findByKey([]byte(key)), key)
	}
	for span, expected := range map[[2]string][]*localReplica{
		{"a", "b"}: nil, {"f", "h"}: nil, {"c", "d"}: replicas[:1], {"c", "da"}: replicas[:2], {"g", "i"}: replicas[2:], {"a", "z"}: replicas,
	} {
		require.Equal(t, expected, set.findOverlapping(newSpan(span[0], span[1])), span)
	}
	require.Equal(t, replicas, set.list())
	require.Equal(t, replicas[1:2], set.listFrom([]byte("c"), 1))
}

func TestRemoveFreesKeysAndNeverLowersTombstone(t *testing.T) {
	set, replicas := newTestSet(nil)
	r := replicas[1]
	set.remove(r, 7)
	require.Nil(t, set.get(r.GetRangeID()))
	require.Nil(t, set.findByKey([]byte("e")))

	set.add(r)
	set.remove(r, 0)
	require.Equal(t, map[uint64]uint32{r.GetRangeID(): 7}, set.tombstones)
}

func TestRecoveredLogsAreKeptUntilReplayEnds(t *testing.T) {
	child, dead, recovered := raftlog.GroupID{RangeID: 1}, raftlog.GroupID{RangeID: 2}, &raftlog.Recovered{}
	set, replicas := newTestSet(map[raftlog.GroupID]*raftlog.Recovered{child: recovered, dead: {}})
	set.trackReplay(replicas[0], 9)
	set.trackReplay(replicas[1], 9)
	replicas[1].Stop()
	require.True(t, set.isReplaying())
	set.dropDeadLogs()
	require.Same(t, recovered, set.claimRecoveredLog(child))
	require.Nil(t, set.claimRecoveredLog(child))

	replicas[0].HandleWritesApplied(&wire.RangeState{AppliedPosition: uint64(routing.NewPosition(1, 9))})
	require.False(t, set.isReplaying())
	set.dropDeadLogs()
	require.Nil(t, set.claimRecoveredLog(dead))
}

// downPeers has the one method of replica.Peers that the start of a replica calls.
type downPeers struct{ replica.Peers }

func (downPeers) IsLive(uint32) bool { return false }
