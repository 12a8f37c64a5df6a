package controller

import (
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

const (
	// cleanupDelay gives the stores time to settle a change among themselves.
	cleanupDelay = 2 * time.Second
	// Each tick examines at most maxChecksPerTick ranges and sends about maxRequestsPerTick requests.
	maxChecksPerTick   = 1000
	maxRequestsPerTick = 64
)

// cleaner removes what interrupted changes leave behind: replicas that missed their own removal,
// and frozen ranges. It examines a range after each change, and again until nothing is left to do,
// so an idle cell costs nothing.
type cleaner struct {
	cell     *cellController
	queue    []cleanupEntry // by dueAt
	isQueued map[uint64]bool
}

type cleanupEntry struct {
	rangeID uint64
	dueAt   time.Duration
}

func (l *cleaner) enqueue(rangeID uint64) {
	if !l.isQueued[rangeID] {
		l.isQueued[rangeID] = true
		l.queue = append(l.queue, cleanupEntry{rangeID, l.cell.uptime + cleanupDelay})
	}
}

func (l *cleaner) tick() {
	requestCount := 0
	for range maxChecksPerTick {
		if len(l.queue) == 0 || l.queue[0].dueAt > l.cell.uptime || requestCount >= maxRequestsPerTick {
			return
		}
		rangeID := l.queue[0].rangeID
		l.queue = l.queue[1:]
		delete(l.isQueued, rangeID)
		if count := l.cleanRange(rangeID); count > 0 {
			requestCount += count
			l.enqueue(rangeID)
		}
	}
}

// cleanRange returns the number of obsolete replicas that it has acted on.
func (l *cleaner) cleanRange(rangeID uint64) (count int) {
	c := l.cell
	if record := c.ranges.find(rangeID); record != nil && record.route.Range.FrozenFor != nil {
		c.operator.finishMerge(rangeID, func() {})
		count++
	} else if record != nil && routing.CountRecoveries(record.route.Range.Generation) > 0 {
		c.ranges.refresh(record) // Its summary depends on its left neighbour, which may have been reported later.
	}
	var foreign *wire.Descriptor
	for _, store := range c.members.nodes {
		// A store that reconnects reports all its replicas, which queues them again.
		held := store.replicas[rangeID].descriptor
		if held == nil || store.conn == nil {
			continue
		}
		route := c.ranges.routes.Find(held.StartKey)
		if route == nil {
			continue
		}
		newest, isSpare := route.Range, c.recoveries.isSpareSurvivor(held, store.Id, route)
		if c.recoveries.mayBeLastCopy(held) || isSpare && c.ranges.find(newest.RangeId) != nil {
			count++
		} else if !isSpare && routing.IsReplicaObsolete(held, store.Id, newest) {
			removal := &wire.StoreRequest_RemoveReplica{RemoveReplica: &wire.RemoveReplica{Evidence: newest}}
			c.stores.call(store.getMember(), &wire.StoreRequest{RangeId: rangeID, Operation: removal},
				cleanupDelay, func(*wire.Message) {})
			count++
		} else if c.ranges.find(newest.RangeId) == nil {
			foreign = newest
		}
	}
	if foreign != nil {
		// The range is leaving this cell, or failed to arrive. Only its own cell knows the outcome.
		lookup := &wire.LookupRange{Key: foreign.StartKey}
		if !routing.IsSystem(foreign) && hasVoterInCell(foreign, c.term.Cell) { // Its stores in that cell may all be lost.
			lookup.MigratingRange, lookup.RestoreVersion = foreign, c.members.record.RestoreVersion
		}
		c.rootClient.lookUpRange(c.directory.findCell(foreign), lookup)
		count++
	}
	return count
}
