package controller

import (
	"cmp"
	"maps"
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/health"
)

const (
	// memberPingInterval separates the pings to a member that answers them.
	memberPingInterval  = 5 * time.Second
	foreignPingInterval = time.Second
)

func (c *cellController) runProbe(probe *health.Probe, target *wire.Member, interval time.Duration, onResult func()) {
	probe.PingIfDue(func() health.Pinger { return c.stores.peers.GetMember(target) }, func() time.Duration { return c.uptime },
		interval, c.config.SuspectTimeout, onResult)
}

// probeMember pings a node that has just sent a heartbeat, if a ping is due.
func (t *livenessTracker) probeMember(n *node) {
	t.cell.runProbe(&n.probe, n.getMember(), memberPingInterval, func() {
		n.isUnverified = n.isUnverified && n.probe.IsDown()
		if t.members.find(n.Id) == n {
			t.updateState(n)
		}
	})
}

// probeForeignVoters pings the old voters of the leaderless ranges in the last step of a migration. Such
// a range needs their majority, and they send their heartbeats to another cell.
func (c *cellController) probeForeignVoters() {
	if c.uptime%foreignPingInterval != 0 {
		return
	}
	previous := c.foreignProbes
	c.foreignProbes = map[uint32]*health.Probe{}
	for _, summary := range c.ranges.summaries {
		if len(summary.OldStores) == 0 || !summary.IsLeaderUnconfirmed {
			continue
		}
		for _, replica := range c.ranges.find(summary.ID).route.Range.Replicas {
			if id := replica.Store.Id; routing.GetIssuingCell(id) != c.term.Cell && c.foreignProbes[id] == nil {
				probe := cmp.Or(previous[id], &health.Probe{})
				c.foreignProbes[id] = probe
				wasDown := probe.IsDown()
				c.runProbe(probe, replica.Store, 0, func() {
					if probe.IsDown() != wasDown {
						c.refreshRangesOfOldStore(id)
					}
				})
			}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(previous)) {
		if previous[id].IsDown() && c.foreignProbes[id] == nil {
			c.refreshRangesOfOldStore(id)
		}
	}
}

func (c *cellController) refreshRangesOfOldStore(storeID uint32) {
	for _, summary := range c.ranges.summaries {
		if slices.Contains(summary.OldStores, storeID) {
			c.ranges.refresh(c.ranges.find(summary.ID))
		}
	}
}
