package controller

import (
	"fmt"
	"slices"
	"strings"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

var faultDescriptions = map[wire.StoreFault]string{
	wire.StoreFault_STORE_FAULT_SLOW_DISK:           "its disk is slow",
	wire.StoreFault_STORE_FAULT_SLOW_LINKS:          "its links to most stores are slow",
	wire.StoreFault_STORE_FAULT_WRONG_CLOCK:         "its clock is wrong",
	wire.StoreFault_STORE_FAULT_PAUSES:              "its process is paused most of the time, or lacks CPU time",
	wire.StoreFault_STORE_FAULT_CORRUPT_FILE:        "it has a corrupt file",
	wire.StoreFault_STORE_FAULT_UNDELIVERED_ENTRIES: "its large packets do not arrive",
}

// describeFaults returns a clause about the store that has sent report.
func describeFaults(report *wire.HealthReport) string {
	var clauses []string
	for _, fault := range report.GetFaults() {
		clause, isKnown := faultDescriptions[fault]
		if !isKnown {
			clause = fmt.Sprintf("it has fault %d of a later release", fault)
		} else if fault == wire.StoreFault_STORE_FAULT_SLOW_DISK {
			clause += fmt.Sprintf(" (the last sync took %d ms)", time.Duration(report.SyncLatencyNanoseconds).Milliseconds())
		}
		clauses = append(clauses, clause)
	}
	return strings.Join(clauses, " and ")
}

// describeFlapping returns a clause about a store with the verdict IsFlapping.
func describeFlapping(store *node) string {
	if store.health.GetHasFlappingWitnessLinks() {
		return "its links to most witnesses keep stalling"
	}
	return "its links to most caches keep stalling"
}

// describeHealth returns the part of CellStatus.StoreFaults that comes from the monitor of n.
func (t *livenessTracker) describeHealth(n *node) (descriptions []string) {
	switch {
	case !t.isSendingHeartbeats(n):
	case !n.isStore() && len(n.health.GetFaults()) > 0:
		descriptions = append(descriptions, fmt.Sprintf("Check the machine of %s: %s.", n.getName(), describeFaults(n.health)))
	case n.diskFault.isActive:
		descriptions = append(descriptions, fmt.Sprintf("The disk of %s is stalled, so the store takes no part in its ranges.", n.getName()))
	case len(n.health.GetFaults()) > 0:
		descriptions = append(descriptions, fmt.Sprintf(
			"%s hands off its ranges until this has not recurred for a while: %s.", n.getName(), describeFaults(n.health)))
	case n.verdict.IsFlapping:
		descriptions = append(descriptions, fmt.Sprintf("%s hands off its ranges, because %s. Check the network.", n.getName(), describeFlapping(n)))
	}
	if linkedIDs := t.members.listLinkedStores(n); len(linkedIDs) > 0 {
		descriptions = append(descriptions, fmt.Sprintf("%s counts as down because the controller on %s does not reach it, although %s does. Check the network.",
			n.getName(), t.members.getName(t.cell.term.Host), t.members.find(linkedIDs[0]).getName()))
	}
	for _, id := range n.verdict.UnreachableStoreIDs {
		if other := t.members.find(id); other != nil && id > n.Id {
			descriptions = append(descriptions, fmt.Sprintf(
				"The link between %s and %s is down, so neither can lead a range for the other. Check the network.", n.getName(), other.getName()))
		}
	}
	return descriptions
}

// describeFaults returns the part of CellStatus.StoreFaults that comes from the monitors of the caches.
func (s *cacheSet) describeFaults() (descriptions []string) {
	for _, cache := range s.caches {
		if s.isServing(cache) && len(cache.health.GetFaults()) > 0 {
			descriptions = append(descriptions, fmt.Sprintf("%s gets no clients while there is another cache: %s.", getNodeName(cache.node), describeFaults(cache.health)))
		}
	}
	return descriptions
}

func getFaultLabel(fault wire.StoreFault) string {
	return strings.ToLower(strings.TrimPrefix(fault.String(), "STORE_FAULT_"))
}

// countFaults returns the number of running nodes for each label of the metric faults, those without any too.
func (c *cellController) countFaults() map[string]int {
	counts := map[string]int{}
	countNode := func(label string, hasFault bool) {
		count := counts[label]
		if hasFault {
			count++
		}
		counts[label] = count
	}
	countReport := func(report *wire.HealthReport) {
		for fault := range faultDescriptions {
			countNode(getFaultLabel(fault), slices.Contains(report.GetFaults(), fault))
		}
	}
	for _, n := range c.members.nodes {
		if c.liveness.isSendingHeartbeats(n) {
			countReport(n.health)
			countNode("stalled_disk", n.diskFault.isActive)
			countNode("broken_link", len(n.verdict.UnreachableStoreIDs) > 0 || n.cacheExclusion.IsActive() || n.verdict.IsFlapping)
		}
	}
	for _, cache := range c.caches.caches {
		if c.caches.isServing(cache) {
			countReport(cache.health)
			countNode("broken_link", cache.exclusion.IsActive())
		}
	}
	return counts
}
