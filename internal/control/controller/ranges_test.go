package controller_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/test/simulation"
)

func TestRangesSpreadOverStoresAndThenStay(t *testing.T) {
	f := newFixture(t, simulation.Options{StoreCount: 6})
	f.split(1, 23)
	f.RunFor(30 * time.Second)
	generations, events := f.sumGenerations(), f.getStatus(1).Events
	// The status includes the two system ranges. Placement does not balance them, and one store may lead both.
	systemLeaderCounts, systemReplicaCounts := map[uint32]uint32{}, map[uint32]uint32{}
	for _, route := range f.ListRoutes() {
		if routing.IsSystem(route.Range) {
			systemLeaderCounts[route.LeaderStoreId]++
			for _, replica := range route.Range.Replicas {
				systemReplicaCounts[replica.Store.Id]++
			}
		}
	}
	for _, node := range f.getStatus(1).Nodes {
		if node.Role == "store" {
			require.InDelta(t, 4, node.LeaderCount-systemLeaderCounts[node.Id], 1, node.Name)
			require.GreaterOrEqual(t, node.RangeCount-systemReplicaCounts[node.Id], uint32(11), node.Name) // 90% of the mean
		}
	}
	f.RunFor(time.Minute)
	require.Equal(t, generations, f.sumGenerations())
	require.Equal(t, events[len(events)-1].String(), f.getStatus(1).Events[len(events)-1].String())
}

func TestPartsOfASplitKeepTheirLeadersAndStoresAtFirst(t *testing.T) {
	f := newFixture(t, simulation.Options{StoreCount: 6})
	countStores := func() []int {
		leaderIDs, storeIDs := map[uint32]bool{}, map[uint32]bool{}
		for _, route := range f.listUserRanges() {
			leaderIDs[route.LeaderStoreId] = true
			for _, replica := range route.Range.Replicas {
				storeIDs[replica.Store.Id] = true
			}
		}
		return []int{len(leaderIDs), len(storeIDs)}
	}
	f.RunFor(5 * time.Second)
	f.splitAtLeader(11)
	f.RunFor(time.Second)
	require.Equal(t, []int{1, 3}, countStores())
	f.RunFor(20 * time.Second)
	require.Equal(t, []int{6, 6}, countStores())
}

func TestRatesOfAnIdleRangeDoNotOutliveItsLeader(t *testing.T) {
	f := newFixture(t, simulation.Options{})
	hasWriteRate := func() bool {
		return slices.ContainsFunc(f.getStatus(1).Nodes, func(node *zephyrv1.NodeStatus) bool { return node.Role == "store" && node.WritesPerSecond > 0 })
	}
	transferLeadership := func() {
		route := f.listUserRanges()[0]
		index := slices.IndexFunc(route.Range.Replicas, func(r *wire.Replica) bool { return r.Store.Id != route.LeaderStoreId })
		change := &wire.Reconfigure{Generation: route.Range.Generation, LeaderStoreId: route.Range.Replicas[index].Store.Id}
		request := &wire.StoreRequest{RangeId: route.Range.RangeId, Operation: &wire.StoreRequest_Reconfigure{Reconfigure: change}}
		reply := f.Call(func(done func(*wire.Message)) {
			f.Operator.CallStore(f.FindNode(route.LeaderStoreId).Address, request, done)
		})
		require.Nil(t, reply.GetError())
	}
	for range 20 {
		f.requireService("key")
	}
	f.waitUntil("a write rate", hasWriteRate)
	transferLeadership()
	f.RunFor(10 * time.Second)
	require.False(t, hasWriteRate())
}

func TestColdRangesMergeExceptAtManualSplits(t *testing.T) {
	options := simulation.Options{StoreCount: 5}
	options.Controller.SplitPinDuration = 4 * time.Minute
	f := newFixture(t, options)
	jumpClocks := func(offset time.Duration) {
		for _, store := range f.GetNodes(1, simulation.RoleStore) {
			store.Process.JumpWallClock(offset)
		}
	}
	f.splitAtLeader(15)
	jumpClocks(8 * time.Hour) // must not prolong the pins
	f.split(1, 2)
	jumpClocks(-8 * time.Hour)
	f.requireService("007")
	f.RunFor(20 * time.Second)
	require.Len(t, f.listUserRanges(), 18)

	f.restartController(1)
	f.waitUntil("the merges", func() bool { return len(f.listUserRanges()) == 3 })
	f.RunFor(time.Minute)
	routes := f.listUserRanges()
	require.Len(t, routes, 3)
	require.Equal(t, keys.Encode(simulation.Bucket, "001"), routes[2].Range.StartKey)
	f.requireService("007")

	jumpClocks(24 * time.Hour) // must not end them
	f.RunFor(10 * time.Second)
	jumpClocks(-24 * time.Hour)
	require.Len(t, f.listUserRanges(), 3)
	f.RunFor(2 * time.Minute)
	f.waitUntil("the expiry of the manual splits", func() bool { return len(f.listUserRanges()) == 1 })
	require.NoError(t, f.WaitUntilConsistent())
}

func TestAbandonedFreezeIsCommittedOrUndone(t *testing.T) {
	for name, changesLeft := range map[string]bool{"committed": false, "undone": true} {
		t.Run(name, func(t *testing.T) {
			options := simulation.Options{}
			options.Controller.Policy.MergeDelay = time.Hour
			f := newFixture(t, options)
			f.splitAtLeader(1)
			f.RunFor(3 * time.Second)
			left, right := f.listUserRanges()[0], f.listUserRanges()[1]
			require.Nil(t, f.Call(func(done func(*wire.Message)) { f.Operator.Freeze(left.Range, right, done) }).GetError())
			expectedCount := 1
			if changesLeft {
				splitKeys := [][]byte{keys.Encode(simulation.Bucket, "0")}
				require.Nil(t, f.Call(func(done func(*wire.Message)) { f.Operator.Split(left, splitKeys, done) }).GetError())
				expectedCount = 3
			}
			f.restartController(1)
			f.requireService("key")
			require.NoError(t, f.WaitUntilConsistent())
			require.Len(t, f.listUserRanges(), expectedCount)
		})
	}
}

func TestCacheReceivesTheWholeTableInChunksAndThenDeltas(t *testing.T) {
	f := newFixture(t, simulation.Options{})
	f.splitAtLeader(250)
	cache, table, spans, completeCount := f.GetNodes(1, simulation.RoleCache)[0], routing.NewTable(), routing.NewSpanMap(), 0
	cache.Kill()
	f.Filter = func(packet *simloop.Packet) bool {
		if update := packet.Message.GetRoutingUpdate().CloneVT(); update != nil && packet.To == cache.Address {
			spans.Apply(update)
			for _, route := range update.Routes {
				table.Update(route)
			}
			if update.IsComplete {
				completeCount++
				require.Equal(t, 251, table.Len())
				require.NotNil(t, spans.GetCell(spans.FindCellID([]byte("bucket"))))
			}
		}
		return true
	}
	cache.Start()
	f.waitUntil("the full synchronization", cache.IsReady)
	f.split(1, 1)
	f.RunFor(5 * time.Millisecond)
	require.Equal(t, 252, table.Len())
	require.Equal(t, 1, completeCount)
}

func TestScheduledVerificationFindsDifferentChecksums(t *testing.T) {
	options := simulation.Options{}
	options.Controller.VerifyInterval = 10 * time.Second
	f := newFixture(t, options)
	f.split(1, 2)
	faulty := f.GetNodes(1, simulation.RoleStore)[1]
	f.Filter = func(packet *simloop.Packet) bool {
		if replicas := packet.Message.GetVerifyResponse().GetReplicas(); len(replicas) == 1 && packet.From == faulty.Address {
			replicas[0].Checksum = []byte("different")
		}
		return true
	}
	f.waitUntil("an alarm for each range", func() bool { return len(f.getStatus(1).InconsistentRangeIds) == len(f.ListRoutes()) })
	f.Filter = nil
	f.restartController(1)
	require.NotEmpty(t, f.getStatus(1).InconsistentRangeIds)
	f.waitUntil("the end of the alarms", func() bool { return len(f.getStatus(1).InconsistentRangeIds) == 0 })
}

func TestRecoverRebuildsARangeFromItsLastReplica(t *testing.T) {
	f := newFixture(t, simulation.Options{StoreCount: 5})
	stores := f.GetNodes(1, simulation.RoleStore)[2:]
	change := &wire.Reconfigure{}
	for _, store := range stores {
		change.Stores = append(change.Stores, store.GetMember())
	}
	require.Nil(t, f.Call(func(done func(*wire.Message)) { f.Operator.Reconfigure(f.listUserRanges()[0], change, done) }).GetError())
	f.requireService("key")
	require.NoError(t, f.WaitUntilConsistent())

	oldID := f.listUserRanges()[0].Range.RangeId
	request := &zephyrv1.RecoverRequest{RangeId: oldID}
	control := &wire.Control{Cell: 1, Body: &wire.Control_Recover{Recover: request}}
	require.Contains(t, f.call(control).GetError().GetMessage(), "has a majority")
	stores[1].Wipe()
	stores[2].Wipe()
	f.waitUntil("the dead timeout", func() bool { return f.getNodeState(stores[1]) == "dead" && f.getNodeState(stores[2]) == "dead" })
	f.removeNodes(stores[1:]...)

	plan := f.requireCall(control).GetRecover()
	require.Contains(t, plan.Description, "from the replica on "+stores[0].Name)
	require.Zero(t, plan.NewRangeId)
	request.Confirm = true
	newID := f.requireCall(control).GetRecover().NewRangeId
	f.requireService("key")
	require.True(t, slices.ContainsFunc(f.listUserRanges(), func(route *wire.Route) bool { return route.Range.RangeId == newID }))
	require.Nil(t, f.Ranges.FindByID(oldID))
}
