package store

import (
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/batching"
	"github.com/zephyrline/zephyr/internal/control/member"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/store/datadir"
	"github.com/zephyrline/zephyr/internal/store/exporter"
	"github.com/zephyrline/zephyr/internal/store/liveness"
	"github.com/zephyrline/zephyr/internal/store/queuemeter"
	"github.com/zephyrline/zephyr/internal/store/recovery"
	"github.com/zephyrline/zephyr/internal/store/replica"
	"github.com/zephyrline/zephyr/internal/store/snapshot"
	"github.com/zephyrline/zephyr/internal/store/staging"
	"github.com/zephyrline/zephyr/internal/witness"
)

// createComponents creates each component after those that it calls. Its callbacks go to the handlers, and none
// runs before createHandlers has returned.
func (s *Store) createComponents(data *datadir.Data) {
	// Connections to other nodes.
	s.calls = rpc.NewPool(s.loop)
	s.peers = s.newPeerTracker(data.Log.GetPeerDurablePositions())
	s.announcer = witness.NewAnnouncer(s.loop, witness.AnnouncerConfig{
		OnAdvance: s.witnesses.handleGateAdvance,
		OnInit:    s.witnesses.handleWitnessInit,
		IsRevoked: s.peers.IsWitnessRevoked, IsFenced: s.peers.IsWitnessFenced,

		OnSessionChange: s.witnesses.discardAcknowledgements, OnBaselinesMissing: s.witnesses.scheduleBaselines,
	})
	s.link = member.NewLink(s.loop, member.LinkConfig{
		Node: s.config.Node, Identity: s.config.Identity, JoinAddresses: s.config.JoinAddresses, ClusterID: s.config.ClusterID, Logger: s.logger,
		FillHeartbeat: s.heartbeats.fillHeartbeat,
		OnResponse:    s.heartbeats.handleResponse, OnCellReplaced: s.handleCellReplaced,
		GetCallerAddresses: func() []string { return s.controllers.searchingAddresses },
	})
	s.reporter = newReporter(s.resources, s.link)

	// The request path.
	s.disk = newDiskMonitor(s.resources, s.peers, func() int { return s.compactor.countTombstoneBytes() })
	s.load = newLoadMonitor(s.resources, s.reporter, s.disk, s.peers)
	s.log = newLogWriter(s.resources, s.peers, &batching.Rounds{}, data.Log, data.BootPosition)
	s.proposer = newProposer(s.resources, s.disk, s.load, s.log, s.isHealthy)
	s.applier = newApplier(s.resources, s.log, applyHandlers{
		onApplied: s.finisher.finishApplyTask, onSampled: s.proposer.lagThrottle.recordSamples, onDamage: s.finisher.handleApplyDamage,
		onUploadMissing: s.lifecycle.awaitSnapshot, onUnknownEntry: s.finisher.handleUnknownEntry,
	})
	s.readIndexBatcher = newReadIndexBatcher(s.loop, s.witnesses.isFenced)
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
	s.repairer = &repairer{resources: s.resources, peers: s.peers, receiver: s.receiver, restartReplica: s.lifecycle.restartReplica}
	s.uploads = staging.NewReceiver(stagingHost{s.replicas, s.calls, s.disk}, s.machine, s.workers, s.config.MemoryBytes)
	s.exporter = exporter.New(s.loop, s.workers, s.machine, s.config.OpenBackupRepository, s.config.BackupPartBytes)
	s.restorer = absentRestorer{}
	if s.config.NewRestorer != nil {
		s.restorer = s.config.NewRestorer(s.findLedRange)
	}
	queuemeter.Start(s.loop, s.workers, s.engine, s.config.Metrics)
	s.controllers = &controllerHost{resources: s.resources, link: s.link, proposer: s.proposer, readIndexBatcher: s.readIndexBatcher}
	s.controllers.epochs = s.config.Identity.Get().SystemEpochs
	s.controllers.learnEpochs = func(epochs *wire.SystemEpochs) { s.rebuilder.learnEpochs(epochs) }

	// What replicas need.
	s.rangeIDs = newRangeIDAllocator(s.log, data.Log.GetRangeIDEpoch())
	s.scheduler = &scheduler{awakeReplicas: s.metrics.awakeReplicas}
	s.replicaEnvironment = s.newReplicaEnvironment()
}

// createHandlers fills the handlers, each after those that it calls.
func (s *Store) createHandlers(data *datadir.Data) {
	s.identity.environment = s.replicaEnvironment
	s.losses = lossRecorder{resources: s.resources, peers: s.peers}
	s.verifier = verifier{resources: s.resources, calls: s.calls}
	s.witnesses = witnessCoordinator{
		resources: s.resources, announcer: s.announcer, peers: s.peers, log: s.log, scheduler: s.scheduler, readIndexBatcher: s.readIndexBatcher,
	}
	s.handOffs = handOffManager{resources: s.resources, applier: s.applier}
	s.lifecycle = replicaLifecycle{
		resources: s.resources, peers: s.peers, announcer: s.announcer, recovery: s.recovery, reporter: s.reporter, reads: s.reads,
		receiver: s.receiver, environment: s.replicaEnvironment, executor: s.execute,
	}
	s.bootstrapper = bootstrapper{
		resources: s.resources, identity: &s.identity, lifecycle: &s.lifecycle, fail: s.fail, hasQuarantinedData: data.HasQuarantinedData,
	}
	s.rebuilder = rebuilder{
		resources: s.resources, identity: &s.identity, lifecycle: &s.lifecycle, link: s.link, controllers: s.controllers, rangeIDs: s.rangeIDs,
	}
	s.installer = installer{
		resources: s.resources, identity: &s.identity, lifecycle: &s.lifecycle, calls: s.calls, peers: s.peers, reporter: s.reporter,
		receiver: s.receiver, repairer: s.repairer, compactor: s.compactor,
	}
	s.finisher = applyFinisher{
		resources: s.resources, applier: s.applier, proposer: s.proposer, load: s.load, compactor: s.compactor, reporter: s.reporter,
		announcer: s.announcer, preVotes: &s.preVotes, lifecycle: &s.lifecycle, verifier: &s.verifier, witnesses: &s.witnesses,
		reads: s.reads, handleRaftMessage: s.handleRaftMessage,
	}
	s.recoveryHost = recoveryHost{
		resources: s.resources, recovery: s.recovery, peers: s.peers, log: s.log, link: s.link, controllers: s.controllers, reporter: s.reporter,
		scheduler: s.scheduler, environment: s.replicaEnvironment, witnesses: &s.witnesses, rebuilder: &s.rebuilder,
	}
	s.heartbeats = heartbeatExchange{
		resources: s.resources, reporter: s.reporter, controllers: s.controllers, peers: s.peers, recovery: s.recovery, receiver: s.receiver,
		uploads: s.uploads, repairer: s.repairer, scheduler: s.scheduler, disk: s.disk, load: s.load, identity: &s.identity, installer: &s.installer,
		rebuilder: &s.rebuilder, recoveryHost: &s.recoveryHost, announcer: s.announcer, isHealthy: s.isHealthy, retire: s.retire,
	}
	s.requests = requestDispatcher{
		resources: s.resources, calls: s.calls, link: s.link, peers: s.peers, recovery: s.recovery, proposer: s.proposer,
		readIndexBatcher: s.readIndexBatcher, load: s.load, controllers: s.controllers, receiver: s.receiver, uploads: s.uploads,
		exporter: s.exporter, restorer: s.restorer, bootstrapper: &s.bootstrapper, installer: &s.installer, losses: &s.losses,
		rebuilder: &s.rebuilder, recoveryHost: &s.recoveryHost, verifier: &s.verifier,
		importer:  &importer{resources: s.resources, peers: s.peers, link: s.link, reporter: s.reporter, disk: s.disk},
		recoverer: &rangeRecoverer{resources: s.resources, identity: &s.identity, lifecycle: &s.lifecycle, rangeIDs: s.rangeIDs},
	}
}

func (s *Store) newPeerTracker(durablePositions map[uint32]*wire.DurableLogPosition) *liveness.Tracker {
	return liveness.NewTracker(s.loop, liveness.Config{
		Cell: s.config.Node.Cell, AbsenceTicks: countTicks(s.config.AbsenceDelay), DurablePositions: durablePositions, Logger: s.logger,
		GetSelf:                func() *wire.Member { return s.self },
		GetDurablePosition:     s.getDurablePosition,
		GetReachableWitnessIDs: func() []uint32 { return s.announcer.GetReachableIDs() },
		IsHealthy:              s.isHealthy,
		Monitor:                s.monitor,
		CanAdvertisePosition:   func() bool { return s.recovery.CanAdvertisePosition() },
		HasPositionHolders:     func() bool { return s.recovery.HasHolders() },
		CheckDurablePosition:   s.checkDurablePosition,
		OnLivenessChange:       s.handleLivenessChange,
		OnAbsenceTimeout:       s.handleAbsenceTimeout,
		OnRosterChange:         s.witnesses.handleRosterChange,
	})
}

func (s *Store) newRecoveryManager() *recovery.Manager {
	return recovery.NewManager(s.loop, recovery.Config{
		SkipTicks: countTicks(min(skipDelay, s.config.DeadTimeout)), GetIdentity: s.config.Identity.Get,
		Holders: s.log.file.GetPositionHolders(), SaveHolders: s.recoveryHost.savePositionHolders, OnProtected: s.protection.deliverMessages,
		RetainPeer: s.peers.RetainStore, ReleasePeer: s.peers.ReleaseStore, IsLive: s.peers.IsLive,
		GetDurablePosition: s.getDurablePosition, CountSilentTicks: s.peers.CountSilentTicks, CheckDurablePosition: s.checkDurablePosition,
		LearnEpochs:            s.rebuilder.learnEpochs,
		RecordDurablePosition:  s.peers.RecordDurablePosition,
		GetControllerAddresses: s.link.GetControllerAddresses,
		CountDownTicks:         s.peers.CountDownTicks,
		IsWitnessRevoked:       s.peers.IsWitnessRevoked,
		IsWitnessQuorum:        witness.IsQuorum,
		TrySendToWitness:       s.announcer.TrySend,
	})
}

func (s *Store) newSnapshotSender() *snapshot.Sender {
	return snapshot.NewSender(s.loop, snapshot.SenderConfig{
		Engine: s.engine, Machine: s.machine, Workers: s.workers, ChunkBytes: s.config.SnapshotChunkBytes,
		CPUCount: s.config.CPUCount, IsLive: s.peers.IsLive, SentBytes: s.metrics.snapshotBytes, Logger: s.logger,
	})
}

func (s *Store) newSnapshotReceiver() *snapshot.Receiver {
	return snapshot.NewReceiver(s.loop, snapshot.ReceiverConfig{
		Machine: s.machine, Workers: s.workers, HasSpace: s.disk.hasSpaceForSnapshot, OnNoSpace: s.installer.discardOutdatedKeys,
		CheckOffer: s.installer.checkOffer, AwaitInstall: s.installer.awaitInstall, Install: s.installer.installSnapshot,
		OnWriteFailure: func(err error) {
			if datadir.IsDamage(err) { // The store would wait for a full replication that needs this snapshot.
				s.handleWorkFailure(err)
			}
		},
	})
}

func (s *Store) newReplicaEnvironment() *replica.Environment {
	environment := &replica.Environment{
		Clock: s.loop, Random: s.loop.Rand(), Peers: s.peers, OnReplicationStall: s.handOffs.handleReplicationStall,
		IsLost: s.recovery.IsLost, IsWitnessRevoked: s.peers.IsWitnessRevoked, GetMaxUnappliedBytes: s.applier.getMaxUnappliedBytes,
		CanProtect:   s.recovery.CanProtect,
		HasHadLeader: s.replicas.hasHadLeader, FindRouteBefore: s.replicas.findRouteBefore,
		ClusterVersion:   s.config.Identity.GetClusterVersion(),
		AllocateRangeIDs: func(count int) uint64 { return s.rangeIDs.allocate(s.self.Id, count) },
		EntryPool:        replica.EntryPool{MaxBytes: s.config.MaxLogMemoryBytes / entryPoolDivisor},
	}
	s.log.entryPool = &environment.EntryPool
	return environment
}

// findLedRange is the argument of Config.NewRestorer.
func (s *Store) findLedRange(key []byte) (rangeID uint64, self *wire.Member) {
	if r := s.replicas.findByKey(key); r != nil && r.leader != nil {
		rangeID = r.GetRangeID()
	}
	return rangeID, s.self
}
