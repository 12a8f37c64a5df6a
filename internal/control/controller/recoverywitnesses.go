package controller

import (
	"cmp"
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/control/placement"
)

// chooseRecoveryWitnesses returns three witnesses, or as many as the limits on machines and zones allow. It takes
// draining ones last. Equal members give an equal result, so that a new controller changes nothing.
func (a *holderAssigner) chooseRecoveryWitnesses() (chosen []*wire.Member) {
	_, witnesses := a.cell.departures.summarizeWithDeparted()
	candidates := slices.DeleteFunc(slices.Clone(a.members.nodes), func(n *node) bool { return n.isStore() || n.IsRevoking })
	slices.SortStableFunc(candidates, func(a, b *node) int { return cmp.Compare(a.Node.Address, b.Node.Address) })
	candidates = slices.CompactFunc(candidates, func(a, b *node) bool { return a.Node.Address == b.Node.Address })
	ranks := map[uint32]float64{}
	var ids []uint32
	for _, mayBeDraining := range []bool{false, true} {
		for index, witness := range witnesses {
			rank := slices.IndexFunc(candidates, func(n *node) bool { return n.Id == witness.ID && (mayBeDraining || !n.IsDraining) })
			witnesses[index].State = placement.Dead
			if rank >= 0 {
				witnesses[index].State, ranks[witness.ID] = placement.Live, float64(rank)
			}
		}
		ids = placement.PickNodes(witnesses, routing.WitnessCount, ids, ranks)
	}
	for _, id := range ids {
		chosen = append(chosen, &wire.Member{Address: a.members.find(id).Node.Address})
	}
	return chosen
}

// isRecoveryWitness reports whether a system range of the cell announces its entries to address.
func (t *rangeTable) isRecoveryWitness(address string) bool {
	return slices.ContainsFunc(t.summaries, func(summary *placement.Range) bool {
		return summary.IsSystem && slices.ContainsFunc(t.records[summary.ID].route.Range.RecoveryWitnesses,
			func(witness *wire.Member) bool { return witness.Address == address })
	})
}

// listWitnessAddresses starts with those of first. It returns nil instead of an incomplete set, so that the stores
// keep their last one.
func (a *holderAssigner) listWitnessAddresses(first []*wire.Member) (addresses []string) {
	for _, n := range a.members.nodes {
		// The ID of a drained witness ends for certain, although its revocation may wait for the leases.
		if !n.isStore() && (!n.IsDraining || !n.IsRevoking || n.isRevocationCancellable) {
			addresses = append(addresses, n.Node.Address)
		}
	}
	slices.Sort(addresses)
	if addresses = slices.Compact(addresses); len(addresses) < routing.WitnessCount {
		return nil
	}
	getRank := func(address string) int {
		if slices.ContainsFunc(first, func(witness *wire.Member) bool { return witness.Address == address }) {
			return 0
		}
		return 1
	}
	slices.SortStableFunc(addresses, func(a, b string) int { return cmp.Compare(getRank(a), getRank(b)) })
	return addresses
}
