package placement

import (
	"slices"

	"github.com/zephyrline/zephyr/internal/base/routing"
)

// Health lists the faults of one range.
type Health struct {
	IsUnavailable, IsLeaderless, IsUnderReplicated, IsUnderWitnessed bool
	// IsWaitingForVoter means that too few voters work, given the recorded absences and the witnesses.
	IsWaitingForVoter bool
	// IsWaitingForWitness means that the witnesses which work are no quorum without one whose revocation is blocked.
	IsWaitingForWitness bool
	// IsDisconnected means that enough voters work, but none of them reaches a majority.
	IsDisconnected bool
	// UnprotectedStore, unless it is 0, is a voter that lacks the position holders which the range needs without one of its voters.
	UnprotectedStore uint32
	// IsAtRisk means that the range has a critical domain. AssessRange does not set it.
	IsAtRisk bool
}

// CanCommit reports whether the range can take writes once it has a leader. If not, it may still be readable.
func (h Health) CanCommit() bool {
	return !h.IsUnavailable && !h.IsWaitingForVoter && !h.MayBeReadable()
}

// MayBeReadable reports whether the range has enough voters, and lacks only what a write needs beyond them.
func (h Health) MayBeReadable() bool {
	return h.IsDisconnected || h.UnprotectedStore != 0 || h.IsWaitingForWitness
}

// String names the worst fault.
func (h Health) String() string {
	switch {
	case h.IsUnavailable || h.MayBeReadable():
		return "unavailable"
	case h.IsLeaderless:
		return "leaderless"
	case h.IsUnderReplicated:
		return "under-replicated"
	case h.IsUnderWitnessed:
		return "under-witnessed"
	case h.IsAtRisk:
		return "at-risk"
	}
	return "healthy"
}

// AssessRange returns the health of r. isWorking tells whether a node is draining or live, now or after a supposed stop.
// It is the only definition of availability, for the status, the alerts and the admission of a maintenance.
func (t *Topology) AssessRange(r *Range, replicationFactor int, isWorking func(id uint32) bool) Health {
	countWorking := func(ids []uint32) (count int) {
		for _, id := range ids {
			if r.isMemberWorking(id, isWorking(id)) {
				count++
			}
		}
		return count
	}
	voterCount := countWorking(r.Stores)
	counted := r.Stores
	for _, id := range r.AbsentStores {
		counted = removeID(counted, id)
	}
	// An entry that no witness has needs every counted voter.
	requiredCount := getQuorumSize(len(r.Stores))
	if len(r.Witnesses) > 0 && countWorking(r.Witnesses) == 0 || t.LacksRecoveryWitnesses(r, isWorking) {
		requiredCount = max(requiredCount, len(counted))
	}
	health := Health{
		IsWaitingForVoter: countWorking(counted) < requiredCount,
		IsUnavailable:     voterCount <= len(r.Stores)/2 || len(r.OldStores) > 0 && countWorking(r.OldStores) <= len(r.OldStores)/2,
		IsLeaderless:      r.Target == nil && (!isWorking(r.Leader) || r.IsLeaderUnconfirmed),
		IsUnderReplicated: voterCount < max(replicationFactor, len(r.Stores)) || r.IsConfigurationPending || r.HasLaggingVoter,
		IsUnderWitnessed:  !r.IsSystem && countWorking(r.Witnesses) < routing.WitnessCount,
	}
	if health.CanCommit() && countWorking(r.Witnesses) < routing.WitnessQuorum {
		health.IsWaitingForWitness = slices.ContainsFunc(r.Witnesses, func(id uint32) bool { return t.getNode(id).IsRevocationBlocked })
	}
	if health.CanCommit() && (voterCount < len(r.Stores) || t.hasPartialFault) {
		health.IsDisconnected, health.UnprotectedStore = t.findLeadershipObstacle(r, counted, requiredCount, isWorking)
	}
	return health
}

// LacksRecoveryWitnesses reports whether r is a system range none of whose witnesses works.
func (t *Topology) LacksRecoveryWitnesses(r *Range, isWorking func(id uint32) bool) bool {
	return len(r.RecoveryWitnesses) > 0 && !slices.ContainsFunc(t.witnesses.all, func(n *node) bool {
		return slices.Contains(r.RecoveryWitnesses, n.Address) && isWorking(n.ID)
	})
}

// AssessPresentRange is AssessRange without a supposed stop. A range can then serve through stores that only the controller
// does not reach, if its leader or a follower says so. Those stores still count as down for the replication.
func (t *Topology) AssessPresentRange(r *Range, replicationFactor int, isWorking func(id uint32) bool) Health {
	health := t.AssessRange(r, replicationFactor, isWorking)
	// Such a leader cannot report the witnesses that block it, so none is revoked for it.
	isFollowed := len(t.getNode(r.Leader).LinkedStores) > 0 && slices.ContainsFunc(r.Followers, isWorking) &&
		(r.IsSystem || len(slices.DeleteFunc(slices.Clone(r.Witnesses), isWorking)) < routing.WitnessQuorum)
	if !isFollowed && (health.IsLeaderless || health.CanCommit()) {
		return health
	}
	present := *r
	if isFollowed { // The leader's last report may predate the range.
		present.IsLeaderUnconfirmed, present.StoppedStores = false, removeID(r.StoppedStores, r.Leader)
	}
	isUnderReplicated := health.IsUnderReplicated
	health = t.AssessRange(&present, replicationFactor, func(id uint32) bool { return isWorking(id) || len(t.getNode(id).LinkedStores) > 0 })
	health.IsUnderReplicated = isUnderReplicated
	return health
}

// findLeadershipObstacle returns the fields of Health that say why none of counted could commit as the leader of r. A
// leader needs the acknowledgements of all voters, or requiredCount protected ones.
func (t *Topology) findLeadershipObstacle(r *Range, counted []uint32, requiredCount int, isWorking func(id uint32) bool) (isDisconnected bool, unprotectedStore uint32) {
	for _, leader := range counted {
		if !r.isMemberWorking(leader, isWorking(leader)) {
			continue
		}
		reachedCount, protectedCount, unprotected := 0, 0, uint32(0)
		for _, id := range counted {
			if !r.isMemberWorking(id, isWorking(id)) || !t.areLinked(leader, id) {
				continue
			}
			if reachedCount++; t.getNode(id).canProtect(isWorking) {
				protectedCount++
			} else {
				unprotected = id
			}
		}
		switch {
		case reachedCount == len(r.Stores) || protectedCount >= requiredCount:
			return false, 0
		case reachedCount >= requiredCount:
			unprotectedStore = unprotected
		}
	}
	return unprotectedStore == 0, unprotectedStore
}

func (t *Topology) areLinked(first, second uint32) bool {
	return first == second || t.getNode(first).reaches(second) && t.getNode(second).reaches(first)
}

func (n *Node) reaches(id uint32) bool {
	return !slices.Contains(n.UnreachableStores, id) && n.mayReach(id)
}

// mayReach trusts only reported links for a store that the controller does not reach.
func (n *Node) mayReach(id uint32) bool {
	return len(n.LinkedStores) == 0 || slices.Contains(n.LinkedStores, id)
}

// canProtect is the controller's view of recovery.HolderTally.HasQuorum. It holds for a store without holders.
func (n *Node) canProtect(isWorking func(id uint32) bool) bool {
	return !n.HasUnknownHolders && n.reachesQuorumOf(n.Holders, n.RetiredHolderCount, isWorking) &&
		n.reachesQuorumOf(n.PreviousHolders, n.RetiredPreviousHolderCount, isWorking)
}

func (n *Node) reachesQuorumOf(holders []uint32, retiredCount int, isWorking func(id uint32) bool) bool {
	answeringCount := 0
	for _, id := range holders {
		if isWorking(id) && !slices.Contains(n.SilentHolders, id) && n.mayReach(id) {
			answeringCount++
		}
	}
	return answeringCount == len(holders) || 2*answeringCount > len(holders)+retiredCount
}

func (t *Topology) isWorking(id uint32) bool { return t.getNode(id).State >= Draining }

// listIndirectlyCriticalDomains returns the domains whose loss would stop r for lack of a link or of position holders.
func (t *Topology) listIndirectlyCriticalDomains(r *Range) (critical []Domain) {
	if !t.hasPartialFault || !t.AssessRange(r, 0, t.isWorking).CanCommit() {
		return nil
	}
	var candidates []int
	for _, id := range r.Stores {
		for _, member := range slices.Concat([]uint32{id}, t.getNode(id).Holders, t.getNode(id).PreviousHolders) {
			if n := t.getNode(member); n.machineIndex != 0 && t.zoneCount > 1 {
				candidates = append(candidates, n.machineIndex, n.zoneIndex)
			} else if n.machineIndex != 0 && t.machineCount > 1 {
				candidates = append(candidates, n.machineIndex)
			}
		}
	}
	slices.Sort(candidates)
	for _, domain := range slices.Compact(candidates) {
		health := t.AssessRange(r, 0, func(id uint32) bool {
			n := t.getNode(id)
			return n.State >= Draining && n.machineIndex != domain && n.zoneIndex != domain
		})
		if health.IsDisconnected || health.UnprotectedStore != 0 {
			critical = append(critical, t.domains[domain])
		}
	}
	return critical
}
