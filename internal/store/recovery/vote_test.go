package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

func TestHoldingAVoteChecksNoVoteOfAnotherRange(t *testing.T) {
	const rangeCount = 100
	world := simloop.NewWorld(1)
	process := world.StartProcess("voter")
	getDurablePosition := func() *wire.DurableLogPosition { return &wire.DurableLogPosition{} }
	manager := NewManager(process, Config{
		GetIdentity:        func() *wire.Identity { return &wire.Identity{NodeId: 1} },
		GetDurablePosition: getDurablePosition,
		CountSilentTicks:   func(uint32) int { return 0 },
	})
	checkCount := 0
	for rangeID := range uint64(rangeCount) {
		manager.HoldVote(Vote{
			RangeID: rangeID, Candidate: &wire.Member{Id: 2, Address: "candidate"},
			GetEvidence: func() *wire.ReplicaEvidence { return &wire.ReplicaEvidence{} },
			IsObsolete:  func() bool { checkCount++; return false },
		})
		world.RunFor(time.Millisecond)
	}
	require.Equal(t, rangeCount, checkCount)
}
