package replica

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/store/raft"
)

func newElectedGroup() *group {
	g := newGroup()
	g.stores[1].expireElectionTimeout()
	g.stabilize(g.listStores(), true)
	return g
}

func discardActions(actions Actions) {
	for actions.Next() != nil {
		continue
	}
}

func TestNestedEventContinuesTheRemainingActions(t *testing.T) {
	s := newElectedGroup().stores[1]
	outer := s.leader.Propose(&wire.Command{})
	require.IsType(t, &SaveEntries{}, outer.Next())
	inner := s.Stop()
	for _, expected := range []Action{&AwaitSync{}, &Send{}, &Send{}, &Announce{}, EndLeadership{}, StopServing{}, nil} {
		require.IsType(t, expected, inner.Next())
	}
	require.Nil(t, outer.Next())
}

func TestEntriesOfAnActionSurviveTruncation(t *testing.T) {
	s := newElectedGroup().stores[1]
	actions := s.leader.Propose(&wire.Command{})
	expected := slices.Clone(s.log.GetEntriesAfter(s.log.GetLastIndex() - 1))
	s.log.Truncate(s.log.GetLastIndex() - 1) // moves the last entry
	require.Equal(t, expected, actions.Next().(*SaveEntries).Entries)
	require.IsType(t, &AwaitSync{}, actions.Next())
	require.Equal(t, expected, actions.Next().(*Send).Message.Entries)
}

func TestLeaderAllocatesOnlyTheDataAndTheAnnouncementOfAnEntry(t *testing.T) {
	s := newElectedGroup().stores[1]
	command, state := &wire.Command{Writes: []*wire.Write{{Key: []byte("k")}}}, &wire.RangeState{Range: s.GetDescriptor()}
	response := &wire.RaftMessage{Type: uint32(raft.MsgAppendResponse), To: s.id, Term: s.log.Term}
	allocationCount := testing.AllocsPerRun(100, func() {
		discardActions(s.leader.Propose(command))
		index := s.log.GetLastIndex()
		discardActions(s.HandleSynced(&raft.Message{Type: raft.MsgSynced, To: s.id, Index: index}))
		for _, followerID := range []uint32{2, 3} {
			response.From, response.Index = followerID, index
			discardActions(s.Receive(followerID, response))
		}
		discardActions(s.leader.HandleWitnessed(index))
		state.AppliedPosition = uint64(s.log.GetPosition(s.log.Commit))
		discardActions(s.HandleWritesApplied(state))
		discardActions(s.Tick(true))
	})
	require.Equal(t, s.log.GetLastPosition(), s.GetApplied())
	require.EqualValues(t, 2, allocationCount)
}
