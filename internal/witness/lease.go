package witness

import "time"

// lease is the time for which the controller has promised not to publish a revocation.
// The zero value has expired.
type lease struct {
	endSinceBoot time.Duration
	// endUnixNanoseconds is not a time.Time, whose comparisons prefer the monotonic clock.
	endUnixNanoseconds int64
}

// newLease returns a lease that counts from when its renewal was sent.
func newLease(sentSinceBoot time.Duration, sentWallTime time.Time, duration time.Duration) lease {
	return lease{sentSinceBoot + duration, sentWallTime.UnixNano() + int64(duration)}
}

// isValid requires both clocks to agree: a suspended virtual machine may stop the first, and an
// operator may set the second back.
func (l lease) isValid(sinceBoot time.Duration, wallTime time.Time) bool {
	return sinceBoot < l.endSinceBoot && wallTime.UnixNano() < l.endUnixNanoseconds
}
