package scenarios

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/control/rebuild"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/test/simulation"
)

// absence keeps nodes from taking part, until the returned function is called.
type absence struct {
	name  string
	start func(s *scenario, nodes []*node) (end func())
}

var absences = []absence{
	{"running", func(*scenario, []*node) func() { return func() {} }},
	{"down", func(_ *scenario, nodes []*node) func() {
		cutPower(nodes)
		return func() { startNodes(nodes...) }
	}},
	{"partitioned", func(s *scenario, nodes []*node) func() {
		setPartition := func(isCut bool) {
			s.setUnreachable(nodes, isCut)
			for _, n := range nodes {
				s.SetPartition("operator", n.Address, isCut)
			}
		}
		setPartition(true)
		return func() { setPartition(false) }
	}},
}

func (s *scenario) listCellNodes(cell uint32) []*node {
	return slices.DeleteFunc(slices.Clone(s.Nodes), func(n *node) bool { return n.Cell != cell })
}

func (s *scenario) foundCell(cell uint32) {
	s.StartBootstrapOfCell(cell)
	s.waitUntil(fmt.Sprint("cell ", cell, " is ready"), func() bool {
		return !slices.ContainsFunc(s.listCellNodes(cell), func(n *node) bool { return !n.IsReady() })
	})
	s.RunFor(3 * time.Second)
}

func (s *scenario) migrateRange(key string, cell uint32) {
	s.requireSuccess((&lostCell{scenario: s}).startMigration(key, cell))
	s.RunFor(3 * time.Second)
}

func (s *scenario) attemptRecovery(rangeID uint64, clusterCells ...uint32) *wire.Error {
	request := &zephyrv1.RecoverRequest{RangeId: rangeID, Confirm: true, ClusterCells: clusterCells}
	return s.callController(&wire.Control{Cell: 1, Body: &wire.Control_Recover{Recover: request}}).GetError()
}

func (s *scenario) getRootSettings() *wire.Settings {
	return s.callController(&wire.Control{Body: &wire.Control_GetSettings{GetSettings: &wire.GetSettings{}}}).GetControlResponse().GetSettings()
}

func (s *scenario) getCellStatus(cell uint32) *zephyrv1.CellStatus {
	reply := s.callController(&wire.Control{Cell: cell, Body: &wire.Control_GetStatus{GetStatus: &zephyrv1.GetStatusRequest{}}})
	require.Nil(s.t, reply.GetError())
	return reply.GetControlResponse().GetGetStatus().Cells[0]
}

func (s *scenario) sendDrain(request *zephyrv1.DrainRequest) *zephyrv1.DrainResponse {
	reply := s.callController(&wire.Control{Cell: 1, Body: &wire.Control_Drain{Drain: request}})
	require.Nil(s.t, reply.GetError())
	return reply.GetControlResponse().GetDrain()
}

// During the absence of the third store, cell 2 joins and takes the range of rightKey, and the range of leftKey moves to the
// fourth store. The first two stores are then lost. The operator names only the third store, and recovers what is unavailable.
func TestRebuildAndRecoveryFromAnOutdatedSurvivorLoseNoSurvivingWrite(t *testing.T) {
	for _, survivorAbsence := range absences {
		for _, cellAbsence := range absences {
			for _, hasFourthSurvived := range []bool{false, true} {
				t.Run(fmt.Sprintf("survivor was %s, cell 2 is %s, fourth store survives: %t", survivorAbsence.name, cellAbsence.name, hasFourthSurvived), func(t *testing.T) {
					rebuildFromOutdatedSurvivor(t, survivorAbsence, cellAbsence, hasFourthSurvived)
				})
			}
		}
	}
}

func rebuildFromOutdatedSurvivor(t *testing.T, survivorAbsence, cellAbsence absence, hasFourthSurvived bool) {
	s := newScenarioWithoutBootstrap(t, simulation.Options{CellCount: 2, StoreCount: 4})
	l := &lostSystem{scenario: s, stores: s.GetNodes(1, simulation.RoleStore), values: map[string]simulation.Value{}}
	l.foundCell(1)
	l.splitRange(splitKey)
	l.putValues(leftKey, rightKey)
	l.RunFor(settleDelay)
	survivor, migratedRangeID := l.stores[2], l.getRangeID(rightKey)

	endAbsence := survivorAbsence.start(s, []*node{survivor})
	l.foundCell(2)
	l.migrateRange(rightKey, 2)
	l.putValues(rightKey)
	require.Nil(t, l.changeSetting("merge-delay", "7m0s", 0))
	if l.lost = slices.Clone(l.stores[:2]); hasFourthSurvived {
		l.requireSuccess(l.startMove(leftKey, l.stores[0], l.stores[1], l.stores[3]))
		l.putValues(leftKey)
	} else {
		l.lost = append(l.lost, l.stores[3])
	}
	l.RunFor(2 * settleDelay)

	endCellAbsence := cellAbsence.start(s, l.listCellNodes(2))
	for _, store := range l.lost {
		store.Wipe()
	}
	endAbsence()
	startNodes(l.stores[:2]...)
	plan, err := l.planRebuildFromAddresses(rebuild.Options{Addresses: []string{survivor.Address}})
	require.NoError(t, err)
	require.NoError(t, l.executeRebuild(plan))
	l.RunFor(20 * time.Second)
	require.NotNil(t, l.attemptRecovery(migratedRangeID))
	require.NotNil(t, l.attemptRecovery(migratedRangeID, 1, 2))
	require.Contains(t, l.attemptRecovery(l.getRangeID(leftKey)).GetMessage(), "--cluster-cells")

	endCellAbsence()
	l.RunFor(10 * time.Second)
	require.NotNil(t, l.attemptRecovery(migratedRangeID, 1, 2))
	l.recoverRange(leftKey)
	l.requireService(leftKey, rightKey)
	require.Equal(t, []uint32{1, 2}, l.waitForDirectory(0).Cells)
	require.Len(t, l.getRootSettings().GetValues(), 1)
}

// Cell 2 has a change of the settings that the surviving store has missed.
func TestRebuiltRootRefusesChangesOfSettingsUntilItHasThoseOfEachCell(t *testing.T) {
	l := newLostSystem(t, simulation.Options{CellCount: 2})
	l.stores[2].Kill()
	require.Nil(t, l.changeSetting("merge-delay", "7m0s", 0))
	l.RunFor(2 * time.Second)
	cutPower(l.listCellNodes(2))
	for _, store := range l.stores[:2] {
		store.Wipe()
	}
	startNodes(l.stores...)
	l.rebuildCell(rebuild.Options{})
	require.Contains(t, l.changeSetting("split-pin", "9m0s", 0).GetMessage(), "waits for cell 2")

	startNodes(l.listCellNodes(2)...)
	l.waitForDirectory(0)
	require.Nil(t, l.changeSetting("split-pin", "9m0s", 1))
	require.Len(t, l.getRootSettings().Values, 2)
	l.RunFor(5 * time.Second)
	l.recoverRange(leftKey)
	l.recoverRange(rightKey)
}

// Cell 2 loses the stores of its system range, and the operator adds --root without naming a store of cell 1.
func TestRebuildKeepsARootRangeThatHasAMajority(t *testing.T) {
	for name, version := range map[string]clusterversion.Version{"the survivors remember it": clusterversion.Latest, "a join address leads to it": clusterversion.V5} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, simulation.Options{CellCount: 2, StoreCount: 6, HasNoPositionHolders: true, InitialVersion: version})
			stores := s.GetNodes(2, simulation.RoleStore)
			s.holdMessages(func(packet *simloop.Packet) bool { return packet.Message.GetControl().GetAnnounceRoot() != nil })
			if version == clusterversion.V5 {
				stores[5].ExtraJoinAddresses = []string{s.GetNodes(1, simulation.RoleStore)[5].Address}
			}
			for _, store := range stores[:3] {
				store.Wipe()
			}
			restartNodes(stores[3:]...)
			require.NotContains(t, s.rebuildCell(rebuild.Options{Cell: 2, HasRoot: true}), "root range")
			require.Nil(t, s.changeSetting("merge-delay", "7m0s", 0))
		})
	}
}

func TestRebuildNeedsAnOperatorsWordForARootRangeThatNoSurvivorOfVersion5Knows(t *testing.T) {
	options := sixMachines
	options.InitialVersion = clusterversion.V5
	l := newLostSystem(t, options)
	l.requireSuccess(l.startMove(leftKey, l.stores[2:5]...))
	l.RunFor(settleDelay)
	l.loseMachines(3)
	plan, err := l.planRebuild(rebuild.Options{})
	require.NoError(t, err)
	require.NotContains(t, plan.String(), "root")
	require.Contains(t, l.rebuildCell(rebuild.Options{HasRoot: true}), "No answering store knows where the root range was.")
	l.requireService(leftKey, rightKey)
	for _, n := range l.lost {
		n.Wipe()
	}
}

// All nodes reach each other, but the command's host reaches only some of them.
func TestRebuildChangesNothingInAClusterThatItsHostCannotReach(t *testing.T) {
	for name, test := range map[string]struct {
		options          rebuild.Options
		unreachableCount int
	}{
		"two voters":                 {rebuild.Options{}, 2},
		"all voters":                 {rebuild.Options{HasRoot: true}, 3},
		"the cell of the root range": {rebuild.Options{Cell: 2, HasRoot: true}, 6},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, simulation.Options{CellCount: 2, StoreCount: 6, HasNoPositionHolders: true})
			stores := s.GetNodes(1, simulation.RoleStore)
			s.transferLeadership(s.getSystemRoute(), stores[0])
			for _, store := range stores[:test.unreachableCount] {
				s.SetPartition("operator", store.Address, true)
			}
			_, err := s.planRebuild(test.options)
			require.Error(t, err)
		})
	}
}

// The stores of the old majority return between the plan and its execution.
func TestRebuildFencesNothingIfALostStoreHasReturned(t *testing.T) {
	l := newLostSystem(t, sixMachines)
	l.loseMachines(2)
	plan, err := l.planRebuild(rebuild.Options{})
	require.NoError(t, err)
	startNodes(l.lost...)
	l.RunFor(3 * time.Second)
	require.ErrorContains(t, l.executeRebuild(plan), "is not lost")
	l.RunFor(3 * time.Second)
	require.NotEmpty(t, l.getCellStatus(1).Controller)
	l.requireService(leftKey, rightKey)
}

// No node of cell 2 that knows the epoch answers the old majority. Only cell 1 does.
func TestOldMajorityLearnsOfTheRebuildFromAnotherCell(t *testing.T) {
	s := newScenario(t, simulation.Options{CellCount: 2, StoreCount: 6, WitnessCount: 6, HasNoPositionHolders: true})
	stores := s.GetNodes(2, simulation.RoleStore)
	old := slices.Concat(stores[:3], s.GetNodes(2, simulation.RoleWitness))
	cutPower(old)
	s.rebuildCell(rebuild.Options{Cell: 2})
	s.RunFor(2 * time.Second)

	for _, returning := range old {
		for _, other := range s.listCellNodes(2) {
			s.setLinkPartition(returning, other, !slices.Contains(old, other))
		}
	}
	grants := s.observeMessages(func(packet *simloop.Packet) bool {
		response := packet.Message.GetControlResponse()
		return slices.ContainsFunc(stores[:3], func(n *node) bool { return n.Address == packet.From }) &&
			(response.GetHeartbeat() != nil || response.GetListRecoveries() != nil)
	})
	startNodes(old...)
	s.RunFor(20 * time.Second)
	require.Empty(t, grants.packets)
}

// newSystemWithLostKeys has lost the stores of the system ranges, which also had all replicas of the range of leftKey.
func newSystemWithLostKeys(t *testing.T, cellCount int) *lostSystem {
	s := newScenarioWithoutBootstrap(t, simulation.Options{CellCount: cellCount, StoreCount: 7, WitnessCount: 7, CacheCount: 7, HasNoPositionHolders: true})
	l := &lostSystem{scenario: s, stores: s.GetNodes(1, simulation.RoleStore), values: map[string]simulation.Value{}}
	l.foundCell(1)
	l.splitRange(splitKey)
	l.requireSuccess(l.startMove(rightKey, l.stores[3:6]...))
	l.reader = l.NewPinnedClient(l.GetNodes(1, simulation.RoleCache)[6])
	l.writer = l.NewPinnedClient(l.GetNodes(1, simulation.RoleCache)[6])
	l.putValues(leftKey, rightKey)
	l.RunFor(settleDelay)
	l.loseMachines(3)
	l.rebuildCell(rebuild.Options{})
	l.controller.stop()
	l.RunFor(10 * time.Second)
	return l
}

func TestKeysWithoutARangeAfterARebuildAreReportedAndKeepTheirCell(t *testing.T) {
	l := newSystemWithLostKeys(t, 2)
	require.True(t, l.getCellStatus(1).MayLackRanges)
	l.foundCell(2)
	l.sendDrain(&zephyrv1.DrainRequest{Cell: 1})
	l.RunFor(40 * time.Second)
	progress := l.sendDrain(&zephyrv1.DrainRequest{Cell: 1, ObserveOnly: true})
	require.Zero(t, progress.RemainingRangeCount)
	require.Contains(t, progress.Obstacle, "no store has a replica")
	require.Equal(t, []uint32{1, 2}, l.waitForDirectory(0).Cells)

	l.sendDrain(&zephyrv1.DrainRequest{Cell: 1, Cancel: true})
	startNodes(l.lost...)
	l.requireService(leftKey, rightKey)
}

func TestKeysWithoutARangeBlockOnlyTheDrainOfAStoreAtALostAddress(t *testing.T) {
	l := newSystemWithLostKeys(t, 1)
	image := l.stores[0].SaveDisk()
	l.stores[0].Wipe() // It boots without its disk.
	l.stores[0].Start()
	l.RunFor(5 * time.Second)
	for _, drained := range []*node{l.stores[0], l.stores[3], l.GetNodes(1, simulation.RoleWitness)[3]} {
		l.sendDrain(&zephyrv1.DrainRequest{Node: drained.Address})
		l.RunFor(20 * time.Second)
		progress := l.sendDrain(&zephyrv1.DrainRequest{Node: drained.Address, ObserveOnly: true})
		require.Equal(t, drained != l.stores[0], progress.IsFinished, "%s: %s", drained.Name, progress.Obstacle)
	}
	l.stores[0].RestoreDisk(image)
}

// The rebuilt cell has no copy of the directory, which is no evidence that it has no keys.
func TestRebuiltCellIsNotRemovedWithoutTheRoot(t *testing.T) {
	s := newScenario(t, simulation.Options{CellCount: 2, StoreCount: 6, HasNoPositionHolders: true})
	s.migrateRange(rightKey, 2)
	s.putValue(rightKey)
	killNodes(slices.Concat(s.GetNodes(1, simulation.RoleStore)[:3], s.GetNodes(2, simulation.RoleStore)[:3])...)
	plan, err := s.planRebuild(rebuild.Options{Cell: 2})
	require.NoError(t, err)
	require.NoError(t, s.executeRebuild(plan))
	s.RunFor(20 * time.Second)
	drain := &wire.Control{Cell: 2, Body: &wire.Control_Drain{Drain: &zephyrv1.DrainRequest{Cell: 2}}}
	require.Nil(t, s.callController(drain).GetError())
	s.RunFor(10 * time.Second)
	require.Contains(t, s.callController(drain).GetControlResponse().GetDrain().GetObstacle(), "the directory may lack keys of the cell")

	drain.GetDrain().Cancel = true
	require.Nil(t, s.callController(drain).GetError())
}

// The last store joins while the third is down, and neither has the other among its join addresses.
func TestRebuildFindsARunningStoreThatNoSurvivorKnows(t *testing.T) {
	for _, version := range []clusterversion.Version{clusterversion.V5, clusterversion.Latest} {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) { findUnknownRunningStore(t, version) })
	}
}

func findUnknownRunningStore(t *testing.T, version clusterversion.Version) {
	s := newScenarioWithoutBootstrap(t, simulation.Options{StoreCount: 4, InitialVersion: version})
	stores := s.GetNodes(1, simulation.RoleStore)
	survivor, late := stores[2], stores[3]
	startWithout := func(unknown *node, started ...*node) {
		all := s.Nodes
		s.Nodes = slices.DeleteFunc(slices.Clone(all), func(n *node) bool { return n == unknown })
		restartNodes(started...)
		s.Nodes = all
	}
	late.Kill()
	s.StartBootstrapOfCell(1)
	s.putValue(leftKey)
	s.RunFor(settleDelay)
	survivor.Kill()
	startWithout(survivor, late)
	s.waitUntil("the last store is ready", late.IsReady)
	s.requireSuccess(s.startMove(leftKey, stores[0], stores[1], late))
	latest := s.putValue(leftKey)
	s.RunFor(settleDelay)

	for _, lost := range stores[:2] {
		lost.Wipe()
		s.setLinkPartition(lost, late, true) // Their replacements are at addresses that the last store does not know.
	}
	heartbeats := s.holdMessages(func(packet *simloop.Packet) bool { // As if the system range had left the survivor too.
		return packet.From == late.Address && packet.Message.GetControl().GetHeartbeat().GetIncarnation() != 0
	})
	s.RunFor(10 * time.Second) // The last store has searched for a while when the survivor returns.
	startWithout(late, stores[:3]...)
	plan, err := s.planRebuildFromAddresses(rebuild.Options{Addresses: []string{survivor.Address}})
	require.NoError(t, err)
	require.Contains(t, plan.String(), "The surviving stores are store-1c, store-1d;")
	heartbeats.stop()
	s.Heal()
	require.NoError(t, s.executeRebuild(plan))
	s.waitForDirectory(1)
	s.recoverRange(leftKey)
	require.Equal(t, latest, s.getValue(leftKey))
}

// The stores of the first rebuild are lost too, and one that it has given up is the only survivor.
func TestSecondRebuildTakesALaterEpochFromTheRoot(t *testing.T) {
	s := newScenario(t, simulation.Options{CellCount: 2, StoreCount: 6, HasNoPositionHolders: true})
	stores := s.GetNodes(2, simulation.RoleStore)
	killNodes(stores[:3]...)
	require.Contains(t, s.rebuildCell(rebuild.Options{Cell: 2}), "under epoch 1")
	s.RunFor(2 * time.Second)
	var issuedID uint32
	for _, witness := range s.GetNodes(2, simulation.RoleWitness) {
		issuedID = max(issuedID, witness.GetID())
		witness.Wipe()
	}
	for _, store := range stores[1:] {
		store.Wipe()
	}
	startNodes(stores...)
	require.Contains(t, s.rebuildCell(rebuild.Options{Cell: 2}), "under epoch 2")
	require.Greater(t, stores[1].GetID(), issuedID)
}

// A rebuilt controller would delete the replicas, which have the only copy of the writes since the backup.
func TestReplacedCellIsNotRebuilt(t *testing.T) {
	l := newLostCell(t, nil)
	l.orderReplacement()
	l.finishReplacement()
	stores := l.GetNodes(2, simulation.RoleStore)
	for _, store := range stores[:2] {
		store.Wipe()
	}
	startNodes(stores[:3]...)
	_, err := l.planRebuild(rebuild.Options{Cell: 2})
	require.ErrorContains(t, err, "cell 2 has left the cluster")
}

func TestReplacedCellThatIsRebuiltInIsolationKeepsItsReplicas(t *testing.T) {
	l := newLostCell(t, nil)
	lostRangeID := l.getRangeID(rightKey)
	l.orderReplacement()
	l.finishReplacement()
	stores := l.GetNodes(2, simulation.RoleStore)
	for _, store := range stores[:2] {
		store.Wipe()
	}
	endPartition := absences[2].start(l.scenario, l.listCellNodes(1))
	startNodes(stores...)
	plan, err := l.planRebuild(rebuild.Options{Cell: 2})
	require.NoError(t, err)
	require.NoError(t, l.executeRebuild(plan))
	removals := l.observeMessages(func(packet *simloop.Packet) bool {
		return packet.Message.GetStoreRequest().GetRemoveReplica() != nil && packet.Message.GetStoreRequest().RangeId == lostRangeID
	})
	refusals := l.observeMessages(func(packet *simloop.Packet) bool { return packet.Message.GetError().GetIsCellReplaced() })
	l.controller.stop()
	endPartition()
	l.RunFor(25 * time.Second)
	require.True(t, refusals.hasMatched())
	require.Empty(t, removals.packets)
}

// If the stores of this rebuild are lost too, a later one may start from the same disks and know nothing of it.
func TestRecoveryAfterARebuildStartsAtVersionsThatFollowTheClock(t *testing.T) {
	l := newLostSystem(t, sixMachines)
	l.loseMachines(2)
	l.RunFor(time.Minute)
	minVersion := uint64(l.process.WallTime().Sub(time.Date(2020, time.January, 1, 0, 0, 0, 0, time.UTC)).Microseconds())
	require.Greater(t, minVersion, uint64(16<<40))
	l.rebuildCell(rebuild.Options{})
	l.recoverRange(leftKey)
	l.putValues(leftKey)
	require.Greater(t, l.inspectReplica(l.getLeader(leftKey), l.getRangeID(leftKey)).LastVersion, minVersion)
}

// The leader answers the reports of cell 2 until it notices the loss of its majority.
func TestRebuildIncludesARootRangeWhoseLeaderHasSurvived(t *testing.T) {
	s := newScenario(t, simulation.Options{CellCount: 2})
	stores := s.GetNodes(1, simulation.RoleStore)
	rootKey, _ := keys.GetSystemSpan(0)
	if root := s.Ranges.Find(rootKey); root.LeaderStoreId != stores[2].GetID() {
		s.transferLeadership(root, stores[2])
	}
	s.migrateRange(leftKey, 2)
	s.observeMessages(func(packet *simloop.Packet) bool {
		if listing := packet.Message.GetControlResponse().GetListCells(); listing != nil {
			listing.ReachesRoot = true // whatever the timing
		}
		return false
	})
	for _, store := range stores[:2] {
		store.Wipe()
		store.Start()
	}
	require.Contains(t, s.rebuildCell(rebuild.Options{}), "and the root range")
}

// Both copies of the directory are lost, and so are all replicas of a range of cell 2. The root takes its keys for those of cell 1.
func TestRebuiltCellIsNotRemovedWhileAnotherRebuiltCellLacksKeys(t *testing.T) {
	l := newLostSystem(t, simulation.Options{CellCount: 2, StoreCount: 6, HasNoPositionHolders: true})
	l.migrateRange(leftKey, 2)
	lost := l.GetNodes(2, simulation.RoleStore)[:3]
	killNodes(slices.Concat(lost, l.stores[:2])...)
	for _, cell := range []uint32{1, 2} {
		plan, err := l.planRebuild(rebuild.Options{Cell: cell, Addresses: []string{l.stores[2].Address}})
		require.NoError(t, err)
		require.NoError(t, l.executeRebuild(plan))
	}
	l.controller.stop()
	l.RunFor(25 * time.Second)
	drain := &wire.Control{Cell: 2, Body: &wire.Control_Drain{Drain: &zephyrv1.DrainRequest{Cell: 2}}}
	require.Nil(t, l.callController(drain).GetError())
	l.RunFor(10 * time.Second)
	require.Contains(t, l.callController(drain).GetControlResponse().GetDrain().GetObstacle(), "for which cell 1 has no range")

	drain.GetDrain().Cancel = true
	require.Nil(t, l.callController(drain).GetError())
	startNodes(lost...)
	l.RunFor(10 * time.Second)
	l.requireService(leftKey, rightKey)
}

func TestRebuildKeepsARootRangeThatOnlyTheSurvivorsHearFrom(t *testing.T) {
	s := newScenario(t, simulation.Options{CellCount: 2, StoreCount: 6, HasNoPositionHolders: true})
	killNodes(s.GetNodes(2, simulation.RoleStore)[:3]...)
	for _, store := range s.GetNodes(1, simulation.RoleStore) {
		s.SetPartition("operator", store.Address, true)
	}
	s.RunFor(5 * time.Second)
	plan, err := s.planRebuild(rebuild.Options{Cell: 2, HasRoot: true})
	require.NoError(t, err)
	require.NotContains(t, plan.String(), "root range")
}
