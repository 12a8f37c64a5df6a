package scenarios

import (
	"bytes"
	"maps"
	"runtime/debug"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/control/controller"
	"github.com/zephyrline/zephyr/internal/control/member"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/store"
	"github.com/zephyrline/zephyr/internal/store/raft"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/test/simulation"
)

// restartWithInjector runs the store of n with injector in its file system. The returned function
// stops it, and gives the disk back to the harness.
func (s *scenario) restartWithInjector(n *node, injector errorfs.Injector) (stop func()) {
	n.Kill()
	image, process := n.SaveDisk(), s.StartProcess(n.Address)
	fs := errorfs.Wrap(image, injector)
	identity, err := member.OpenIdentity(fs, dataDirectory, n.Node, process.Rand())
	require.NoError(s.t, err)
	running, err := store.Open(process, store.Config{
		Node: n.Node, Identity: identity, FS: fs, Directory: dataDirectory, MemoryBytes: 4 << 20,
		OpenEngine: simulation.OpenEngine, MemTableBytes: simulation.MemTableBytes,
		StartController: controller.NewStarter(process, controller.Config{}),
		OnFatal:         func(err error) { s.Failf("%s failed: %w", n.Name, err) },
	})
	require.NoError(s.t, err)
	process.Listen(rpc.Serve(running))
	s.RunFor(settleDelay)
	return func() {
		durable, isClosed := image.CrashClone(vfs.CrashCloneCfg{}), false
		running.Close(func() { isClosed = true })
		s.waitUntil("the store is closed", func() bool { return isClosed })
		process.Crash(true)
		n.RestoreDisk(durable)
	}
}

// recordAnnouncedPositions keeps the highest position that leader announces from now on, by range ID.
func (s *scenario) recordAnnouncedPositions(leader *node) map[uint64]uint64 {
	positions := map[uint64]uint64{}
	s.observeMessages(func(p *simloop.Packet) bool {
		for _, announcement := range p.Message.GetAnnounceRequest().GetAnnouncements() {
			if p.From == leader.Address {
				positions[announcement.RangeId] = max(positions[announcement.RangeId], announcement.Position)
			}
		}
		return false
	})
	return positions
}

// lacksEntry reports whether a log of store ends below the position that positions has for its range.
func (s *scenario) lacksEntry(store *node, positions map[uint64]uint64) bool {
	request := &wire.EvidenceRequest{RangeIds: slices.Sorted(maps.Keys(positions))}
	reply := s.requireSuccess(s.startCall(store, &wire.Message{Body: &wire.Message_EvidenceRequest{EvidenceRequest: request}}, callTimeout))
	return slices.ContainsFunc(reply.GetEvidenceResponse().Replicas, func(replica *wire.ReplicaEvidence) bool {
		return replica.LastPosition < positions[replica.RangeId]
	})
}

func TestFullDiskAcknowledgesNothingAndRecovers(t *testing.T) {
	const fullDuration = 10 * time.Second
	s := newScenario(t, simulation.Options{})
	_, full, _ := s.getReplicas(leftKey)
	var failureCount atomic.Int64
	injector := &errorfs.Toggle{Injector: errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind != errorfs.OpFileWrite && op.Kind != errorfs.OpFileWriteAt {
			return nil
		}
		failureCount.Add(1)
		return syscall.ENOSPC
	})}
	stop := s.restartWithInjector(full, injector)
	s.transferLeadership(s.getRoute(leftKey), full)
	s.RunFor(settleDelay)

	// The leader's disk fills up. The other two stores carry on.
	injector.On()
	s.putValue(leftKey)
	leader := s.waitForNewLeader(leftKey, full)
	other := s.selectStores(func(store *node) bool { return store != leader && store != full })[0]

	// Now a majority needs the full disk.
	acknowledgements := s.observeRaftMessages(func(m raftMessage) bool { return m.isFrom(full) && m.hasType(raft.MsgAppendResponse) })
	other.Kill()
	write := s.newWrite(leftKey)
	failureCount.Store(0)
	for deadline := s.Now() + fullDuration; s.Now() < deadline; s.RunFor(10 * time.Millisecond) {
		require.NotNil(t, s.attemptWrite(s.writer, write))
	}
	require.False(t, acknowledgements.hasMatched())
	require.Positive(t, failureCount.Load())
	require.LessOrEqual(t, failureCount.Load(), int64(5*fullDuration/time.Second), "the store retries without a pause")

	// The same process resumes, and what it acknowledges is durable.
	neededRangeIDs := []uint64{s.getSystemRoute().Range.RangeId, s.getRangeID(leftKey)} // The read needs no root range.
	absences := s.observeRaftMessages(func(m raftMessage) bool {
		isNeeded := slices.Contains(neededRangeIDs, m.RangeId)
		return isNeeded && slices.ContainsFunc(m.Entries, func(entry *wire.RaftEntry) bool {
			d := s.decodeCommand(entry).GetChange().GetRange()
			return d != nil && routing.FindReplicaOnStore(d, other.GetID()).GetIsAbsent()
		})
	})
	announced := s.recordAnnouncedPositions(leader)
	injector.Off()
	s.pollUntil("the retry succeeds", func() bool { return s.attemptWrite(s.writer, write) == nil })
	stop()
	leader.CutPower()
	absences.stop()
	full.Start()
	other.Start()
	// On a third of the seeds, a range has just recorded the other store as absent, or the leader has announced an entry
	// that no follower has. Only then must a range wait for the leader. After its removal, one disk alone has the write.
	s.RunFor(settleDelay)
	if absences.hasMatched() || s.lacksEntry(full, announced) {
		s.DeclareLost(leader.GetID())
	}
	require.Equal(t, write.Value, s.getValue(leftKey))
}

func TestSnapshotInstallWaitsForDiskSpace(t *testing.T) {
	for name, isFailing := range map[string]func(op errorfs.Op) bool{
		"record table": func(op errorfs.Op) bool { return op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".table") },
		"manifest": func(op errorfs.Op) bool {
			return op.Kind == errorfs.OpFileWriteAt && strings.Contains(op.Path, "/TREE-")
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, simulation.Options{StoreCount: 4})
			latest, full := s.putValue(leftKey), s.getSpareStores(leftKey)[0]
			failureCount := 0
			injector := &errorfs.Toggle{Injector: errorfs.InjectorFunc(func(op errorfs.Op) error {
				// A flush waits for space by itself, which would stop the simulation.
				if !isFailing(op) || !bytes.Contains(debug.Stack(), []byte("ingestion).Install(")) {
					return nil
				}
				failureCount++
				return syscall.ENOSPC
			})}
			stop := s.restartWithInjector(full, injector)
			injector.On()
			leader, follower, _ := s.getReplicas(leftKey)
			move := s.startMove(leftKey, leader, follower, full)
			s.RunFor(settleDelay)
			require.NoError(t, s.Err())
			require.Greater(t, failureCount, 1)
			require.Nil(t, s.inspectReplica(full, s.getRangeID(leftKey)))

			injector.Off()
			s.requireValue(s.startRead(full, s.finishChange(move), leftKey, 0), latest)
			stop()
		})
	}
}
