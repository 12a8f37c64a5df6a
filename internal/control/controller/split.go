package controller

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/control/systemrange"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

const (
	pinCheckInterval    = time.Second
	migrationRetryDelay = 100 * time.Millisecond
	// scatterPause is longer than the pauses within a scatter, and than that before its bulk load.
	scatterPause = 10 * time.Second
)

// pinSet holds the boundaries that an operator has asked for, by key. It is persistent.
// A pin's age is measured on the controller's uptime, which no wrong clock affects, so a new
// controller starts the SplitPinDuration of each pin again.
type pinSet struct {
	cell *cellController
	// expiries has the uptime at which each pin ends, and 0 for a pin of an earlier controller.
	expiries map[string]time.Duration
	// scatterEndsAt is the uptime until which no range migrates for its space, because pins are being added.
	scatterEndsAt time.Duration
}

func (p *pinSet) contains(key []byte) bool {
	_, ok := p.expiries[string(key)]
	return ok
}

func (p *pinSet) add(key []byte) {
	p.expiries[string(key)] = p.cell.uptime + p.cell.config.SplitPinDuration
	p.scatterEndsAt = p.cell.uptime + scatterPause
	p.cell.storage.commit(systemrange.Record{Key: pinPrefix + string(key), Value: encodeNumber(uint64(p.cell.loop.WallTime().Unix()))})
	p.refreshRange(key)
}

func (p *pinSet) tick() {
	if p.cell.uptime%pinCheckInterval != 0 {
		return
	}
	var expired []string
	for key, expiry := range p.expiries {
		if p.cell.uptime >= cmp.Or(expiry, p.cell.config.SplitPinDuration) {
			expired = append(expired, key)
		}
	}
	slices.Sort(expired)
	for _, key := range expired {
		delete(p.expiries, key)
		p.cell.storage.commit(systemrange.Record{Key: pinPrefix + key})
		p.refreshRange([]byte(key))
	}
}

func (p *pinSet) refreshRange(key []byte) {
	if record := p.cell.ranges.find(p.cell.ranges.routes.Find(key).GetRange().GetRangeId()); record != nil {
		p.cell.ranges.refresh(record)
	}
}

// handleSplit replies once the table has a range that starts at the requested key. If the request
// names another cell, it migrates that range and answers RANGE_MISMATCH once the range has left, so
// that the caller repeats the request at the new cell, which pins the boundary.
func handleSplit(c *cellController, r request, split *zephyrv1.SplitRequest) {
	key := keys.GetSplitKey(split)
	if string(key) < keys.UserStart || string(key) >= keys.UserEnd {
		r.fail(wire.Code_CODE_INVALID_ARGUMENT, "%s is not a user key", keys.Format(key))
		return
	}
	isPinned, isOffered := false, false
	var attempt func()
	attempt = func() {
		d := c.ranges.routes.Find(key).GetRange()
		switch {
		case d == nil || c.ranges.find(d.RangeId) == nil:
			r.fail(wire.Code_CODE_RANGE_MISMATCH, "cell %d has no range for %s", c.term.Cell, keys.Format(key))
		case !isPinned:
			isPinned = true
			c.pins.add(key)
			c.storage.runAfterCommits(attempt)
		case !bytes.Equal(d.StartKey, key) || d.FrozenFor != nil:
			request := &wire.StoreRequest{RangeId: d.RangeId, Operation: &wire.StoreRequest_Split{Split: &wire.Split{Keys: [][]byte{key}}}}
			c.stores.callLeader(request, operationTimeout, func(reply *wire.Message) {
				switch failure := reply.GetError(); {
				case failure != nil && r.deadline-c.loop.Now() < tickInterval:
					r.fail(wire.Code_CODE_UNAVAILABLE, "split range %d: %s", d.RangeId, failure.Message)
				case c.ranges.routes.Find(key).GetRange().GetGeneration() != d.Generation: // The reply has a newer route.
					attempt()
				default:
					c.loop.After(leaderRetryDelay, attempt)
				}
			})
		case split.Cell == 0 || split.Cell == c.term.Cell:
			r.reply(&wire.ControlResponse{Body: &wire.ControlResponse_Split{Split: &zephyrv1.SplitResponse{RangeId: d.RangeId}}})
		case c.alarms.isRaised(d):
			r.fail(wire.Code_CODE_FAILED_PRECONDITION, `the replicas of range %d differ, so it stays in its cell until "zephyr verify" passes`, d.RangeId)
		case isOffered && r.deadline-c.loop.Now() < tickInterval:
			r.send(explainUnmovedRange(c.ranges.find(d.RangeId), split.Cell))
		default:
			if !isOffered {
				isOffered, c.ranges.find(d.RangeId).offerFailure = true, nil
			}
			c.operator.startManualMigration(c.ranges.find(d.RangeId), split.Cell)
			c.loop.After(migrationRetryDelay, attempt)
		}
	}
	attempt()
}

// explainUnmovedRange returns FAILED_PRECONDITION if cell has refused the range for a lasting cause, or has no controller.
func explainUnmovedRange(record *rangeRecord, cell uint32) *wire.Message {
	if failure := record.offerFailure; failure != nil && failure.Code != wire.Code_CODE_RESOURCE_EXHAUSTED {
		return rpc.NewError(wire.Code_CODE_FAILED_PRECONDITION, "range %d has not moved to cell %d: %s", record.id, cell, failure.Message)
	}
	return rpc.NewError(wire.Code_CODE_UNAVAILABLE, "range %d has not moved to cell %d yet", record.id, cell)
}
