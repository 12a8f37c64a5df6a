package placement

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// The cell has 144,000 other calls per second. The writes of all stores wait, because each shares ranges with a flooded one.
func TestSaturationByOneRangeCopiesNoOtherRange(t *testing.T) {
	for _, floodWrites := range []float64{0, 120_000} {
		flooded := newModelCell(1, 6, 3)
		for index := range 30 {
			first := uint32(index % 6)
			flooded.addRange(Load{Reads: 4000, Writes: 800, SizeBytes: uint64(80+900*(index%2)) * mebibyte}, 1+first, 1+(first+1)%6, 1+(first+2)%6)
		}
		flood := flooded.addRange(Load{Writes: floodWrites, SizeBytes: 100 * mebibyte}, 1, 2, 3)
		flooded.IsOverloadLasting = true
		for index := range flooded.Stores {
			flooded.Stores[index].IsSaturated, flooded.Stores[index].IsOverloadLasting = true, true
		}
		flooded.LoadTargets = append(flooded.LoadTargets, Assess(&newModelCell(2, 6, 3).Summary).Usage)
		copiesOthers := slices.ContainsFunc(Plan(&flooded.Summary), func(action Action) bool {
			return action.Reason == ForLoad && action.Range.ID != flood.ID && (action.Kind == Move || action.Kind == MigrateOut)
		})
		require.Equal(t, floodWrites == 0, copiesOthers, "the flood has %.0f writes per second", floodWrites)
	}
}
