package member

import (
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

// Lease is the time for which a witness or cache may rely on a response of its controller.
// The zero value has expired.
type Lease struct {
	endSinceBoot time.Duration
	// endUnixNanoseconds is not a time.Time, whose comparisons prefer the monotonic clock.
	endUnixNanoseconds int64
}

// NewLease returns the lease that response grants. It counts from when the heartbeat was sent.
func NewLease(response *wire.HeartbeatResponse, sentSinceBoot time.Duration, sentWallTime time.Time) Lease {
	duration := time.Duration(response.LeaseMilliseconds) * time.Millisecond
	return Lease{sentSinceBoot + duration, sentWallTime.UnixNano() + int64(duration)}
}

// IsValid requires both clocks to agree: a suspended virtual machine may stop the first, and an
// operator may set the second back.
func (l Lease) IsValid(sinceBoot time.Duration, wallTime time.Time) bool {
	return sinceBoot < l.endSinceBoot && wallTime.UnixNano() < l.endUnixNanoseconds
}
