package scenarios

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/control/controller"
	"github.com/zephyrline/zephyr/internal/control/rebuild"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/test/simulation"
)

// lostSystem is a cell whose first three stores have its system range and the root range. The range of leftKey is on
// them too, and that of rightKey on the last three stores.
type lostSystem struct {
	*scenario
	stores, lost []*node
	// values has the last acknowledged value of each key.
	values map[string]simulation.Value
}

func newLostSystem(t *testing.T, options simulation.Options) *lostSystem {
	l := &lostSystem{scenario: newScenario(t, options), values: map[string]simulation.Value{}}
	l.stores = l.GetNodes(1, simulation.RoleStore)
	l.splitRange(splitKey)
	if len(l.stores) > 3 {
		l.requireSuccess(l.startMove(rightKey, l.stores[len(l.stores)-3:]...))
	}
	caches := l.GetNodes(1, simulation.RoleCache)
	l.reader, l.writer = l.NewPinnedClient(caches[len(caches)-1]), l.NewPinnedClient(caches[len(caches)-1])
	l.putValues(leftKey, rightKey)
	l.RunFor(settleDelay)
	return l
}

func (l *lostSystem) putValues(keys ...string) {
	l.t.Helper()
	for _, key := range keys {
		l.values[key] = l.putValue(key)
	}
}

// requireService reads the last value of each key, and writes another.
func (l *lostSystem) requireService(keys ...string) {
	l.t.Helper()
	for _, key := range keys {
		require.Equal(l.t, l.values[key], l.getValue(key))
		l.putValues(key)
		require.Equal(l.t, l.values[key], l.getValue(key))
	}
}

// loseMachines cuts the power of the first machines, each with a store, a witness and a cache.
func (l *lostSystem) loseMachines(machineCount int) {
	for _, store := range l.stores[:machineCount] {
		l.lost = append(l.lost, l.getMachine(store)...)
	}
	cutPower(l.lost)
}

func (s *scenario) planRebuild(options rebuild.Options) (*rebuild.Plan, error) {
	for _, store := range s.GetNodes(max(1, options.Cell), simulation.RoleStore) {
		if store.IsRunning() {
			options.Addresses = append(options.Addresses, store.Address)
		}
	}
	return s.planRebuildFromAddresses(options)
}

func (s *scenario) planRebuildFromAddresses(options rebuild.Options) (plan *rebuild.Plan, err error) {
	options.Cell = max(1, options.Cell)
	s.Operator.PlanRebuild(options, func(result *rebuild.Plan, failure error) { plan, err = result, failure })
	s.waitUntil("the plan is made", func() bool { return plan != nil || err != nil })
	return plan, err
}

func (s *scenario) executeRebuild(plan *rebuild.Plan) (err error) {
	isDone := false
	s.Operator.ExecuteRebuild(plan, func(failure error) { err, isDone = failure, true })
	s.waitUntil("the rebuild ends", func() bool { return isDone })
	return err
}

// rebuildCell returns the description of the plan, once the cell has a controller with a directory.
func (s *scenario) rebuildCell(options rebuild.Options) string {
	s.t.Helper()
	plan, err := s.planRebuild(options)
	require.NoError(s.t, err)
	require.NoError(s.t, s.executeRebuild(plan))
	s.waitForDirectory(max(1, options.Cell))
	return plan.String()
}

func (s *scenario) callController(control *wire.Control) *wire.Message {
	return s.Call(func(done func(*wire.Message)) { s.Operator.CallController(control, done) })
}

func (s *scenario) waitForDirectory(cell uint32) (directory *wire.ListCellsResponse) {
	s.t.Helper()
	s.pollUntil(fmt.Sprint("controller ", cell, " lists the cells"), func() bool {
		query := &wire.Control_ListCells{ListCells: &wire.ListCells{Key: encodeKey(rightKey)}}
		directory = s.callController(&wire.Control{Cell: cell, Body: query}).GetControlResponse().GetListCells()
		return directory.GetCellOfKey() != 0
	})
	return directory
}

func (s *scenario) recoverRange(key string) {
	s.t.Helper()
	request := &wire.Control_Recover{Recover: &zephyrv1.RecoverRequest{RangeId: s.getRangeID(key), Confirm: true, ClusterCells: s.waitForDirectory(1).Cells}}
	var reply *wire.Message
	for range 40 {
		if reply = s.callController(&wire.Control{Cell: 1, Body: request}); reply.GetError() == nil {
			return
		}
		s.RunFor(time.Second)
	}
	require.Nil(s.t, reply.GetError())
}

// observeOldEpoch matches what a controller from before the first rebuild grants.
func (s *scenario) observeOldEpoch() *interceptor {
	return s.observeMessages(func(packet *simloop.Packet) bool {
		response := packet.Message.GetControlResponse()
		return response.GetHeartbeat() != nil && response.GetHeartbeat().SystemEpochs.GetCellEpoch() == 0 ||
			response.GetListRecoveries() != nil && len(response.GetListRecoveries().Spans) == 0
	})
}

func TestRebuildLetsIntactRangesServeAfterAPowerLoss(t *testing.T) {
	for _, lostCount := range []int{2, 3} {
		t.Run(fmt.Sprint(lostCount, " machines are lost"), func(t *testing.T) {
			l := newLostSystem(t, sixMachines)
			if lostCount == 3 {
				l.requireSuccess(l.startMove(leftKey, l.stores[2:5]...))
			}
			require.Nil(t, l.changeSetting("merge-delay", "7m0s", 0))
			l.RunFor(2 * time.Second)
			l.loseMachines(lostCount)
			cutPower(l.Nodes)
			startNodes(slices.DeleteFunc(slices.Clone(l.Nodes), func(n *node) bool { return slices.Contains(l.lost, n) })...)
			l.requireNoWrite(rightKey, 15*time.Second)

			require.Contains(t, l.rebuildCell(rebuild.Options{}), "the system range of cell 1 and the root range under epoch 1")
			l.requireService(rightKey)
			if lostCount == 2 {
				l.requireNoWrite(leftKey, 3*time.Second)
				l.recoverRange(leftKey)
			}
			l.requireService(leftKey)
			settings := l.callController(&wire.Control{Body: &wire.Control_GetSettings{GetSettings: &wire.GetSettings{}}}).GetControlResponse().GetSettings()
			require.Equal(t, "7m0s", settings.GetValues()[0].Value)
			_, err := l.planRebuild(rebuild.Options{HasRoot: true})
			require.ErrorIs(t, err, rebuild.ErrNotLost)
			for _, n := range l.lost {
				n.Wipe()
			}
		})
	}
}

func TestRebuildGivesEmptyStoresIDs(t *testing.T) {
	l := newLostSystem(t, simulation.Options{CacheCount: 3})
	oldIDs := []uint32{l.stores[0].GetID(), l.stores[1].GetID()}
	l.loseMachines(2)
	_, err := l.planRebuild(rebuild.Options{})
	require.ErrorContains(t, err, "needs 3 stores of cell 1, and has store-1c")

	for _, n := range l.lost {
		n.Wipe()
		n.Start()
	}
	require.Contains(t, l.rebuildCell(rebuild.Options{}), fmt.Sprintf("store-1a (ID %d), store-1b (ID %d)", oldIDs[0], oldIDs[1]))
	require.Greater(t, l.stores[0].GetID(), oldIDs[1]+1000)
	l.recoverRange(leftKey)
	l.recoverRange(rightKey)
	l.requireService(leftKey, rightKey)
}

func TestRebuildIsRefusedWhileAMajorityAnswers(t *testing.T) {
	l := newLostSystem(t, simulation.Options{CacheCount: 3})
	l.loseMachines(1)
	l.holdRaftMessages(func(raftMessage) bool { return true }) // No controller answers.
	l.RunFor(3 * time.Second)
	_, err := l.planRebuild(rebuild.Options{})
	require.ErrorIs(t, err, rebuild.ErrNotLost)
}

// The returning stores are a majority of the old system range and of the old range of leftKey, and agree with each other.
func TestOldMembersThatReturnAfterARebuildServeNothingOld(t *testing.T) {
	for name, prepareReturn := range map[string]func(l *lostSystem){
		"all nodes answer": func(*lostSystem) {},
		"only the third voter answers": func(l *lostSystem) {
			l.cutOffLostNodesExcept(l.stores[2])
			l.holdMessages(func(packet *simloop.Packet) bool {
				isOld := func(n *node) bool { return n.Address == packet.From || n.Address == packet.To }
				return slices.ContainsFunc(l.lost, isOld) && (packet.Message.GetControl() != nil || packet.Message.GetStoreRequest().GetHoldPosition() != nil)
			})
		},
		"only holders and old witnesses answer": func(l *lostSystem) {
			l.cutOffLostNodesExcept(l.stores[3:]...)
			l.holdMessages(func(packet *simloop.Packet) bool {
				return packet.Message.GetEvidenceResponse().GetBootEpoch() != 0 && slices.ContainsFunc(l.stores[3:], func(n *node) bool { return n.Address == packet.From })
			})
			l.holdMessages(func(packet *simloop.Packet) bool {
				return packet.Message.GetControl() != nil && slices.ContainsFunc(l.stores[2:], func(n *node) bool { return n.Address == packet.From || n.Address == packet.To })
			})
			for _, store := range l.stores[:2] {
				for _, witness := range l.GetNodes(1, simulation.RoleWitness)[2:] {
					l.callStoreAfterStart(store, &wire.DeclareLost{WitnessAddress: witness.Address})
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			l := newLostSystem(t, sixMachines)
			l.loseMachines(2)
			l.rebuildCell(rebuild.Options{})
			l.recoverRange(leftKey)
			l.requireService(leftKey, rightKey)

			grants := l.observeOldEpoch()
			prepareReturn(l)
			startNodes(l.lost...)
			current := l.reader
			l.reader = l.NewPinnedClient(l.GetNodes(1, simulation.RoleCache)[0])
			for range 10 {
				if value, failure := l.attemptGet(leftKey); failure == nil {
					require.Equal(t, l.values[leftKey], value)
				}
				l.RunFor(2 * time.Second)
			}
			require.Empty(t, grants.packets)
			for _, store := range l.stores[:2] {
				describe := &wire.StoreRequest{Operation: &wire.StoreRequest_Describe{Describe: &wire.Describe{}}}
				require.EqualValues(t, 1, l.requireSuccess(l.startStoreRequest(store, describe, time.Second)).GetStoreDescription().SystemEpochs.GetCellEpoch())
			}
			l.reader = current
			l.requireService(leftKey, rightKey)
		})
	}
}

func (l *lostSystem) cutOffLostNodesExcept(exceptions ...*node) {
	for _, lost := range l.lost {
		for _, other := range l.Nodes {
			if !slices.Contains(l.lost, other) && !slices.Contains(exceptions, other) {
				l.setLinkPartition(lost, other, true)
			}
		}
	}
}

func (l *lostSystem) callStoreAfterStart(store *node, lost *wire.DeclareLost) {
	l.After(100*time.Millisecond, func() {
		l.startStoreRequest(store, &wire.StoreRequest{Operation: &wire.StoreRequest_DeclareLost{DeclareLost: lost}}, time.Second)
	})
}

// All three voters are lost, so none of them knows of the rebuild, and the cell has no position holders.
func TestWitnessesFenceAWholeSystemRangeThatReturns(t *testing.T) {
	options := sixMachines
	options.HasNoPositionHolders = true
	l := newLostSystem(t, options)
	l.requireSuccess(l.startMove(leftKey, l.stores[3:]...))
	l.RunFor(settleDelay)
	l.lost = l.stores[:3]
	cutPower(l.lost)
	l.rebuildCell(rebuild.Options{HasRoot: true})
	l.requireService(leftKey, rightKey)
	l.RunFor(2 * time.Second)

	campaigns := l.observeMessages(func(packet *simloop.Packet) bool {
		response := packet.Message.GetControlResponse().GetHeartbeat()
		return response != nil && response.SystemEpochs == nil
	})
	l.cutOffLostNodesExcept(l.GetNodes(1, simulation.RoleWitness)...)
	startNodes(l.lost...)
	l.RunFor(10 * time.Second)
	require.Empty(t, campaigns.packets)
}

// newSystemWithRunningOldController rebuilds although the old controller runs on behind a partition, on stores[0].
func newSystemWithRunningOldController(t *testing.T) *lostSystem {
	l := newLostSystem(t, sixMachines)
	l.transferLeadership(l.getSystemRoute(), l.stores[0])
	l.lost = l.stores[:2]
	l.cutOffLostNodesExcept()
	for _, store := range l.lost {
		l.SetPartition("operator", store.Address, true)
	}
	l.RunFor(3 * time.Second)
	l.rebuildCell(rebuild.Options{})
	l.requireService(rightKey)
	return l
}

func TestHeartbeatOfALaterEpochStopsARunningController(t *testing.T) {
	l := newSystemWithRunningOldController(t)
	grants := l.observeMessages(func(packet *simloop.Packet) bool {
		return packet.Message.GetControlResponse().GetHeartbeat() != nil && packet.From == l.stores[0].Address && packet.To == l.readerCache.Address
	})
	for _, store := range l.stores {
		l.setLinkPartition(l.readerCache, store, store != l.stores[0])
	}
	l.RunFor(15 * time.Second)
	require.Empty(t, grants.packets)
	control := &wire.Control{Cell: 1, Body: &wire.Control_ListCells{ListCells: &wire.ListCells{}}}
	l.requireError(l.startCall(l.stores[0], &wire.Message{Body: &wire.Message_Control{Control: control}}, time.Second), wire.Code_CODE_NOT_LEADER)
}

// The replica is destroyed only at the next tick, which is too late for the request that brings the epoch.
func TestOldControllerRefusesTheFirstRequestOfALaterEpoch(t *testing.T) {
	l := newSystemWithRunningOldController(t)
	requests := l.observeMessages(func(packet *simloop.Packet) bool { return packet.Message.GetControl().GetSystemEpochs() != nil })
	l.waitUntil("a node sends the new epoch", requests.hasMatched)
	listCells := func(epochs *wire.SystemEpochs) *pendingCall {
		control := &wire.Control{Cell: 1, SystemEpochs: epochs, Body: &wire.Control_ListCells{ListCells: &wire.ListCells{}}}
		return l.startCall(l.stores[0], &wire.Message{Body: &wire.Message_Control{Control: control}}, time.Second)
	}
	l.requireSuccess(listCells(nil))
	require.NotNil(t, l.waitForReply(listCells(requests.packets[0].Message.GetControl().SystemEpochs)).GetError())
}

// A cache and two witnesses have leases from the old controller, and are cut off just before it is lost.
func TestRebuiltControllerWaitsForTheOldLeases(t *testing.T) {
	l := newLostSystem(t, simulation.Options{StoreCount: 6, WitnessCount: 6, CacheCount: 6, Controller: controller.Config{LeaseDuration: 18 * time.Second}})
	cache := l.GetNodes(1, simulation.RoleCache)[2]
	isolated := l.NewPinnedClient(cache)
	current := l.reader
	l.reader = isolated
	l.getValue(rightKey)
	l.RunFor(10 * time.Second)
	l.getValue(rightKey) // It renews the witnesses' tag.
	l.RunFor(100 * time.Millisecond)
	group := []*node{cache}
	for _, witness := range l.getRoute(rightKey).Range.Witnesses {
		group = append(group, l.FindNode(witness.Id))
	}
	l.setUnreachable(group, true)
	for _, store := range l.stores[:2] {
		store.Wipe()
		store.Start()
	}

	plan, err := l.planRebuild(rebuild.Options{})
	require.NoError(t, err)
	require.NoError(t, l.executeRebuild(plan))
	require.Equal(t, l.values[rightKey], l.getValue(rightKey), "the cut-off cache still has its leases")
	l.putValues(rightKey)
	_, failure := l.attemptGet(rightKey)
	require.NotNil(t, failure)

	l.Heal()
	l.reader = current
	l.recoverRange(leftKey)
}

// The rebuild has lost the record of a recovery whose old majority returns afterwards.
func TestRecoveryFromBeforeARebuildStillSupersedesItsOldReplicas(t *testing.T) {
	l := newLostSystem(t, simulation.Options{StoreCount: 8, WitnessCount: 8, CacheCount: 8, HasNoPositionHolders: true})
	l.requireSuccess(l.startMove(leftKey, l.stores[3:6]...))
	l.RunFor(settleDelay)
	superseded := l.stores[3:5]
	for _, store := range superseded {
		store.Kill()
	}
	l.recoverRange(leftKey)
	l.requireService(leftKey)
	recovered := l.getRoute(leftKey).Range
	l.requireSuccess(l.startMove(leftKey, l.stores[5:]...))
	l.RunFor(settleDelay)

	l.loseMachines(2)
	l.rebuildCell(rebuild.Options{})
	list := l.callController(&wire.Control{Cell: 1, Body: &wire.Control_ListRecoveries{ListRecoveries: &wire.ListRecoveries{StoreId: l.stores[7].GetID()}}})
	spans := list.GetControlResponse().GetListRecoveries().GetSpans()
	require.Len(t, spans, 1)
	require.True(t, routing.IsSupersededBy(&wire.Descriptor{StartKey: recovered.StartKey, EndKey: recovered.EndKey, Generation: 100}, spans[0]))
	require.False(t, routing.IsSupersededBy(recovered, spans[0]))
	startNodes(superseded...)
	l.RunFor(10 * time.Second)
	l.requireService(leftKey, rightKey)
}

func TestOnlyOneOfTwoConcurrentRebuildsProceeds(t *testing.T) {
	l := newLostSystem(t, sixMachines)
	l.loseMachines(2)
	first, err := l.planRebuild(rebuild.Options{})
	require.NoError(t, err)
	second, err := l.planRebuild(rebuild.Options{})
	require.NoError(t, err)
	require.NoError(t, l.executeRebuild(first))
	require.ErrorContains(t, l.executeRebuild(second), "another rebuild has taken epoch 1")
	l.waitForDirectory(1)
	l.recoverRange(leftKey)
	l.requireService(leftKey, rightKey)
}

func TestInterruptedRebuildIsRepeatedUnderALaterEpoch(t *testing.T) {
	for name, isInterrupted := range map[string]func(*wire.StoreRequest) bool{
		"assignment": func(request *wire.StoreRequest) bool { return request.GetAssignIdentity() != nil },
		"root range": func(request *wire.StoreRequest) bool { return request.GetCreateSystemRange() != nil },
		"system range": func(request *wire.StoreRequest) bool {
			d := request.GetCreateSystemRange().GetRange()
			return d != nil && keys.GetSystemCell(d.StartKey) == 1
		},
	} {
		t.Run("before the "+name, func(t *testing.T) {
			l := newLostSystem(t, simulation.Options{CacheCount: 3})
			for _, store := range l.stores[:2] {
				store.Wipe()
				store.Start()
			}
			plan, err := l.planRebuild(rebuild.Options{})
			require.NoError(t, err)
			held := l.holdMessages(func(packet *simloop.Packet) bool { return isInterrupted(packet.Message.GetStoreRequest()) })
			require.Error(t, l.executeRebuild(plan))
			l.interceptors = []*interceptor{l.controller}
			l.cyclePowerOfStores()

			require.Contains(t, l.rebuildCell(rebuild.Options{}), "under epoch 2")
			for _, packet := range held.packets { // The late request changes nothing.
				store := l.Nodes[slices.IndexFunc(l.Nodes, func(n *node) bool { return n.Address == packet.To })]
				l.requireError(l.startStoreRequest(store, packet.Message.GetStoreRequest(), time.Second), wire.Code_CODE_FAILED_PRECONDITION)
			}
			l.recoverRange(leftKey)
			l.recoverRange(rightKey)
			l.requireService(leftKey, rightKey)
		})
	}
}

// rightKey lives in cell 2. Cell 1 loses the root range and its own, or cell 2 its own.
func TestRebuildBesideASecondCellKeepsTheDirectory(t *testing.T) {
	for _, cell := range []uint32{1, 2} {
		t.Run(fmt.Sprint("cell ", cell, " is rebuilt"), func(t *testing.T) {
			options := sixMachines
			options.CellCount = 2
			l := newLostSystem(t, options)
			l.requireSuccess(l.startMove(leftKey, l.stores[3:]...))
			placement := &wire.Reconfigure{Cell: 2}
			for index := range 3 {
				placement.Stores = append(placement.Stores, l.GetNodes(2, simulation.RoleStore)[3+index].GetMember())
				placement.Witnesses = append(placement.Witnesses, l.GetNodes(2, simulation.RoleWitness)[3+index].GetMember())
			}
			placement.LeaderStoreId = placement.Stores[0].Id
			l.requireSuccess(l.startReconfiguration(l.getRoute(rightKey), placement, waitTimeout))
			l.RunFor(5 * time.Second)

			images := map[*node]*vfs.MemFS{}
			for _, store := range l.GetNodes(cell, simulation.RoleStore)[:3] {
				images[store] = store.SaveDisk()
				store.Wipe()
			}
			description := l.rebuildCell(rebuild.Options{Cell: cell, HasRoot: cell == 1, Addresses: []string{l.GetNodes(3-cell, simulation.RoleStore)[0].Address}})
			require.Equal(t, cell == 1, strings.Contains(description, "root"))
			l.RunFor(5 * time.Second)
			for _, controllerCell := range []uint32{0, 1, 2} {
				directory := l.waitForDirectory(controllerCell)
				require.Equal(t, []uint32{1, 2}, directory.Cells)
				require.EqualValues(t, 2, directory.CellOfKey)
			}
			for _, cache := range l.GetNodes(0, simulation.RoleCache) {
				restartNodes(cache)
				l.reader, l.writer = l.NewPinnedClient(cache), l.NewPinnedClient(cache)
				l.requireService(leftKey, rightKey)
			}
			for store, image := range images {
				store.RestoreDisk(image)
			}
		})
	}
}

// Cell 2 may have the only record of a migration.
func TestRebuiltRootWaitsForTheCopyOfEachCell(t *testing.T) {
	options := sixMachines
	options.CellCount = 2
	l := newLostSystem(t, options)
	l.requireSuccess(l.startMove(leftKey, l.stores[3:]...))
	l.RunFor(settleDelay)
	cutPower(l.GetNodes(2, simulation.RoleStore))
	l.loseMachines(2)
	l.rebuildCell(rebuild.Options{})
	l.requireService(leftKey, rightKey)
	listCells := &wire.Control{Body: &wire.Control_ListCells{ListCells: &wire.ListCells{}}}
	rootKey, _ := keys.GetSystemSpan(0)
	root := l.FindNode(l.Ranges.Find(rootKey).GetLeaderStoreId())
	reply := l.waitForReply(l.startCall(root, &wire.Message{Body: &wire.Message_Control{Control: listCells}}, time.Second))
	require.Contains(t, reply.GetError().GetMessage(), "waits for cell 2")

	startNodes(l.GetNodes(2, simulation.RoleStore)...)
	require.Equal(t, []uint32{1, 2}, l.waitForDirectory(0).Cells)
}

func TestStatusAfterARebuildListsNoLostCacheAsLive(t *testing.T) {
	l := newLostSystem(t, sixMachines)
	killNodes(slices.Concat(l.getMachine(l.stores[0]), l.getMachine(l.stores[1]))...) // They refuse connections, so the others find the controller at once.
	l.rebuildCell(rebuild.Options{})
	caches, query := l.GetNodes(1, simulation.RoleCache), &wire.Control_GetStatus{GetStatus: &zephyrv1.GetStatusRequest{}}
	l.pollUntil("all running caches are live", func() bool {
		liveCount := 0
		for _, cell := range l.callController(&wire.Control{Cell: 1, Body: query}).GetControlResponse().GetGetStatus().GetCells() {
			for _, status := range cell.Nodes {
				if status.Role == "cache" && status.IsUp {
					require.NotContains(t, []string{caches[0].Address, caches[1].Address}, status.Address)
					liveCount++
				}
			}
		}
		return liveCount == len(caches)-2
	})
	l.recoverRange(leftKey)
}
