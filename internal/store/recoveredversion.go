package store

import (
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

// recoveryVersionGap exceeds the writes of any range, so that a recovery skips every version that a client may hold.
const recoveryVersionGap = 1 << 40

// getRecoveredVersion returns the last version of a range that is recovered from survivor into generation.
//
// The lost replicas may have absorbed another range, with one version gap for each generation gap below
// generation. A survivor's own generation does not show that it has skipped as many, because
// ordinary changes raise it too. So the gaps are also counted from the restore version.
func getRecoveredVersion(survivor *wire.RangeState, generation uint64, request *wire.Recover) uint64 {
	maxGapCount := routing.CountRecoveries(generation)
	newGapCount := max(uint64(request.EarlierAttemptCount+1), maxGapCount-routing.CountRecoveries(survivor.Range.Generation))
	return max(max(survivor.LastVersion, request.RestoreVersion)+newGapCount*recoveryVersionGap, request.RestoreVersion+maxGapCount*recoveryVersionGap)
}

// isBeingRestored reports whether a restore of the range has begun and not ended. A range that was recovered from a
// survivor of that time keeps the incomplete marker for good, so it does not count.
func isBeingRestored(state *wire.RangeState) bool {
	marker := state.GetImportHistory().GetRestore()
	return marker != nil && !marker.IsComplete && state.LastVersion < marker.Version+recoveryVersionGap
}
