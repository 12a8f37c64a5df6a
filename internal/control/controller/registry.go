package controller

import (
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
)

// registry lists the cache processes, of any cell, that may be asking this cell's witnesses. It is
// part of the membership record.
//
// A registration ends only by release or expiry. Another process at its address proves nothing,
// because the first may be a suspended virtual machine. For the same reason expiry does not rely on
// the cache's clocks alone: the controller commits its intent, from then on tells each witness with
// its lease to refuse the registration's ID, and removes the registration after the earlier leases.
// Otherwise a cache that woke with a lease could ask witnesses that were revoked without it.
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
}

func newRegistry(m *membership) *registry {
	g := &registry{members: m}
	for _, record := range m.record.Registrations {
		cache := &registration{RegistrationRecord: record, lastSeenAt: m.cell.uptime}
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
		cache = &registration{RegistrationRecord: record}
		g.registrations = append(g.registrations, cache)
	}
	if cache.Id == 0 || cache.IsExpiring {
		m.record.LastRegistrationId++
		cache.Id, cache.IsExpiring = m.record.LastRegistrationId, false
		m.save()
	}
	cache.conn, cache.lastSeenAt = r.conn, c.uptime
	cache.confirmedRosterVersion = max(cache.confirmedRosterVersion, heartbeat.ConfirmedRosterVersion)
	m.finishConfirmedRevocations()
	c.grantLease(r, &wire.HeartbeatResponse{RegistrationId: cache.Id, Roster: m.getCacheRoster()})
}

// find returns the registration of a cache process, or nil.
func (g *registry) find(incarnation uint64) *registration {
	if index := slices.IndexFunc(g.registrations, func(cache *registration) bool { return cache.Incarnation == incarnation }); index >= 0 {
		return g.registrations[index]
	}
	return nil
}

func (g *registry) haveAllConfirmed(rosterVersion uint64) bool {
	return !slices.ContainsFunc(g.registrations, func(cache *registration) bool { return cache.confirmedRosterVersion < rosterVersion })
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
}

func (g *registry) awaitExpiry(cache *registration) {
	c, expiringID := g.members.cell, cache.Id
	c.runAfterLeases(func() {
		// A cache that has returned has another ID.
		if g.find(cache.Incarnation) == cache && cache.Id == expiringID {
			c.events.add("retire", 0, "the registration of cache %s has expired", cache.Address)
			g.remove(cache)
		}
	})
}

func (g *registry) remove(cache *registration) {
	g.registrations = slices.DeleteFunc(g.registrations, func(other *registration) bool { return other == cache })
	g.members.save()
	g.members.finishConfirmedRevocations()
}

func (g *registry) getRecords() (records []*wire.RegistrationRecord) {
	for _, cache := range g.registrations {
		records = append(records, cache.RegistrationRecord)
	}
	return records
}

// getList returns the registrations that a witness may answer. It may be sent once they are committed.
func (g *registry) getList() *wire.RegistrationList {
	list := &wire.RegistrationList{LastIssuedId: g.members.record.LastRegistrationId}
	for _, cache := range g.registrations {
		if !cache.IsExpiring {
			list.Ids = append(list.Ids, cache.Id)
		}
	}
	return list
}
