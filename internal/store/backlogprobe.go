package store

import (
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/store/queuemeter"
)

const (
	// A probe reads up to maxProbedChanges records, and takes the engine's estimate for the rest.
	maxProbedChanges = 64
	// maxCountedBytes bounds what the probes of one interval read beyond that, which keeps counting at about 16 MiB per second.
	maxCountedBytes = 8 << 20
)

// backlogCount counts all records of a queue, over several probes. The engine's estimate includes acknowledged changes until
// a compaction, which may never come, so that estimate alone must not keep a range from taking writes.
type backlogCount struct {
	// isOverestimated means that the last report was from a count, and the estimate may be higher.
	isOverestimated bool
	// isCurrent means that a count has finished, and no record has been removed since its start.
	isCurrent bool
	// pass is in progress unless its Remaining is empty. It has missed removals if isPassOutdated is set.
	pass           queuemeter.Pass
	isPassOutdated bool
}

// backlogProbe is one measurement of a range's queue.
type backlogProbe struct {
	leader *leadership
	span   storage.Span
	// before is the leader's state when the probe starts, and count the next state of before.count.
	before changeBacklog
	count  backlogCount
	// result is nil for an empty queue.
	result *wire.ChangeBacklog
	err    error
}

// runProbes counts the queues whose estimate is above countThresholdBytes.
func runProbes(probes []backlogProbe, engine storage.Engine, countThresholdBytes uint64) {
	var counting []*backlogProbe
	for index := range probes {
		p := &probes[index]
		if p.estimateSize(engine) {
			p.count = backlogCount{isCurrent: true, isOverestimated: true}
		} else if p.err == nil && p.result.SizeBytes > countThresholdBytes {
			counting = append(counting, p)
		}
	}
	for _, p := range counting {
		p.continueCount(engine, maxCountedBytes/uint64(len(counting)))
	}
}

func (p *backlogProbe) estimateSize(engine storage.Engine) (isExact bool) {
	pass := queuemeter.Pass{Remaining: p.span}
	if p.err = pass.CountRecords(engine, maxProbedChanges, storage.IteratorOptions{ExpectedKeyCount: maxProbedChanges}); pass.RecordCount == 0 {
		return true
	}
	p.result = &wire.ChangeBacklog{SizeBytes: pass.ByteCount, OldestUnixNanoseconds: pass.Oldest.UnixNano()}
	if pass.Remaining.IsEmpty() {
		return true
	}
	var storedBytes uint64
	storedBytes, p.err = engine.EstimateSize(pass.Remaining)
	p.result.SizeBytes += storedBytes
	// The engine's estimate leaves out its memtables, and the oldest record may be beyond those that were read.
	if earlier := p.before.report; !p.before.hasRemovals {
		p.result.SizeBytes = max(p.result.SizeBytes, earlier.SizeBytes+p.before.addedBytes)
		if earlier.OldestUnixNanoseconds != 0 {
			p.result.OldestUnixNanoseconds = min(p.result.OldestUnixNanoseconds, earlier.OldestUnixNanoseconds)
		}
	}
	return false
}

// continueCount reads about maxBytes, and lowers p.result to what the counts have shown.
func (p *backlogProbe) continueCount(engine storage.Engine, maxBytes uint64) {
	p.count = p.before.count
	c := &p.count
	if c.isPassOutdated = c.isPassOutdated || p.before.hasRemovals; c.pass.Remaining.IsEmpty() {
		if c.isCurrent && !c.isOverestimated { // Further records cannot make the estimate wrong.
			return
		}
		c.pass, c.isPassOutdated = queuemeter.Pass{Remaining: p.span}, false
	}
	// The range may have been split since the pass began.
	c.pass.Remaining = c.pass.Remaining.Intersect(p.span)
	for endBytes := c.pass.ByteCount + maxBytes; p.err == nil && !c.pass.Remaining.IsEmpty() && c.pass.ByteCount < endBytes; {
		p.err = c.pass.CountRecords(engine, maxProbedChanges, storage.IteratorOptions{ExpectedKeyCount: maxProbedChanges})
	}
	if c.pass.ByteCount >= p.result.SizeBytes {
		c.pass.Remaining = storage.Span{}
	}
	if c.isCurrent = c.pass.Remaining.IsEmpty() && !c.isPassOutdated; c.pass.Remaining.IsEmpty() {
		c.isOverestimated, p.result.SizeBytes = c.pass.ByteCount < p.result.SizeBytes, min(p.result.SizeBytes, c.pass.ByteCount)
	} else if c.isOverestimated {
		p.result.SizeBytes = min(p.result.SizeBytes, max(c.pass.ByteCount, p.before.report.SizeBytes+p.before.addedBytes))
	}
}
