package controller

import (
	"bytes"
	"slices"
	"time"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/control/systemrange"
)

const (
	verifyTimeout     = 5 * time.Minute
	verifyPollDivisor = 1000
)

// verifier compares the checksums of replicas, on request and by schedule, one range at a time.
type verifier struct {
	cell *cellController
	// inconsistentRangeIDs is ascending, and persistent, so that an alarm outlasts a failover.
	inconsistentRangeIDs []uint64
	// nextKey is in the range whose turn is next. It is nil until the first turn.
	nextKey        []byte
	lastVerifiedAt time.Duration
}

func newVerifier(c *cellController, inconsistentRangeIDs []uint64) *verifier {
	v := &verifier{cell: c, inconsistentRangeIDs: inconsistentRangeIDs, lastVerifiedAt: c.loop.Now()}
	if c.config.VerifyInterval > 0 {
		v.awaitTurn()
	}
	return v
}

// awaitTurn spreads the ranges evenly over the interval. It polls, since their number changes.
func (v *verifier) awaitTurn() {
	c := v.cell
	interval := c.config.VerifyInterval
	remaining := v.lastVerifiedAt + interval/time.Duration(max(1, len(c.ranges.summaries))) - c.loop.Now()
	if remaining > 0 || !c.hasAllReports {
		c.loop.After(max(min(remaining, interval/verifyPollDivisor), tickInterval), v.awaitTurn)
		return
	}
	v.lastVerifiedAt = c.loop.Now()
	if record := v.pickRange(); record != nil {
		v.verifyRange(record.id, verifyTimeout, func(*wire.Message) { v.awaitTurn() })
	} else {
		v.awaitTurn()
	}
}

// pickRange returns the next range in key order, or nil at the end of a pass. Each controller
// starts at a random range, so that frequent failovers do not starve the last ones.
func (v *verifier) pickRange() (record *rangeRecord) {
	ranges := v.cell.ranges
	if v.nextKey == nil && len(ranges.summaries) > 0 {
		first := ranges.summaries[v.cell.loop.Rand().IntN(len(ranges.summaries))]
		v.nextKey = ranges.routes.FindByID(first.ID).GetRange().GetStartKey()
	}
	from := v.nextKey
	v.nextKey = []byte{}
	ranges.routes.Ascend(from, func(route *wire.Route) bool {
		if record = ranges.find(route.Range.RangeId); record != nil {
			v.nextKey = route.Range.EndKey
		}
		return record == nil
	})
	return record
}

func (v *verifier) handleVerify(r request, query *zephyrv1.VerifyRequest) {
	c := v.cell
	if c.ranges.find(query.GetRangeId()) == nil {
		r.fail(wire.Code_CODE_NOT_FOUND, "cell %d has no range %d", c.term.Cell, query.GetRangeId())
		return
	}
	// The result, which names a silent replica, has to arrive before the caller gives up.
	v.verifyRange(query.RangeId, (r.deadline-c.loop.Now())*9/10, func(reply *wire.Message) {
		if response := reply.GetVerifyResponse(); response != nil {
			r.reply(&wire.ControlResponse{Body: &wire.ControlResponse_Verify{Verify: response}})
		} else {
			r.fail(wire.Code_CODE_UNAVAILABLE, "verify range %d: %s", query.RangeId, reply.GetError().GetMessage())
		}
	})
}

func (v *verifier) verifyRange(rangeID uint64, timeout time.Duration, done func(reply *wire.Message)) {
	c := v.cell
	request := &wire.StoreRequest{RangeId: rangeID, Operation: &wire.StoreRequest_Verify{Verify: &wire.Verify{}}}
	c.stores.callLeader(request, timeout, func(reply *wire.Message) {
		result := "incomplete"
		if response := reply.GetVerifyResponse(); response.GetIsConsistent() {
			result = "consistent"
			v.setInconsistent(rangeID, false)
		} else if hasDifferentChecksums(response.GetReplicas()) {
			result = "inconsistent"
			c.logger.Error("replicas have different checksums", "range", rangeID, "replicas", response.Replicas)
			c.events.add("inconsistent", rangeID, "replicas have different checksums")
			v.setInconsistent(rangeID, true)
		}
		c.metrics.verifications.WithLabelValues(result).Inc()
		done(reply)
	})
}

func hasDifferentChecksums(replicas []*zephyrv1.ReplicaChecksum) bool {
	answered := slices.DeleteFunc(slices.Clone(replicas), func(replica *zephyrv1.ReplicaChecksum) bool {
		return len(replica.Checksum) == 0
	})
	return slices.ContainsFunc(answered, func(replica *zephyrv1.ReplicaChecksum) bool {
		return !bytes.Equal(replica.Checksum, answered[0].Checksum)
	})
}

func (v *verifier) setInconsistent(rangeID uint64, isInconsistent bool) {
	index, isListed := slices.BinarySearch(v.inconsistentRangeIDs, rangeID)
	if isListed == isInconsistent {
		return
	}
	record := systemrange.Record{Key: newNumberKey(inconsistentPrefix, rangeID)}
	if isInconsistent {
		v.inconsistentRangeIDs = slices.Insert(v.inconsistentRangeIDs, index, rangeID)
		record.Value = encodeNumber(uint64(v.cell.loop.WallTime().Unix()))
	} else {
		v.inconsistentRangeIDs = slices.Delete(v.inconsistentRangeIDs, index, index+1)
	}
	v.cell.storage.commit(record)
	v.cell.scheduler.requestPlan()
}

// getInconsistentRangeIDs omits the ranges that have been merged away or have left the cell.
func (v *verifier) getInconsistentRangeIDs() []uint64 {
	return slices.DeleteFunc(slices.Clone(v.inconsistentRangeIDs), func(id uint64) bool { return v.cell.ranges.find(id) == nil })
}
