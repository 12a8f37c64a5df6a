package scenarios

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/store/raft"
	"github.com/zephyrline/zephyr/internal/store/replica"
	"github.com/zephyrline/zephyr/test/simulation"
)

// A salvage orders the logs of disks without descriptors by Command.Generation. Its unit tests build their own entries.
func TestEntryHasTheGenerationOfItsRange(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	s.splitRange(splitKey)
	s.RunFor(settleDelay)
	for _, key := range []string{leftKey, rightKey} {
		d := s.getRoute(key).Range
		appends := s.observeRaftMessages(func(m raftMessage) bool { return m.RangeId == d.RangeId && len(m.Entries) > 0 })
		s.putValue(key)
		require.True(t, appends.hasMatched())
		command := replica.MustDecodeCommand(raft.Entry{Data: appends.raftMessages[0].Entries[0].Data})
		require.Len(t, command.Writes, 1)
		require.Equal(t, d.Generation, command.Generation, "range %d", d.RangeId)
	}
}
