package state

import "golang.org/x/sys/unix"

// behindSublevelCount is twice the number of level 0 sublevels at which a compaction starts.
const behindSublevelCount = 10

// yieldCPU lets any other thread that waits for this CPU run. Flushes and compactions call it about
// every 100 µs. They run for seconds, and an event loop on the same CPU would otherwise wait for
// their whole time slices (journal/scheduling.md).
//
// On a saturated machine a thread that yields gets almost no CPU, so it stops yielding once its work
// falls behind.
func (e *Engine) yieldCPU() {
	if !e.options.IsDeterministic && len(e.memTables.frozen) == 0 && !e.isCompactionBehind.Load() {
		_, _, _ = unix.Syscall(unix.SYS_SCHED_YIELD, 0, 0, 0) // cannot fail
	}
}

func (e *Engine) updateCompactionBacklog() {
	e.isCompactionBehind.Store(e.db.Metrics().Levels[0].Sublevels >= behindSublevelCount)
}
