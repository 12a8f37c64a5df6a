package lsm

import (
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/diskerror"
)

const (
	// The engine is idle after idleInterval with fewer than idleBytes of commits.
	idleInterval = 5 * time.Second
	idleBytes    = 256 << 10
	// versionsPerSampleBatch replaces idleInterval between two batches of samples in an engine without a clock.
	versionsPerSampleBatch = 7
)

// merger runs the steps of all merges. One goroutine does that, and auxiliary ones join it when it is behind.
type merger struct {
	engine              *Engine
	wake, auxiliaryWake signal
	// fileBytes is the current size of new files, and excessBytes the debt above its limit in the last plan.
	fileBytes, excessBytes atomic.Int64
	// debtBacklog has the bits of a float64. It and maxRunCount are from the start of the last step.
	debtBacklog atomic.Uint64
	maxRunCount atomic.Int32
	// isWorking is false while the goroutine of run has nothing to do, or cannot do it.
	isWorking atomic.Bool
	// runningCount counts the running steps of background merges, and waiterCount the calls of Compact.
	runningCount, waiterCount atomic.Int32

	// stepMutex is shared by the steps of background merges. A step of Compact excludes them, because they could outdate it.
	stepMutex sync.RWMutex
	// mutex guards the fields below.
	mutex     sync.Mutex
	scheduler scheduler
	sampler   overwriteSampler
}

func (m *merger) initialize(e *Engine) {
	m.engine, m.wake, m.auxiliaryWake = e, newSignal(), newSignal()
	m.scheduler = scheduler{limits: e.limits, getSize: e.getExtentSize}
	m.sampler.engine = e
	m.fileBytes.Store(e.limits.minFileBytes)
	m.maxRunCount.Store(int32(e.limits.minRunCount))
}

func (m *merger) getBacklog() float64 {
	if m.waiterCount.Load() > 0 {
		return 1
	}
	return m.measureBacklog()
}

// measureBacklog follows the flushes during a step, which may take seconds.
func (m *merger) measureBacklog() float64 {
	runBacklog := computeRunBacklog(len(m.engine.treeWriter.getTree().getDelta()), int(m.maxRunCount.Load()))
	return max(runBacklog, math.Float64frombits(m.debtBacklog.Load()))
}

func (m *merger) isBehind() bool { return m.measureBacklog() >= 1 }

// getCommitDelay returns how long a commit of byteCount must wait for the merges.
func (m *merger) getCommitDelay(byteCount int) time.Duration {
	if !m.isWorking.Load() && m.runningCount.Load() == 0 {
		return 0
	}
	return m.engine.limits.getCommitDelay(len(m.engine.treeWriter.getTree().getDelta()), byteCount)
}

// reportChange follows each flush and installation.
func (m *merger) reportChange() {
	m.engine.requestCleanup()
	if m.engine.hasGoroutines() {
		m.wake.notify()
		return
	}
	if m.engine.versions.current.Load().number%versionsPerSampleBatch == 0 {
		m.sampleOverwrites()
	}
	for hasWorked := true; hasWorked; {
		hasWorked, _ = m.tryStep(false) // The next change repeats a failed merge.
	}
}

func (m *merger) run() {
	e, isIdle, committedBytes, addedShare := m.engine, false, int64(0), 0.0
	pacer, ticker := e.newPacer(m.getBacklog), time.NewTicker(idleInterval)
	defer ticker.Stop()
	for {
		select {
		case <-e.lifetime.Done():
			return
		case <-ticker.C:
			previousBytes, wasIdle := committedBytes, isIdle
			committedBytes = e.committedBytes.Load()
			isIdle = committedBytes-previousBytes < idleBytes
			addedShare = m.sampleOverwrites()
			if isIdle == wasIdle && addedShare == 0 {
				continue
			}
		case <-m.wake:
		}
		hasWorked, err := m.tryPacedStep(isIdle, pacer)
		// An idle engine does not wait for the ticker while the samples find enough to cause merges.
		if isIdle && !hasWorked && err == nil && addedShare > idleDebtShare {
			addedShare, hasWorked = m.sampleOverwrites(), true
		}
		if m.isWorking.Store(hasWorked); hasWorked {
			m.wake.notify()
		}
		m.reportFailure(err)
	}
}

// sampleOverwrites returns the result of sampleBatch. Under load it runs once per idleInterval, which bounds its reads.
func (m *merger) sampleOverwrites() (addedShare float64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.engine.checkWritable() != nil || m.engine.options.DisableMerges {
		return 0
	}
	return m.sampler.sampleBatch()
}

// runAuxiliary takes further steps while the goroutine of run is behind although it does not pause.
func (m *merger) runAuxiliary() {
	pacer := m.engine.newPacer(m.getBacklog)
	m.engine.runOnSignal(m.auxiliaryWake, func() {
		for hasWorked := true; hasWorked && m.isBehind(); {
			var err error
			if hasWorked, err = m.tryPacedStep(false, pacer); hasWorked {
				m.wake.notify() // The job may have been the only one.
			}
			m.reportFailure(err)
		}
	})
}

// reportFailure has no effect if err is nil.
func (m *merger) reportFailure(err error) {
	if err != nil && m.engine.lifetime.Err() == nil {
		m.engine.getLogger().Error("a storage merge failed and will be retried", "error", err)
		time.AfterFunc(4*retryDelay, m.wake.notify)
	}
}

// tryStep is tryPacedStep for a caller that waits.
func (m *merger) tryStep(isIdle bool) (hasWorked bool, err error) {
	return m.tryPacedStep(isIdle, m.engine.newPacer(getFullBacklog))
}

// tryPacedStep takes one step of the most pressing job that has no running step, if there is any.
func (m *merger) tryPacedStep(isIdle bool, pacer *pacer) (hasWorked bool, err error) {
	m.stepMutex.RLock()
	defer m.stepMutex.RUnlock()
	if err := m.engine.checkWritable(); err != nil || m.engine.options.DisableMerges {
		return false, err
	}
	job := m.startJob(isIdle)
	if job == nil {
		return false, nil
	}
	m.runningCount.Add(1)
	defer m.runningCount.Add(-1)
	if m.isBehind() {
		m.auxiliaryWake.notify()
	}
	resumeKey, err := m.engine.runMergeStep(job.mergeJob, pacer)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if job.isRunning = false; err != nil {
		m.scheduler.reset()
		if diskerror.IsAccessFailure(err) && !diskerror.IsExhaustion(err) { // Every repetition would fail too.
			m.engine.endLifetime(fmt.Errorf("merge files: %w", err))
		}
		return false, err
	}
	job.span.Start = resumeKey
	return true, nil
}

// startJob returns nil, or a job that it has marked as running.
func (m *merger) startJob(isIdle bool) *scheduledJob {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	env := environment{isIdle: isIdle, availableBytes: math.MaxInt64, cacheBytes: m.engine.files.GetIndexCapacity()}
	if usage, err := m.engine.options.FS.GetDiskUsage(m.engine.options.Directory); err == nil { // Some file systems do not report it.
		env.availableBytes = int64(min(usage.AvailBytes, math.MaxInt64))
	}
	v := m.engine.versions.pin()
	defer m.engine.versions.unpin(v)
	job := m.scheduler.chooseJob(v.tree, env)
	backlog := m.scheduler.getDebtBacklog()
	if isIdle {
		backlog = max(backlog, relaxedBacklog)
	}
	m.debtBacklog.Store(math.Float64bits(backlog))
	m.maxRunCount.Store(int32(m.scheduler.getRunCount()))
	m.fileBytes.Store(m.scheduler.fileBytes)
	m.excessBytes.Store(max(m.scheduler.plan.debtBytes-m.scheduler.plan.allowedBytes, 0))
	if job != nil {
		job.isRunning = true
	}
	return job
}

// Compact implements storage.Engine.
func (e *Engine) Compact(span storage.Span) error {
	m := &e.merger
	m.waiterCount.Add(1)
	defer m.waiterCount.Add(-1)
	err := e.Flush(storage.Urgent)
	// The second pass rewrites the files that the first has left mostly dead.
	for pass := 0; pass < 2 && err == nil; pass++ {
		err = m.compactRegions(span, pass == 0)
	}
	if e.removeUnusedFiles(); err != nil {
		return fmt.Errorf("compact from key %q: %w", span.Start, err)
	}
	return nil
}

// compactRegions lets background merges take turns with its steps.
func (m *merger) compactRegions(span storage.Span, mergesDelta bool) error {
	var regions []region
	fileBytes := m.fileBytes.Load()
	err := m.runLocked(func() error {
		v := m.engine.versions.pin()
		defer m.engine.versions.unpin(v)
		regions = selectCompacted(listRegions(v.tree, m.engine.limits.zones, fileBytes, m.engine.getExtentSize), span, mergesDelta)
		return nil
	})
	for _, r := range regions {
		for job := r.planMerge(fileBytes); err == nil && !job.span.IsEmpty(); {
			err = m.runLocked(func() (err error) {
				job.span.Start, err = m.engine.runMergeStep(job, m.engine.newPacer(getFullBacklog))
				return err
			})
		}
	}
	return err
}

func (m *merger) runLocked(work func() error) error {
	m.stepMutex.Lock()
	defer m.stepMutex.Unlock()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err := m.engine.checkWritable(); err != nil {
		return err
	}
	return work()
}

// getExtentSize implements sizeFunc. Without the file's index it assumes the smallest size.
func (e *Engine) getExtentSize(extent *extent, span storage.Span) int64 {
	size, err := estimateSize(extent, span)
	if err != nil {
		e.reportEstimateError(e.damage.convertReadError(extent, err))
	}
	return max(size, 1)
}

// reportEstimateError omits corruption, which the damageSet has reported.
func (e *Engine) reportEstimateError(err error) {
	if !errors.Is(err, storage.ErrCorrupt) {
		e.getLogger().Warn("a read of a storage file for a size estimate failed", "error", err)
	}
}
