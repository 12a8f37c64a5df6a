package statuspage

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"strings"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
)

// traffic is the load of the clients. It is summed over the caches, which every request passes.
type traffic struct {
	// The rates are nil if no cache has reported.
	ReadsPerSecond  *float64 `json:"readsPerSecond"`
	WritesPerSecond *float64 `json:"writesPerSecond"`
	ShedPerSecond   *float64 `json:"shedPerSecond"`
	ErrorsPerSecond *float64 `json:"errorsPerSecond"`
	// LimitedPerSecond is the refusals that an operator has asked for. ShedPerSecond leaves them out.
	LimitedPerSecond *float64 `json:"limitedPerSecond"`
	// HitRate is nil while there are no point reads.
	HitRate *float64 `json:"hitRate"`
	// IsPartial means that the caches of some cell are not counted.
	IsPartial bool `json:"isPartial"`
}

// NamedLoad is the load of an account, a bucket or a key.
type NamedLoad struct {
	Name            string  `json:"name"`
	ReadsPerSecond  float64 `json:"readsPerSecond"`
	WritesPerSecond float64 `json:"writesPerSecond"`
}

// listReportingCaches yields the caches whose rates are current.
func listReportingCaches(status *zephyrv1.GetStatusResponse) iter.Seq[*zephyrv1.NodeStatus] {
	return func(yield func(*zephyrv1.NodeStatus) bool) {
		for _, cell := range status.Cells {
			for _, node := range cell.Nodes {
				if cell.Error == "" && node.Role == "cache" && node.IsUp && !yield(node) {
					return
				}
			}
		}
	}
}

func sumTraffic(status *zephyrv1.GetStatusResponse) traffic {
	total := traffic{IsPartial: slices.ContainsFunc(status.Cells, func(cell *zephyrv1.CellStatus) bool { return cell.Error != "" })}
	var reads, writes, shed, limited, errors, lookups, hits float64
	for cache := range listReportingCaches(status) {
		reads += cache.ReadsPerSecond
		writes += cache.WritesPerSecond
		shed += cache.ShedPerSecond
		limited += cache.LimitedPerSecond
		total.LimitedPerSecond = &limited
		errors += cache.ErrorsPerSecond
		lookups += cache.LookupsPerSecond
		hits += cache.CacheHitRate * cache.LookupsPerSecond
		total.ReadsPerSecond, total.WritesPerSecond, total.ShedPerSecond, total.ErrorsPerSecond = &reads, &writes, &shed, &errors
	}
	if lookups > 0 {
		total.HitRate = new(hits / lookups)
	}
	return total
}

// SumNamedLoads adds up one list of each cache, and returns the sums in descending order.
func SumNamedLoads(status *zephyrv1.GetStatusResponse, getLoads func(*zephyrv1.NodeStatus) []*zephyrv1.NamedLoad) []NamedLoad {
	sums := map[string]NamedLoad{}
	for cache := range listReportingCaches(status) {
		for _, load := range getLoads(cache) {
			sum := sums[load.Name]
			sums[load.Name] = NamedLoad{load.Name, sum.ReadsPerSecond + load.ReadsPerSecond, sum.WritesPerSecond + load.WritesPerSecond}
		}
	}
	loads := slices.AppendSeq([]NamedLoad{}, maps.Values(sums))
	slices.SortFunc(loads, func(a, b NamedLoad) int {
		return cmp.Or(cmp.Compare(b.ReadsPerSecond+b.WritesPerSecond, a.ReadsPerSecond+a.WritesPerSecond), strings.Compare(a.Name, b.Name))
	})
	return loads
}

// listHottest returns the first of loads, and then those that are among the busiest writers, with printable names.
func listHottest(loads []NamedLoad) []NamedLoad {
	writers := slices.SortedStableFunc(slices.Values(loads), func(a, b NamedLoad) int { return cmp.Compare(b.WritesPerSecond, a.WritesPerSecond) })
	hottest := []NamedLoad{}
	for index, load := range loads {
		if index < maxHotCount || slices.Contains(writers[:maxHotCount], load) {
			load.Name = formatName(load.Name)
			hottest = append(hottest, load)
		}
	}
	return hottest
}
