package controller_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/test/simulation"
)

func TestRestartedCellFindsARangeThatLeftWhileTheRootWasDown(t *testing.T) {
	f := newFixture(t, simulation.Options{CellCount: 2})
	f.split(1, 1)
	f.requireService(rightKey)
	f.RunFor(5 * time.Second)
	f.Filter = func(packet *simloop.Packet) bool { return packet.Message.GetControl().GetCellReport() == nil }
	for _, control := range []*wire.Control{
		{Cell: 1, Body: &wire.Control_Split{Split: &zephyrv1.SplitRequest{Bucket: simulation.Bucket, Key: "000", Cell: 2}}},
		{Cell: 2, Body: &wire.Control_Split{Split: &zephyrv1.SplitRequest{Bucket: simulation.Bucket, Key: "m"}}},
	} {
		f.call(control)
		f.RunFor(10 * time.Second)
	}
	require.EqualValues(t, 2, f.findRoute(rightKey).Range.Cell)
	require.NotEqual(t, f.findRoute(rightKey).Range.RangeId, f.findRoute(splitOffKey).Range.RangeId)

	for _, node := range f.Nodes {
		if node.Cell == 1 {
			node.Kill()
		}
	}
	f.StartAll()
	f.client = f.NewPinnedClient(f.GetNodes(1, simulation.RoleCache)[0])
	f.requireService(rightKey)
	f.requireService(splitOffKey)
}
