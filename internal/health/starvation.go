package health

import (
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

const (
	// A store lacks CPU time if its ticks wait starvedLag for the loop, and starvedLagFactor times as long as those of most
	// stores. A hand-off also shortens that wait, so the fault lasts until it is below recoveredLag.
	starvedLag, recoveredLag = 15 * time.Millisecond, 5 * time.Millisecond
	starvedLagFactor         = 4
	// After urgentLateTicks in a row, a starved leader is excluded at once. Its ticks can be so rare that handOffDelay would
	// outlast a write's deadline.
	urgentLateTicks = 6
	// The lag may be due to a flood, which would follow the leaderships, if the store has floodRateFactor times the requests of
	// the others, and negligibleRate more per second.
	floodRateFactor, negligibleRate = 2, 2000
	// rateSmoothing is the inverse weight of a heartbeat interval in the rate.
	rateSmoothing = 4
)

// RequestMeter measures the rate of the reads and writes that a store receives.
type RequestMeter struct {
	count     int
	perSecond float64
}

// Add counts requests. A scan counts as the point reads that would take as long.
func (m *RequestMeter) Add(count int) { m.count += count }

func (m *RequestMeter) endInterval(elapsed time.Duration) {
	m.perSecond += (float64(m.count)/max(elapsed, TickInterval).Seconds() - m.perSecond) / rateSmoothing
	m.count = 0
}

// isStarved reports whether the loop falls behind a load that most other stores keep up with. That also covers pauses which are
// shorter than a tick, as under a CPU quota or on a host that takes most of a virtual machine's time.
func (m *Monitor) isStarved() bool {
	lag, minLag := m.pauses.meanLag, starvedLag
	if slices.Contains(m.causes, wire.StoreFault_STORE_FAULT_PAUSES) {
		minLag = recoveredLag
	}
	return m.pauses.steadyLag >= minLag && m.holdsForMajority(func(link *Link) bool {
		other := link.heartbeat
		return other.LoopLagMicroseconds != nil && lag >= starvedLagFactor*time.Duration(*other.LoopLagMicroseconds)*time.Microsecond &&
			m.Requests.perSecond <= floodRateFactor*float64(other.RequestsPerSecond)+negligibleRate
	})
}
