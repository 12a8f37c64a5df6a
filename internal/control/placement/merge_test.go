package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNoMergeStartsOnASlowStore(t *testing.T) {
	c := newModelCell(1, 3, 3)
	for range 2 {
		c.addRange(Load{}, 1, 2, 3).IsCold = true
	}
	c.Now += time.Hour
	c.Stores[2].IsLeaderIneligible = true
	c.runUntilStable(t, 20)
	require.Len(t, c.Ranges, 2)
	c.Stores[2].IsLeaderIneligible = false
	c.runUntilStable(t, 20)
	require.Len(t, c.Ranges, 1)
}
