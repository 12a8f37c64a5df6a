package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

// newZonedCell returns a cell with a store and a witness for each word of layout. A word names the
// machine, and its first letter the zone.
func newZonedCell(layout string, replicationFactor int) *modelCell {
	c := newModelCell(1, 0, 1)
	c.Witnesses, c.ReplicationFactor = nil, replicationFactor
	for index, machine := range strings.Fields(layout) {
		c.Stores = append(c.Stores, Node{ID: uint32(index + 1), Machine: machine, Zone: machine[:1], State: Live})
		c.Witnesses = append(c.Witnesses, Node{ID: uint32(firstWitnessID + index), Machine: machine, Zone: machine[:1], State: Live})
	}
	return c
}

// setState changes the stores and witnesses whose machine starts with prefix.
func (c *modelCell) setState(prefix string, state State) {
	for _, nodes := range [][]Node{c.Stores, c.Witnesses} {
		for index := range nodes {
			if strings.HasPrefix(nodes[index].Machine, prefix) {
				nodes[index].State = state
			}
		}
	}
}

// requireQuorumAfterAnyLoss checks the placements without the planner's code. Dead witnesses never return, so they do not count.
func (c *modelCell) requireQuorumAfterAnyLoss(t *testing.T) {
	t.Helper()
	for _, r := range c.Ranges {
		for _, ids := range [][]uint32{r.Stores, r.Witnesses} {
			counts := map[string]int{}
			for _, n := range slices.Concat(c.Stores, c.Witnesses) {
				if slices.Contains(ids, n.ID) && (n.ID < firstWitnessID || n.State != Dead) {
					counts[n.Machine]++
					counts[n.Zone]++
					require.Equal(t, 1, counts[n.Machine], "range %d has the members %v", r.ID, ids)
					require.Greater(t, len(ids)-counts[n.Zone], len(ids)/2, "range %d has the members %v", r.ID, ids)
				}
			}
		}
	}
}

func TestLimitsAreTheStrictestThatTheCellCanMeet(t *testing.T) {
	for _, test := range []struct {
		layout      string
		memberCount int
		expected    domainLimits
	}{
		{"a1 a1 a1", 3, domainLimits{3, 3}},
		{"a1 a1 a2", 3, domainLimits{3, 3}},
		{"a1 a2 a3", 3, domainLimits{1, 3}},
		{"a1 a2 b1 b2", 3, domainLimits{1, 3}},
		{"a1 a2 a3 b1 c1", 3, domainLimits{1, 1}},
		{"a1 a1 b1 b1 c1", 5, domainLimits{2, 2}},
		{"a1 a2 a3 b1 c1", 5, domainLimits{1, 5}},
		{"a1 a2 b1 b2 c1 c2", 5, domainLimits{1, 2}},
		{"a1 a2 b1 b2 c1 c2", 6, domainLimits{1, 2}},
	} {
		c := newZonedCell(test.layout, test.memberCount)
		c.setState("c", Dead)
		require.Equal(t, test.expected, NewTopology(c.Stores, nil).stores.getLimits(test.memberCount), "%d members on %s", test.memberCount, test.layout)
	}
}

func TestRepairGivesNoZoneOrMachineAMajority(t *testing.T) {
	for _, test := range []struct{ layout, failed string }{{"a1 b1 c1 a2 b2 c2", "c"}, {"a1 a2 a3 a1 a2", "a3"}} {
		for _, state := range []State{Dead, Draining} {
			c := newZonedCell(test.layout, 3)
			r := c.addRange(Load{}, 1, 2, 3)
			c.setState(test.failed, state)
			require.Empty(t, Plan(&c.Summary), "%s is %s", test.failed, state)

			c.Stores = append(c.Stores, Node{ID: 99, Machine: "new", Zone: test.failed[:1], State: Live})
			c.runUntilStable(t, 5)
			require.ElementsMatch(t, []uint32{1, 2, 99}, r.Stores)
		}
	}
}

func TestDepartedWitnessKeepsItsZone(t *testing.T) {
	c := newZonedCell("a1 b1 c1 a2", 3)
	c.addRange(Load{}, 1, 2, 3)
	c.Witnesses[2] = Node{Machine: "c1", Zone: "c", IsDeparted: true}
	require.Empty(t, Plan(&c.Summary))
	c.Witnesses = slices.Delete(c.Witnesses, 2, 3)
	require.Equal(t, ChangeWitnesses, Plan(&c.Summary)[0].Kind)
}

func TestDrainProceedsBesideAZoneThatIsDown(t *testing.T) {
	c := newZonedCell("a1 b1 c1 a2 b2 c2", 3)
	r := c.addRange(Load{}, 2, 1, 3)
	c.setState("c", Dead)
	c.setState("a1", Draining)
	c.runUntilStable(t, 5)
	require.ElementsMatch(t, []uint32{2, 3, 4}, r.Stores)
	require.ElementsMatch(t, []uint32{firstWitnessID + 1, firstWitnessID + 2, firstWitnessID + 3}, r.Witnesses)
}

func TestCellWithAZoneDownAcceptsNoMigration(t *testing.T) {
	c := newZonedCell("a1 b1 c1 a2 b2 c2", 3)
	c.Offers = []*wire.OfferRange{{IsManual: true, Load: &wire.RangeLoad{RangeId: 7}}}
	require.Len(t, Plan(&c.Summary), 1)
	c.Stores[2].State, c.Stores[5].State = Suspect, Suspect
	require.Empty(t, Plan(&c.Summary))
}

func TestViolationIsReportedAndCorrected(t *testing.T) {
	c := newZonedCell("a1 b1 c1 a2 b2 c2", 3)
	c.addRange(Load{}, 1, 4, 2)
	c.addRange(Load{}, 1, 2, 3).Witnesses = []uint32{firstWitnessID + 1, firstWitnessID + 4, firstWitnessID}
	c.addRange(Load{}, 4, 5, 6).OldStores = []uint32{4, 3, 6}
	c.addRange(Load{}, 4, 5, 6)
	assessment := Assess(&c.Summary)
	require.Equal(t, 3, assessment.AtRiskCount)
	require.Equal(t, map[Domain]int{{true, "a"}: 1, {true, "b"}: 1, {true, "c"}: 1}, assessment.CriticalDomains)

	c.Ranges[2].OldStores = nil
	c.runUntilStable(t, 10)
	c.requireQuorumAfterAnyLoss(t)
	require.Zero(t, Assess(&c.Summary).AtRiskCount)
}

func TestRangeWithoutASpareVoterIsAtRisk(t *testing.T) {
	c := newZonedCell("a1 a2 a3", 3)
	c.addRange(Load{}, 1, 2, 3)
	require.Zero(t, Assess(&c.Summary).AtRiskCount, "the only zone does not count")
	c.Stores[2].State = Suspect
	require.Equal(t, map[Domain]int{{false, "a1"}: 1, {false, "a2"}: 1}, Assess(&c.Summary).CriticalDomains)
}

func TestViolatingRangeIsStillRepaired(t *testing.T) {
	c := newZonedCell("a1 a2 b1 a3 c1", 3)
	r := c.addRange(Load{}, 1, 2, 3)
	c.setState("c", Dead)
	c.setState("a2", Dead)
	c.runUntilStable(t, 5)
	require.ElementsMatch(t, []uint32{1, 3, 4}, r.Stores)
}

func TestCellOnOneMachineRepairsItsRanges(t *testing.T) {
	c := newZonedCell("a1 a1 a1 a1", 3)
	r := c.addRange(Load{}, 1, 2, 3)
	c.Stores[2].State, c.Witnesses[2].State = Dead, Dead
	c.runUntilStable(t, 5)
	require.ElementsMatch(t, []uint32{1, 2, 4}, r.Stores)
	assessment := Assess(&c.Summary)
	require.Zero(t, assessment.AtRiskCount+assessment.UnderWitnessedCount)
}

func TestNoPlanViolatesTheLimits(t *testing.T) {
	for _, replicationFactor := range []int{3, 5, 6} {
		t.Run(fmt.Sprintf("%d voters", replicationFactor), func(t *testing.T) {
			t.Parallel()
			c, random := newZonedCell("a1 b1 c1 a2 b2 c2 a1 a3 a4 b3 b3 c3", replicationFactor), rand.New(rand.NewPCG(1, 0))
			for index := range 30 {
				r := c.addRange(drawLoad(random), []uint32{1, 2, 3, 4, 5, 6}[:replicationFactor]...)
				if index < 10 {
					r.Load, r.IsCold = Load{}, true
				}
			}
			for range 300 {
				machine := c.Stores[random.IntN(len(c.Stores))].Machine
				prefix := machine[:1+random.IntN(2)]
				c.setState(prefix, []State{Dead, Suspect, Draining}[random.IntN(3)])
				c.Stores[random.IntN(len(c.Stores))].IsFull = true
				for range 3 {
					c.runPlan(t)
					c.requireQuorumAfterAnyLoss(t)
				}
				c.setState(prefix, Live)
				for index := range c.Stores {
					c.Stores[index].IsFull = false
				}
				c.Now += time.Second
			}
			require.Positive(t, c.actionCounts[Move])
			require.Positive(t, c.actionCounts[ChangeWitnesses])
		})
	}
}

func TestVoterCountChangesInOneMove(t *testing.T) {
	c := newZonedCell("a1 b1 c1 a2 b2 c2", 5)
	r := c.addRange(Load{}, 1, 2, 3)
	for _, c.ReplicationFactor = range []int{5, 3} {
		c.setState("c", Suspect)
		if c.ReplicationFactor == 3 {
			require.Empty(t, Plan(&c.Summary), "two zones must not get all three voters")
		}
		c.setState("c", Live)
		require.Equal(t, 1, c.runUntilStable(t, 5))
		require.Len(t, r.Stores, c.ReplicationFactor)
		c.requireQuorumAfterAnyLoss(t)
	}
}
