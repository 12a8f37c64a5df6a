package lsm

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/storage"
)

// simulateFlush returns the highest duty cycle of a flush that needs meanDutyCycle of the time in which a memtable fills,
// and how full the next memtable is at its end.
func simulateFlush(meanDutyCycle float64) (maxDutyCycle, fillShare float64) {
	const step = 1e-3
	for writtenShare := 0.0; writtenShare < 1; fillShare += step {
		dutyCycle := float64(workPeriod) / float64(workPeriod+computeSleep(min(computeFlushBacklog(fillShare, writtenShare), 1)))
		maxDutyCycle, writtenShare = max(maxDutyCycle, dutyCycle), writtenShare+step*dutyCycle/meanDutyCycle
	}
	return maxDutyCycle, fillShare
}

func TestFlushRunsEvenlyAndEndsBeforeTheNextMemTableIsFull(t *testing.T) {
	for _, meanDutyCycle := range []float64{0.05, 0.1, 0.2, 0.5} {
		maxDutyCycle, fillShare := simulateFlush(meanDutyCycle)
		require.LessOrEqual(t, maxDutyCycle, 1.55*meanDutyCycle)
		require.Less(t, fillShare, 1.0)
	}
}

func TestMergesRunWithoutPauseBeforeCommitsAreDelayed(t *testing.T) {
	l := computeLimits(storage.Options{})
	for _, deltaBytes := range []int64{0, 1 << 30} {
		maxRunCount := l.getRunCount(deltaBytes)
		require.Zero(t, computeRunBacklog(maxRunCount, maxRunCount))
		require.Less(t, computeRunBacklog(maxRunCount+1, maxRunCount), 0.1)
		require.GreaterOrEqual(t, computeRunBacklog(2*l.minRunCount, maxRunCount), 1.0)
	}
}
