package controller

import (
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/control/splitpolicy"
)

const (
	// minSaturatedPeriod is how long a store must report waiting writes or lookups: two of its intervals, which one slow fsync does not span.
	minSaturatedPeriod = 750 * time.Millisecond
	// lastingOverloadPeriod is how long a store or cell must be near its capacity before large ranges leave it.
	lastingOverloadPeriod = 10 * time.Second
	// After chronicOverloadPeriod, ranges leave whose copies shift little load. Relief by them takes hours.
	chronicOverloadPeriod = 10 * time.Minute
	// saturatedLoadPeriod is how long at least a cell accepts no more load than it has served while saturated.
	saturatedLoadPeriod = 30 * time.Second
)

// storeLoad holds the fields of placement.Node that tell how near a store is to its capacity.
type storeLoad struct {
	cpuCount, stealPercent int
	// wait lasts while the store reports waiting requests, and overload while the assessments find it near its capacity.
	wait, overload                                    fault
	isSaturated, isOverloadLasting, isOverloadChronic bool
}

func (t *livenessTracker) updateLoad(store *node, report *wire.StoreReport) {
	c, load := t.cell, &store.load
	wasSaturated, assessment := load.isSaturated, c.scheduler.assessment
	load.cpuCount, load.stealPercent = int(report.CpuCount), int(report.StealPercent)
	load.wait.update(time.Duration(max(report.WriteWaitMilliseconds, report.LookupWaitMilliseconds))*time.Millisecond >= splitpolicy.MinSaturatedWait, c.uptime)
	load.overload.update(assessment != nil && assessment.Nodes[store.Id].IsNearCapacity, c.uptime)
	load.isSaturated = load.wait.getDuration(c.uptime) >= minSaturatedPeriod
	load.isOverloadLasting = load.overload.getDuration(c.uptime) >= lastingOverloadPeriod
	load.isOverloadChronic = load.overload.getDuration(c.uptime) >= chronicOverloadPeriod
	if load.isSaturated != wasSaturated {
		c.scheduler.requestPlan()
	}
}

// recentMaximum is the highest value of the last one or two periods.
type recentMaximum struct {
	current, previous float64
	periodStartedAt   time.Duration
}

func (m *recentMaximum) add(value float64, now, period time.Duration) {
	if now-m.periodStartedAt >= period {
		m.current, m.previous, m.periodStartedAt = 0, m.current, now
	}
	m.current = max(m.current, value)
}

func (m *recentMaximum) get() float64 { return max(m.current, m.previous) }
