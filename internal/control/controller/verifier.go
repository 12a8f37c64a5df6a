package controller

import (
	"bytes"
	"slices"
	"time"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

const (
	verifyTimeout     = 5 * time.Minute
	verifyPollDivisor = 1000
)

// verifier compares the checksums of replicas, on request and by schedule, one range at a time.
type verifier struct {
	cell *cellController
	// nextKey is in the range whose turn is next. It is nil until the first turn.
	nextKey        []byte
	lastVerifiedAt time.Duration
}

// maxVerifyPollInterval bounds the time until a change of Config.VerifyInterval takes effect.
const maxVerifyPollInterval = 10 * time.Second

func newVerifier(c *cellController) *verifier {
	v := &verifier{cell: c, lastVerifiedAt: c.loop.Now()}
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
		c.loop.After(max(min(remaining, interval/verifyPollDivisor, maxVerifyPollInterval), tickInterval), v.awaitTurn)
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
	d := c.ranges.find(rangeID).route.Range
	request := &wire.StoreRequest{RangeId: rangeID, Operation: &wire.StoreRequest_Verify{Verify: &wire.Verify{}}}
	c.stores.callLeader(request, timeout, func(reply *wire.Message) {
		result := "incomplete"
		if response := reply.GetVerifyResponse(); response.GetIsConsistent() {
			result = "consistent"
			if current := c.ranges.find(rangeID); current != nil && bytes.Equal(current.route.Range.EndKey, d.EndKey) {
				c.alarms.clear(d)
			}
		} else if hasDifferentChecksums(response.GetReplicas()) {
			result = "inconsistent"
			c.logger.Error("replicas have different checksums", "range", rangeID, "replicas", response.Replicas)
			c.events.add("inconsistent", rangeID, "replicas have different checksums")
			c.alarms.raise(d)
		}
		c.metrics.verifications.WithLabelValues(result).Inc()
		c.storage.runAfterCommits(func() { done(reply) })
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
