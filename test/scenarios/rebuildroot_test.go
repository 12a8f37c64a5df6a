package scenarios

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/control/rebuild"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/test/simulation"
)

// newCellThatMissesItsRoot returns a cluster in which cell 2 has joined and taken the root range and the range of leftKey
// while the third store was down, which has also missed a setting.
// The other stores of cell 1 are wiped, and all four are down.
func newCellThatMissesItsRoot(t *testing.T) *scenario {
	s := newScenarioWithoutBootstrap(t, simulation.Options{CellCount: 2, StoreCount: 4})
	stores := s.GetNodes(1, simulation.RoleStore)
	s.foundCell(1)
	stores[2].Kill()
	s.controller.stop()
	s.pollUntil("the system range has left the third store", func() bool {
		s.RunFor(5 * time.Second)
		s.callController(&wire.Control{Cell: 1, Body: &wire.Control_RetireNode{RetireNode: &wire.RetireNode{NodeId: stores[2].GetID()}}})
		return routing.FindReplicaOnStore(s.getSystemRoute().Range, stores[2].GetID()) == nil
	})
	s.RunFor(5 * time.Second)
	s.controller = s.holdMessages(s.isPlacementRequest)
	s.foundCell(2)
	require.Nil(t, s.changeSetting("merge-delay", "7m0s", 0))
	rootKey, _ := keys.GetSystemSpan(0)
	s.requireSuccess((&lostCell{scenario: s}).startMigrationOfRoute(s.Ranges.Find(rootKey), 2))
	s.migrateRange(leftKey, 2)

	for _, lost := range []*node{stores[0], stores[1], stores[3]} {
		lost.Wipe()
		for _, other := range s.GetNodes(2, simulation.RoleStore) {
			s.setLinkPartition(lost, other, true) // Their replacements are at addresses that cell 2 does not know.
		}
	}
	return s
}

func TestRebuildHearsOfARootRangeThatHasMigratedToAnUnknownCell(t *testing.T) {
	for name, isRootRestarted := range map[string]bool{"the root keeps its leader": false, "the stores of the root restart": true} {
		t.Run(name, func(t *testing.T) {
			s := newCellThatMissesItsRoot(t)
			if isRootRestarted {
				restartNodes(s.GetNodes(2, simulation.RoleStore)...)
				s.RunFor(5 * time.Second)
			}
			startNodes(s.GetNodes(1, simulation.RoleStore)...)
			s.RunFor(5 * time.Second)
			plan, err := s.planRebuild(rebuild.Options{})
			require.NoError(t, err)
			require.NotContains(t, plan.String(), "root range")
			s.Heal()
			require.NoError(t, s.executeRebuild(plan))
			require.Equal(t, []uint32{1, 2}, s.waitForDirectory(1).Cells)
		})
	}
}

// The answering stores cannot tell this from the loss of the root range.
func TestRebuildOfARootRangeThatRunsBehindAPartitionLosesNoWriteOrSetting(t *testing.T) {
	for name, offset := range map[string]int{"one store runs both controllers": 0, "another store runs the root controller": 1} {
		t.Run(name, func(t *testing.T) { rebuildRootBehindPartition(t, offset) })
	}
}

// rebuildRootBehindPartition has the old root led by the store that follows the controller of cell 2 by rootLeaderOffset.
func rebuildRootBehindPartition(t *testing.T, rootLeaderOffset int) {
	s := newCellThatMissesItsRoot(t)
	rootKey, _ := keys.GetSystemSpan(0)
	cellKey, _ := keys.GetSystemSpan(2)
	voters := s.GetNodes(2, simulation.RoleStore)[:3]
	controllerIndex := slices.Index(voters, s.FindNode(s.Ranges.Find(cellKey).LeaderStoreId))
	if root, leader := s.Ranges.Find(rootKey), voters[(controllerIndex+rootLeaderOffset)%len(voters)]; root.LeaderStoreId != leader.GetID() {
		s.transferLeadership(root, leader)
	}
	rangeID, cache := s.getRangeID(leftKey), s.GetNodes(2, simulation.RoleCache)[0]
	s.reader, s.writer = s.NewPinnedClient(cache), s.NewPinnedClient(cache)
	for _, inside := range s.listCellNodes(2) {
		s.SetPartition("operator", inside.Address, true)
		for _, outside := range s.listCellNodes(1) {
			s.setLinkPartition(inside, outside, true)
		}
	}
	startNodes(s.GetNodes(1, simulation.RoleStore)...)
	s.RunFor(5 * time.Second)
	plan, err := s.planRebuild(rebuild.Options{})
	require.NoError(t, err)
	require.Contains(t, plan.String(), "and the root range")
	require.NoError(t, s.executeRebuild(plan))
	s.RunFor(20 * time.Second)
	latest := s.putValue(leftKey)
	require.NotNil(t, s.attemptRecovery(rangeID))
	require.NotNil(t, s.attemptRecovery(rangeID, 1, 2))

	s.Heal()
	s.pollUntil("the new root has both cells", func() bool { return slices.Equal([]uint32{1, 2}, s.waitForDirectory(0).Cells) })
	s.RunFor(10 * time.Second)
	require.EqualValues(t, 1, routing.GetEpoch(s.Ranges.Find(rootKey).Range))
	require.NotNil(t, s.attemptRecovery(rangeID, 1, 2))
	require.Len(t, s.getRootSettings().GetValues(), 1)
	s.reader = s.NewPinnedClient(s.GetNodes(1, simulation.RoleCache)[0])
	require.Equal(t, latest, s.getValue(leftKey))
}

// A controller of version 5 refuses a record of an unknown kind, so one would prevent a rollback.
func TestRootSavesStoreAddressesOnlyFromVersion6On(t *testing.T) {
	for _, version := range []clusterversion.Version{clusterversion.V5, clusterversion.V6} {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			s := newScenarioWithoutBootstrap(t, simulation.Options{InitialVersion: version})
			appends := s.observeMessages(func(packet *simloop.Packet) bool {
				data, err := packet.Message.MarshalVT()
				require.NoError(t, err)
				return bytes.Contains(data, []byte("stores/"))
			})
			s.foundCell(1)
			require.Equal(t, version == clusterversion.V6, appends.hasMatched())
		})
	}
}
