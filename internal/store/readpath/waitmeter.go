package readpath

import (
	"sync/atomic"
	"time"

	"github.com/zephyrline/zephyr/internal/base/admission"
)

// WaitMeter measures how long lookups queue for the disk or a worker. It is safe for concurrent use.
type WaitMeter struct{ waitSum, lookupCount atomic.Int64 }

// record ignores scans and background reads, which also wait on a store with spare capacity.
func (m *WaitMeter) record(item *Read, wait time.Duration) {
	if item.Request.Scan == nil && item.work.Class == admission.ClassForeground {
		m.waitSum.Add(int64(wait) * int64(item.work.Cost))
		m.lookupCount.Add(int64(item.work.Cost))
	}
}

// TakeMean returns the mean wait since the last call.
func (m *WaitMeter) TakeMean() time.Duration {
	return time.Duration(m.waitSum.Swap(0) / max(1, m.lookupCount.Swap(0)))
}
