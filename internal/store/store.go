package store

import (
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/control/member"
	"github.com/zephyrline/zephyr/internal/health"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/store/datadir"
	"github.com/zephyrline/zephyr/internal/store/exporter"
	"github.com/zephyrline/zephyr/internal/store/liveness"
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

	replicaEnvironment *replica.Environment

	// The handlers act on the events of the components above, which hold their addresses before they are filled.
	identity     identityKeeper
	losses       lossRecorder
	verifier     verifier
	witnesses    witnessCoordinator
	handOffs     handOffManager
	lifecycle    replicaLifecycle
	bootstrapper bootstrapper
	rebuilder    rebuilder
	installer    installer
	finisher     applyFinisher
	recoveryHost recoveryHost
	heartbeats   heartbeatExchange
	requests     requestDispatcher

	isClosed bool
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
	}}
	s.workers = worker.NewRunner(loop, s.logger, s.handleWorkFailure)
	divergedCount := datadir.CountQuarantinedDivergences(config.getDataConfig())
	s.metrics.divergedReplicas.Set(float64(divergedCount))
	s.identity.resources = s.resources
	s.identity.adoptIdentity()
	s.createComponents(data)
	s.createHandlers(data)
	s.reporter.hasDivergedReplica = divergedCount > 0
	s.bootstrapper.openReplicas(data.Ranges)
	s.scheduleTicks()
	return s, nil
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
		s.requests.handleStoreRequest(s.newCall(conn, message), body.StoreRequest)
	case *wire.Message_EvidenceRequest:
		s.recoveryHost.handleEvidenceRequest(s.newCall(conn, message), body.EvidenceRequest)
	case *wire.Message_Control:
		s.rebuilder.learnEpochs(body.Control.GetSystemEpochs())
		s.recoveryHost.queryUnknownWitness(body.Control.GetHeartbeat())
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
	return s.heartbeats.hasReachedController && s.reporter.hasRecovered && s.isHealthy() && !s.reporter.isStopping && !s.workers.IsHalted()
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

func (s *Store) newCall(conn event.Conn, request *wire.Message) call {
	return rpc.NewIncomingCall(conn, request, s.loop.Now()).WithGrant(s.loop)
}
