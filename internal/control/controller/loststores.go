package controller

import (
	"slices"
	"strings"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/control/placement"
)

// minLostMajority is the number of lost stores that can form a majority without the survivor.
const minLostMajority = 2

// checkLostStores calls done if too few dead stores can be running to serve a range, or fails r. No fence
// reaches a majority behind a complete partition, so each store has to refuse connections, send
// heartbeats, or be removed by an operator. All dead stores count, because the range may have moved among them.
func checkLostStores(c *cellController, r request, done func()) {
	silentStores := slices.DeleteFunc(slices.Clone(c.members.nodes), func(n *node) bool {
		return !n.isStore() || n.state != placement.Dead || c.members.isSendingHeartbeats(n)
	})
	pendingCount := len(silentStores)
	if pendingCount == 0 {
		done()
	}
	// A firewall can refuse connections too. That does harm only if it has also cut off a cache. A cache
	// of another cell needs no registration to reach the stores, so it can be cut off unnoticed.
	hasOtherCell := slices.ContainsFunc(c.directory.listCells(), func(cell *wire.Cell) bool { return cell.Id != c.term.Cell })
	isRefusalProof := !hasOtherCell && !c.members.registry.hasMissingCache()
	var names []string
	for _, store := range silentStores {
		probeExit(c.stores.peers.GetMember(store.getMember()), func(hasExited bool) {
			if !hasExited || !isRefusalProof {
				names = append(names, store.getName())
			}
			switch pendingCount--; {
			case pendingCount > 0:
			case len(names) >= minLostMajority:
				slices.Sort(names)
				r.fail(wire.Code_CODE_FAILED_PRECONDITION, `%s may still be running behind a partition, and would keep serving the old range; `+
					`switch them off, and run "zephyr remove" for each`, strings.Join(names, ", "))
			default:
				done()
			}
		})
	}
}

// hasMissingCache reports whether a cache has fallen silent without a clean stop, and has no successor at its address.
func (g *registry) hasMissingCache() bool {
	c := g.members.cell
	return len(g.members.record.LostCacheAddresses) > 0 || slices.ContainsFunc(g.registrations, func(cache *registration) bool {
		return c.uptime-cache.lastSeenAt >= c.config.SuspectTimeout && !g.hasSuccessor(cache)
	})
}

// recordLoss and forgetLoss change the record, which the caller must save.
func (g *registry) recordLoss(cache *registration) {
	if record := g.members.record; !g.hasSuccessor(cache) {
		g.forgetLoss(cache.Address)
		record.LostCacheAddresses = append(record.LostCacheAddresses[max(0, len(record.LostCacheAddresses)+1-maxDepartureCount):], cache.Address)
	}
}

func (g *registry) forgetLoss(address string) {
	record := g.members.record
	record.LostCacheAddresses = slices.DeleteFunc(record.LostCacheAddresses, func(lost string) bool { return lost == address })
}
