package simulation

import (
	"fmt"
	"math/rand/v2"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
)

// garbageHistory records what collectors saw of the garbage queue in a run where every write has
// enqueue_previous. All times are sequence numbers of the History, and 0 means never.
type garbageHistory struct {
	random  *rand.Rand
	objects map[Value]*trackedObject
	passes  []garbagePass
}

// trackedObject is what one Put writes if it is applied.
type trackedObject struct {
	put      *Operation
	location string
	// successors are the puts that are conditional on the object and keep its location.
	successors []Value
	// firstListedAt is the end of the first page with the object, and lastListedAt the latest start of one.
	firstListedAt, lastListedAt int64
	// ackStartedAt is the start of the first acknowledgement. ackEndedAt is the end of the first that
	// succeeded, of those that followed a listing.
	ackStartedAt, ackEndedAt int64
}

// garbagePass is a listing that has reached the end of the queue.
type garbagePass struct {
	start, end int64
	values     map[Value]bool
}

// preparePut gives request a new location, or sometimes that of the object that it expects.
func (g *garbageHistory) preparePut(put *Operation, request *zephyrv1.PutRequest) {
	request.EnqueuePrevious = true
	if put.Value == Absent {
		return
	}
	object := &trackedObject{put: put, location: fmt.Sprint("blob-", put.Value)}
	if expected := g.objects[put.Expected]; expected != nil && isChosen(g.random, 50) {
		object.location, expected.successors = expected.location, append(expected.successors, put.Value)
	}
	g.objects[put.Value], request.Location = object, []byte(object.location)
}

// recordEntry returns an error unless entry has the content that some Put wrote.
func (g *garbageHistory) recordEntry(entry *zephyrv1.GarbageEntry, pageStart, pageEnd int64) error {
	object := g.objects[getValue(entry.Object)]
	if object == nil || entry.Bucket != Bucket || entry.Object.Key != object.put.Key || string(entry.Object.Location) != object.location {
		return fmt.Errorf("no Put wrote the garbage entry %v", entry)
	}
	if object.lastListedAt = max(object.lastListedAt, pageStart); object.firstListedAt == 0 {
		object.firstListedAt = pageEnd
	}
	return nil
}

// check returns an error unless each replaced object was listed until it was acknowledged, and no other.
func (g *garbageHistory) check(h *History) error {
	for _, operation := range h.operations {
		if object := g.objects[operation.Value]; object != nil && object.put == operation {
			if violation := g.findViolation(h, object); violation != "" {
				return fmt.Errorf("the garbage queue %s: %s", violation, h.formatOperation(operation))
			}
		}
	}
	return nil
}

func (g *garbageHistory) findViolation(h *History, object *trackedObject) string {
	put, isListed := object.put, object.firstListedAt != 0
	isLocationKept := false
	for _, successor := range object.successors {
		isLocationKept = isLocationKept || h.versions[successor] != 0
	}
	liveAt, replacedAt := h.findLifetime(put)
	switch {
	case isListed && (put.Outcome == OutcomeConditionFailed || put.isShed()):
		return "lists an object that was never written"
	case isListed && object.firstListedAt < liveAt:
		return "lists a live object"
	case isListed && isLocationKept:
		return "lists an object whose location the next version kept"
	case isListed && h.changes.refersToLocation(object.location, object.firstListedAt):
		return "lists an object to which an unacknowledged change refers"
	case object.ackEndedAt != 0 && object.ackEndedAt < object.lastListedAt:
		return "lists an acknowledged object"
	case isLocationKept || replacedAt == 0:
		return ""
	}
	for _, pass := range g.passes {
		if replacedAt < pass.start && !pass.values[put.Value] && (object.ackStartedAt == 0 || object.ackStartedAt > pass.end) &&
			!h.changes.mayWithholdGarbage(put.Key, h.versions[put.Value], pass.start, pass.end) {
			return "omits a replaced object"
		}
	}
	return ""
}

// findLifetime returns the latest time at which the object of put provably had not been replaced, and
// the earliest at which it provably had. Both are 0 for an object that nobody has seen.
func (h *History) findLifetime(put *Operation) (liveAt, replacedAt int64) {
	version := h.versions[put.Value]
	for _, o := range h.operations {
		if version == 0 || o.Key != put.Key || o.Outcome != OutcomeSuccess {
			continue
		}
		replacesIt := o.Previous == put.Value || o.Expected == put.Value
		if o.Value == put.Value || replacesIt {
			liveAt = max(liveAt, o.start.sequence)
		}
		if (replacesIt || h.versions[o.Value] > version) && (replacedAt == 0 || o.end.sequence < replacedAt) {
			replacedAt = o.end.sequence
		}
	}
	return liveAt, replacedAt
}
