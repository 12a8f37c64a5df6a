package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

// The table keeps the part of an outdated descriptor that no newer one covers. Committing the merge
// on its word would fail for ever, and the true neighbour in another cell would never be looked up.
func TestMergeIsNotCommittedOnRemainderOfOutdatedDescriptor(t *testing.T) {
	const leftID, middleID, rightID = 1, 2, 3
	c := &cellController{directory: newDirectory()}
	c.ranges, c.rootClient = newRangeTable(c), &rootClient{cell: c}
	setLeft := func(d *wire.Descriptor) {
		route := &wire.Route{Range: d}
		c.ranges.routes.Update(route)
		c.ranges.records[leftID] = &rangeRecord{id: leftID, route: route}
	}
	right := &wire.Descriptor{
		RangeId: rightID, StartKey: []byte("c"), EndKey: []byte("d"), Generation: 5,
		FrozenFor: &wire.MergeIntent{LeftRangeId: leftID, LeftGeneration: 4},
	}
	o := &operator{cell: c}

	setLeft(&wire.Descriptor{RangeId: leftID, StartKey: []byte("a"), EndKey: []byte("c"), Generation: 4, NextRangeId: rightID})
	require.NotNil(t, o.getMergeRequest(right).GetCommitMerge())
	setLeft(&wire.Descriptor{RangeId: leftID, StartKey: []byte("a"), EndKey: []byte("b"), Generation: 5, NextRangeId: middleID})
	require.Nil(t, o.getMergeRequest(right))
}
