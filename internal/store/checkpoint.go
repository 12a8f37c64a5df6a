package store

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/store/datadir"
	"github.com/zephyrline/zephyr/internal/store/snapshot"
)

// maxCheckpointTicks bounds the age of unflushed state, so that deletes reach compaction.
const maxCheckpointTicks = int(2 * time.Minute / tickInterval)

// fullDiskCheckpointTicks is that bound on a full disk, where unflushed state counts as more space than it will take.
const fullDiskCheckpointTicks = int(time.Second / tickInterval)

const logMemoryCheckTicks = 10

// checkpointer bounds the Raft log on disk and in memory.
//
// A checkpoint starts a segment with everything above the applied positions, flushes the state
// machine with the ID of that segment, and only then releases the older segments. A crash at any
// point leaves the segment that the flushed state names on disk, and so every entry above it.
type checkpointer struct {
	*resources
	disk    *diskMonitor
	log     *logWriter
	applier *applier
	sender  *snapshot.Sender
	loader  *entryLoader
	retire  func(reason string)

	isRunning  bool
	dirtyTicks int
}

func (c *checkpointer) tick() {
	if c.tickCount%logMemoryCheckTicks == 0 {
		c.limitLogMemory()
	}
	if c.loader.tick(); c.isRunning || c.log.bytesSinceCheckpoint == 0 {
		return
	}
	c.dirtyTicks++
	if !c.isDue() || c.replicas.mayClaimRecoveredLog() || !c.loader.hasEnded {
		return
	}
	c.replicas.dropDeadLogs()
	c.isRunning, c.dirtyTicks = true, 0
	c.log.startSegment(func() {
		c.workers.Run(func() error {
			checkpointIDs := c.log.file.ListCheckpointIDs()
			if err := c.machine.SetCheckpoint(checkpointIDs[len(checkpointIDs)-1]); err != nil {
				return err
			}
			if err := c.engine.Flush(storage.Background); err != nil {
				return err
			}
			return c.log.file.ReleaseOldSegments()
		}, func(err error) {
			c.isRunning = false
			if datadir.IsDamage(err) {
				c.retire(fmt.Sprintf("the data is damaged: write a checkpoint: %v", err))
			} else if err != nil {
				c.logger.Error("a checkpoint failed, so the Raft log keeps growing", "error", err)
			}
		})
	})
}

// isDue prefers a moment at which the flush is of a full memtable. A small flush costs the
// compactions as much as a large one, because it overlaps the same files.
func (c *checkpointer) isDue() bool {
	maxBytes := c.disk.getCheckpointBytes()
	return c.dirtyTicks >= maxCheckpointTicks || c.log.bytesSinceCheckpoint >= maxBytes ||
		c.dirtyTicks >= fullDiskCheckpointTicks && c.disk.needsFlush() ||
		c.log.bytesSinceCheckpoint >= maxBytes/2 && c.engine.GetStatus().IsFlushImminent
}

// limitLogMemory truncates the longest logs while the total is over its limit. The replicas that
// needed those entries get snapshots, so neither a dead store nor a stalled transfer pins a log. The
// entries that a transfer has yet to forward go last.
func (c *checkpointer) limitLogMemory() {
	if c.applier.retainedBytes <= c.config.MaxLogMemoryBytes {
		return
	}
	replicas := c.replicas.list()
	total := 0
	for _, r := range replicas {
		total += r.GetLog().CountBytes()
	}
	slices.SortStableFunc(replicas, func(a, b *localReplica) int { return cmp.Compare(b.GetLog().CountBytes(), a.GetLog().CountBytes()) })
	truncateLogs := func(targetBytes int, getLimit func(*localReplica) uint64) {
		for index := 0; index < len(replicas) && total > targetBytes; index++ {
			r := replicas[index]
			total -= r.GetLog().CountBytes()
			r.TruncateLog(getLimit(r))
			total += r.GetLog().CountBytes()
		}
	}
	truncateLogs(c.config.MaxLogMemoryBytes*3/4, func(r *localReplica) uint64 { return c.sender.GetTruncationLimit(r) })
	truncateLogs(c.config.MaxLogMemoryBytes, func(r *localReplica) uint64 { return r.GetApplied().Index() })
	c.applier.retainedBytes = total
}
