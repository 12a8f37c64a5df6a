package main

import (
	"io"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestRunHasTheMeansOfItsOwnInterval(t *testing.T) {
	newMachine := func(stealPerSecond float64) (samples []*sample) {
		for second := range int64(10) {
			samples = append(samples, &sample{
				UnixSeconds: second, Roles: "store", BusyTime: 2 * float64(second), StealTime: stealPerSecond * float64(second),
				SentPacketCount: map[string]uint64{"eth0": 100 * uint64(second)}, EchoMicroseconds: []int64{1000 * second},
			})
		}
		return samples
	}
	r := &run{start: 2, end: 5, Machines: map[string]*machineGroup{}}
	r.addSamples([][]*sample{newMachine(0.5), newMachine(1.5)})
	assert.Equal(t, [2]float64{4, 5}, r.EchoMilliseconds)
	assert.Equal(t, map[string]*machineGroup{"store": {
		Count: 2, BusyCores: 2, StealCores: 1, MaxStealCores: 1.5,
		SentPackets: map[string]float64{"eth0": 100}, ReceivedPackets: map[string]float64{"eth0": 0},
	}}, r.Machines)
}

func TestReportOfAnEmptyDirectoryNamesWhatIsMissing(t *testing.T) {
	require.ErrorContains(t, runReport([]string{t.TempDir()}, io.Discard), "samples.jsonl")
}
