package admission

import (
	"cmp"
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

// An account's limit holds for the whole cluster, but each cache has its own TokenBucket. The caches report their
// usage in heartbeats, the controllers add it up, and each cache derives its rate from the total.

// SumLimitUsages returns one sum for each limit in reports, in a defined order.
func SumLimitUsages(reports ...[]*wire.LimitUsage) (sums []*wire.LimitUsage) {
	compare := func(a, b *wire.LimitUsage) int {
		return cmp.Or(cmp.Compare(a.Account, b.Account), cmp.Compare(a.Kind, b.Kind))
	}
	usages := slices.Concat(reports...)
	slices.SortStableFunc(usages, compare)
	for _, usage := range usages {
		if len(sums) == 0 || compare(sums[len(sums)-1], usage) != 0 {
			sums = append(sums, &wire.LimitUsage{Account: usage.Account, Kind: usage.Kind})
		}
		sum := sums[len(sums)-1]
		sum.LoopCount += usage.LoopCount
		sum.ThrottledLoopCount += usage.ThrottledLoopCount
		sum.UnthrottledRate += usage.UnthrottledRate
	}
	return sums
}

// GetLimitShare returns the requests per second that a cache with ownRate may start under a positive limit. total is
// the usage of all caches, or nil if there is none. The throttled caches divide what the others leave, and no cache
// gets less than an equal share.
func GetLimitShare(limit, ownRate float64, total *wire.LimitUsage) float64 {
	loopCount, spareRate := float64(max(1, total.GetLoopCount())), limit-total.GetUnthrottledRate()
	share := ownRate + spareRate/loopCount
	if count := total.GetThrottledLoopCount(); count > 0 {
		share = spareRate / float64(count)
	}
	return min(max(share, limit/loopCount), limit)
}
