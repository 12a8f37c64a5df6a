// Package witness implements both ends of the witness protocol, which docs/witness-protocol.md
// describes.
//
// A [Node] is a witness: it remembers the positions of recent writes and tells caches how new a
// value must be. On a store, an [Announcer] sends it those positions, and a [Gate] per led range
// keeps each entry from committing before a quorum of witnesses has it.
package witness

import (
	"cmp"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/control/member"
	"github.com/zephyrline/zephyr/internal/health"
)

const (
	defaultMemoryBytes    = 512 << 20
	defaultTagIdleTimeout = 10 * time.Minute
)

// Config configures a [Node]. A zero value means the default.
type Config struct {
	Node          *wire.Node
	Identity      *member.IdentityFile
	JoinAddresses []string
	// ClusterID is that of member.LinkConfig.
	ClusterID uint64
	// MemoryBytes bounds the state of all tags together. The default is 512 MiB.
	MemoryBytes int64
	// MaxSlotsPerRange bounds the table of one range, and 1 means a single version per range.
	// It is off by default, because a limit gains nothing over MemoryBytes and costs cache hits.
	// Set it to compare hit rates or to provoke collisions; see journal/witness-table.md.
	MaxSlotsPerRange int
	// TagIdleTimeout is how long a tag that nobody checks is kept. The default is 10 minutes.
	TagIdleTimeout time.Duration
	Logger         *slog.Logger
	Metrics        prometheus.Registerer
}

// Node is a witness. It is the [event.Handler] of its inbound connections, and all its methods
// run on its loop.
type Node struct {
	*server
	identity         *member.IdentityFile
	link             *member.Link
	logger           *slog.Logger
	durablePositions *durablePositionRegistry
	// releasedID is the last ID that this process has given up, or 0.
	releasedID uint32
	// leaseRequestedAt is when the last heartbeat was sent that the controller answered with a lease.
	leaseRequestedAt time.Duration
	storeBoots       map[uint32]storeBoot
}

// New starts a witness, which joins its cell and keeps renewing its lease.
func New(loop event.Loop, config Config) *Node {
	config.MemoryBytes = cmp.Or(config.MemoryBytes, defaultMemoryBytes)
	config.TagIdleTimeout = cmp.Or(config.TagIdleTimeout, defaultTagIdleTimeout)
	n := &Node{
		server:     newServer(loop, config),
		identity:   config.Identity,
		storeBoots: map[uint32]storeBoot{},
		logger:     cmp.Or(config.Logger, slog.New(slog.DiscardHandler)),
	}
	n.durablePositions = newDurablePositionRegistry(loop, n.identity, n.logger)
	n.setID(n.identity.Get().NodeId)
	n.adoptFence(n.identity.Get().RecoveryFence)
	n.link = member.NewLink(loop, member.LinkConfig{
		Node:          config.Node,
		Identity:      config.Identity,
		JoinAddresses: config.JoinAddresses,
		ClusterID:     config.ClusterID,
		Logger:        n.logger,
		Monitor:       health.NewMonitor(),
		FillHeartbeat: func(heartbeat *wire.Heartbeat, _ bool) {
			heartbeat.ReleasedWitnessId, heartbeat.ConfirmedRosterVersion = n.releasedID, n.registrations.GetVersion()
			heartbeat.RecoveryFenceVersion = n.fence.GetVersion()
		},
		OnResponse: n.handleHeartbeatResponse,
	})
	return n
}

// IsReady reports whether the witness holds a lease, and so answers checks.
func (n *Node) IsReady() bool { return n.hasLease() }

// AnnounceStop makes the controller count the witness as stopped when it admits a maintenance. The witness serves on.
func (n *Node) AnnounceStop() { n.link.AnnounceStop() }

// Close stops the heartbeats and timers. The witness refuses all later messages.
func (n *Node) Close() {
	n.link.Close()
	n.setID(0)
	n.isClosed = true
}

func (n *Node) handleHeartbeatResponse(response *wire.HeartbeatResponse, sentSinceBoot time.Duration, sentWallTime time.Time) {
	if response.IsRetired {
		n.rejoin()
		return
	}
	n.setID(n.identity.Get().NodeId)
	n.adoptFence(n.identity.Get().RecoveryFence)
	if response.LeaseMilliseconds > 0 && response.NodeId == n.id {
		n.lease, n.registrations = member.NewLease(response, sentSinceBoot, sentWallTime), response.Registrations
		n.leaseRequestedAt = sentSinceBoot
	}
}

// rejoin gives up a revoked ID. Stores have stopped announcing to it, so it must never answer
// another check.
func (n *Node) rejoin() {
	revokedID := n.identity.Get().NodeId
	n.logger.Warn("witness ID is revoked; rejoining under a new ID", "witness_id", revokedID)
	n.setID(0)
	if err := n.identity.Reset(); err != nil {
		// The next heartbeat carries the revoked ID again, which repeats this attempt.
		n.logger.Error("cannot reset the identity", "error", err)
		return
	}
	n.releasedID = revokedID
	n.link.ScheduleHeartbeat()
}
