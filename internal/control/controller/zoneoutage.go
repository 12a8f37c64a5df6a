package controller

import (
	"slices"

	"github.com/zephyrline/zephyr/internal/control/placement"
)

// zoneTimeoutFactor is the dead timeouts for which the replicas of a whole zone are not rebuilt. A zone
// usually fails by its network or power, and returns with its disks before its data could be copied.
const zoneTimeoutFactor = 10

// updateRepairDelay sets isRepairDelayed for a store. The delay lasts while its zone is down, up to
// zoneTimeoutFactor dead timeouts, and for one more after the zone's first store has returned.
func (m *membership) updateRepairDelay(store *node) {
	now, deadTimeout := m.cell.uptime, m.cell.config.DeadTimeout
	isDelayed := now < store.zoneRecoveryEndsAt
	if !store.isWorking() && m.isZoneDown(store.Node.Zone) {
		store.zoneRecoveryEndsAt = now + deadTimeout
		isDelayed = store.getDowntime(now) < zoneTimeoutFactor*deadTimeout
	}
	if isDelayed != store.isRepairDelayed {
		store.isRepairDelayed = isDelayed
		m.cell.scheduler.requestPlan()
	}
}

// isZoneDown reports whether the zone has stores on several machines, none of which works, while another zone's does.
func (m *membership) isZoneDown(zone string) bool {
	var machines []string
	hasOtherZone := false
	for _, n := range m.nodes {
		switch {
		case !n.isStore():
		case n.Node.Zone != zone:
			hasOtherZone = hasOtherZone || n.isWorking()
		case n.isWorking():
			return false
		case !slices.Contains(machines, n.Node.Machine):
			machines = append(machines, n.Node.Machine)
		}
	}
	return hasOtherZone && len(machines) > 1
}

// getPlacementState returns the state by which placement treats n.
func (n *node) getPlacementState() placement.State {
	if n.state == placement.Dead && n.isRepairDelayed && !n.IsDraining {
		return placement.Suspect
	}
	return n.state
}
