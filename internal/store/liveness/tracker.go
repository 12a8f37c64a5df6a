// Package liveness connects a store to the stores with which it shares a range.
//
// It carries their Raft messages, and detects their failures with one heartbeat per pair of stores,
// so that an idle range needs none. Heartbeats also carry the durable positions that reveal an old disk, the
// rosters that revoke witnesses, and the measurements of package health.
package liveness

import (
	"log/slog"
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/intmap"
	"github.com/zephyrline/zephyr/internal/health"
	"github.com/zephyrline/zephyr/internal/witness"
)

const (
	// For replicationTicks after an append, a heartbeat follows every tick, so that followers notice the failure of a leader with writes sooner.
	replicationTicks = 10
	// redialTicks of silence replace the connection, which TCP's backoff may keep silent.
	redialTicks = 40
	// retentionTicks is how long a peer is kept after the last shared range.
	retentionTicks = 200
)

// Config connects a [Tracker] to its store.
type Config struct {
	Cell uint32
	// AbsenceTicks is how long a peer must be down for OnAbsenceTimeout.
	AbsenceTicks int
	// DurablePositions has the peers' durable positions that the store had saved before its boot.
	DurablePositions map[uint32]*wire.DurableLogPosition
	Logger           *slog.Logger
	// Monitor gets a link for each peer.
	Monitor *health.Monitor

	// GetSelf returns the store, with ID 0 until it has joined a cluster.
	GetSelf func() *wire.Member
	// GetDurablePosition returns how far the store has synced its log.
	GetDurablePosition     func() *wire.DurableLogPosition
	GetReachableWitnessIDs func() []uint32
	// IsHealthy reports whether the store's disk makes progress.
	IsHealthy func() bool
	// CanAdvertisePosition reports whether the store has compared its disk with the positions that others hold.
	CanAdvertisePosition func() bool
	// HasPositionHolders reports whether the store can boot without evidence from a silent voter.
	HasPositionHolders func() bool

	// CheckDurablePosition receives a durable position of the store that the peer at holderAddress has seen. It retires the
	// store and returns false if the disk has not reached durablePosition.
	CheckDurablePosition func(durablePosition *wire.DurableLogPosition, holderAddress string) bool
	OnLivenessChange     func(storeID uint32, isLive bool)
	OnAbsenceTimeout     func(storeID uint32)
	OnRosterChange       func()
}

// Tracker holds the peers of one store. It belongs to one loop.
type Tracker struct {
	loop      event.Loop
	config    Config
	tickCount int
	// isStopping is set by AnnounceStop.
	isStopping, isClosed bool

	byID intmap.Map[*peer]
	// ordered has the values of byID in a deterministic order.
	ordered []*peer
	flusher *event.Trigger
	// liveStoreIDs has the live peers. It is replaced and never modified.
	liveStoreIDs []uint32

	durablePositionTable
	rosterTable
	diskShortage *wire.DiskShortage
}

// NewTracker returns a tracker without peers.
func NewTracker(loop event.Loop, config Config) *Tracker {
	t := &Tracker{loop: loop, config: config, rosterTable: newRosterTable(config.OnRosterChange)}
	t.durablePositionTable = newDurablePositionTable(config.DurablePositions)
	t.flusher = event.NewTrigger(loop, t.flush)
	return t
}

// Close closes all connections. No peer changes its liveness afterwards.
func (t *Tracker) Close() {
	t.isClosed = true
	for _, p := range t.ordered {
		p.close()
	}
}

// Retain makes the other stores of d peers until the matching call of Release.
func (t *Tracker) Retain(d *wire.Descriptor) { t.addToRangeCounts(d, 1) }

// Release undoes one call of Retain.
func (t *Tracker) Release(d *wire.Descriptor) { t.addToRangeCounts(d, -1) }

// RetainStore makes another store a peer until the matching call of ReleaseStore.
func (t *Tracker) RetainStore(store *wire.Member) { t.getOrAddPeer(store).rangeCount++ }

// ReleaseStore undoes one call of RetainStore.
func (t *Tracker) ReleaseStore(store *wire.Member) { t.getOrAddPeer(store).rangeCount-- }

func (t *Tracker) addToRangeCounts(d *wire.Descriptor, delta int) {
	for _, member := range d.Replicas {
		if !t.isSelf(member.Store.Id) {
			t.getOrAddPeer(member.Store).rangeCount += delta
		}
	}
}

func (t *Tracker) isSelf(storeID uint32) bool { return storeID == t.config.GetSelf().Id }

func (t *Tracker) findPeer(storeID uint32) *peer { return t.byID.Get(uint64(storeID)) }

func (t *Tracker) getOrAddPeer(member *wire.Member) *peer {
	p := t.findPeer(member.Id)
	if p == nil {
		p = newPeer(t.loop, member, t.config.Monitor.AddLink(member.Id))
		p.control.conn.OnDisconnect = func(error) { t.markSilent(p) }
		t.byID.Set(uint64(member.Id), p)
		t.ordered = append(t.ordered, p)
		t.sendHeartbeat(p)
	}
	return p
}

// GetMember requires that storeID is a live peer.
func (t *Tracker) GetMember(storeID uint32) *wire.Member { return t.findPeer(storeID).member }

// ListLivePeers returns the other stores that take part in Raft.
func (t *Tracker) ListLivePeers() (members []*wire.Member) {
	for _, storeID := range t.liveStoreIDs {
		members = append(members, t.GetMember(storeID))
	}
	return members
}

// IsLive reports whether storeID, which may be this store, takes part in Raft.
func (t *Tracker) IsLive(storeID uint32) bool {
	if p := t.findPeer(storeID); p != nil {
		return p.isLive
	}
	return t.isSelf(storeID) && t.config.IsHealthy()
}

// IsDegraded requires that storeID is this store or a live one.
func (t *Tracker) IsDegraded(storeID uint32) bool {
	if t.isSelf(storeID) {
		return t.config.Monitor.IsDegraded()
	}
	return t.findPeer(storeID).link.GetHeartbeat().IsDegraded
}

// GetSyncLatency returns the duration of the last sync of a live store. It returns 0 if its release reports none, and
// after a stall, which says nothing about the next sync.
func (t *Tracker) GetSyncLatency(storeID uint32) time.Duration {
	latency := t.config.Monitor.Disk.GetLatency()
	if !t.isSelf(storeID) {
		latency = time.Duration(t.findPeer(storeID).link.GetHeartbeat().GetSyncLatencyNanoseconds())
	}
	if latency >= health.StalledSyncLatency {
		return 0
	}
	return latency
}

// IsRetained reports whether a local descriptor or a call of RetainStore names storeID, which must be a peer.
func (t *Tracker) IsRetained(storeID uint32) bool { return t.findPeer(storeID).rangeCount > 0 }

// CanLead reports whether storeID is this store or a live one, and is not stopping.
func (t *Tracker) CanLead(storeID uint32) bool {
	if t.isSelf(storeID) {
		return !t.isStopping
	}
	return t.IsLive(storeID) && !t.findPeer(storeID).link.GetHeartbeat().IsStopping
}

// HasExceededAbsenceTimeout reports whether another store has been live neither for this one nor for its peers for Config.AbsenceTicks.
func (t *Tracker) HasExceededAbsenceTimeout(storeID uint32) bool {
	p := t.findPeer(storeID)
	return p != nil && p.downTicks >= t.config.AbsenceTicks
}

// HasExceededLinkTimeout is like HasExceededAbsenceTimeout, but disregards whether other stores reach storeID.
func (t *Tracker) HasExceededLinkTimeout(storeID uint32) bool {
	p := t.findPeer(storeID)
	return p != nil && !p.isLive && p.unreachableTicks >= t.config.AbsenceTicks
}

// HasPositionHolders reports whether storeID, which is this store or a live one, has position holders.
func (t *Tracker) HasPositionHolders(storeID uint32) bool {
	if t.isSelf(storeID) {
		return t.config.HasPositionHolders()
	}
	return t.findPeer(storeID).link.GetHeartbeat().HasPositionHolders
}

// RepeatAbsenceTimeouts calls Config.OnAbsenceTimeout again for each peer that has exceeded it. It is for a store that has given
// up its position holders, and now depends on absences.
func (t *Tracker) RepeatAbsenceTimeouts() {
	for _, p := range t.ordered {
		if t.HasExceededAbsenceTimeout(p.member.Id) {
			t.config.OnAbsenceTimeout(p.member.Id)
		}
	}
}

// CountDownTicks returns for how long storeID has been live neither for this store nor for its peers, or 0 if it is not a peer.
func (t *Tracker) CountDownTicks(storeID uint32) int {
	if p := t.findPeer(storeID); p != nil {
		return p.downTicks
	}
	return 0
}

// CountSilentTicks returns for how long storeID has sent nothing, or 0 if it is not a peer.
func (t *Tracker) CountSilentTicks(storeID uint32) int {
	if p := t.findPeer(storeID); p != nil {
		return p.link.CountSilentTicks()
	}
	return 0
}

// NeedsEveryTick reports whether entries flow to or from a live peer, or one has missed a heartbeat.
func (t *Tracker) NeedsEveryTick() bool {
	return slices.ContainsFunc(t.ordered, func(p *peer) bool {
		return p.isLive && (p.replicationTicksLeft > 0 || p.link.GetHeartbeat().IsReplicating || p.link.CountSilentTicks() > health.HeartbeatTicks)
	})
}

// ReachesWitnessQuorum reports whether the live peer storeID could open the commit gate for witnesses.
func (t *Tracker) ReachesWitnessQuorum(storeID uint32, witnesses []*wire.Member) bool {
	reachableCount, revokedCount := 0, 0
	for _, member := range witnesses {
		switch isRevoked := t.IsWitnessRevoked(member.Id); {
		case t.IsWitnessFenced(member.Id) || !isRevoked && t.findPeer(storeID).reportsWitness(member.Id):
			reachableCount++
		case isRevoked:
			revokedCount++
		}
	}
	if !slices.ContainsFunc(witnesses, func(member *wire.Member) bool { return t.findPeer(storeID).reportsWitness(member.Id) }) {
		return !slices.ContainsFunc(witnesses, func(member *wire.Member) bool { return !t.IsWitnessRevoked(member.Id) })
	}
	return witness.IsQuorum(reachableCount, revokedCount)
}

// Tick follows each tick of the monitor, and sends the heartbeats that are due.
func (t *Tracker) Tick() {
	t.tickCount++
	for _, p := range t.ordered {
		t.tickPeer(p)
	}
	t.ordered = slices.DeleteFunc(t.ordered, func(p *peer) bool { return p.unneededTicks >= retentionTicks })
	if t.tickCount%health.HeartbeatTicks == 0 {
		t.sendHeartbeats()
	}
}

func (t *Tracker) tickPeer(p *peer) {
	if p.link.HasTimedOut() {
		t.markSilent(p)
	}
	if p.replicationTicksLeft > 0 {
		p.replicationTicksLeft--
		t.sendHeartbeat(p)
	}
	p.unreachableTicks++
	if p.isLive {
		p.unreachableTicks = 0
	}
	p.downTicks++
	if p.isLive || t.isLiveForAnotherPeer(p) {
		p.downTicks = 0
	} else if p.downTicks == t.config.AbsenceTicks {
		t.config.OnAbsenceTimeout(p.member.Id)
	}
	if t.tickCount%redialTicks == 0 {
		p.checkConnections()
	}
	p.unneededTicks++
	if p.rangeCount > 0 {
		p.unneededTicks = 0
	} else if p.unneededTicks >= retentionTicks {
		p.close()
		t.config.Monitor.RemoveLink(p.link)
		t.recordLiveness(p.member.Id, false)
		t.byID.Set(uint64(p.member.Id), nil)
	}
}

// isLiveForAnotherPeer reports whether only the link to p has failed, which may be this store's fault.
func (t *Tracker) isLiveForAnotherPeer(p *peer) bool {
	return slices.ContainsFunc(t.ordered, func(other *peer) bool {
		return other.isLive && slices.Contains(other.link.GetHeartbeat().LiveStoreIds, p.member.Id)
	})
}

func (t *Tracker) recordLiveness(storeID uint32, isLive bool) {
	t.liveStoreIDs = slices.DeleteFunc(slices.Clone(t.liveStoreIDs), func(id uint32) bool { return id == storeID })
	if isLive {
		t.liveStoreIDs = append(t.liveStoreIDs, storeID)
	}
}

func (t *Tracker) markSilent(p *peer) {
	p.link.MarkSilent()
	t.setLive(p, false)
}

func (t *Tracker) setLive(p *peer, isLive bool) {
	if p.isLive == isLive || t.isClosed {
		return
	}
	t.recordLiveness(p.member.Id, isLive)
	p.isLive, p.downTicks = isLive, 0
	if isLive {
		p.bulk.sendPing() // connects before the first append
	} else {
		p.bulk.conn.Close()
	}
	t.config.Logger.Info("a peer's liveness changed", "peer", p.member.Address, "is_live", isLive)
	t.sendHeartbeat(p)
	t.config.OnLivenessChange(p.member.Id, isLive)
}
