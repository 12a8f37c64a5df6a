package store

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

// Ranges age, take writes, and are recovered from a survivor that has missed a merge with another of them.
func TestRecoveryOfAnOldRangeRepeatsNoVersion(t *testing.T) {
	for seed := range uint64(200) {
		random, restoreVersion := rand.New(rand.NewPCG(seed, 0)), seed%2<<48
		var ranges []*wire.RangeState
		for range 4 {
			ranges = append(ranges, &wire.RangeState{Range: &wire.Descriptor{Generation: 1}, LastVersion: restoreVersion})
		}
		for range 10 {
			survivor, absorbed := ranges[random.IntN(len(ranges))], ranges[random.IntN(len(ranges))]
			survivor.Range.Generation += random.Uint64N(2 * routing.RecoveryGenerationGap)
			survivor.LastVersion += random.Uint64N(1 << 30)
			lostVersion := max(survivor.LastVersion, absorbed.LastVersion) + random.Uint64N(1<<30)

			generation := max(survivor.Range.Generation, absorbed.Range.Generation) + routing.RecoveryGenerationGap
			survivor.LastVersion = getRecoveredVersion(survivor, generation, &wire.Recover{RestoreVersion: restoreVersion})
			survivor.Range.Generation = generation
			require.Greater(t, survivor.LastVersion, lostVersion, "seed %d", seed)
		}
	}
}
