package controller

import (
	"cmp"
	"slices"
	"strings"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/control/placement"
)

// checkLostStores calls done if no dead store can be running, or fails r. No fence reaches a store behind a
// complete partition, so each has to refuse connections, or be removed by an operator. All dead stores
// count, because the range may have moved among them.
func checkLostStores(c *cellController, r request, done func()) {
	deadStores := slices.DeleteFunc(slices.Clone(c.members.nodes), func(n *node) bool { return !n.isStore() || n.state != placement.Dead })
	pendingCount := len(deadStores)
	if pendingCount == 0 {
		done()
	}
	// A firewall can refuse connections too. That does harm only if it has also cut off a cache. A cache
	// of another cell needs no registration to reach the stores, so it can be cut off unnoticed.
	hasOtherCell := slices.ContainsFunc(c.directory.listCells(), func(cell *wire.Cell) bool { return cell.Id != c.term.Cell })
	isRefusalProof := !hasOtherCell && !c.members.registry.hasMissingCache()
	var names []string
	for _, store := range deadStores {
		probeExit(c.stores.peers.GetMember(store.getMember()), func(hasExited bool) {
			if !hasExited || !isRefusalProof || c.liveness.isSendingHeartbeats(store) {
				names = append(names, store.getName())
			}
			switch pendingCount--; {
			case pendingCount > 0:
			case len(names) > 0:
				slices.Sort(names)
				r.fail(wire.Code_CODE_FAILED_PRECONDITION, `%s may still be running behind a partition, and would keep serving the old range; `+
					`switch them off, and run "zephyr remove" for each`, strings.Join(names, ", "))
			default:
				done()
			}
		})
	}
}

// checkLostCell fails r if a store of the system range of cell answers. The operator's endpoint may be the one that is cut off.
func checkLostCell(c *cellController, r request, cell uint32) {
	addresses := c.directory.GetCell(cell).GetControllerAddresses()
	var runningName string
	pendingCount := len(addresses) + 1
	finishProbe := func(reply *wire.Message) {
		if description := reply.GetStoreDescription(); description.GetCell() == cell && description.GetStore().GetId() != 0 {
			runningName = strings.Clone(cmp.Or(description.Name, description.Store.Address))
		}
		switch pendingCount--; {
		case pendingCount > 0:
		case runningName != "":
			r.fail(wire.Code_CODE_FAILED_PRECONDITION, `%s of cell %d is alive, and cell %d reaches it; use "zephyr drain --cell" to take a cell out of service`,
				runningName, cell, c.term.Cell)
		default:
			r.reply(&wire.ControlResponse{Body: &wire.ControlResponse_ReplaceCell{ReplaceCell: &wire.ReplaceCellResponse{LostCells: c.members.record.LostCells}}})
		}
	}
	query := &wire.StoreRequest{Operation: &wire.StoreRequest_Describe{Describe: &wire.Describe{StartKey: []byte(keys.UserEnd)}}}
	for _, address := range addresses {
		c.stores.peers.Get(address).Call(&wire.Message{Body: &wire.Message_StoreRequest{StoreRequest: query}}, time.Second, finishProbe)
	}
	finishProbe(nil)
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
