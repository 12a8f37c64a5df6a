package main

import (
	"io"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// newMachine has four cores, of which its store uses 1.5 and other programs 0.5.
func newMachine(stealPerSecond float64) *machine {
	m := &machine{}
	for second := range int64(10) {
		elapsed := float64(second)
		m.samples = append(m.samples, &sample{
			UnixSeconds: second, Roles: "store", BusyTime: 2 * elapsed, StealTime: stealPerSecond * elapsed, IdleTime: (2 - stealPerSecond) * elapsed,
			UserTime: map[string]float64{"store": elapsed}, SystemTime: map[string]float64{"store": elapsed / 2},
			SentPacketCount: map[string]uint64{"eth0": 100 * uint64(second)}, EchoMicroseconds: []int64{1000 * second},
		})
	}
	return m
}

func TestRunHasTheMeansOfItsOwnInterval(t *testing.T) {
	r := &run{period: interval{2, 5}}
	r.addSamples([]*machine{newMachine(0.5), newMachine(1.5)})
	assert.Equal(t, [2]float64{4, 5}, r.EchoMilliseconds)
	assert.Equal(t, map[string]*usage{"store": {
		Count: 2, Cores: 4, User: 1, System: 0.5, Other: 0.5, Steal: 1, Idle: 1, MaxSteal: 1.5, Processes: map[string]float64{"store": 1.5}, SentPackets: 100,
	}}, r.Machines)
}

func TestRankingSeparatesTheLastMachinesFromTheOthers(t *testing.T) {
	intervals := map[*machine]interval{newMachine(2): {1, 9}}
	for index := range 9 {
		intervals[newMachine(0)] = interval{1, 2 + float64(index)/4}
	}
	r := rankByEnd("preload", intervals)[0]
	assert.Equal(t, [3]float64{2, 3, 8}, r.Quantiles)
	assert.Zero(t, r.Usage.Steal)
	assert.InDelta(t, 2, r.Last[0].Usage.Steal, 1e-9)
}

func TestStagesOfTheSlowestCallsLeaveOutTheFastOnes(t *testing.T) {
	metrics := series{}
	metrics.addIncrease(`zephyr_proxy_sampled_calls_total{kind="lookup",max_ms="8"} 1000`, `
zephyr_proxy_sampled_calls_total{kind="lookup",max_ms="8"} 1990
zephyr_proxy_sampled_calls_total{kind="lookup",max_ms="128"} 10
zephyr_proxy_sampled_calls_total{kind="write",max_ms="256"} 500
zephyr_proxy_sampled_stage_seconds_total{kind="lookup",max_ms="8",stage="network"} 6.93
zephyr_proxy_sampled_stage_seconds_total{kind="lookup",max_ms="128",stage="retry"} 1
`)
	assert.InDeltaMapValues(t, stageMeans{"network": 7}, metrics.getStageMeans("lookup", 0.4, 0.6), 1e-6)
	assert.InDeltaMapValues(t, stageMeans{"retry": 100}, metrics.getStageMeans("lookup", 0.99, 1), 1e-6)
}

func TestQuantileIsInterpolatedWithinItsBucket(t *testing.T) {
	metrics := parseSeries("sync_bucket{le=\"0.008\"} 80\nsync_bucket{le=\"0.016\"} 100\nsync_bucket{le=\"+Inf\"} 100\n")
	milliseconds, isKnown := metrics.getQuantileMilliseconds("sync", "", 0.9)
	assert.True(t, isKnown)
	assert.InDelta(t, 12, milliseconds, 1e-9)
}

func TestReportOfAnEmptyDirectoryNamesWhatIsMissing(t *testing.T) {
	require.ErrorContains(t, runReport([]string{t.TempDir()}, io.Discard), "samples.jsonl")
}

func TestCapacityFallsWithSteal(t *testing.T) {
	for steal, expected := range map[float64]int{0: 100, 0.5: 100, 0.85: 50, 1.5: minCapacityPercent} {
		assert.InDelta(t, expected, getCapacityPercent(&usage{Cores: 4, Idle: 2, Steal: steal}), 1, "steal %v", steal)
	}
}
