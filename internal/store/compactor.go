package store

import (
	"errors"
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/store/apply"
)

const (
	// A range is compacted once it has had no delete for compactorTicks, if there were at least
	// minDeleteCount and they outnumber its remaining keys.
	compactorTicks = int(time.Second / tickInterval)
	minDeleteCount = 1000
	// tombstoneOverheadBytes is what a delete takes in a table, apart from its key.
	tombstoneOverheadBytes = 16
)

// compactor compacts spans that deletes have emptied, and on a full disk those with any deletes. The
// engine would otherwise keep their space until further writes reach them.
//
// A compaction flushes the memtables at full speed. A busy store's own flushes and merges soon reach the deletes, so
// it waits. With hundreds of ranges, a tenant that deletes its oldest keys empties one every second.
type compactor struct {
	*resources
	disk   *diskMonitor
	load   *loadMonitor
	isBusy func() bool

	// deleting holds the ranges that have reached minDeleteCount and may get more deletes.
	deleting []deletingRange
	// compactions wait for the running ones to finish.
	compactions  []compaction
	isCompacting bool
	// scheduledTombstoneBytes is the sum for the waiting and the running compactions.
	scheduledTombstoneBytes int
}

type deletingRange struct {
	replica         *localReplica
	lastDeleteCount int
}

type compaction struct {
	span *wire.Descriptor
	// maxKeyCount, unless it is 0, is the number of remaining keys at which the span is left alone.
	maxKeyCount    int
	tombstoneBytes int
}

func (c *compactor) tick() {
	if c.tickCount%compactorTicks != 0 {
		return
	}
	if c.isBusy() && !c.disk.isFull {
		c.deleting = slices.DeleteFunc(c.deleting, func(entry deletingRange) bool { return entry.replica.IsStopped() })
		return
	}
	c.collectFinishedDeletes()
	if c.disk.isFull && !c.isCompacting {
		c.collectMostDeletes()
	}
	if !c.isCompacting && len(c.compactions) > 0 {
		c.compact()
	}
}

func (c *compactor) countDeletes(r *localReplica, count, keyBytes int) {
	if r.apply.deleteCount < minDeleteCount && r.apply.deleteCount+count >= minDeleteCount {
		c.deleting = append(c.deleting, deletingRange{replica: r})
	}
	r.apply.deleteCount += count
	r.apply.tombstoneBytes += keyBytes + count*tombstoneOverheadBytes
}

// countTombstoneBytes returns the size of the deletes that no compaction has passed. On a full disk one will.
func (c *compactor) countTombstoneBytes() int {
	byteCount := c.scheduledTombstoneBytes
	for _, r := range c.replicas.list() {
		byteCount += r.apply.tombstoneBytes
	}
	return byteCount
}

func (c *compactor) scheduleCompaction(r *localReplica, maxKeyCount int) {
	c.compactions = append(c.compactions, compaction{r.GetDescriptor(), maxKeyCount, r.apply.tombstoneBytes})
	c.scheduledTombstoneBytes += r.apply.tombstoneBytes
	r.apply.deleteCount, r.apply.tombstoneBytes = 0, 0
}

func (c *compactor) collectFinishedDeletes() {
	deleting := c.deleting
	c.deleting = nil
	for _, entry := range deleting {
		r := entry.replica
		if r.apply.deleteCount > entry.lastDeleteCount {
			c.deleting = append(c.deleting, deletingRange{r, r.apply.deleteCount})
			continue
		}
		if c.disk.isFull {
			c.scheduleCompaction(r, 0)
		} else {
			c.scheduleCompaction(r, r.apply.deleteCount)
		}
	}
}

func (c *compactor) collectMostDeletes() {
	var most *localReplica
	for _, r := range c.replicas.list() {
		if r.apply.deleteCount > 0 && (most == nil || r.apply.deleteCount > most.apply.deleteCount) {
			most = r
		}
	}
	if most != nil {
		c.scheduleCompaction(most, 0)
		c.deleting = slices.DeleteFunc(c.deleting, func(entry deletingRange) bool { return entry.replica == most })
	}
}

func (c *compactor) compact() {
	compactions := c.compactions
	c.compactions, c.isCompacting = nil, true
	c.workers.Run(func() (err error) {
		for _, job := range compactions {
			err = errors.Join(err, job.run(c.engine, c.machine))
		}
		return err
	}, func(err error) {
		c.isCompacting = false
		if err != nil {
			c.logger.Warn("compacting deleted keys failed", "error", err)
		}
		for _, job := range compactions {
			c.scheduledTombstoneBytes -= job.tombstoneBytes
			if r := c.replicas.get(job.span.RangeId); r != nil && r.leader != nil {
				c.load.markResized(r.leader)
			}
		}
	})
}

func (c compaction) run(engine storage.Engine, machine *apply.StateMachine) (err error) {
	for _, span := range apply.GetSpans(c.span) {
		err = errors.Join(err, c.compactSpan(engine, machine, span))
	}
	return err
}

func (c compaction) compactSpan(engine storage.Engine, machine *apply.StateMachine, span storage.Span) error {
	if c.maxKeyCount == 0 {
		return engine.Compact(span)
	}
	reader, err := machine.NewReader(span)
	if err != nil {
		return err
	}
	keyCount, err := reader.CountKeys(span, c.maxKeyCount)
	if reader.Close(); err != nil || keyCount >= c.maxKeyCount {
		return err
	}
	return engine.Compact(span)
}
