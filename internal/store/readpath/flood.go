package readpath

import "time"

const (
	// From floodWritesPerSecond on, a range is one that no split has divided, and its writes can soon need the whole machine.
	floodWritesPerSecond = 40_000
	floodWindow          = 500 * time.Millisecond
	// floodRetention outlasts a stall, a split or a change of the leader.
	floodRetention = 2 * time.Second
)

// writeMeter counts the writes that a replica has applied since windowStart. It belongs to the store's loop.
type writeMeter struct {
	windowStart time.Duration
	writeCount  int
}

// RecordAppliedWrites takes writeCount writes that replica has applied. It must be called on Config.Loop.
func (s *Source) RecordAppliedWrites(replica *Replica, writeCount int) {
	now, m := s.config.Loop.Now(), &replica.writes
	if now-m.windowStart >= floodWindow {
		*m = writeMeter{windowStart: now}
	}
	if m.writeCount += writeCount; m.writeCount >= int(floodWritesPerSecond*floodWindow/time.Second) {
		*m = writeMeter{windowStart: now}
		s.floodEndsAt.Store(int64(now + floodRetention))
	}
}

// IsStoreFlooded reports whether the store needs its machine for the writes of one range.
func (r *Reader) IsStoreFlooded() bool { return int64(r.loop.Now()) < r.source.floodEndsAt.Load() }
