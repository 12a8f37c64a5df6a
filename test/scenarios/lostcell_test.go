package scenarios

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/net/method"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/test/simulation"
)

// lostCell has rightKey in cell 2, whose stores are stopped. Its caches have the key's last object, and keep running like its witnesses.
type lostCell struct {
	*scenario
	cache          *node
	lostObject     *zephyrv1.Object
	isDeclaredLost bool
}

// newLostCell calls beforeLoss, unless it is nil, while cell 2 runs.
func newLostCell(t *testing.T, beforeLoss func(*lostCell)) *lostCell {
	return newLostCellAmong(t, 2, beforeLoss)
}

func newLostCellAmong(t *testing.T, cellCount int, beforeLoss func(*lostCell)) *lostCell {
	l := prepareLostCell(t, cellCount)
	if beforeLoss != nil {
		beforeLoss(l)
	}
	for _, store := range l.GetNodes(2, simulation.RoleStore) {
		store.Kill()
	}
	return l
}

// prepareLostCell leaves cell 2 running. If the script declares it lost, its nodes are destroyed before the final checks.
func prepareLostCell(t *testing.T, cellCount int) *lostCell {
	l := &lostCell{scenario: newScenario(t, simulation.Options{CellCount: cellCount, StoreCount: 4})}
	l.splitRange(splitKey)
	l.requireSuccess(l.startMigration(rightKey, 2))
	l.RunFor(5 * time.Second)
	l.cache = l.GetNodes(2, simulation.RoleCache)[0]
	l.putObject(&zephyrv1.PutRequest{Bucket: simulation.Bucket, Key: rightKey})
	l.pollUntil("the cache has the object", func() (isHit bool) {
		l.lostObject, isHit = l.getObject(l.cache, rightKey)
		return isHit
	})
	t.Cleanup(func() {
		if l.isDeclaredLost {
			for _, lost := range l.listNodesOfCell(2) {
				lost.Destroy()
			}
		}
	})
	return l
}

func (l *lostCell) listNodesOfCell(cell uint32) []*node {
	return slices.DeleteFunc(slices.Clone(l.Nodes), func(n *node) bool { return n.Cell != cell })
}

func (l *lostCell) declareLoss() {
	l.isDeclaredLost = true
	require.Nil(l.t, l.callController(&wire.Control{Cell: 1, Body: &wire.Control_DeclareCellLost{DeclareCellLost: &wire.DeclareCellLost{Cell: 2}}}).GetError())
}

func (l *lostCell) startMigration(key string, cell uint32) *pendingCall {
	return l.startMigrationOfRoute(l.getRoute(key), cell)
}

func (l *lostCell) startMigrationOfRoute(route *wire.Route, cell uint32) *pendingCall {
	placement := &wire.Reconfigure{Cell: cell}
	for index := range 3 {
		placement.Stores = append(placement.Stores, l.GetNodes(cell, simulation.RoleStore)[index].GetMember())
		if !routing.IsSystem(route.Range) {
			placement.Witnesses = append(placement.Witnesses, l.GetNodes(cell, simulation.RoleWitness)[index].GetMember())
		}
	}
	placement.LeaderStoreId = placement.Stores[0].Id
	return l.startReconfiguration(route, placement, waitTimeout)
}

// holdLastMigrationStep returns once the range of rightKey has a joint configuration with the stores of cell.
func (l *lostCell) holdLastMigrationStep(cell uint32) *interceptor {
	rangeID, incoming := l.getRangeID(rightKey), l.GetNodes(cell, simulation.RoleStore)[0]
	lastStep := l.holdRaftMessages(func(m raftMessage) bool {
		return m.RangeId == rangeID && slices.ContainsFunc(m.Entries, func(entry *wire.RaftEntry) bool {
			d := l.decodeCommand(entry).GetChange().GetRange()
			return d.GetCell() == cell && routing.IsSettled(d)
		})
	})
	l.startMigration(rightKey, cell)
	l.pollUntil("the configuration is joint", func() bool {
		state := l.inspectReplica(incoming, rangeID)
		return state != nil && routing.IsVoter(routing.FindReplicaOnStore(state.Range, incoming.GetID()))
	})
	return lastStep
}

func (l *lostCell) callReplaceCell(controllerCell uint32) *wire.Message {
	return l.callController(&wire.Control{Cell: controllerCell, Body: &wire.Control_ReplaceCell{ReplaceCell: &wire.ReplaceCell{Cell: 2, TargetCell: 1}}})
}

// orderReplacement returns once the root has reassigned the keys.
func (l *lostCell) orderReplacement() {
	require.Equal(l.t, wire.Code_CODE_FAILED_PRECONDITION, l.callReplaceCell(1).GetError().GetCode())
	l.declareLoss()
	l.pollUntil("cell 1 has no objection", func() bool { return l.callReplaceCell(1).GetError() == nil })
	l.ReplacedCell = 2
	require.Nil(l.t, l.callReplaceCell(0).GetError())
}

// finishReplacement opens the new range, and returns the version of the first write to rightKey.
func (l *lostCell) finishReplacement() uint64 {
	l.pollUntil("the range exists", func() bool { return l.callReplaceCell(1).GetControlResponse().GetReplaceCell().GetIsComplete() })
	l.RunFor(settleDelay)
	for _, request := range []*wire.Message{newGetOfRightKey(), method.Put.Wrap(&zephyrv1.PutRequest{Bucket: simulation.Bucket, Key: rightKey})} {
		// The cache retries a write until its deadline, so the reply can arrive just after that.
		call := l.startCallWithGracePeriod(l.writerCache, request, callTimeout, time.Second)
		require.Contains(l.t, l.waitForReply(call).GetError().GetMessage(), "zephyr restore")
	}
	opener := l.NewImporter(throughLog)
	opener.Start(func(ctx context.Context) error {
		return opener.Loader.OpenRanges(ctx, encodeKey(splitKey), []byte(keys.UserEnd), 2, nil)
	})
	l.waitForImport(opener)
	l.putObject(&zephyrv1.PutRequest{Bucket: simulation.Bucket, Key: rightKey, IfAbsent: true})
	object, _ := l.getObject(l.readerCache, rightKey)
	require.Greater(l.t, object.Version, l.lostObject.Version+1<<40)
	return object.Version
}

func newGetOfRightKey() *wire.Message {
	return method.Get.Wrap(&zephyrv1.GetRequest{Bucket: simulation.Bucket, Key: rightKey})
}

func TestReplacementOutlastsTheStoreThatWasToCreateTheRange(t *testing.T) {
	l := newLostCell(t, nil)
	var creator *node
	l.holdMessages(func(packet *simloop.Packet) bool {
		request := packet.Message.GetStoreRequest().GetRecover()
		if request.GetEmptyRange() != nil && creator == nil {
			creator = l.FindNode(request.Stores[0].Id)
		}
		return request.GetEmptyRange() != nil && request.EarlierAttemptCount == 0
	})
	l.orderReplacement()
	l.waitUntil("the controller has chosen a store", func() bool { return creator != nil })
	creator.Kill()
	l.RunFor(settleDelay)
	l.pollUntil("the store is removed", func() bool {
		return l.callController(&wire.Control{Cell: 1, Body: &wire.Control_RetireNode{RetireNode: &wire.RetireNode{NodeId: creator.GetID()}}}).GetError() == nil
	})
	creator.Destroy()
	l.finishReplacement()
}

func TestReplacementStartsAboveARestoreThatOnlyTheLostCellKnew(t *testing.T) {
	const restoreVersion = 1 << 50
	l := newLostCell(t, func(l *lostCell) {
		require.Nil(t, l.callController(&wire.Control{Cell: 2, Body: &wire.Control_RaiseRestoreVersion{RaiseRestoreVersion: restoreVersion}}).GetError())
		l.RunFor(5 * time.Second)
	})
	l.orderReplacement()
	require.Greater(t, l.finishReplacement(), uint64(restoreVersion+1<<48))
}

func TestReplacementNamesARangeThatWasLeavingTheLostCell(t *testing.T) {
	l := newLostCell(t, func(l *lostCell) { l.holdLastMigrationStep(1) })
	l.declareLoss()
	l.pollUntil("the leases have run out", func() bool { return l.callReplaceCell(1).GetError().GetCode() != wire.Code_CODE_UNAVAILABLE })
	require.Contains(t, l.callReplaceCell(1).GetError().GetMessage(), "zephyr recover")
	l.recoverRange(rightKey)
	l.pollUntil("cell 1 has no objection", func() bool { return l.callReplaceCell(1).GetError() == nil })
}

// hideLaterDescriptors keeps the controller of cell 1 from learning more about a range, except from reporter, which may be nil.
func (l *lostCell) hideLaterDescriptors(rangeID uint64, reporter *node) {
	sources := l.GetNodes(1, simulation.RoleStore)
	l.holdMessages(func(packet *simloop.Packet) bool {
		control := packet.Message.GetControl()
		if !slices.ContainsFunc(sources, func(store *node) bool { return store.Address == packet.From }) {
			return false
		}
		if report := control.GetHeartbeat().GetStore(); report != nil && (reporter == nil || packet.From != reporter.Address) {
			report.Replicas = slices.DeleteFunc(report.Replicas, func(route *wire.Route) bool { return route.Range.RangeId == rangeID })
		}
		return control.GetLookupRange() != nil
	})
}

// A store that removes a replica between two reports never reports its last descriptor.
func TestReplacementAsksForNoRecoveryOfAMigratedRangeWithoutAReplica(t *testing.T) {
	l := newLostCell(t, func(l *lostCell) {
		l.requireSuccess(l.startMigration(rightKey, 1))
		l.RunFor(5 * time.Second)
		rangeID, sources := l.getRangeID(rightKey), l.GetNodes(1, simulation.RoleStore)
		lastStep := l.holdLastMigrationStep(2)
		l.RunFor(time.Second)
		l.hideLaterDescriptors(rangeID, nil)
		lastStep.stop()
		l.pollUntil("cell 1 has no replica", func() bool {
			return !slices.ContainsFunc(sources, func(store *node) bool { return l.inspectReplica(store, rangeID) != nil })
		})
	})
	l.orderReplacement()
	l.finishReplacement()
}

// The controller of cell 1 keeps the returned range's earlier descriptor for the keys that were split off.
func TestReplacementAsksForNoRecoveryOfARangeThatHasReturnedAfterASplit(t *testing.T) {
	l := newLostCell(t, func(l *lostCell) {
		l.splitRange(rightKey)
		l.requireSuccess(l.startMigration(splitKey, 1))
		l.RunFor(5 * time.Second)
	})
	l.orderReplacement()
	l.finishReplacement()
}
