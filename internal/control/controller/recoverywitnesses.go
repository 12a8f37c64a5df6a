package controller

import (
	"cmp"
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/control/placement"
)

// chooseRecoveryWitnesses returns three witnesses in as many zones and on as many machines as possible,
// or all if there are fewer. It takes draining ones last. Equal members give an equal result, so that a new
// controller changes nothing.
func (m *membership) chooseRecoveryWitnesses() (chosen []*wire.Member) {
	candidates := slices.DeleteFunc(slices.Clone(m.nodes), func(n *node) bool { return n.isStore() || n.IsRevoking })
	zoneCounts, machineCounts := map[string]int{}, map[string]int{}
	for len(chosen) < routing.WitnessCount && len(candidates) > 0 {
		best := slices.MinFunc(candidates, func(a, b *node) int {
			return cmp.Or(cmp.Compare(getDrainRank(a), getDrainRank(b)), cmp.Compare(zoneCounts[a.Node.Zone], zoneCounts[b.Node.Zone]),
				cmp.Compare(machineCounts[a.Node.Machine], machineCounts[b.Node.Machine]), cmp.Compare(a.Node.Address, b.Node.Address))
		}).Node
		zoneCounts[best.Zone]++
		machineCounts[best.Machine]++
		chosen = append(chosen, &wire.Member{Address: best.Address})
		candidates = slices.DeleteFunc(candidates, func(n *node) bool { return n.Node.Address == best.Address })
	}
	return chosen
}

func getDrainRank(n *node) int {
	if n.IsDraining {
		return 1
	}
	return 0
}

// isRecoveryWitness reports whether a system range of the cell announces its entries to address.
func (t *rangeTable) isRecoveryWitness(address string) bool {
	return slices.ContainsFunc(t.summaries, func(summary *placement.Range) bool {
		return summary.IsSystem && slices.ContainsFunc(t.records[summary.ID].route.Range.RecoveryWitnesses,
			func(witness *wire.Member) bool { return witness.Address == address })
	})
}
