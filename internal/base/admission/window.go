package admission

import (
	"cmp"
	"time"
)

const (
	// queueTarget is the wait in a Queue that credit aims at. Other accounts pass that work.
	queueTarget = 50 * time.Millisecond
	// pipelineTarget is the wait in a pipeline that credit aims at.
	pipelineTarget = 50 * time.Millisecond
	// standingInterval is how long all waits must exceed their target before a queue counts as standing.
	standingInterval = 100 * time.Millisecond
	// maxGain is the credit that work without any wait earns, as a multiple of its cost.
	maxGain = 3
	// additiveGain is the credit that a window gains per round trip, so that those of one queue converge.
	additiveGain        = 4
	initialPipelineCost = 128
	// Only a wait beyond longWait takes the limit of a Pipeline below minPipelineCost, down to a quarter.
	minPipelineCost, longWait = 48, 3 * pipelineTarget
	// maxBaseLatency is the most that a Pipeline attributes to distance or to a slow disk.
	maxBaseLatency = 250 * time.Millisecond
)

// lateness tells a standing queue from a burst or a pause, as CoDel does: by the minimum wait of an interval.
type lateness struct {
	// since is the time of the first late sample after the last punctual one, or 0.
	since      time.Duration
	isStanding bool
}

func (l *lateness) record(isLate bool, now time.Duration) {
	switch {
	case !isLate:
		*l = lateness{}
	case l.since == 0:
		l.since = now
	default:
		l.isStanding = now-l.since >= standingInterval
	}
}

// window is a limit on the cost in flight, with the one rule by which any such limit changes.
type window struct {
	limit    float64
	lateness lateness
}

// adjust records the end of work that has waited for wait, while usedCost was in flight. Work that waited
// less than target returns more credit than it took, and work that waited longer returns less.
func (w *window) adjust(cost, usedCost int, wait, target, now time.Duration, minLimit float64) {
	w.lateness.record(wait > target, now)
	switch {
	case w.lateness.isStanding:
		w.limit = max(minLimit, min(w.limit, float64(usedCost+cost)))
	case wait > target || float64(2*usedCost) < w.limit:
		return
	}
	gain := float64(target-wait)/float64(wait+target/maxGain) + additiveGain/max(w.limit, minPipelineCost)
	w.limit = max(minLimit, w.limit+gain*float64(cost))
}

// Pipeline bounds the work in stages that serve it in order, and that therefore cannot have a Queue, such as
// a connection. Its wait is the latency beyond that of work which had the pipeline to itself.
// The zero value has the limit initialPipelineCost.
type Pipeline struct {
	window      window
	baseLatency time.Duration
}

// GetLimit returns the cost that may be in the pipeline.
func (p *Pipeline) GetLimit() int { return cmp.Or(int(p.window.limit), initialPipelineCost) }

// Passage describes how work has entered a Pipeline.
type Passage struct {
	// Cost is that of the work, and UsedCost that of all work in the pipeline with it.
	Cost, UsedCost int32
	// IsAlone is set if the pipeline was empty.
	IsAlone bool
}

// RecordLatency records that work has left the pipeline at now. usedCost is still in it.
func (p *Pipeline) RecordLatency(passage Passage, usedCost int, latency, now time.Duration) {
	p.window.limit = cmp.Or(p.window.limit, initialPipelineCost)
	if passage.IsAlone || latency < p.baseLatency {
		p.baseLatency = min(latency, maxBaseLatency)
	}
	wait := latency - p.baseLatency
	minLimit := minPipelineCost * float64(longWait) / float64(min(max(wait, longWait), 4*longWait))
	p.window.adjust(int(passage.Cost), max(int(passage.UsedCost), usedCost), wait, pipelineTarget, now, minLimit)
}
