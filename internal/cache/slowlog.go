package cache

import (
	"log/slog"
	"math"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
)

// slowLogInterval is the least time between two lines of one loop.
const slowLogInterval = time.Second

// waitStage is what an operation is waiting for.
type waitStage uint8

const (
	waitForLoop waitStage = iota
	waitForAdmission
	waitForCredit
	waitForWitnesses
	waitForStore
	waitForRetry
	waitForOtherCell
)

var waitStageNames = [...]string{
	waitForLoop: "loop_ms", waitForAdmission: "admission_ms", waitForCredit: "credit_ms", waitForWitnesses: "witnesses_ms",
	waitForStore: "store_ms", waitForRetry: "retry_ms", waitForOtherCell: "other_cell_ms",
}

// stageTimes divides the age of an operation among its stages. Each poll is a sample of the stage, so an
// operation that ends before its first poll costs nothing, and the error is up to one maxPollInterval.
type stageTimes struct {
	milliseconds [len(waitStageNames)]uint16
	// sampledMilliseconds is the age at the last sample, which has found lastStage.
	sampledMilliseconds uint16
	lastStage           waitStage
}

// addSample counts the time from the last sample to age for stage. Polls come later than maxPollInterval only on a loop
// that is busy or paused, so that gets the excess.
func (t *stageTimes) addSample(stage waitStage, age time.Duration) {
	const maxGapMilliseconds = uint16((maxPollInterval + 2*tickInterval) / time.Millisecond)
	gap := uint16(min(age.Milliseconds(), math.MaxUint16)) - t.sampledMilliseconds
	t.sampledMilliseconds += gap
	if stage != waitForAdmission && gap > maxGapMilliseconds {
		t.milliseconds[waitForLoop] += gap - maxGapMilliseconds
		gap = maxGapMilliseconds
	}
	t.milliseconds[stage] += gap
	t.lastStage = stage
}

// getWaitStage requires that o has been admitted.
func (o *operation) getWaitStage() waitStage {
	switch r, isRead := o.task.(interface{ isWaitingForWitnesses() bool }); {
	case o.isRetryDue:
		return waitForRetry
	case o.isWaitingForCredit:
		return waitForCredit
	case o.isForwarded:
		return waitForOtherCell
	case isRead && r.isWaitingForWitnesses():
		return waitForWitnesses
	}
	return waitForStore
}

func (r *read) isWaitingForWitnesses() bool { return !r.isFallback && r.check.getBarrier() == 0 }

// keyedTask is a task that concerns one storage key, or a scan from it.
type keyedTask interface{ getKey() []byte }

func (r *read) getKey() []byte  { return r.key }
func (w *write) getKey() []byte { return w.encoded.Key }

// slowLog logs one worker's slow operations.
type slowLog struct {
	logger    *slog.Logger
	threshold time.Duration
	// nextLineAt ends the interval of the last line, in which skippedCount further operations were slow.
	nextLineAt   time.Duration
	skippedCount int
}

// add logs o, which ends now with reply.
func (l *slowLog) add(o *operation, reply *wire.Message, now time.Duration) {
	if now < l.nextLineAt {
		l.skippedCount++
		return
	}
	age, times := now-o.arrivedAt, &o.stageTimes
	switch {
	case o.stage == stageQueued:
		times.addSample(waitForAdmission, age)
	case times.lastStage == waitForAdmission:
		times.addSample(waitForLoop, age)
	default:
		times.addSample(times.lastStage, age)
	}
	attributes := []any{"call", o.method.Name}
	if task, isKeyed := o.task.(keyedTask); isKeyed {
		attributes = append(attributes, "key", keys.Format(task.getKey()))
	}
	if o.target != nil {
		attributes = append(attributes, "range", o.target.tag.RangeID)
	}
	attributes = append(attributes, "total_ms", age.Milliseconds())
	for stage, name := range waitStageNames {
		if milliseconds := times.milliseconds[stage]; milliseconds > 0 {
			attributes = append(attributes, name, milliseconds)
		}
	}
	if o.retryCount > 0 {
		attributes = append(attributes, "retries", o.retryCount, "last_failure", o.lastFailure)
	}
	if failure := reply.GetError(); failure != nil {
		attributes = append(attributes, "error", failure.Message)
	}
	l.logger.Warn("slow request", append(attributes, "skipped", l.skippedCount)...)
	l.nextLineAt, l.skippedCount = now+slowLogInterval, 0
}
