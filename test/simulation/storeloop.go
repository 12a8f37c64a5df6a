package simulation

import (
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

// storeLoop is the loop of a store. It can cut the power in the middle of a piece of work, and it
// can finish the work of a crashed store, so that the store closes and frees its database.
type storeLoop struct {
	*simloop.Process
	disk        *disk
	onPowerLoss func(image *vfs.MemFS)
	unfinished  []*job
}

type job struct {
	work, done func()
	hasRun     bool
}

// Go implements event.Loop.
func (l *storeLoop) Go(work, done func()) {
	j := &job{work: work, done: done}
	l.unfinished = append(l.unfinished, j)
	l.Process.Go(func() {
		j.hasRun = true
		if image := l.disk.runCounted(work); image != nil {
			l.onPowerLoss(image)
		}
	}, func() { l.finishJob(j) })
}

func (l *storeLoop) finishJob(j *job) {
	l.unfinished = slices.DeleteFunc(l.unfinished, func(other *job) bool { return other == j })
	if !j.hasRun {
		j.work()
	}
	j.done()
}

// finishAllJobs requires that the process has crashed, so that nothing else can see the effects.
func (l *storeLoop) finishAllJobs() {
	for len(l.unfinished) > 0 {
		l.finishJob(l.unfinished[0])
	}
}
