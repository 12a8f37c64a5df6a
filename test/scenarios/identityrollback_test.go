package scenarios

import (
	"path"
	"testing"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/control/member"
	"github.com/zephyrline/zephyr/test/simulation"
)

// The controller refuses the incarnation of a founder, as in TestOlderIdentityIsReplaced. Any other store
// must itself discard an incarnation whose data directory is gone, or it could get the former ID without the data.
func TestOlderIdentityWithoutItsDataRegainsNoID(t *testing.T) {
	s := newScenarioWithoutBootstrap(t, simulation.Options{StoreCount: 4})
	joined := s.GetNodes(1, simulation.RoleStore)[3]
	beforeRegistration := joined.SaveDisk()
	require.NoError(t, s.Bootstrap())
	s.controller.stop()
	hasID := func() bool { return joined.GetID() != 0 }
	s.waitUntil("the store has its first ID", hasID)
	formerID := joined.GetID()

	// The first boot quarantines the data, and ends before the controller hears of it.
	for _, damage := range []simulation.FileDamage{simulation.LoseFile, simulation.RollBackFile(beforeRegistration)} {
		joined.CutPower()
		joined.DamageFile(path.Join(dataDirectory, member.IdentityFileName), damage)
		joined.Start()
		require.Zero(t, joined.GetID())
	}
	s.waitUntil("the store has an ID again", hasID)
	require.Greater(t, joined.GetID(), formerID)
}

func TestOlderIdentityWithoutAnIDKeepsNoReplica(t *testing.T) {
	s := newScenarioWithoutBootstrap(t, simulation.Options{StoreCount: 4})
	stores := s.GetNodes(1, simulation.RoleStore)
	joined := stores[3]
	beforeRegistration := joined.SaveDisk()
	require.NoError(t, s.Bootstrap())
	s.controller.stop()
	require.Nil(t, s.Call(func(done func(*wire.Message)) { s.Operator.SetDraining(stores[0], true, done) }).GetError())
	s.pollUntil("the store has a replica", func() bool { return routing.FindReplicaOnStore(s.getRoute(leftKey).Range, stores[0].GetID()) == nil })
	formerID := joined.GetID()

	joined.CutPower()
	joined.DamageFile(path.Join(dataDirectory, member.IdentityFileName), simulation.RollBackFile(beforeRegistration))
	joined.Start()
	s.waitUntil("the store has an ID again", func() bool { return joined.GetID() != 0 })
	require.Greater(t, joined.GetID(), formerID)
}
