package monitor

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/zephyrline/zephyr/internal/bench/driver"
)

const (
	// negligibleDebtBytes is the compaction debt, of all stores, that is not worth waiting for.
	negligibleDebtBytes = 64 << 20
	// idleCPUShare is the share of a core below which a store cannot be compacting. The debt is
	// an estimate that need not reach 0, and it does not change during one long compaction.
	idleCPUShare   = 0.25
	settleInterval = time.Second
)

// WaitUntilSettled returns once no replica is moving and the stores have finished compacting, or
// after timeout. Otherwise a short run would measure the work that the preload left behind.
func (m *Monitor) WaitUntilSettled(ctx context.Context, timeout time.Duration, progress io.Writer) error {
	startedAt := time.Now()
	for round := 0; time.Since(startedAt) < timeout; round++ {
		previous := m.takeSample(ctx)
		moveCount, err := m.admin.CountMoves(ctx)
		debtBytes, isIdle := 0.0, true
		for index, latest := range m.latest {
			if debt := latest.values[metricCompactionDebt]; debt > 0 {
				debtBytes += debt
				isIdle = isIdle && latest.getIncrease(previous[index], metricCPU) < idleCPUShare*settleInterval.Seconds()
			}
		}
		isSettled := round > 0 && err == nil && moveCount == 0 && (debtBytes < negligibleDebtBytes || isIdle)
		if round%5 == 0 || isSettled {
			fmt.Fprintf(progress, "settling: %.0f MB of compaction debt and %d moves after %.0f s\n",
				debtBytes/1e6, moveCount, time.Since(startedAt).Seconds())
		}
		if isSettled {
			return nil
		}
		if err := driver.SleepUntil(ctx, time.Now().Add(settleInterval)); err != nil {
			return err
		}
	}
	return nil
}
