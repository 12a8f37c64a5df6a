package controller

import (
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/admission"
)

// This file adds up how the caches use the accounts' limits. admission.GetLimitShare has the purpose.

func (s *cacheSet) sumLimitUsages() []*wire.LimitUsage {
	var reports [][]*wire.LimitUsage
	for _, cache := range s.caches {
		if usages := cache.report.GetLimitUsages(); len(usages) > 0 && s.cell.uptime-cache.lastSeenAt < usageTimeout {
			reports = append(reports, usages)
		}
	}
	return admission.SumLimitUsages(reports...)
}

// getLimitUsages returns the sums over the cluster. Where the root has yet
// to see a part of the cell's own usage, or is down, it returns that instead.
func (s *cacheSet) getLimitUsages() []*wire.LimitUsage {
	type limitKey struct {
		account string
		kind    wire.LimitKind
	}
	usages, indexes := s.sumLimitUsages(), map[limitKey]int{}
	for index, usage := range usages {
		indexes[limitKey{usage.Account, usage.Kind}] = index
	}
	for _, total := range s.cell.rootClient.limitUsages {
		switch index, isUsed := indexes[limitKey{total.Account, total.Kind}]; {
		case !isUsed:
			usages = append(usages, total)
		case total.LoopCount >= usages[index].LoopCount:
			usages[index] = total
		}
	}
	return usages
}

func (c *rootController) sumLimitUsages() []*wire.LimitUsage {
	if now := c.loop.Now(); now-c.limitsSummedAt >= pairingInterval {
		var reports [][]*wire.LimitUsage
		for _, cell := range c.directory.Cells() {
			if summary := c.summaries[cell.Id]; now-summary.receivedAt < usageTimeout {
				reports = append(reports, summary.limitUsages)
			}
		}
		c.limitUsages, c.limitsSummedAt = admission.SumLimitUsages(reports...), now
	}
	return c.limitUsages
}
