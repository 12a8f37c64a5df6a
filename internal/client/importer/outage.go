package importer

import (
	"sync"
	"time"
)

// reconnectTimeout is the time that a store gets to answer again after a failure, which may only be that
// of a connection from before its restart.
const reconnectTimeout = 2 * time.Second

// outageTracker has the time since which each store has missed every upload. The zero value is empty.
type outageTracker struct{ startTimes sync.Map }

// recordFailure returns the start of the outage of storeID, which is failedAt unless it has failed before.
func (o *outageTracker) recordFailure(storeID uint32, failedAt time.Time) time.Time {
	startTime, _ := o.startTimes.LoadOrStore(storeID, failedAt)
	return startTime.(time.Time)
}

func (o *outageTracker) recordSuccess(storeID uint32) { o.startTimes.Delete(storeID) }

// tryOmitFollower reports whether an upload may continue without a follower that has not answered since
// silentSince. That follower then needs a snapshot of the whole range.
func (l *Loader) tryOmitFollower(storeID uint32, silentSince time.Time) bool {
	return l.Now().Sub(l.getOutages().recordFailure(storeID, silentSince)) >= min(reconnectTimeout, l.Timeout/2)
}
