package controller_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/test/simulation"
)

func TestRestartedStoreIsCatchingUpAndNotDown(t *testing.T) {
	f := newFixture(t, simulation.Options{})
	store := f.listStoresWithoutController()[0]
	getStoreStatus := func() *zephyrv1.NodeStatus {
		nodes := f.getStatus(1).Nodes
		return nodes[slices.IndexFunc(nodes, func(n *zephyrv1.NodeStatus) bool { return n.Name == store.Name })]
	}
	store.Kill()
	f.RunFor(time.Second)
	require.False(t, getStoreStatus().IsCatchingUp)
	store.Start()
	f.RunFor(time.Second)
	require.True(t, getStoreStatus().IsCatchingUp)
	require.False(t, getStoreStatus().IsUp)
	f.RunFor(3 * time.Second)
	require.False(t, getStoreStatus().IsCatchingUp)
	require.True(t, getStoreStatus().IsUp)
}

func TestRangeStatusNamesTheBucketOfItsLoad(t *testing.T) {
	f := newFixture(t, simulation.Options{})
	for range 300 {
		f.client.AttemptWrite(f.client.NewWrite(simulation.Operation{Key: "key", Value: f.History.NewValue()}), func(*wire.Error) {})
		f.RunFor(10 * time.Millisecond)
	}
	query := &wire.ListRanges{StartKey: keys.Encode(simulation.Bucket, "key"), IsLookup: true}
	ranges := f.requireCall(&wire.Control{Cell: 1, Body: &wire.Control_ListRanges{ListRanges: query}}).GetListRanges().Ranges
	require.Equal(t, []string{simulation.Bucket}, ranges[0].BusyBuckets)
}
