package rebuild

import (
	"fmt"
	"strings"
)

// String describes all that an operator has to confirm, in sentences.
func (p *Plan) String() string {
	s := p.stateCollector
	var ranges, sentences []string
	add := func(format string, arguments ...any) {
		sentences = append(sentences, fmt.Sprintf(format, arguments...))
	}
	if p.fence.IncludesCell {
		ranges = append(ranges, fmt.Sprintf("the system range of cell %d", s.cell))
	}
	if p.fence.IncludesRoot {
		ranges = append(ranges, "the root range")
	}
	add("This rebuilds %s under epoch %d, on %s.", strings.Join(ranges, " and "), p.fence.Epoch, strings.Join(listAddresses(p.voters), ", "))
	if p.fence.IncludesRoot {
		if root := s.findSystemRange(rootCell); root != nil {
			add("The root range was last seen in cell %d, on %s.", root.Cell, strings.Join(listReplicaAddresses(root), ", "))
		} else if !s.showsRoot() {
			add("No answering store knows where the root range was.")
		}
		add("The answering stores know the cells %v; if the cluster has another, add one of its stores to --join.", s.listCellIDs())
	}
	if !p.fence.IncludesCell {
		add("The stores that had the majority of the old root range must be stopped. That range holds no objects, so no write is lost.")
		return strings.Join(sentences, " ")
	}
	add("The surviving stores are %s; if another has survived, add it to --join, or its writes may be lost.", strings.Join(listAddresses(p.members), ", "))
	var stores []string
	for _, store := range p.lostStores {
		stores = append(stores, fmt.Sprintf("%s (ID %d)", store.Address, store.Id))
	}
	if stores != nil {
		add("These stores must be stopped, and writes that only they have are lost: %s.", strings.Join(stores, ", "))
	}
	if len(p.lostWitnesses) > 0 {
		add("Restarted stores no longer wait for the witnesses %s.", strings.Join(p.lostWitnesses, ", "))
	}
	add(`The cell forgets its drains, its maintenances, its manual splits, the alarms of "zephyr verify" and each "zephyr remove --cell".`)
	return strings.Join(sentences, " ")
}
