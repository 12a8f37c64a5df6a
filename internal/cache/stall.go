package cache

import (
	"cmp"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/admission"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/net/method"
)

// A range is silent once it has answered no operation of a kind for minSilence after one was late. Further operations then
// stall at their first poll. Otherwise those of the last stallAge could fill the share of their account.
const minSilence = 100 * time.Millisecond

// getStallAge returns the age at which o is late. A page holds so much that it must not wait for its range to become silent. That
// never happens if the page is forwarded, or fails at minCutOffAge.
func (o *operation) getStallAge() time.Duration {
	switch {
	case o.method.Kind != method.KindPage:
		return stallAge
	case o.isForwarded:
		return admission.PageStallAge
	case o.target != nil && o.target.isUnreachable(minSilence):
		return 0
	default:
		return stallAge
	}
}

// checkSilence reports whether the range of o is silent. The caches of another cell judge their ranges themselves.
func (o *operation) checkSilence(now time.Duration, isLate bool) bool {
	if o.target == nil || o.isForwarded {
		return false
	}
	since := &o.target.silentSince[o.method.Kind]
	if isLate {
		*since = cmp.Or(*since, now)
	}
	if *since == 0 {
		return false
	}
	o.worker.admitter.silenceWatchedUntil = now + maxAge
	if now < o.target.slowUntil {
		return now-*since >= maxAge
	}
	return now-*since >= minSilence
}

// recordAnswer records a response of a replica, also to an attempt that has been abandoned. A throttled store answers in large
// batches with long gaps. If each gap shed the writes that it has, it would spend its capacity on writes without a caller.
func (s *rangeState) recordAnswer(kind method.Kind, loop event.Loop) {
	s.mismatchCount = 0
	if since := s.silentSince[kind]; since != 0 {
		if s.silentSince[kind] = 0; loop.Now()-since >= minSilence/2 {
			s.slowUntil = loop.Now() + 2*maxAge
		}
	}
}

// endSilence records that o ends with code.
func (o *operation) endSilence(code wire.Code) {
	if o.target != nil && (code == wire.Code_CODE_UNSPECIFIED || code == wire.Code_CODE_FAILED_PRECONDITION) {
		o.target.silentSince[o.method.Kind] = 0
	}
}

// getDestination returns the admission.Holder.Destination of o: its range, or else the cell to which it was forwarded.
func (o *operation) getDestination() uint32 {
	if o.target != nil {
		return admission.GetRangeLane(o.target.tag.RangeID, 0)
	}
	return admission.GetRangeLane(uint64(o.forwardCell), 1)
}

// tryStall moves the running o to stageStalled, if its destination has a share for its cost and its memory. It returns false
// if o keeps running, and other operations may lack what it holds.
func (a *admitter) tryStall(o *operation) bool {
	// The memory goes first, because a page holds much of it even while its cost may keep running.
	if !o.memory.IsStalled && !o.tryStallMemory(o.getDestination()) {
		return false
	}
	if !a.stalled.TryAcquire(admission.Holding{Holder: o.memory.Holder, Cost: o.cost}) {
		return 2*a.runningCost < a.maxRunningCost
	}
	a.release(o)
	o.stage = stageStalled
	return true
}

// tryFinishPartialPage ends o with its token if it is a page that has items. A stalled page has no memory for those.
func (o *operation) tryFinishPartialPage() bool {
	p, isPage := o.task.(*pagedRead)
	if !isPage || len(p.items) == 0 {
		return false
	}
	p.target = nil // It has not answered.
	p.finishPage(p.encodeToken())
	return true
}

func (o *operation) tryStallMemory(destination uint32) bool {
	if p, isPage := o.task.(*pagedRead); isPage {
		if p.hasReleasedMemory = true; p.candidate.page == nil { // reserveValue reserves what the page turns out to have.
			o.worker.memory.ReleaseReservation(o.client, o.memory.Split(o.memory.GetBytes()-operationBytes))
		}
	}
	return tryStallCaller(o.client, destination) && o.worker.memory.TryStallReservation(o.client, &o.memory, destination)
}

// tryStallCaller reports whether the caller of SubmitAll, if client is one, has a share for destination.
func tryStallCaller(client replier, destination uint32) bool {
	switch client := client.(type) {
	case *replyCombiner:
		return tryStallCaller(client.replier, destination)
	case *callbackReplier:
		return client.tryStall == nil || client.tryStall(client.index, destination)
	default:
		return true
	}
}
