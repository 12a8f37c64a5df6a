package witness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

func TestTagWithoutRenewalAnswersNoCheck(t *testing.T) {
	f := newFixture(t)
	f.initialize(10)
	initializationIndex := len(f.initReplies) - 1
	f.RunFor(renewalDelay)
	require.Equal(t, []uint64{10}, f.getBoundIndexes(1))
	renewalIndex := len(f.initReplies) - 1
	require.Greater(t, renewalIndex, initializationIndex)

	f.answerInit(initializationIndex, 10)
	f.RunFor(RenewalTimeout - renewalDelay)
	require.Equal(t, []uint64{0}, f.getBoundIndexes(1))
	f.answerInit(renewalIndex, 20)
	require.Equal(t, []uint64{10}, f.getBoundIndexes(1), "a renewal must not invalidate cached entries")

	f.RunFor(RenewalTimeout - renewalDelay)
	require.Equal(t, []uint64{0}, f.getBoundIndexes(1), "a renewal must count from its request")
}

func TestRenewalCoversEntriesWithoutAWitnessQuorum(t *testing.T) {
	f := newFixture(t)
	f.initialize(10)
	f.RunFor(renewalDelay)
	f.getBoundIndexes(1)
	gate := NewGate(10)
	gate.Append(11, &wire.Announcement{KeyHashes: []uint64{1}}, f.members)
	f.initReplies[len(f.initReplies)-1](routing.NewPosition(1, 11), gate)
	f.RunFor(renewalDelay)
	require.Equal(t, []uint64{11, 10}, f.getBoundIndexes(1, 2))
}

// The zero time of a tag's last renewal is recent on such a machine.
func TestUninitializedTagAnswersNoCheckJustAfterTheBootOfTheMachine(t *testing.T) {
	f := newFixture(t)
	require.Nil(t, f.nodes[0].findRenewed(routing.Tag{RangeID: testRangeID, WitnessEpoch: 1}, time.Second))
}
