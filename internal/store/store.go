package store

import (
	"errors"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/batching"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/queue"
	"github.com/zephyrline/zephyr/internal/control/member"
	"github.com/zephyrline/zephyr/internal/health"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/store/datadir"
	"github.com/zephyrline/zephyr/internal/store/exporter"
	"github.com/zephyrline/zephyr/internal/store/liveness"
	"github.com/zephyrline/zephyr/internal/store/queuemeter"
	"github.com/zephyrline/zephyr/internal/store/readpath"
	"github.com/zephyrline/zephyr/internal/store/recovery"
	"github.com/zephyrline/zephyr/internal/store/replica"
	"github.com/zephyrline/zephyr/internal/store/snapshot"
	"github.com/zephyrline/zephyr/internal/store/staging"
	"github.com/zephyrline/zephyr/internal/store/worker"
	"github.com/zephyrline/zephyr/internal/witness"
)

// Store connects the components of a store. All methods must be called on its loop.
type Store struct {
	*resources

	link      *member.Link
	announcer *witness.Announcer
	// baselineRangeIDs has the led ranges whose witnesses lack a baseline.
	baselineRangeIDs queue.Unique[uint64]
	// calls carries requests to other stores. Raft traffic has its own connections in peers.
	calls      *rpc.Pool
	recovery   *recovery.Manager
	protection *protectionQueue

	peers            *liveness.Tracker
	log              *logWriter
	checkpoints      *checkpointer
	scheduler        *scheduler
	readIndexBatcher *readIndexBatcher
	proposer         *proposer
	applier          *applier
	preVotes         preVoteBuffer
	reads            *readServer
	sender           *snapshot.Sender
	receiver         *snapshot.Receiver
	exporter         *exporter.Exporter
	restorer         Restorer
	uploads          *staging.Receiver
	rangeIDs         *rangeIDAllocator
	load             *loadMonitor
	disk             *diskMonitor
	compactor        *compactor
	expirer          *recordExpirer
	repairer         *repairer
	reporter         *reporter
	controllers      *controllerHost

	// replicaEnvironment and executor are the inputs and the output of every replica.
	replicaEnvironment *replica.Environment
	executor           executor

	// handOffRetryTick is the tick before which no further hand-off starts.
	handOffRetryTick     int
	drain                *drain
	isStopping, isClosed bool
	// hasRecovered is set once no replica has a recovery attempt, and at the latest after the dead timeout.
	hasRecovered bool
	// acceptsMigrations is from the last heartbeat response, and false before the first. See isMigration.
	acceptsMigrations                          bool
	hasReachedController, hasRemovedQuarantine bool
	// hasQuarantinedData is that of datadir.Data at boot.
	hasQuarantinedData bool
	// hasDivergedReplica includes the quarantined data.
	hasDivergedReplica bool
}

// Open recovers the store from its directory and starts it. It blocks while disk space or file
// descriptors are exhausted.
func Open(loop event.Loop, config Config) (*Store, error) {
	config = config.applyDefaults()
	data, err := datadir.Open(config.getDataConfig(), loop.WallTime())
	if err != nil {
		return nil, err
	}
	s := &Store{resources: &resources{
		loop: loop, config: config, logger: config.Logger, metrics: newMetrics(config.Metrics), self: &wire.Member{Address: config.Node.Address},
		engine: data.Engine, machine: data.Machine, replicas: newReplicaSet(loop, data.Tombstones, data.Groups), monitor: health.NewMonitor(),
	}, hasQuarantinedData: data.HasQuarantinedData}
	s.workers = worker.NewRunner(loop, s.logger, s.handleWorkFailure)
	divergedCount := datadir.CountQuarantinedDivergences(config.getDataConfig())
	s.metrics.divergedReplicas.Set(float64(divergedCount))
	s.hasDivergedReplica = divergedCount > 0
	s.adoptIdentity()
	s.createComponents(data)
	s.openReplicas(data.Ranges)
	s.scheduleTicks()
	return s, nil
}

// createComponents creates each component after those that it calls.
func (s *Store) createComponents(data *datadir.Data) {
	// Connections to other nodes.
	s.calls = rpc.NewPool(s.loop)
	s.peers = s.newPeerTracker(data.Log.GetPeerDurablePositions())
	s.announcer = witness.NewAnnouncer(s.loop, witness.AnnouncerConfig{
		OnAdvance: s.handleGateAdvance,
		OnInit:    s.handleWitnessInit,
		IsRevoked: s.peers.IsWitnessRevoked, IsFenced: s.peers.IsWitnessFenced,

		OnSessionChange: s.discardAcknowledgements, OnBaselinesMissing: s.scheduleBaselines,
	})
	s.link = member.NewLink(s.loop, member.LinkConfig{
		Node: s.config.Node, Identity: s.config.Identity, JoinAddresses: s.config.JoinAddresses, ClusterID: s.config.ClusterID, Logger: s.logger,
		FillHeartbeat: s.fillHeartbeat,
		OnResponse:    s.handleControllerResponse, OnCellReplaced: s.handleCellReplaced,
	})
	s.reporter = newReporter(s.resources, s.link)

	// The request path.
	s.disk = newDiskMonitor(s.resources, s.peers, func() int { return s.compactor.countTombstoneBytes() })
	s.load = newLoadMonitor(s.resources, s.reporter, s.disk)
	s.log = newLogWriter(s.resources, s.peers, &batching.Rounds{}, data.Log, data.BootPosition)
	s.proposer = newProposer(s.resources, s.disk, s.load, s.log, s.isHealthy)
	s.applier = newApplier(s.resources, s.log, applyHandlers{
		onApplied: s.finishApplyTask, onDamage: s.handleApplyDamage, onUploadMissing: s.awaitSnapshot, onUnknownEntry: s.handleUnknownEntry,
	})
	s.readIndexBatcher = newReadIndexBatcher(s.loop, s.isFenced)
	s.reads = newReadServer(s.resources, s.readIndexBatcher, s.applier, s.load)

	// Background work.
	s.protection = s.newProtectionQueue()
	s.recovery = s.newRecoveryManager()
	s.protection.recovery = s.recovery
	s.log.handleSynced = s.protection.handleSynced
	s.log.onDurablePosition = s.recovery.PublishDurablePosition
	s.sender, s.receiver = s.newSnapshotSender(), s.newSnapshotReceiver()
	s.checkpoints = &checkpointer{resources: s.resources, disk: s.disk, log: s.log, applier: s.applier, sender: s.sender, retire: s.retire}
	s.checkpoints.loader = &entryLoader{resources: s.resources, log: data.Log}
	s.expirer = newRecordExpirer(s.resources)
	s.compactor = &compactor{resources: s.resources, disk: s.disk, load: s.load, isBusy: s.log.rounds.IsAligned}
	s.repairer = &repairer{resources: s.resources, peers: s.peers, receiver: s.receiver, restartReplica: s.restartReplica}
	s.uploads = staging.NewReceiver(stagingHost{s.replicas, s.calls, s.disk}, s.machine, s.workers, s.config.MemoryBytes)
	s.exporter = exporter.New(s.loop, s.workers, s.machine, s.config.OpenBackupRepository, s.config.BackupPartBytes)
	s.restorer = absentRestorer{}
	if s.config.NewRestorer != nil {
		s.restorer = s.config.NewRestorer(s.findLedRange)
	}
	queuemeter.Start(s.loop, s.workers, s.engine, s.config.Metrics)
	s.controllers = &controllerHost{resources: s.resources, link: s.link, proposer: s.proposer, readIndexBatcher: s.readIndexBatcher}
	s.controllers.epochs = s.config.Identity.Get().SystemEpochs

	// What replicas need.
	s.rangeIDs = newRangeIDAllocator(s.log, data.Log.GetRangeIDEpoch())
	s.scheduler = &scheduler{awakeReplicas: s.metrics.awakeReplicas}
	s.replicaEnvironment, s.executor = s.newReplicaEnvironment(), s.execute
}

func (s *Store) adoptIdentity() {
	identity := s.config.Identity.Get()
	s.self = &wire.Member{Id: identity.NodeId, Address: s.self.Address}
	member.BindLoop(s.loop, identity)
	s.markDataDirectory()
}

func (s *Store) markDataDirectory() {
	config := s.config.getDataConfig()
	if err := errors.Join(datadir.MarkCell(config), datadir.MarkClusterVersion(config)); err != nil { // The next boot repeats it.
		s.logger.Warn("recording the cell and its version in the data directory failed", "error", err)
	}
}

// HandleMessage implements event.Handler.
func (s *Store) HandleMessage(conn event.Conn, message *wire.Message) {
	if s.workers.IsHalted() {
		conn.Close()
		return
	}
	switch body := message.Body.(type) {
	case *wire.Message_StoreBatch:
		body.StoreBatch.Heartbeat = copyHeartbeat(body.StoreBatch.Heartbeat)
		s.handleBatch(conn, body.StoreBatch)
		s.loop.RecycleMessage(message)
	case *wire.Message_ReadRequest:
		s.reads.handleRequest(s.newCall(conn, message), body.ReadRequest)
		if body.ReadRequest.Scan == nil { // The reader keeps a scan.
			s.loop.RecycleMessage(message)
		}
	case *wire.Message_WriteRequest:
		s.proposer.handleRequest(s.newCall(conn, message), body.WriteRequest)
		s.loop.RecycleMessage(message)
	case *wire.Message_StoreRequest:
		s.handleStoreRequest(s.newCall(conn, message), body.StoreRequest)
	case *wire.Message_EvidenceRequest:
		s.handleEvidenceRequest(s.newCall(conn, message), body.EvidenceRequest)
	case *wire.Message_Control:
		s.learnEpochs(body.Control.GetSystemEpochs())
		s.queryUnknownWitness(body.Control.GetHeartbeat())
		s.controllers.handleMessage(conn, message)
	default:
		rpc.Reply(conn, message, rpc.NewWrongRoleError("store", message))
	}
}

// HandleClose implements event.Handler.
func (s *Store) HandleClose(conn event.Conn, err error) {
	if !s.workers.IsHalted() {
		s.peers.HandleClose(conn)
		s.receiver.HandleClose(conn)
		s.controllers.handleClose(conn, err)
	}
}

// IsReady reports whether the store has joined, has reached its controller, has a working disk
// and counts in the quorums of its ranges.
func (s *Store) IsReady() bool {
	return s.hasReachedController && s.hasRecovered && s.isHealthy() && !s.isStopping && !s.workers.IsHalted()
}

// ListDescriptors returns the applied descriptors of the local replicas, in key order. The caller
// must not modify them.
func (s *Store) ListDescriptors() (descriptors []*wire.Descriptor) {
	for _, r := range s.replicas.list() {
		descriptors = append(descriptors, r.GetDescriptor())
	}
	return descriptors
}

// GetReadSource returns the source from which other loops of the process read the replicas. Their readers must be
// closed before the store.
func (s *Store) GetReadSource() *readpath.Source { return s.reads.source }

// isHealthy reports whether the disk makes progress. An unhealthy store takes no part in Raft.
func (s *Store) isHealthy() bool { return !s.log.isStalled() && !s.applier.isStalled() }

// isCorrupt reports whether the engine has found a damaged file.
func (s *Store) isCorrupt() bool { return len(s.engine.GetStatus().DamagedSpans) > 0 }
