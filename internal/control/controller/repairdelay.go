package controller

import (
	"slices"
	"time"

	"github.com/zephyrline/zephyr/internal/control/placement"
)

// zoneTimeoutFactor is the dead timeouts for which the replicas of a whole zone are not rebuilt. A zone
// usually fails by its network or power, and returns with its disks before its data could be copied.
const zoneTimeoutFactor = 10

// delay lasts for a duration from its last renewal. It keeps no deadline, because a setting can change the duration.
type delay struct {
	renewedAt time.Duration
	isSet     bool
}

func (d *delay) renew(now time.Duration) { d.renewedAt, d.isSet = now, true }

// isActive stays false after the end, even if the duration grows.
func (d *delay) isActive(now, duration time.Duration) bool {
	d.isSet = d.isSet && now < d.renewedAt+duration
	return d.isSet
}

// updateRepairDelay sets the fields of n that hold back its repair. A maintenance does so until a dead timeout after its
// end. So does the outage of a store's zone, for up to zoneTimeoutFactor dead timeouts, until one after the first store's return.
func (t *livenessTracker) updateRepairDelay(n *node) {
	now, deadTimeout := t.cell.uptime, t.cell.config.DeadTimeout
	isDelayed := n.zoneRecovery.isActive(now, deadTimeout)
	if n.isStore() && !n.isWorking() && t.isZoneDown(n.Node.Zone) {
		n.zoneRecovery.renew(now)
		isDelayed = n.getDowntime(now) < zoneTimeoutFactor*deadTimeout
	}
	isInMaintenance := t.cell.maintenance.covers(n.Node)
	if isInMaintenance && !n.IsDraining {
		n.repairHold.renew(now)
	}
	isDelayed = isDelayed || n.repairHold.isActive(now, deadTimeout) && !n.IsRevoking
	if isDelayed != n.isRepairDelayed || isInMaintenance != n.isInMaintenance {
		n.isRepairDelayed, n.isInMaintenance = isDelayed, isInMaintenance
		t.cell.scheduler.requestPlan()
	}
}

// isZoneDown reports whether the zone has stores on several machines, none of which works, while another zone's does.
func (t *livenessTracker) isZoneDown(zone string) bool {
	var machines []string
	hasOtherZone := false
	for _, n := range t.members.nodes {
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
	switch {
	case n.state == placement.Dead && n.isRepairDelayed && !n.IsDraining:
		return placement.Suspect
	case n.state == placement.Live && n.isInMaintenance:
		return placement.Draining
	}
	return n.state
}
