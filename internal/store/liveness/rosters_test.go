package liveness

import (
	"testing"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

func TestFencedStoreLearnsOfNoRevocation(t *testing.T) {
	self, witnessID := &wire.Member{Id: routing.NewNodeID(1, 1)}, routing.NewNodeID(1, 2)
	tracker := &Tracker{config: Config{Cell: 1, GetSelf: func() *wire.Member { return self }}, rosterTable: newRosterTable(func() {})}

	tracker.LearnRoster(&wire.Roster{Cell: 1, Version: 1, LastIssuedId: witnessID, FencedStoreIds: []uint32{self.Id}})
	require.False(t, tracker.IsWitnessRevoked(witnessID))
	require.True(t, tracker.IsFenced())

	tracker.LearnRoster(&wire.Roster{Cell: 1, Version: 2, LastIssuedId: witnessID})
	require.True(t, tracker.IsWitnessRevoked(witnessID))
	require.False(t, tracker.IsFenced())
}
