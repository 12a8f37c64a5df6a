package placement

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWitnessesSpreadOverAZoneThatReturns(t *testing.T) {
	c := newModelCell(1, 3, 1)
	c.addWitnesses(3)
	for index := range c.Witnesses {
		c.Witnesses[index].Machine, c.Witnesses[index].Zone = fmt.Sprint("machine-", index), fmt.Sprint("zone-", index/2)
	}
	for range 4 {
		c.addRange(Load{}, 1, 2, 3)
	}
	c.Witnesses[4].State, c.Witnesses[5].State = Suspect, Suspect
	c.runUntilStable(t, 20)
	require.Zero(t, c.actionCounts[ChangeWitnesses])

	c.Witnesses[4].State, c.Witnesses[5].State = Live, Live
	c.runUntilStable(t, 20)
	require.Equal(t, len(c.Ranges), c.actionCounts[ChangeWitnesses])
	for _, r := range c.Ranges {
		var zones []string
		for _, id := range r.Witnesses {
			zones = append(zones, c.Witnesses[id-firstWitnessID].Zone)
		}
		require.ElementsMatch(t, []string{"zone-0", "zone-1", "zone-2"}, zones)
	}
}
