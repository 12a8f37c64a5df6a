package controller

import (
	"maps"
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

const foreignPingInterval = time.Second

// foreignVoterMonitor pings the old voters of the leaderless ranges in the last step of a migration. Such
// a range needs their majority, and they send their heartbeats to another cell.
type foreignVoterMonitor struct {
	cell *cellController
	// Both are by store ID.
	isUnreachable, isPinging map[uint32]bool
}

func (m *foreignVoterMonitor) tick() {
	c := m.cell
	if c.uptime%foreignPingInterval != 0 {
		return
	}
	isNeeded := map[uint32]bool{}
	for _, summary := range c.ranges.summaries {
		if len(summary.OldStores) == 0 || !summary.IsLeaderUnconfirmed {
			continue
		}
		for _, replica := range c.ranges.find(summary.ID).route.Range.Replicas {
			if routing.GetIssuingCell(replica.Store.Id) != c.term.Cell {
				isNeeded[replica.Store.Id] = true
				m.pingStore(replica.Store)
			}
		}
	}
	for _, storeID := range slices.Sorted(maps.Keys(m.isUnreachable)) {
		if !isNeeded[storeID] {
			m.setUnreachable(storeID, false)
		}
	}
}

func (m *foreignVoterMonitor) pingStore(store *wire.Member) {
	if m.isPinging[store.Id] {
		return
	}
	m.isPinging[store.Id] = true
	m.cell.stores.peers.GetMember(store).Call(newPing(), m.cell.config.SuspectTimeout, func(reply *wire.Message) {
		delete(m.isPinging, store.Id)
		m.setUnreachable(store.Id, reply.GetError() != nil)
	})
}

func (m *foreignVoterMonitor) setUnreachable(storeID uint32, isUnreachable bool) {
	if m.isUnreachable[storeID] == isUnreachable {
		return
	}
	if isUnreachable {
		m.isUnreachable[storeID] = true
	} else {
		delete(m.isUnreachable, storeID)
	}
	ranges := m.cell.ranges
	for _, summary := range ranges.summaries {
		if slices.Contains(summary.OldStores, storeID) {
			ranges.refresh(ranges.find(summary.ID))
		}
	}
}
