package controller

import (
	"time"

	"google.golang.org/protobuf/proto"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/control/settings"
	"github.com/zephyrline/zephyr/internal/health"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

const tickInterval = 250 * time.Millisecond

// cellController connects the parts of a cell's controller and dispatches its messages.
type cellController struct {
	*environment
	// uptime counts ticks, not clock time, so that a pause of this process is not held against
	// the nodes whose heartbeats it delayed.
	uptime time.Duration
	// hasAllReports becomes true, for good, once every store has reported all its replicas or
	// has been silent for the suspect timeout. Nothing is planned or removed before that.
	hasAllReports bool
	// hasLoadedSpans is false while directory lacks its spans, which can take longer than a lease. Until then the controller
	// has no route and no tick, does not report to the root, and answers only the heartbeats of witnesses and caches.
	hasLoadedSpans bool

	events      *eventLog
	directory   *directory
	members     *membership
	liveness    *livenessTracker
	revoker     *revoker
	drains      *drainOrders
	departures  *departureLog
	holders     *holderAssigner
	caches      *cacheSet
	feed        *feed
	ranges      *rangeTable
	coverage    *coverage
	pins        *pinSet
	rootClient  *rootClient
	stores      *storeCaller
	scheduler   *scheduler
	operator    *operator
	cleaner     *cleaner
	verifier    *verifier
	alarms      *alarmSet
	recoveries  *recoverySet
	migrations  *migrationLog
	maintenance *maintenanceSet
	// foreignProbes has, by store ID, those of probeForeignVoters.
	foreignProbes map[uint32]*health.Probe
	restores      *restoreVersionPublisher
	replacements  *replacementSet
	// learnedRootEpoch is the highest that another cell has named. The reports pass it on, and so end an old root on another store.
	learnedRootEpoch uint32
}

func newCellController(env *environment, state *persistentState) *cellController {
	c := &cellController{environment: env, events: &eventLog{environment: env}, directory: state.directory}
	c.scheduler = newScheduler(c)
	c.maintenance = newMaintenanceSet(c, state.maintenance)
	c.pins = &pinSet{cell: c, expiries: state.pins}
	c.alarms = &alarmSet{cell: c, spans: state.alarms, legacyRangeIDs: state.inconsistentRangeIDs}

	c.ranges = newRangeTable(c)
	c.coverage = newCoverage(c)
	c.feed = newFeed(c)
	c.stores = &storeCaller{cell: c, peers: rpc.NewPool(env.loop)}
	c.operator = &operator{cell: c, finishingMerges: map[uint64]bool{}}
	c.cleaner = &cleaner{cell: c, isQueued: map[uint64]bool{}}
	c.members = newMembership(c, state.membership)
	c.liveness = &livenessTracker{cell: c, members: c.members}
	c.holders = &holderAssigner{cell: c, members: c.members}
	c.drains = newDrainOrders(c.members)
	c.departures = newDepartureLog(c.members)
	c.revoker = &revoker{cell: c, members: c.members, exclusions: map[string]*delay{}}
	c.revoker.start(state.membership == nil)
	c.caches = newCacheSet(c)
	c.rootClient = newRootClient(c)
	c.verifier = newVerifier(c)
	c.migrations = &migrationLog{cell: c, spans: state.migrations, sources: map[uint64]*wire.Descriptor{}, isConfirming: map[uint64]bool{}}
	c.recoveries = newRecoverySet(c, state.recoveries)
	c.restores = &restoreVersionPublisher{cell: c}
	c.replacements = newReplacementSet(c)
	c.metrics.isLeader.Set(1)
	c.maintenance.applyWindows()
	return c
}

func (c *cellController) handleLoadedSpans() {
	c.hasLoadedSpans = true
	c.loop.Post(c.coverage.examineDirectory)
	for _, attempt := range c.recoveries.attempts {
		c.ranges.updateRoute(&wire.Route{Range: attempt.NewRange}) // The superseded replicas may be the first to report.
	}
	c.rootClient.scheduleReport(0)
	event.Every(c.loop, tickInterval, func() bool {
		c.tick()
		return true
	})
}

func (c *cellController) tick() {
	if c.replacements.checkOwnCell() != nil {
		return
	}
	c.uptime += tickInterval
	c.maintenance.tick()
	c.revoker.tick()
	c.liveness.tick()
	c.caches.tick()
	c.departures.tick()
	c.checkReports()
	if c.hasAllReports {
		c.pins.tick()
		c.alarms.convertLegacyRecords()
		c.cleaner.tick()
		c.replacements.tick()
		c.recoveries.tick()
		c.migrations.tick()
		c.probeForeignVoters()
		c.scheduler.tick()
		c.finishDrain()
	}
}

// checkReports starts what has been waiting for the stores' reports, if they are complete.
func (c *cellController) checkReports() {
	if !c.hasAllReports && c.liveness.haveAllStoresReported() {
		c.hasAllReports = true
		c.scheduler.requestPlan()
	}
	c.coverage.check()
	c.feed.resumeSynchronization()
}

func (c *cellController) handleRequest(r request, control *wire.Control) {
	if control.Cell != c.term.Cell {
		c.redirectRequest(r, control.Cell)
		return
	}
	if control.GetHeartbeat().GetStore().GetHasHeardController() {
		c.replacements.hasRunningStore = true
	}
	if role := control.GetHeartbeat().GetNode().GetRole(); !c.hasLoadedSpans && role != wire.NodeRole_NODE_ROLE_WITNESS && role != wire.NodeRole_NODE_ROLE_CACHE {
		r.fail(wire.Code_CODE_UNAVAILABLE, "the controller is starting")
		return
	}
	if failure := c.replacements.checkOwnCell(); failure != nil && control.GetListCells() == nil {
		r.send(failure)
		return
	}
	switch body := control.Body.(type) {
	case *wire.Control_Heartbeat:
		c.handleHeartbeat(r, body.Heartbeat)
	case *wire.Control_AnnounceRoot:
		c.rootClient.announcedRootAddresses = proto.CloneOf(body.AnnounceRoot).GetAddresses()
		r.send(&wire.Message{})
	case *wire.Control_ListCells:
		c.directory.handleListCells(r, body.ListCells, c.rootClient.reachesRoot())
	case *wire.Control_ListRecoveries:
		c.recoveries.handleList(r, body.ListRecoveries.GetStoreId())
	case *wire.Control_AddRecovery:
		c.recoveries.handleAdd(r, body.AddRecovery)
	case *wire.Control_RaiseRestoreVersion:
		c.restores.raiseRestoreVersion(body.RaiseRestoreVersion)
		c.storage.runAfterCommits(func() { r.send(&wire.Message{}) })
	case *wire.Control_LookupSpans:
		c.directory.handleLookupSpans(r, body.LookupSpans)
	case *wire.Control_LookupRange:
		c.ranges.handleLookup(r, body.LookupRange)
	default:
		if c.scheduler.assessment == nil {
			r.fail(wire.Code_CODE_UNAVAILABLE, "the controller is waiting for the stores' reports")
		} else {
			c.handleOperation(r, control)
		}
	}
}

// handleOperation handles the requests that need a complete view of the cell.
func (c *cellController) handleOperation(r request, control *wire.Control) {
	switch body := control.Body.(type) {
	case *wire.Control_OfferRange:
		c.scheduler.handleOffer(r, body.OfferRange)
	case *wire.Control_GetStatus:
		handleGetStatus(c, r, c.loop.Now())
	case *wire.Control_ListRanges:
		handleListRanges(c, r, body.ListRanges, c.loop.Now())
	case *wire.Control_ListRangeSpans:
		c.ranges.handleListSpans(r, body.ListRangeSpans)
	case *wire.Control_Split:
		handleSplit(c, r, body.Split)
	case *wire.Control_Drain:
		handleDrain(c, r, body.Drain)
	case *wire.Control_Maintenance:
		c.maintenance.handleRequest(r, body.Maintenance)
	case *wire.Control_RetireNode:
		handleRetireNode(c, r, body.RetireNode)
	case *wire.Control_DeclareCellLost:
		if cell := body.DeclareCellLost.GetCell(); body.DeclareCellLost.GetIsDryRun() {
			checkLostCell(c, r, cell)
		} else {
			c.migrations.handleDeclareCellLost(r, cell)
		}
	case *wire.Control_ReplaceCell:
		c.replacements.handleCheck(r, body.ReplaceCell)
	case *wire.Control_ConfirmMigration:
		c.migrations.handleConfirm(r, body.ConfirmMigration)
	case *wire.Control_Verify:
		c.verifier.handleVerify(r, body.Verify)
	case *wire.Control_Recover:
		handleRecover(c, r, body.Recover)
	default:
		r.fail(wire.Code_CODE_INVALID_ARGUMENT, "a cell controller does not accept %T", body)
	}
}

func (c *cellController) redirectRequest(r request, cell uint32) {
	reply := rpc.NewError(wire.Code_CODE_NOT_LEADER, "the store does not run the controller of cell %d", cell)
	if cell != rootCell && c.directory.GetCell(cell) == nil {
		reply = rpc.NewError(wire.Code_CODE_NOT_LEADER, "cell %d is unknown; it needs \"zephyr init\"", cell)
	} else {
		reply.GetError().RedirectAddresses = c.rootClient.getSeeds(cell)
	}
	r.send(reply)
}

func (c *cellController) handleHeartbeat(r request, heartbeat *wire.Heartbeat) {
	r.settingsRevision = heartbeat.GetSettingsRevision()
	clusterID, node := c.term.Bootstrap.ClusterId, heartbeat.GetNode()
	switch {
	case node.GetAddress() == "" || node.Cell != c.term.Cell || heartbeat.Incarnation == 0:
		r.fail(wire.Code_CODE_INVALID_ARGUMENT, "a heartbeat needs an address, an incarnation and cell %d", c.term.Cell)
	case heartbeat.ClusterId != 0 && heartbeat.ClusterId != clusterID:
		r.fail(wire.Code_CODE_INVALID_ARGUMENT, "node %s belongs to cluster %016x, not %016x", node.Address, heartbeat.ClusterId, clusterID)
	case heartbeat.NodeId == 0 && c.directory.header.Version == 0:
		// A cell that the root refuses must not take in the nodes of the one that it accepted.
		r.fail(wire.Code_CODE_UNAVAILABLE, "the root controller has not accepted cell %d yet", c.term.Cell)
	case node.Role == wire.NodeRole_NODE_ROLE_CACHE:
		c.caches.handleHeartbeat(r, heartbeat)
	case node.Role == wire.NodeRole_NODE_ROLE_STORE || node.Role == wire.NodeRole_NODE_ROLE_WITNESS:
		c.members.handleHeartbeat(r, heartbeat)
	default:
		r.fail(wire.Code_CODE_INVALID_ARGUMENT, "node %s has the unknown role %d", node.Address, node.Role)
	}
}

// getIdleInterval returns the heartbeat interval of a node that has no load to report. Each
// heartbeat wakes two processes, and a witness's or cache's also wakes the stores of the system range.
func (c *cellController) getIdleInterval() (milliseconds uint32) {
	const heartbeatsPerTimeout = 4
	return uint32(min(c.config.SuspectTimeout, c.config.DeadTimeout/2, c.config.LeaseDuration).Milliseconds() / heartbeatsPerTimeout)
}

// replyToHeartbeat completes response and sends it once all that it may reveal is committed.
func (c *cellController) replyToHeartbeat(r request, response *wire.HeartbeatResponse) {
	response.ClusterId, response.ControllerAddresses = c.term.Bootstrap.ClusterId, c.getAddresses()
	response.ClusterVersion, response.Settings = c.getClusterVersion().Encode(), settings.GetIfNewer(c.settings, r.settingsRevision)
	response.SystemEpochs, response.UnixNanoseconds = c.getEpochs(), c.loop.WallTime().UnixNano()
	c.storage.runAfterCommits(func() {
		r.reply(&wire.ControlResponse{Body: &wire.ControlResponse_Heartbeat{Heartbeat: response}})
	})
}

func (c *cellController) handleClose(conn event.Conn) {
	c.liveness.handleClose(conn)
	c.feed.unsubscribe(conn)
}

func (c *cellController) stop() {
	c.stores.peers.Close()
	c.rootClient.caller.Close()
	c.metrics.clearCell()
}
