package transport

import "time"

const (
	// baseReadLimit messages take a cache about 3 ms, and their state fits the CPU's cache.
	baseReadLimit = 384
	// The limit doubles after each readLimitPeriod of a backlog. maxClientWorkBytes ends an iteration before maxReadLimitDoublings do.
	readLimitPeriod, maxReadLimitDoublings = 250 * time.Millisecond, 8
)

// readLimit is the number of messages after which an iteration reads no further stream of a client. The shared datagram socket
// has as many again.
//
// The backlog of a stall thus stays in the sockets, where it costs nothing and keeps its order, and the replies of peers wait
// for no long iteration. A backlog that lasts is an overload. The loop then reads more than it can serve, so that its handler can
// choose among the accounts. journal/stall-recovery.md has the measurements.
type readLimit struct {
	// backlogStart is the first of the consecutive reads that have had baseReadLimit messages, or 0.
	backlogStart time.Duration
	// streamCount and datagramCount are the messages of this iteration.
	streamCount, datagramCount int
	// hasLeftInput is set if the last read has ended at the limit.
	hasLeftInput bool
}

func (r *readLimit) isReached(messageCount int, now time.Duration) bool {
	doublings := 0
	if r.backlogStart != 0 {
		doublings = int(min((now-r.backlogStart)/readLimitPeriod, maxReadLimitDoublings))
	}
	return messageCount >= baseReadLimit<<doublings
}

// finishRead ends an iteration that has polled the inbound sockets.
func (r *readLimit) finishRead(now time.Duration) {
	messageCount := max(r.streamCount, r.datagramCount)
	*r = readLimit{
		backlogStart: updateStart(r.backlogStart, messageCount >= baseReadLimit, now),
		hasLeftInput: r.isReached(messageCount, now),
	}
}
