package routing

import (
	"testing"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

func TestLineageHasTheLatestTagsThatOnlySplitsSeparate(t *testing.T) {
	d := &wire.Descriptor{RangeId: 1, WitnessEpoch: 7}
	expected := []Tag{{1, 7}}
	for rangeID := uint64(2); rangeID < 2*maxLineageLength; rangeID++ {
		require.Equal(t, expected[max(0, len(expected)-maxLineageLength):], GetLineage(d))
		child := d.CloneVT()
		child.RangeId, child.WitnessEpoch = rangeID, 1
		SetLineage(child, d)
		d, expected = child, append(expected, GetTag(child))
	}
	d.WitnessEpoch++
	require.Equal(t, []Tag{GetTag(d)}, GetLineage(d))
}
