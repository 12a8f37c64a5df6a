package scenarios

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/test/simulation"
)

func TestRetryAfterSplitAndFailoverDoesNotApplyAgain(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	replies := s.holdMessages(func(p *simloop.Packet) bool { return p.Message.GetWriteReply() != nil })
	first := s.newWrite(rightKey)
	require.NotNil(t, s.attemptWrite(s.writer, first))
	require.Equal(t, first.Value, s.getValue(rightKey))
	replies.stop()

	second := s.putValue(rightKey)
	s.splitRange(splitKey)
	s.getLeader(rightKey).Kill()

	// The retry goes through another cache to another range on another store.
	s.pollUntil("the retry is answered", func() bool { return s.attemptWrite(s.reader, first) == nil })
	require.Equal(t, simulation.OutcomeSuccess, first.Outcome)
	require.Equal(t, second, s.getValue(rightKey))
}

func TestRetryOfWinningConditionalWriteSucceeds(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	winner := s.newWriteOf(simulation.Operation{Key: leftKey, IsConditional: true, Expected: s.putValue(leftKey)})

	// The leader dies after it has applied the write, so the retry's condition no longer holds.
	responses := s.holdMessages(func(p *simloop.Packet) bool { return p.Message.GetWriteResponse() != nil })
	s.startWrite(s.writer, winner)
	s.waitUntil("the write is applied", responses.hasMatched)
	responses.stop()
	s.getLeader(leftKey).Kill()
	require.Equal(t, simulation.OutcomeUnknown, winner.Outcome)

	s.pollUntil("the retry is answered", func() bool { return s.attemptWrite(s.reader, winner) == nil })
	require.Equal(t, simulation.OutcomeSuccess, winner.Outcome)
	require.Equal(t, winner.Value, s.getValue(leftKey))
}

func TestExactlyOneConcurrentCreatorWins(t *testing.T) {
	const creatorCount = 64
	s := newScenario(t, simulation.Options{})
	appends := s.observeRaftMessages(func(m raftMessage) bool { return m.RangeId == s.getRangeID(leftKey) && len(m.Entries) > 0 })
	var creators []*simulation.Write
	for index := range creatorCount {
		creator := s.newWriteOf(simulation.Operation{Key: leftKey, IsConditional: true, Expected: simulation.Absent})
		creators = append(creators, s.startWrite([]*simulation.Client{s.reader, s.writer}[index%2], creator))
	}
	s.waitUntil("all creators are answered", func() bool {
		return !slices.ContainsFunc(creators, func(w *simulation.Write) bool { return w.Outcome == simulation.OutcomeUnknown })
	})
	require.Greater(t, len(s.decodeCommand(appends.raftMessages[0].Entries[0]).Writes), 1, "the winner had its entry to itself")

	winners := slices.DeleteFunc(creators, func(w *simulation.Write) bool { return w.Outcome == simulation.OutcomeConditionFailed })
	require.Len(t, winners, 1)
	require.Equal(t, winners[0].Value, s.getValue(leftKey))
}
