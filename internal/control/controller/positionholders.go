package controller

import (
	"cmp"
	"fmt"
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/control/placement"
)

// maxHoldersPerZone leaves a store a majority of its position holders after the loss of another zone.
const maxHoldersPerZone = routing.PositionHolderCount / 2

// holderAssigner chooses the stores and witnesses that keep the log positions of each store. It has no state.
type holderAssigner struct {
	cell    *cellController
	members *membership
}

// getPositionHolderChange returns the position holders that store should change to, or nil. Each store keeps its
// own set, so the controller has no state for them. Package recovery describes the protocol.
func (a *holderAssigner) getPositionHolderChange(store *node, report *wire.StoreReport) *wire.PositionHolders {
	c := a.cell
	if c.getClusterVersion() < clusterversion.V5 || !c.hasAllReports {
		return nil
	}
	candidates := a.members.nodes
	if c.getReplicaCount() > 3 { // Five replicas tolerate two old disks, and position holders only one.
		candidates = nil
	} else if c.scheduler.isFullyReplicated() { // The ranges tolerate another loss, and a dead holder would not.
		candidates = slices.DeleteFunc(slices.Clone(candidates), func(n *node) bool { return n.getPlacementState() == placement.Dead })
	}
	holders, isUnchanged := &wire.PositionHolders{}, true
	for _, n := range chooseHolders(store, candidates, report.PositionHolderIds) {
		holders.Current = append(holders.Current, n.getMember())
		isUnchanged = isUnchanged && slices.Contains(report.PositionHolderIds, n.Id)
	}
	switch {
	case len(holders.Current) > 0 && !report.IsDiskProven:
		if a.hasReportedAllRanges(store) {
			return holders
		}
	case !isUnchanged || len(holders.Current) != len(report.PositionHolderIds):
		return holders
	}
	return nil
}

// listRetiredIDs returns those of ids that the cell has issued and no longer lists.
func (a *holderAssigner) listRetiredIDs(ids []uint32) []uint32 {
	return slices.DeleteFunc(slices.Clone(ids), func(id uint32) bool { return id > a.members.record.LastIssuedId || a.members.find(id) != nil })
}

// hasReportedAllRanges reports whether store has a replica of every range that names it. An unnoticed rollback
// may have deleted one, which must not come back without evidence.
func (a *holderAssigner) hasReportedAllRanges(store *node) bool {
	c := a.cell
	hasAll := store.isLastReportComplete && c.scheduler.isFullyReplicated() && c.coverage.isConfirmed()
	c.ranges.routes.Ascend(nil, func(route *wire.Route) bool {
		d := route.Range
		hasAll = hasAll && (!routing.IsVoter(routing.FindReplicaOnStore(d, store.Id)) || store.replicas[d.RangeId].descriptor != nil || !c.coverage.isExpected(route))
		return hasAll
	})
	return hasAll
}

// chooseHolders returns five stores among nodes, by ascending ID, or none if the cell has too few machines. Each is on
// a machine of its own. It keeps those of currentIDs unless a working store can replace one that has failed or that store cannot reach.
// It adds only working ones that are not in maintenance.
func chooseHolders(store *node, nodes []*node, currentIDs []uint32) (chosen []*node) {
	isUsable := func(n *node) bool { return n.isWorking() && !slices.Contains(store.verdict.UnreachableStoreIDs, n.Id) }
	candidates := slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool {
		return !n.isStore() || n.IsDraining || n.Node.Machine == "" || (!isUsable(n) || n.isInMaintenance) && !slices.Contains(currentIDs, n.Id)
	})
	getRank := func(n *node) int {
		switch {
		case !isUsable(n):
			return 2
		case slices.Contains(currentIDs, n.Id):
			return 0
		}
		return 1
	}
	zoneCounts := map[string]int{store.Node.Zone: 1}
	for last := store; store.Node.Machine != "" && len(chosen) < routing.PositionHolderCount; chosen = append(chosen, last) {
		candidates = slices.DeleteFunc(candidates, func(n *node) bool {
			return n.Node.Machine == last.Node.Machine || n.Node.Zone != store.Node.Zone && zoneCounts[n.Node.Zone] == maxHoldersPerZone
		})
		if len(candidates) == 0 {
			return nil
		}
		// The IDs wrap around, so each store prefers other holders.
		last = slices.MinFunc(candidates, func(a, b *node) int {
			return cmp.Or(cmp.Compare(getRank(a), getRank(b)), cmp.Compare(zoneCounts[a.Node.Zone], zoneCounts[b.Node.Zone]), cmp.Compare(a.Id-store.Id, b.Id-store.Id))
		})
		zoneCounts[last.Node.Zone]++
	}
	slices.SortFunc(chosen, func(a, b *node) int { return cmp.Compare(a.Id, b.Id) })
	return chosen
}

// findStrandedStore returns a store that would keep no majority of its position holders without the draining store leaving,
// or nil. A store that is down cannot change them, and after its return it would need all that remain.
func (a *holderAssigner) findStrandedStore(leaving *node) *node {
	m := a.members
	if !slices.ContainsFunc(m.nodes, func(n *node) bool { return len(n.holderIDs) > 0 }) {
		return nil
	}
	// Stores whose drain has ended count first, so that the first two of three may leave.
	hasLeft := func(id uint32) bool {
		n := m.find(id)
		return n == nil || n.isDrained || n == leaving
	}
	for _, dependent := range m.nodes {
		if !dependent.isStore() || dependent.IsDraining {
			continue
		}
		holderIDs := dependent.holderIDs
		if !dependent.hasConnected { // It went down before this term, so any store may be its holder.
			for _, record := range slices.Concat(m.record.Members, m.record.DepartedMembers) {
				if record.Node.Role == wire.NodeRole_NODE_ROLE_STORE && record.IsDraining {
					holderIDs = append(slices.Clip(holderIDs), record.Id)
				}
			}
		}
		leftIDs := slices.DeleteFunc(slices.Clone(holderIDs), func(id uint32) bool { return !hasLeft(id) })
		if slices.Contains(leftIDs, leaving.Id) && 2*len(leftIDs) > routing.PositionHolderCount {
			return dependent
		}
	}
	return nil
}

// countAvailableHolders returns how many position holders of store answer it and satisfy isAvailable.
func (n *node) countAvailableHolders(isAvailable func(id uint32) bool) (holderCount int) {
	for _, id := range n.holderIDs {
		if isAvailable(id) && !slices.Contains(n.silentHolderIDs, id) {
			holderCount++
		}
	}
	return holderCount
}

// describeHolders returns the fields of NodeStatus about the position holders of store.
func (a *holderAssigner) describeHolders(store *node) (names []string, workingCount uint32) {
	for _, id := range store.holderIDs {
		names = append(names, a.members.getName(&wire.Member{Id: id, Address: fmt.Sprintf("retired store %d", id)}))
	}
	return names, uint32(store.countAvailableHolders(a.members.isWorking))
}
