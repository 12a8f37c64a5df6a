package tableindex

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMissLimiterRefusesReadsOnlyAtHighMissRates(t *testing.T) {
	const readCount = 16_000
	var limiter missLimiter
	countAttempts := func(attemptsPerMiss int) (attemptCount int) {
		for range readCount {
			if !limiter.admitRead() {
				continue
			}
			if attemptCount++; attemptCount%attemptsPerMiss == 0 {
				limiter.recordMiss()
			}
		}
		return attemptCount
	}
	require.InDelta(t, readCount/readsPerMiss, countAttempts(1), 2*maxBurstMisses)
	require.InDelta(t, readCount, countAttempts(readsPerMiss+1), readsPerMiss)
}
