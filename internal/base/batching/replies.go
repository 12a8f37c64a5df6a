package batching

import "time"

// A cache's loop is dense if it is crowded and each of its clients sends often. Its reply packets then cost more than
// anything else. Pacing the intake makes them fewer, but adds its whole interval to the slowest gets. So a dense loop
// reads more often, and holds each reply until its request has reached an age. The wait for witnesses, for a
// write in flight and for the loop itself then passes within that age. journal/request-path.md has the measurements.
const (
	// DenseIntakeInterval still lets dozens of gets share a check.
	DenseIntakeInterval = 750 * time.Microsecond
	// DenseScanDelay is how long a scan of the local replica waits for others. A dense loop would otherwise wake two
	// workers for nearly every page.
	DenseScanDelay = 2 * time.Millisecond
	denseReplyAge  = 2 * time.Millisecond
	// replySlot aligns the replies of different clients, which then share a system call.
	replySlot = 100 * time.Microsecond
)

// GetDenseReplyDelay returns how long a dense loop holds the reply to a get that it has read at arrivedAt.
func GetDenseReplyDelay(arrivedAt, now time.Duration) time.Duration {
	return max((arrivedAt+denseReplyAge).Truncate(replySlot)-now, 0)
}
