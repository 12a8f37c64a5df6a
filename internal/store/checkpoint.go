package store

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/zephyrline/zephyr/internal/storage"
)

// maxCheckpointTicks bounds the age of unflushed state, so that deletes reach compaction.
const maxCheckpointTicks = int(2 * time.Minute / tickInterval)

// checkpointer bounds the Raft log on disk and in memory.
//
// A checkpoint starts a segment with everything above the applied positions, flushes the state
// machine with the ID of that segment, and only then releases the older segments. A crash at any
// point leaves the segment that the flushed state names on disk, and so every entry above it.
type checkpointer struct {
	store      *Store
	isRunning  bool
	dirtyTicks int
}

func (c *checkpointer) tick() {
	s := c.store
	if s.tickCount%10 == 0 {
		c.limitLogMemory()
	}
	if c.isRunning || s.log.bytesSinceCheckpoint == 0 {
		return
	}
	c.dirtyTicks++
	if !c.isDue() || s.replicas.isReplaying() {
		return
	}
	c.isRunning, c.dirtyTicks = true, 0
	s.log.startSegment(func() {
		s.workers.Run(func() error {
			checkpointIDs := s.log.file.ListCheckpointIDs()
			if err := s.machine.SetCheckpoint(checkpointIDs[len(checkpointIDs)-1]); err != nil {
				return err
			}
			if err := s.engine.Flush(storage.Background); err != nil {
				return err
			}
			return s.log.file.ReleaseOldSegments()
		}, func(err error) {
			c.isRunning = false
			if isDamage(err) {
				s.retire(fmt.Sprintf("the data is damaged: write a checkpoint: %v", err))
			} else if err != nil {
				s.logger.Error("a checkpoint failed, so the Raft log keeps growing", "error", err)
			}
		})
	})
}

// isDue prefers a moment at which the flush is of a full memtable. A small flush costs the
// compactions as much as a large one, because it overlaps the same files.
func (c *checkpointer) isDue() bool {
	s := c.store
	return c.dirtyTicks >= maxCheckpointTicks || s.log.bytesSinceCheckpoint >= s.config.CheckpointBytes ||
		s.log.bytesSinceCheckpoint >= s.config.CheckpointBytes/2 && s.engine.GetStatus().IsFlushImminent
}

// limitLogMemory truncates the longest logs while the total is over its limit. The replicas that
// needed those entries get snapshots, so neither a dead store nor a stalled transfer pins a log. The
// entries that a transfer has yet to forward go last.
func (c *checkpointer) limitLogMemory() {
	s := c.store
	if s.applier.retainedBytes <= s.config.MaxLogMemoryBytes {
		return
	}
	replicas := s.replicas.list()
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
	truncateLogs(s.config.MaxLogMemoryBytes*3/4, func(r *localReplica) uint64 { return s.sender.GetTruncationLimit(r) })
	truncateLogs(s.config.MaxLogMemoryBytes, func(r *localReplica) uint64 { return r.GetApplied().Index() })
	s.applier.retainedBytes = total
}
