package scenarios

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/control/member"
	"github.com/zephyrline/zephyr/internal/control/rebuild"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/test/simulation"
)

func (l *lostCell) isReplacementComplete() bool {
	return l.callReplaceCell(1).GetControlResponse().GetReplaceCell().GetIsComplete()
}

func TestReplacementOutlastsTheOnlyStoreWithTheNewRange(t *testing.T) {
	for copyCount := range 2 {
		t.Run(fmt.Sprint(copyCount, " followers have a copy"), func(t *testing.T) {
			l := newLostCell(t, nil)
			var members []*wire.Member
			snapshots := l.holdMessages(func(packet *simloop.Packet) bool {
				if request := packet.Message.GetStoreRequest().GetRecover(); request.GetEmptyRange() != nil && members == nil {
					members = request.CloneVT().Stores
				}
				return members != nil && packet.From == members[0].Address && packet.Message.GetStoreRequest().GetOfferSnapshot() != nil &&
					slices.ContainsFunc(members[1+copyCount:], func(store *wire.Member) bool { return store.Address == packet.To })
			})
			l.orderReplacement()
			l.waitUntil("the range is being copied", snapshots.hasMatched)
			l.RunFor(settleDelay)
			require.Equal(t, copyCount > 0, l.isReplacementComplete())
			creator := l.FindNode(members[0].Id)
			creator.Kill()
			l.RunFor(time.Second)
			snapshots.stop()
			l.RunFor(member.DefaultDeadTimeout + settleDelay)
			l.finishReplacement()
			creator.Start()
		})
	}
}

// listStoresBySystemRole returns the voters of the system range of cell 1, with its leader first, and the other stores of that cell.
func (l *lostCell) listStoresBySystemRole() (voters, others []*node) {
	start, _ := keys.GetSystemSpan(1)
	route := l.Ranges.Find(start)
	for _, store := range l.GetNodes(1, simulation.RoleStore) {
		switch {
		case store.GetID() == route.LeaderStoreId:
			voters = slices.Insert(voters, 0, store)
		case routing.FindReplicaOnStore(route.Range, store.GetID()) != nil:
			voters = append(voters, store)
		default:
			others = append(others, store)
		}
	}
	return voters, others
}

func TestReplacementNeedsOnlyAMajorityOfItsStores(t *testing.T) {
	l := newLostCell(t, nil)
	voters, others := l.listStoresBySystemRole()
	stopped := slices.Concat(others, voters[2:])
	for _, store := range stopped {
		store.Kill()
		l.RunFor(10 * time.Second)
	}
	l.orderReplacement()
	require.Contains(t, l.callReplaceCell(1).GetControlResponse().GetReplaceCell().Obstacle, "lacks 3 stores")
	l.finishReplacement()
	for _, store := range stopped {
		store.Start()
	}
}

// wipeAndRebuild gives stores new disks, and rebuilds the system ranges of cell 1.
func (l *lostCell) wipeAndRebuild(stores []*node) {
	for _, store := range stores {
		store.Wipe()
		store.Start()
	}
	l.RunFor(settleDelay)
	l.rebuildCell(rebuild.Options{HasRoot: true})
}

func TestReplacementOutlastsARebuildBeforeItsRangeExists(t *testing.T) {
	for _, cellCount := range []int{2, 3} {
		t.Run(fmt.Sprint(cellCount, " cells"), func(t *testing.T) {
			l := newLostCellAmong(t, cellCount, nil)
			voters, _ := l.listStoresBySystemRole()
			creations := l.holdMessages(func(packet *simloop.Packet) bool {
				return packet.Message.GetStoreRequest().GetRecover().GetEmptyRange() != nil
			})
			l.orderReplacement()
			l.waitUntil("the controller has chosen a store", creations.hasMatched)
			l.RunFor(settleDelay)
			creations.stop()
			l.wipeAndRebuild(voters[:2])
			l.finishReplacement()
			l.recoverRange(leftKey)
		})
	}
}

// The other half of the lost cell's span has no replica left.
func TestReplacementAfterARebuildKeepsTheRangeThatHasSurvived(t *testing.T) {
	l := newLostCell(t, nil)
	l.orderReplacement()
	l.finishReplacement()
	l.splitRange(rightKey)
	voters, others := l.listStoresBySystemRole()
	lost := []*node{voters[0], voters[1], others[0]}
	l.requireSuccess(l.startMove(splitKey, lost...))
	for _, key := range []string{leftKey, rightKey} {
		l.requireSuccess(l.startMove(key, voters...))
	}
	l.RunFor(settleDelay)
	survivingID := l.getRangeID(rightKey)
	l.wipeAndRebuild(lost)
	l.pollUntil("the range exists", l.isReplacementComplete)
	require.EqualValues(t, 2, l.getRoute(splitKey).Range.RestoringCell)
	require.Equal(t, survivingID, l.getRangeID(rightKey))
	l.recoverRange(leftKey)
	l.recoverRange(rightKey)
}

func (l *lostCell) requireNoOldObjectFor(duration time.Duration) {
	for deadline := l.Now() + duration; l.Now() < deadline; l.RunFor(100 * time.Millisecond) {
		require.False(l.t, l.isServingOldObject(), "at %v", l.Now())
	}
}

func TestReplacedCellWaitsForACellThatBootsLater(t *testing.T) {
	l := newLostCell(t, nil)
	l.orderReplacement()
	l.finishReplacement()
	cutPower(l.listNodesOfCell(1))
	for _, store := range l.GetNodes(2, simulation.RoleStore) {
		store.Start()
	}
	l.requireNoOldObjectFor(6 * time.Second)
	l.StartAll()
	l.requireNoOldObjectFor(20 * time.Second)
}

func TestReplacedCellAsksACellThatItKnowsAsLost(t *testing.T) {
	l := newLostCell(t, func(l *lostCell) {
		require.Nil(t, l.callController(&wire.Control{Cell: 2, Body: &wire.Control_DeclareCellLost{DeclareCellLost: &wire.DeclareCellLost{Cell: 1}}}).GetError())
	})
	l.orderReplacement()
	l.finishReplacement()
	l.holdFromLostStores(func(control *wire.Control) bool { return control == nil || control.GetCellReport() != nil })
	l.StartAll()
	l.requireNoOldObjectFor(20 * time.Second)
}

// The store has slept through the migration, and the controller has forgotten it since.
func TestReplacementIgnoresAReplicaFromBeforeAMigration(t *testing.T) {
	var outdated *node
	l := newLostCell(t, func(l *lostCell) {
		l.requireSuccess(l.startMigration(rightKey, 1))
		l.RunFor(5 * time.Second)
		_, outdated, _ = l.getReplicas(rightKey)
		outdated.Kill()
		l.RunFor(10 * time.Second)
		l.requireSuccess(l.startMigration(rightKey, 2))
		l.RunFor(10 * time.Second)
	})
	cutPower(l.GetNodes(1, simulation.RoleStore))
	for _, store := range l.GetNodes(1, simulation.RoleStore) {
		store.Start()
	}
	l.RunFor(20 * time.Second)
	l.orderReplacement()
	l.finishReplacement()
}

func TestCellThatHasReturnedNoLongerCountsAsLost(t *testing.T) {
	l := newLostCell(t, nil)
	l.declareLoss()
	l.isDeclaredLost = false
	listLostCells := func() []uint32 {
		status := &wire.Control{Cell: 1, Body: &wire.Control_GetStatus{GetStatus: &zephyrv1.GetStatusRequest{}}}
		return l.callController(status).GetControlResponse().GetGetStatus().Cells[0].LostCells
	}
	l.RunFor(5 * time.Second)
	require.Equal(t, []uint32{2}, listLostCells())
	l.StartAll()
	l.pollUntil("cell 1 knows no lost cell", func() bool { return len(listLostCells()) == 0 })
}

func TestCellWithARunningStoreWaitsForNoSilentCell(t *testing.T) {
	l := newLostCell(t, nil)
	voters, others := l.listStoresBySystemRole()
	for _, store := range voters {
		store.Kill()
		store.Start()
	}
	require.True(t, others[0].IsRunning())
	l.RunFor(5 * time.Second)
	status := &wire.Control{Cell: 1, Body: &wire.Control_GetStatus{GetStatus: &zephyrv1.GetStatusRequest{}}}
	startedAt := l.Now()
	require.Nil(t, l.callController(status).GetError())
	require.Less(t, l.Now()-startedAt, time.Second)
	l.StartAll()
}
