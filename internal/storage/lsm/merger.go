package lsm

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/diskerror"
	"github.com/zephyrline/zephyr/internal/storage/table"
)

const (
	// The engine is idle after idleInterval with fewer than idleBytes of commits.
	idleInterval = 5 * time.Second
	idleBytes    = 256 << 10
	// versionsPerSampleBatch replaces idleInterval between two batches of samples in an engine without a clock.
	versionsPerSampleBatch = 7
)

// merger runs the steps of all merges, one at a time.
type merger struct {
	engine *Engine
	wake   signal
	// fileBytes is the current size of new files, and excessBytes the debt above its limit in the last plan.
	fileBytes, excessBytes atomic.Int64
	// backlog has the bits of the result of scheduler.getBacklog before the running step.
	backlog atomic.Uint64
	// isWorking is false while the merger has nothing to do, or cannot do it.
	isWorking atomic.Bool
	// waiterCount counts the calls of Compact.
	waiterCount atomic.Int32

	// mutex is held during a step, and guards the fields below.
	mutex     sync.Mutex
	scheduler scheduler
	sampler   overwriteSampler
	pacer     *pacer
}

func (m *merger) initialize(e *Engine) {
	m.engine, m.wake, m.pacer = e, newSignal(), e.newPacer(m.getBacklog)
	m.scheduler = scheduler{limits: e.limits, getSize: e.getExtentSize}
	m.sampler.engine = e
	m.fileBytes.Store(e.limits.minFileBytes)
}

func (m *merger) getBacklog() float64 {
	if m.waiterCount.Load() > 0 {
		return 1
	}
	return math.Float64frombits(m.backlog.Load())
}

// getCommitDelay returns how long a commit of byteCount must wait for the merges.
func (m *merger) getCommitDelay(byteCount int) time.Duration {
	if !m.isWorking.Load() {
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
	ticker := time.NewTicker(idleInterval)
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
		hasWorked, err := m.tryStep(isIdle)
		// An idle engine does not wait for the ticker while the samples find enough to cause merges.
		if isIdle && !hasWorked && err == nil && addedShare > idleDebtShare {
			addedShare, hasWorked = m.sampleOverwrites(), true
		}
		if m.isWorking.Store(hasWorked); hasWorked {
			m.wake.notify()
		} else if err != nil && e.lifetime.Err() == nil {
			e.getLogger().Error("a storage merge failed and will be retried", "error", err)
			time.AfterFunc(4*retryDelay, m.wake.notify)
		}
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

// tryStep takes one step of the most pressing job, if there is any.
func (m *merger) tryStep(isIdle bool) (hasWorked bool, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err := m.engine.checkWritable(); err != nil || m.engine.options.DisableMerges {
		return false, err
	}
	env := environment{isIdle: isIdle, availableBytes: math.MaxInt64, cacheBytes: m.engine.files.GetIndexCapacity()}
	if usage, err := m.engine.options.FS.GetDiskUsage(m.engine.options.Directory); err == nil { // Some file systems do not report it.
		env.availableBytes = int64(min(usage.AvailBytes, math.MaxInt64))
	}
	v := m.engine.versions.pin()
	job := m.scheduler.chooseJob(v.tree, env)
	m.backlog.Store(math.Float64bits(m.scheduler.getBacklog(v.tree)))
	m.engine.versions.unpin(v)
	m.fileBytes.Store(m.scheduler.fileBytes)
	m.excessBytes.Store(max(m.scheduler.plan.debtBytes-m.scheduler.plan.allowedBytes, 0))
	if job == nil {
		return false, nil
	}
	if err := m.runStep(job); err != nil {
		m.scheduler.reset()
		if diskerror.IsAccessFailure(err) && !diskerror.IsExhaustion(err) { // Every repetition would fail too.
			m.engine.endLifetime(fmt.Errorf("merge files: %w", err))
		}
		return false, err
	}
	return true, nil
}

// runStep writes about one file of job, commits it, and moves the start of the job's span past it.
func (m *merger) runStep(job *mergeJob) error {
	e, pin := m.engine, &spanPin{spans: []storage.Span{job.span}}
	inputs := e.treeWriter.beginMergeStep(pin).selectRuns(job.runs)
	defer e.treeWriter.endMergeStep(pin)
	if !inputs.overlaps(job.span) {
		job.span.Start = job.span.End
		return nil
	}
	// Runs that are flushed during the step are newer than its inputs.
	runs, isBase := runRange{job.runs.oldest, inputs[0].id}, job.runs.oldest == baseID
	writtenBytes := &e.counters.runMergedBytes
	if isBase {
		writtenBytes = &e.counters.baseMergedBytes
	}
	output := e.newFileSeries(table.WriterOptions{HasFilter: !isBase, IsHot: isHot(inputs, job.span)}, job.fileBytes, writtenBytes)
	c := e.newCursor(nil, inputs, job.span, storage.IteratorOptions{})
	c.keepsDeletions = !isBase
	resumeKey, err := copyRecords(c, output, m.pacer)
	if err == nil {
		err = output.finishFile()
	}
	if err != nil {
		output.abort(err)
		return err
	}
	merged := job.span
	if resumeKey != nil {
		merged.End = resumeKey
	}
	unused, err := e.treeWriter.commitMergeStep(merged, runs, output.files)
	if e.discardFiles(unused, err); err == nil {
		job.span.Start = merged.End
	}
	return err
}

// isHot reports whether the first file that the oldest of the inputs has in span is mostly cached.
func isHot(inputs tree, span storage.Span) bool {
	for _, r := range slices.Backward(inputs) {
		if extents := r.selectExtents(span); len(extents) > 0 {
			return extents[0].file.GetCachedShare() > 0.5
		}
	}
	return false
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
			err = m.runLocked(func() error { return m.runStep(&job) })
		}
	}
	return err
}

func (m *merger) runLocked(work func() error) error {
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
