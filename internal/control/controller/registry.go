package controller

import (
	"bytes"
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/event"
)

// registry lists the cache processes, of any cell, that may be asking this cell's witnesses. It is
// part of the membership record.
//
// A registration ends by release, by expiry, or because a later process holds its port in the same kernel.
// The same address is no such proof: another machine can take it over. A silent cache may be a suspended virtual machine, so expiry does not rely on
// the cache's clocks alone: the controller commits its intent, from then on tells each witness with
// its lease to refuse the registration's ID, and removes the registration after the earlier leases.
// It keeps it for as long as a quorum of witnesses may not know that, because the cache could
// otherwise wake with a lease and ask two that were revoked without it.
type registry struct {
	members       *membership
	registrations []*registration
}

// registration is a cache process, and what this term has heard from it.
type registration struct {
	*wire.RegistrationRecord
	// conn carried the last heartbeat. It is nil before the first, and may be closed.
	conn                   event.Conn
	lastSeenAt             time.Duration // controller uptime
	confirmedRosterVersion uint64
	// Every list from expiryVersion on omits the ID, and every roster from fenceVersion on omits UnfencedWitness.
	expiryVersion, fenceVersion uint64
	// isExpired means that the leases from before the intent to expire have run out.
	isExpired bool
	// hasExited means that the address has refused a connection since the last heartbeat.
	hasExited bool
}

func newRegistry(m *membership) *registry {
	g := &registry{members: m}
	for _, record := range m.record.Registrations {
		cache := &registration{RegistrationRecord: record, lastSeenAt: m.cell.uptime, fenceVersion: m.record.Version}
		if g.registrations = append(g.registrations, cache); cache.IsExpiring {
			g.awaitExpiry(cache)
		}
	}
	return g
}

func (g *registry) handleHeartbeat(r request, heartbeat *wire.Heartbeat) {
	m, c := g.members, g.members.cell
	cache := g.find(heartbeat.Incarnation)
	if heartbeat.ReleasesRegistration {
		if cache != nil {
			g.remove(cache)
		}
		c.replyToHeartbeat(r, &wire.HeartbeatResponse{IntervalMilliseconds: c.getIdleInterval()})
		return
	}
	if cache == nil {
		record := &wire.RegistrationRecord{Incarnation: heartbeat.Incarnation, Address: heartbeat.Node.Address}
		if c.getClusterVersion() >= clusterversion.V5 {
			record.PortBinding = heartbeat.Node.PortBinding
		}
		cache = &registration{RegistrationRecord: record}
		g.registrations = append(g.registrations, cache)
		g.forgetLoss(cache.Address)
	}
	if cache.Id == 0 || cache.IsExpiring {
		m.record.LastRegistrationId++
		cache.Id, cache.IsExpiring = m.record.LastRegistrationId, false
		m.save()
	}
	cache.conn, cache.lastSeenAt, cache.isExpired, cache.hasExited = r.conn, c.uptime, false, false
	cache.confirmedRosterVersion = max(cache.confirmedRosterVersion, heartbeat.ConfirmedRosterVersion)
	if cache.UnfencedWitness != nil && cache.confirmedRosterVersion >= cache.fenceVersion {
		cache.UnfencedWitness = nil
		m.save()
	}
	g.removePredecessors(heartbeat.Node.PortBinding)
	c.revoker.finishConfirmedRevocations()
	response := &wire.HeartbeatResponse{RegistrationId: cache.Id, Roster: c.revoker.getCacheRoster(), Members: m.listNodesSince(heartbeat.ConfirmedRosterVersion)}
	if heartbeat.Cache != nil {
		response.LimitUsages = c.caches.getLimitUsages()
	}
	c.grantLease(r, response)
}

// removePredecessors ends the registrations of the processes that held the port of binding earlier.
func (g *registry) removePredecessors(binding *wire.PortBinding) {
	for _, cache := range slices.Clone(g.registrations) {
		if isEarlierBinding(cache.PortBinding, binding) {
			g.remove(cache)
		}
	}
}

func isEarlierBinding(a, b *wire.PortBinding) bool {
	return len(a.GetPortId()) > 0 && bytes.Equal(a.PortId, b.GetPortId()) && a.SinceBootNanoseconds < b.SinceBootNanoseconds
}

// requestRegistration makes the process at the address of cache register, which one of another cell does only on demand.
func (g *registry) requestRegistration(cache *registration) {
	c := g.members.cell
	c.stores.peers.Get(cache.Address).Send(&wire.Message{Body: &wire.Message_RequestRegistration{RequestRegistration: &wire.RequestRegistration{Cell: c.term.Cell}}})
}

// find returns the registration of a cache process, or nil.
func (g *registry) find(incarnation uint64) *registration {
	if index := slices.IndexFunc(g.registrations, func(cache *registration) bool { return cache.Incarnation == incarnation }); index >= 0 {
		return g.registrations[index]
	}
	return nil
}

// haveAllConfirmed reports whether no cache uses a witness that is revoking.
func (g *registry) haveAllConfirmed(witness *node) bool {
	return !slices.ContainsFunc(g.registrations, func(cache *registration) bool {
		return cache.mayAsk(witness) && (!cache.isExpired || witness.mayAnswer(cache))
	})
}

func (g *registry) tick() {
	c := g.members.cell
	for _, cache := range g.registrations {
		if !cache.IsExpiring && c.uptime-cache.lastSeenAt >= c.config.LeaseDuration {
			cache.IsExpiring = true
			g.members.save()
			g.awaitExpiry(cache)
		}
	}
	g.removeExpired()
}

func (g *registry) awaitExpiry(cache *registration) {
	cache.expiryVersion = g.members.record.Version
	expiringID := cache.Id
	g.members.cell.revoker.runAfterLeases(func() {
		// A cache that has returned has another ID.
		if g.find(cache.Incarnation) == cache && cache.Id == expiringID {
			cache.isExpired = true
			g.removeExpired()
		}
	})
}

func (g *registry) removeExpired() {
	for _, cache := range slices.Clone(g.registrations) {
		if cache.isExpired && (g.hasExited(cache) || !g.members.cell.revoker.mayQuorumAnswer(cache)) {
			g.members.cell.events.add("retire", 0, "the registration of cache %s has expired", cache.Address)
			g.recordLoss(cache)
			g.remove(cache)
		}
	}
}

func (g *registry) remove(cache *registration) {
	g.registrations = slices.DeleteFunc(g.registrations, func(other *registration) bool { return other == cache })
	g.members.save()
	g.members.cell.revoker.finishConfirmedRevocations()
}

func (g *registry) getRecords() (records []*wire.RegistrationRecord) {
	for _, cache := range g.registrations {
		records = append(records, cache.RegistrationRecord)
	}
	return records
}

// getList returns the registrations that a witness may answer. It may be sent once they are committed.
func (g *registry) getList() *wire.RegistrationList {
	list := &wire.RegistrationList{LastIssuedId: g.members.record.LastRegistrationId, Version: g.members.record.Version}
	for _, cache := range g.registrations {
		if !cache.IsExpiring {
			list.Ids = append(list.Ids, cache.Id)
		}
	}
	return list
}
