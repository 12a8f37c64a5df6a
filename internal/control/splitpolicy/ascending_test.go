package splitpolicy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// See journal/bugs/ascending-keys-stay-in-one-range.md.
func TestKnownBugAscendingKeysOfAHotPrefixStayInOneRange(t *testing.T) {
	const writesPerSecond = 200_000
	// getBusiestShare returns the fraction of the writes that the busiest range has once the splits have ended.
	getBusiestShare := func(newFlood func(s *simulation) source) float64 {
		s := newSimulation(t)
		flood := newFlood(s)
		require.Equal(t, writesPerSecond, flood.ratePerSecond)
		s.runFor(6*time.Second, flood)
		return s.maxLoad * hotWritesPerSecond / writesPerSecond
	}
	randomShare := getBusiestShare(func(s *simulation) source { return s.newRandomFlood(func(float64) string { return "logs/" }) })
	require.Less(t, randomShare, 0.5, "control: the keys of the prefix are random")
	require.GreaterOrEqual(t, getBusiestShare(func(s *simulation) source { return s.newStream(writesPerSecond, "logs/", 0.05) }), 0.5)
}
