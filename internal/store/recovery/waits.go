package recovery

import (
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

// Wait says that a replica takes no part in its range for lack of an answer from Store.
type Wait struct {
	Store *wire.Member
	// RangeID is 0 if the wait is that of the whole store.
	RangeID uint64
	// TicksLeft is the time until Store is skipped, unless BlockingReason says why it never is.
	TicksLeft      int
	BlockingReason string
}

// ListWaits returns one element per replica, silent node and reason.
func (c *Manager) ListWaits() (waits []Wait) {
	witnessWaits := c.listWitnessWaits()
	for _, attempt := range c.ordered {
		for _, store := range attempt.voters {
			if s := c.findSource(store); attempt.isWaiting() && s != nil && c.tickCount-s.answeredAt > 2*pollTicks && !c.IsLost(store) && !c.HasHolders() {
				waits = append(waits, Wait{
					Store: store, RangeID: attempt.rangeID, TicksLeft: max(0, s.answeredAt+c.config.SkipTicks-c.tickCount), BlockingReason: attempt.blockingReason,
				})
			}
		}
		if attempt.isWaiting() {
			for _, wait := range slices.Concat(witnessWaits, attempt.listStalledWaits()) {
				wait.RangeID = attempt.rangeID
				waits = append(waits, wait)
			}
		}
	}
	return slices.Concat(waits, c.listVoteWaits(), c.protector.ListWaits())
}

// SummarizeWaits returns one element for each node that waits name.
func SummarizeWaits(waits []Wait, tickInterval time.Duration) *wire.RecoveryStatus {
	status := &wire.RecoveryStatus{}
	isCounted := map[[2]uint64]bool{} // by index in status.Waits, and range ID
	for _, wait := range waits {
		index := slices.IndexFunc(status.Waits, func(sum *wire.RecoveryWait) bool { return sum.Store.EqualVT(wait.Store) })
		if index < 0 {
			index, status.Waits = len(status.Waits), append(status.Waits, &wire.RecoveryWait{Store: wait.Store})
		}
		sum := status.Waits[index]
		if key := [2]uint64{uint64(index), wait.RangeID}; wait.RangeID != 0 && !isCounted[key] {
			isCounted[key] = true
			sum.RangeCount++
		}
		sum.SkippedInMilliseconds = max(sum.SkippedInMilliseconds, uint32(int64(wait.TicksLeft)*tickInterval.Milliseconds()))
		sum.BlockingReason = max(sum.BlockingReason, wait.BlockingReason)
	}
	return status
}
