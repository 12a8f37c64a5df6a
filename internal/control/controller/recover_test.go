package controller_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/test/simulation"
)

// newFixtureWithoutMajority returns a cell whose user range has one replica left, and the request
// that recovers it. beforeLoss runs while the range still serves.
func newFixtureWithoutMajority(t *testing.T, beforeLoss func(*fixture)) (*fixture, *wire.Control) {
	f := newFixture(t, simulation.Options{StoreCount: 5})
	stores := f.GetNodes(1, simulation.RoleStore)[2:]
	change := &wire.Reconfigure{}
	for _, store := range stores {
		change.Stores = append(change.Stores, store.GetMember())
	}
	require.Nil(t, f.Call(func(done func(*wire.Message)) { f.Operator.Reconfigure(f.listUserRanges()[0], change, done) }).GetError())
	f.requireService("key")
	require.NoError(t, f.WaitUntilConsistent())
	request := &zephyrv1.RecoverRequest{RangeId: f.listUserRanges()[0].Range.RangeId, Confirm: true}
	beforeLoss(f)
	stores[1].Wipe()
	stores[2].Wipe()
	f.waitUntil("the dead timeout", func() bool { return f.getNodeState(stores[1]) == "dead" && f.getNodeState(stores[2]) == "dead" })
	return f, &wire.Control{Cell: 1, Body: &wire.Control_Recover{Recover: request}}
}

func TestRecoverInvalidatesACacheThatMissesTheNewRoute(t *testing.T) {
	var outdated *simulation.Client
	f, control := newFixtureWithoutMajority(t, func(f *fixture) {
		cache := f.GetNodes(1, simulation.RoleCache)[0]
		outdated = f.NewPinnedClient(cache)
		for range 100 { // until all three witnesses have initialized the tag
			require.NoError(t, outdated.GetAndWait("key"))
		}
		// The cache keeps its lease, and learns no route.
		f.Filter = func(packet *simloop.Packet) bool {
			isFromStore := slices.ContainsFunc(f.GetNodes(1, simulation.RoleStore), func(store *simulation.Node) bool { return store.Address == packet.From })
			return !isFromStore || packet.To != cache.Address || packet.Message.GetControlResponse() != nil
		}
	})
	require.NoError(t, outdated.GetAndWait("key"), "the entry is current, and needs only the witnesses")

	f.requireCall(control)
	writer := f.NewPinnedClient(f.GetNodes(1, simulation.RoleCache)[1])
	f.waitUntil("a write to the recovered range", func() bool { return writer.PutAndWait("key") == nil })
	require.Error(t, outdated.GetAndWait("key"), "the cache has only the entry from before the write")
}

func TestRecoverWaitsWhileTwoWitnessesAreUnreachable(t *testing.T) {
	f, control := newFixtureWithoutMajority(t, func(*fixture) {})
	witnesses := f.GetNodes(1, simulation.RoleWitness)
	f.SetIsolated(witnesses[0], true)
	f.SetIsolated(witnesses[1], true)
	require.Contains(t, f.call(control).GetError().GetMessage(), "2 witnesses")

	f.Heal()
	f.waitUntil("the recovery", func() bool { return f.call(control).GetError() == nil })
	f.requireService("key")
}

func TestRecoverRefusesAReplicaFromBeforeASplit(t *testing.T) {
	f := newFixture(t, simulation.Options{StoreCount: 6})
	stores := f.GetNodes(1, simulation.RoleStore)
	f.moveRange("left", stores[3:]...)
	require.NoError(t, f.WaitUntilConsistent())
	parent, survivor := f.listUserRanges()[0], stores[5]
	survivor.Kill()
	f.waitUntil("the split", func() bool {
		return f.call(&wire.Control{Cell: 1, Body: &wire.Control_Split{Split: &zephyrv1.SplitRequest{Bucket: simulation.Bucket, Key: "m"}}}).GetError() == nil
	})
	f.moveRange("right", stores[:3]...)
	f.requireService("right")

	// The next controller knows the parent only from the survivor, with its bounds before the split.
	stores[3].Wipe()
	stores[4].Wipe()
	for _, store := range stores[:3] {
		store.Kill()
		store.Start()
	}
	survivor.Start()
	f.RunFor(10 * time.Second)
	f.waitUntil("the dead timeout", func() bool { return f.getNodeState(stores[3]) == "dead" && f.getNodeState(stores[4]) == "dead" })

	request := &zephyrv1.RecoverRequest{RangeId: parent.Range.RangeId, Confirm: true}
	failure := f.call(&wire.Control{Cell: 1, Body: &wire.Control_Recover{Recover: request}}).GetError()
	f.RunFor(10 * time.Second)
	f.waitUntil("a read of the right range", func() bool { return f.client.GetAndWait("right") == nil })
	require.NoError(t, f.History.Check())
	require.Contains(t, failure.GetMessage(), "current bounds")
}
