package store

import "time"

const recordExpiryTicks = int(time.Second / tickInterval)

// recordExpirer deletes expired deduplication records, and adjusts the memory that their index borrows.
type recordExpirer struct {
	*resources
	isRunning bool
}

func newRecordExpirer(shared *resources) *recordExpirer {
	e := &recordExpirer{resources: shared}
	e.expireRecords()
	return e
}

func (e *recordExpirer) tick() {
	if e.tickCount%recordExpiryTicks == 0 && !e.isRunning {
		e.expireRecords()
	}
}

func (e *recordExpirer) expireRecords() {
	now, wallTime := e.loop.Now(), e.loop.WallTime()
	e.isRunning = true
	e.workers.Run(func() error {
		e.config.borrowMemory(e.engine, e.machine.GetRequestMemoryBytes())
		return e.machine.ExpireRequests(now, wallTime)
	}, func(err error) {
		if e.isRunning = false; err != nil {
			e.logger.Warn("expiring deduplication records failed", "error", err)
		}
	})
}
