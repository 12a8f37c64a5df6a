package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLatencyOfLaterWorkInTheSameEntryIsNoBaseLatency(t *testing.T) {
	const latency, usedCost = 200 * time.Millisecond, 2000
	var p CommitPipeline
	now := time.Second
	for ; now < 2*time.Second; now += 10 * time.Millisecond {
		p.RecordLatency(Passage{Cost: 100, UsedCost: usedCost}, usedCost, latency, now)
	}
	p.RecordLatency(Passage{Cost: 4, UsedCost: usedCost / 4}, usedCost, latency, now)
	require.Zero(t, p.pipeline.baseLatency)
}
