package cache

import "time"

// How long a reply may be held, in percent of the loop's pacing interval.
const (
	getReplyHoldPercent  = 35
	slowReplyHoldPercent = 150
)

// replyGroup counts the unanswered gets among those that one connection delivered in one iteration.
type replyGroup struct {
	client       replier
	arrivedAt    time.Duration
	pendingCount int
}

// replyGrouper decides how long a reply may wait.
//
// A write to a client costs more than everything else that a cache does for a get. The requests of
// a batch finish at different times, hits first, so each would need a write of its own. Instead,
// the replies to a batch's gets leave with the last of them, and the reply to a slower request
// leaves with those of a later batch. journal/client-batching.md has the measurements.
type replyGrouper struct {
	// latest is the group that the next get may join, or nil.
	latest *replyGroup
	pool   pool[replyGroup]
}

func (g *replyGrouper) add(o *operation) {
	if o.kind != getKind {
		return
	}
	if g.latest == nil || g.latest.client != o.client || g.latest.arrivedAt != o.arrivedAt {
		g.latest = g.pool.take()
		*g.latest = replyGroup{client: o.client, arrivedAt: o.arrivedAt}
	}
	o.group = g.latest
	o.group.pendingCount++
}

// remove returns how long the reply of o, which has finished, may wait.
func (g *replyGrouper) remove(o *operation, pacingInterval time.Duration) time.Duration {
	group := o.group
	if group == nil {
		return pacingInterval * slowReplyHoldPercent / 100
	}
	if group.pendingCount--; group.pendingCount > 0 {
		return pacingInterval * getReplyHoldPercent / 100
	}
	if g.latest == group {
		g.latest = nil
	}
	group.client = nil
	g.pool.put(group)
	return 0
}
