package member

import (
	"cmp"
	"log/slog"
	"maps"
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/health"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

const (
	// HeartbeatInterval is the time from a response to the next heartbeat, unless it is urgent
	// or the response names another.
	HeartbeatInterval = 250 * time.Millisecond
	// DefaultDeadTimeout is the silence after which a store is presumed never to return.
	DefaultDeadTimeout = 30 * time.Second
	heartbeatTimeout   = 1500 * time.Millisecond
	// A store must answer a ping within minSearchPingTimeout, plus 1/searchPingDivisor of the time that the search has taken.
	minSearchPingTimeout = 250 * time.Millisecond
	searchPingDivisor    = 4
	// warningInterval is how long heartbeats fail before each warning in the log.
	warningInterval = 5 * time.Second
)

// LinkConfig configures a Link. Each callback runs on the loop and may be nil.
type LinkConfig struct {
	Node *wire.Node
	// Identity is nil for a cache, whose identity lasts as long as its process.
	Identity *IdentityFile
	// JoinAddresses are native addresses of any stores of the cluster.
	JoinAddresses []string
	// ClusterID is the only cluster that the node may join. If it is 0, FindCluster decides.
	ClusterID uint64
	Logger    *slog.Logger

	// Monitor is that of a cache or witness, or nil. The link updates and reports it.
	Monitor *health.Monitor

	// FillHeartbeat adds the node's report. isFirst means that the controller knows none of the
	// earlier reports: the connection is new or the last heartbeat failed.
	FillHeartbeat func(heartbeat *wire.Heartbeat, isFirst bool)
	// OnResponse receives each response after a changed identity has been saved, and the clocks
	// as read before the heartbeat was sent. If is_retired is set, it must reset the identity,
	// or have more to report.
	OnResponse func(response *wire.HeartbeatResponse, sentSinceBoot time.Duration, sentWallTime time.Time)
	// OnCellReplaced, unless it is nil, receives each refusal with is_cell_replaced.
	OnCellReplaced func(failure *wire.Error)
	// OnClusterFound receives the cluster of a cache, once, before any routing update.
	OnClusterFound func(clusterID uint64)
	// OnRoutingUpdate receives the updates that the controller pushes to a cache.
	OnRoutingUpdate func(update *wire.RoutingUpdate)
	// GetFallbackAddresses returns stores and witnesses that may know the controller once all the
	// usual stores have been replaced.
	GetFallbackAddresses func() []string
	// GetCallerAddresses returns the stores that have called the node while it had no controller.
	GetCallerAddresses func() []string
	// OnIsolationChange learns whether no store of the node's cell has answered for DefaultDeadTimeout,
	// or the stores have named a controller for as long that the node cannot reach.
	OnIsolationChange func(isIsolated bool)
}

// Link registers a node with its cell's controller and keeps it alive with heartbeats, one at a
// time. It belongs to one loop, and gives that loop the node's identity.
type Link struct {
	loop   event.Loop
	config LinkConfig
	logger *slog.Logger
	// startedAt is Heartbeat.started_unix_nanoseconds.
	startedAt int64
	// cacheIdentity replaces config.Identity if that is nil.
	cacheIdentity *wire.Identity
	// candidateClusterID is the cluster that a node without one tries to join in this round of its search, or 0.
	candidateClusterID uint64
	// controllerAddresses comes from the last response.
	controllerAddresses []string
	// storeAddresses is Identity.store_addresses, which is saved only from version 6 on.
	storeAddresses []string

	// cells and members are what the controller has last told a cache about the cluster and the cell.
	cells   routing.CellTable
	members []*wire.Node
	// address is where the next heartbeat goes. It is empty if no store is known.
	address string
	// peers holds the heartbeat connections. A response closes all but its own.
	peers map[string]*rpc.Peer
	// pollPeers has connections from the first probe of the join addresses until a cluster is found, and
	// those of queryWitnesses until the controller is.
	pollPeers *rpc.Pool
	// search is nil while heartbeats succeed.
	search   *search
	warnedAt time.Duration
	fallback fallback
	// reportedIncarnation is the incarnation whose reports the controller has, or 0.
	reportedIncarnation uint64

	// timerID identifies the only timer that may still send a heartbeat.
	timerID    uint64
	isInFlight bool
	isUrgent   bool
	isClosed   bool
	// isStopPending is Heartbeat.is_stop_pending.
	isStopPending bool
}

// NewLink returns a link that sends its first heartbeat in a later iteration.
func NewLink(loop event.Loop, config LinkConfig) *Link {
	l := &Link{loop: loop, config: config, logger: cmp.Or(config.Logger, slog.Default()), peers: map[string]*rpc.Peer{}}
	l.pollPeers, l.startedAt = rpc.NewPool(loop), loop.WallTime().UnixNano()
	if config.Identity == nil {
		// A cache's link to a second cell keeps the cluster that the first has found.
		l.cacheIdentity = &wire.Identity{Incarnation: max(1, loop.Rand().Uint64()), ClusterId: loop.GetIdentity().ClusterID}
	}
	l.bindLoop()
	l.storeAddresses = l.getIdentity().StoreAddresses
	l.search = &search{startedAt: loop.Now(), queue: l.getSeeds()}
	l.address, _ = l.search.advance(loop.Now(), nil, l.getSeeds)
	l.scheduleHeartbeat(0)
	return l
}

// ScheduleHeartbeat sends the next heartbeat as soon as possible. It does not shorten the delays of a
// search for the controller.
func (l *Link) ScheduleHeartbeat() {
	if !l.isUrgent && !l.isInFlight && l.search == nil {
		l.scheduleHeartbeat(0)
	}
	l.isUrgent = true
}

// AnnounceStop tells the controller that the node has been ordered to stop, although it may serve for a while.
func (l *Link) AnnounceStop() {
	l.isStopPending = true
	l.ScheduleHeartbeat()
}

// GetControllerAddresses returns the last known stores of the cell's system range, leader first.
// The caller must not modify the slice.
func (l *Link) GetControllerAddresses() []string {
	if l.controllerAddresses != nil {
		return l.controllerAddresses
	}
	return l.getIdentity().ControllerAddresses
}

// ListKnownStores returns the addresses of the stores that a store's cell has or had. The caller must not modify the slice.
func (l *Link) ListKnownStores() []string { return l.storeAddresses }

// ReachesController reports whether the controller has answered the last heartbeat.
func (l *Link) ReachesController() bool { return l.search == nil }

// ForgetController makes the identity's addresses those of the cell's system range again, after a rebuild has changed them.
func (l *Link) ForgetController() { l.controllerAddresses = nil }

// GetSettings returns the newest cluster-wide settings that the node has received, or nil. A change precedes
// LinkConfig.OnResponse, whose response then has them too. The caller must not modify them.
func (l *Link) GetSettings() *wire.Settings { return l.getIdentity().Settings }

// Close stops the heartbeats and the callbacks of the configuration.
func (l *Link) Close() {
	l.isClosed = true
	l.pollPeers.Close()
	l.closePeersExcept("")
}

func (l *Link) getIdentity() *wire.Identity {
	if l.config.Identity == nil {
		return l.cacheIdentity
	}
	return l.config.Identity.Get()
}

func (l *Link) bindLoop() { BindLoop(l.loop, l.getIdentity()) }

func (l *Link) getSeeds() []string {
	seeds := appendMissing(nil, l.GetControllerAddresses()...)
	if l.config.Node.Role == wire.NodeRole_NODE_ROLE_STORE {
		seeds = appendMissing(seeds, l.config.Node.Address)
	}
	for _, founder := range l.getIdentity().Bootstrap.GetStores() {
		seeds = appendMissing(seeds, founder.Address)
	}
	return appendMissing(seeds, l.config.JoinAddresses...)
}

func (l *Link) scheduleHeartbeat(delay time.Duration) {
	l.timerID++
	timerID := l.timerID
	l.loop.After(delay, func() {
		if timerID == l.timerID && !l.isClosed {
			l.sendHeartbeat()
		}
	})
}

// chooseCluster sets candidateClusterID and sends the heartbeat. A store or witness belongs to the
// cluster once it has saved the response. A cache does at once, because routes precede the response.
func (l *Link) chooseCluster() {
	proceed := func(clusterID uint64, err error) {
		if l.isClosed {
			return
		}
		if err != nil {
			l.search.queue = nil // The round is over.
			l.handleFailure(&wire.Error{Message: err.Error()})
			return
		}
		l.pollPeers.Close()
		l.candidateClusterID = clusterID
		if l.config.Identity == nil {
			l.cacheIdentity.ClusterId = clusterID
			l.bindLoop()
			if l.config.OnClusterFound != nil {
				l.config.OnClusterFound(clusterID)
			}
		}
		l.sendHeartbeat()
	}
	if l.config.ClusterID != 0 {
		proceed(l.config.ClusterID, nil)
	} else {
		pollClusters(l.loop, l.pollPeers, l.config.JoinAddresses, proceed)
	}
}

func (l *Link) sendHeartbeat() {
	if l.address == "" {
		l.handleFailure(&wire.Error{Message: "no join address is configured"})
		return
	}
	l.isInFlight, l.isUrgent = true, false
	identity := l.getIdentity()
	clusterID := cmp.Or(identity.ClusterId, l.candidateClusterID)
	if clusterID == 0 {
		l.chooseCluster()
		return
	}
	l.bindLoop() // The identity may have been reset.
	heartbeat := &wire.Heartbeat{Node: DescribeNode(l.loop, l.config.Node), Incarnation: identity.Incarnation, ClusterId: clusterID, NodeId: identity.NodeId}
	heartbeat.SettingsRevision, heartbeat.StartedUnixNanoseconds, heartbeat.IsStopPending = identity.Settings.GetRevision(), l.startedAt, l.isStopPending
	if l.config.Monitor != nil {
		heartbeat.Health = l.config.Monitor.NewReport(nil)
	}
	if l.config.FillHeartbeat != nil {
		l.config.FillHeartbeat(heartbeat, l.reportedIncarnation != identity.Incarnation)
	}
	l.reportedIncarnation = identity.Incarnation
	control := &wire.Control{Cell: l.config.Node.Cell, SystemEpochs: identity.SystemEpochs, Body: &wire.Control_Heartbeat{Heartbeat: heartbeat}}
	sentSinceBoot, sentWallTime := l.loop.ReadClocks()
	l.callController(control, func(reply *wire.Message) {
		response := reply.GetControlResponse().GetHeartbeat()
		if l.isClosed {
			return
		}
		if response == nil {
			l.handleFailure(reply.GetError())
			return
		}
		l.search, l.controllerAddresses = nil, response.ControllerAddresses
		if l.config.Monitor != nil && response.UnixNanoseconds != 0 {
			l.config.Monitor.RecordControllerClock(time.Unix(0, response.UnixNanoseconds), sentWallTime, l.loop.WallTime())
		}
		if len(response.Members) > 0 {
			l.members = response.Members
		}
		l.recordStoreAnswer("")
		l.closePeersExcept(l.address)
		l.pollPeers.Close()
		l.saveIdentity(identity.Incarnation, response, func() {
			l.bindLoop()
			if l.config.OnResponse != nil && l.getIdentity().Incarnation == identity.Incarnation {
				l.config.OnResponse(response, sentSinceBoot, sentWallTime)
			}
			l.finishHeartbeat(cmp.Or(time.Duration(response.IntervalMilliseconds)*time.Millisecond, HeartbeatInterval))
		})
	})
}

// callController calls done once. During a search it gives up on a store that does not even answer a ping, so that a
// silent one does not delay the others by heartbeatTimeout. The connection stays, and the timeout grows with the search.
func (l *Link) callController(control *wire.Control, done func(reply *wire.Message)) {
	peer, isDone := l.getPeer(), false
	finish := func(reply *wire.Message) {
		if !isDone {
			isDone = true
			done(reply)
		}
	}
	if l.search != nil {
		timeout := min(heartbeatTimeout, minSearchPingTimeout+(l.loop.Now()-l.search.startedAt)/searchPingDivisor)
		peer.Call(&wire.Message{Body: &wire.Message_Ping{Ping: &wire.Ping{}}}, timeout, func(reply *wire.Message) {
			if reply.GetError().GetCode() == wire.Code_CODE_DEADLINE_EXCEEDED {
				finish(reply)
			}
		})
	}
	peer.Call(&wire.Message{Body: &wire.Message_Control{Control: control}}, heartbeatTimeout, finish)
}

func (l *Link) finishHeartbeat(interval time.Duration) {
	if l.isInFlight = false; l.isUrgent {
		interval = 0
	}
	l.scheduleHeartbeat(interval)
}

func (l *Link) handleFailure(failure *wire.Error) {
	if failure.GetIsCellReplaced() && l.config.OnCellReplaced != nil {
		l.config.OnCellReplaced(failure)
	}
	now := l.loop.Now()
	if l.search == nil {
		l.search = &search{startedAt: now, queue: l.getSeeds(), tried: []string{l.address}}
	}
	if now-max(l.warnedAt, l.search.startedAt) >= warningInterval ||
		failure.GetCode() == wire.Code_CODE_INVALID_ARGUMENT && l.warnedAt == 0 {
		l.warnedAt = now
		l.logger.Warn("heartbeat to the cell controller failed", "address", l.address, "error", failure.GetMessage())
	}
	l.isInFlight, l.reportedIncarnation = false, 0
	if failure.GetCode() == wire.Code_CODE_NOT_LEADER {
		l.recordRedirect(failure.Routes)
		l.recordStoreAnswer(l.address)
	} else {
		l.recordSilence()
	}
	l.queryWitnesses()
	var delay time.Duration
	l.address, delay = l.search.advance(now, failure.GetRedirectAddresses(), l.getSeedsWithFallback)
	if delay > 0 {
		l.candidateClusterID = 0
	}
	l.scheduleHeartbeat(delay)
}

// saveIdentity stores what response adds to the identity, if that still has the given
// incarnation, and then calls done. If the write fails, the heartbeat counts as failed.
func (l *Link) saveIdentity(incarnation uint64, response *wire.HeartbeatResponse, done func()) {
	// The stored addresses are sorted, so that a change of leader causes no write.
	addresses := slices.Sorted(slices.Values(response.ControllerAddresses))
	witnessAddresses := response.WitnessAddresses
	if len(witnessAddresses) == 0 {
		witnessAddresses = l.getIdentity().WitnessAddresses
	}
	if len(response.StoreAddresses) > 0 {
		l.storeAddresses = response.StoreAddresses
	}
	var storeAddresses []string
	if clusterversion.Decode(max(response.ClusterVersion, l.getIdentity().FormatVersion)) >= clusterversion.V6 {
		storeAddresses = l.storeAddresses
	}
	drainRosterVersion := getDrainRosterVersion(l.getIdentity(), response)
	formatVersion := uint32(clusterversion.Decode(response.ClusterVersion))
	modify := func(identity *wire.Identity) *wire.Identity {
		identity.FormatVersion = max(identity.FormatVersion, formatVersion)
		if response.Settings.GetRevision() > identity.Settings.GetRevision() {
			identity.Settings = response.Settings
		}
		identity.SystemEpochs = routing.MergeEpochs(l.config.Node.Cell, identity.SystemEpochs, response.SystemEpochs)
		if response.RootRange.GetGeneration() > identity.RootRange.GetGeneration() {
			identity.RootRange = response.RootRange
		}
		if identity.Incarnation == incarnation {
			identity.ClusterId, identity.NodeId, identity.ControllerAddresses = response.ClusterId, response.NodeId, addresses
			identity.WitnessAddresses, identity.StoreAddresses, identity.DrainRosterVersion = witnessAddresses, storeAddresses, drainRosterVersion
			if response.RecoveryFence.GetVersion() > identity.RecoveryFence.GetVersion() {
				identity.RecoveryFence = response.RecoveryFence
			}
		}
		return identity
	}
	if l.config.Identity == nil {
		modify(l.cacheIdentity)
	}
	identity := l.getIdentity()
	if response.IsRetired || identity.NodeId == response.NodeId && slices.Equal(identity.ControllerAddresses, addresses) &&
		slices.Equal(identity.WitnessAddresses, witnessAddresses) && response.RecoveryFence == nil && identity.DrainRosterVersion == drainRosterVersion &&
		identity.FormatVersion >= formatVersion && identity.Settings.GetRevision() >= response.Settings.GetRevision() &&
		identity.RootRange.GetGeneration() >= response.RootRange.GetGeneration() && slices.Equal(identity.StoreAddresses, storeAddresses) &&
		routing.MergeEpochs(l.config.Node.Cell, identity.SystemEpochs, response.SystemEpochs) == identity.SystemEpochs {
		done()
		return
	}
	var err error
	l.loop.Go(func() { err = l.config.Identity.Update(modify) }, func() {
		switch {
		case l.isClosed:
		case err != nil:
			l.logger.Error("cannot save the node's identity", "error", err)
			l.reportedIncarnation, l.isUrgent = 0, false
			l.finishHeartbeat(HeartbeatInterval)
		default:
			// The controller gives a node work only once a heartbeat has carried its ID.
			l.isUrgent = true
			done()
		}
	})
}

// getDrainRosterVersion returns the next Identity.drain_roster_version. A deposed controller may not know of a drain.
func getDrainRosterVersion(identity *wire.Identity, response *wire.HeartbeatResponse) uint64 {
	switch version := response.Roster.GetVersion(); {
	case version <= identity.DrainRosterVersion:
		return identity.DrainRosterVersion
	case response.RefusesLearners:
		return version
	}
	return 0
}

func (l *Link) getPeer() *rpc.Peer {
	address := l.address
	if peer := l.peers[address]; peer != nil {
		return peer
	}
	peer := rpc.NewPeer(l.loop, address)
	peer.OnMessage = func(message *wire.Message) {
		l.cells.UpdateCells(message.GetRoutingUpdate().GetCells()...)
		if update := message.GetRoutingUpdate(); update != nil && l.config.OnRoutingUpdate != nil {
			l.config.OnRoutingUpdate(update)
		}
		if message.GetControlResponse().GetRosterChange() != nil {
			l.ScheduleHeartbeat()
		}
	}
	peer.OnDisconnect = func(error) {
		if l.address == address {
			l.reportedIncarnation = 0
			l.ScheduleHeartbeat()
		}
	}
	l.peers[address] = peer
	return peer
}

func (l *Link) closePeersExcept(retained string) {
	if len(l.peers) == 1 && l.peers[retained] != nil {
		return
	}
	for _, address := range slices.Sorted(maps.Keys(l.peers)) {
		if address != retained {
			l.peers[address].Close()
			delete(l.peers, address)
		}
	}
}
