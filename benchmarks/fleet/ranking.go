package main

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"
)

// namedLastCount is the number of machines that a ranking describes.
const namedLastCount = 3

// ranking compares machines by one figure, of which less is better.
type ranking struct {
	Name  string `json:"name"`
	Count int    `json:"count"`
	// Quantiles has the figures of the median machine, of the one at 90%, and of the last.
	Quantiles [3]float64 `json:"quantiles"`
	// Usage is that of the machines up to 90%.
	Usage *usage       `json:"usage"`
	Last  []rankedItem `json:"last"`
}

type rankedItem struct {
	machine   *machine
	Value     float64 `json:"value"`
	Processor string  `json:"processor"`
	// Detail has further figures of the machine.
	Detail string `json:"detail,omitempty"`
	Usage  *usage `json:"usage"`
}

// rankMachines returns no ranking if items is empty, and otherwise one. getPeriod returns when a machine's usage counts.
func rankMachines(name string, items []rankedItem, getPeriod func(value float64) interval) []*ranking {
	if len(items) == 0 {
		return nil
	}
	slices.SortFunc(items, func(a, b rankedItem) int { return cmp.Compare(a.Value, b.Value) })
	r, typicalCount := &ranking{Name: name, Count: len(items)}, (len(items)*9+9)/10
	r.Quantiles = [3]float64{items[(len(items)-1)/2].Value, items[typicalCount-1].Value, items[len(items)-1].Value}
	var typical []*machine
	for _, item := range items[:typicalCount] {
		typical = append(typical, item.machine)
	}
	r.Usage = measureUsage(getPeriod(r.Quantiles[1]), typical...)
	for _, item := range slices.Backward(items[max(0, len(items)-namedLastCount):]) {
		item.Processor, item.Usage = item.machine.samples[0].Processor, measureUsage(getPeriod(item.Value), item.machine)
		r.Last = append(r.Last, item)
	}
	return []*ranking{r}
}

// rankByEnd ranks the machines by the seconds from the earliest start of their intervals to their own end.
func rankByEnd(name string, intervals map[*machine]interval) []*ranking {
	start := math.Inf(1)
	for _, own := range intervals {
		start = min(start, own.start)
	}
	var items []rankedItem
	for m, own := range intervals {
		items = append(items, rankedItem{machine: m, Value: own.end - start, Detail: fmt.Sprintf("began at %.1f s", own.start-start)})
	}
	return rankMachines(name+", s", items, func(seconds float64) interval { return interval{start, start + seconds} })
}

func (r *ranking) writeText(output io.Writer) {
	fmt.Fprintf(output, "  %s: median %.1f, 90%% %.1f, last %.1f of %d\n    up to 90%%: %v\n", r.Name, r.Quantiles[0], r.Quantiles[1], r.Quantiles[2], r.Count, r.Usage)
	for _, item := range r.Last {
		fmt.Fprintf(output, "    %s %.1f (%s): %v; %s\n", item.machine.name, item.Value, item.Detail, item.Usage, item.Processor)
	}
}
