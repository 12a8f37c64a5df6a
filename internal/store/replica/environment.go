package replica

import (
	"math/rand/v2"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/store/raft"
)

// TickInterval is the time between two ticks. Timeouts count ticks and not clock time, so a store that
// was paused suspects nobody.
const TickInterval = 50 * time.Millisecond

// maxCampaignsPerTick spreads the elections after a peer's failure over several ticks.
const maxCampaignsPerTick = 1000

// Clock is the part of event.Loop that a replica reads.
type Clock interface {
	Now() time.Duration
	WallTime() time.Time
}

// Peers is the part of liveness.Tracker that a replica reads.
type Peers interface {
	IsLive(storeID uint32) bool
	CanLead(storeID uint32) bool
	IsDegraded(storeID uint32) bool
	GetSyncLatency(storeID uint32) time.Duration
	HasExceededAbsenceTimeout(storeID uint32) bool
	HasExceededLinkTimeout(storeID uint32) bool
	HasPositionHolders(storeID uint32) bool
	ReachesWitnessQuorum(storeID uint32, witnesses []*wire.Member) bool
	CanSend(storeID uint32, isBulk bool) bool
	CanSendCatchUp(storeID uint32) bool
}

// Environment has the inputs that the replicas of one store share. No input may pass an event to a replica.
type Environment struct {
	Clock  Clock
	Random *rand.Rand
	Peers  Peers
	// IsLost reports whether store is known to have lost its data for good.
	IsLost func(store *wire.Member) bool
	// CanProtect reports whether an [AwaitProtection] action would end soon.
	CanProtect func() bool
	// IsWitnessRevoked reports whether the revocation of a witness has been published.
	IsWitnessRevoked func(witnessID uint32) bool
	// OnReplicationStall is called when a leader resigns because its entries do not arrive.
	OnReplicationStall func()
	// GetMaxUnappliedBytes returns each follower's share of the memory for committed entries that wait to be applied.
	GetMaxUnappliedBytes func() int
	// HasHadLeader reports whether the store knows that the range has committed an entry.
	HasHadLeader func(rangeID uint64) bool
	// FindRouteBefore returns the route of the last local replica that starts before key, or nil.
	FindRouteBefore func(key []byte) *wire.Route
	// AllocateRangeIDs returns the first of count consecutive new range IDs, or 0 if it has none now.
	AllocateRangeIDs func(count int) (firstID uint64)
	// ClusterVersion is the one that the store has persisted. [Replica.HandleClusterVersionChange] follows a change.
	ClusterVersion clusterversion.Version
	// EntryPool has the memory of all entries that a replica proposes or receives.
	EntryPool EntryPool

	// campaignCount counts the campaigns since StartTick.
	campaignCount int
	// actionQueues and entryBuffer are reusable memory. Sharing it keeps it in the CPU's cache.
	actionQueues actionQueuePool
	entryBuffer  []raft.Entry
}

// StartTick must precede each round of calls to [Replica.Tick].
func (e *Environment) StartTick() { e.campaignCount = 0 }
