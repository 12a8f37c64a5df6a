package snapshot

import (
	"slices"
	"time"

	"github.com/zephyrline/zephyr/internal/base/event"
)

const (
	// cpusPerBusySlot is the number of a store's CPUs for which transfers may keep one worker busy.
	cpusPerBusySlot = 4
	// maxIdleTime keeps a pause of the process or the disk from being multiplied.
	maxIdleTime = 200 * time.Millisecond
	// maxPreemptionTime keeps a cold transfer well within the receiver's idleTimeout.
	maxPreemptionTime = time.Second
)

// throttle leaves most of a store's CPUs and disk to its requests. A job runs in a slot, which then
// stays idle for a multiple of the job's duration. That duration includes the waits for a CPU and for
// the disk, so transfers slow down as the store gets busier. journal/failover.md has the measurements.
type throttle struct {
	loop          event.Loop
	freeSlotCount int
	idleFactor    float64
	// waiting is in the order of arrival.
	waiting []waitingJob
}

type waitingJob struct {
	run      func(finish func())
	priority priority
	queuedAt time.Duration
}

func newThrottle(loop event.Loop, cpuCount int) *throttle {
	slotCount := (cpuCount + cpusPerBusySlot - 1) / cpusPerBusySlot
	return &throttle{loop: loop, freeSlotCount: slotCount, idleFactor: float64(slotCount*cpusPerBusySlot)/float64(cpuCount) - 1}
}

// run calls job once a slot is free. job must call finish when its work has ended.
func (t *throttle) run(priority priority, job func(finish func())) {
	if priority == priorityHotAndSmall {
		job(func() {})
		return
	}
	if t.freeSlotCount == 0 {
		t.waiting = append(t.waiting, waitingJob{job, priority, t.loop.Now()})
		return
	}
	t.freeSlotCount--
	startedAt := t.loop.Now()
	job(func() {
		t.loop.After(min(time.Duration(t.idleFactor*float64(t.loop.Now()-startedAt)), maxIdleTime), t.releaseSlot)
	})
}

func (t *throttle) releaseSlot() {
	if t.freeSlotCount++; len(t.waiting) > 0 {
		index := max(0, slices.IndexFunc(t.waiting, func(job waitingJob) bool {
			return job.priority.isHot() || t.loop.Now()-job.queuedAt >= maxPreemptionTime
		}))
		next := t.waiting[index]
		t.waiting = slices.Delete(t.waiting, index, index+1)
		t.run(next.priority, next.run)
	}
}
