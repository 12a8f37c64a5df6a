package snapshot

import (
	"errors"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/lsm"
	"github.com/zephyrline/zephyr/internal/store/apply"
	"github.com/zephyrline/zephyr/internal/store/raft"
	"github.com/zephyrline/zephyr/internal/store/worker"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

const testRangeID, receiverID, testKeyCount = 7, 2, 2000

// fixture is a source replica on one store, and a receiver on another.
type fixture struct {
	*simloop.World
	t     *testing.T
	state *wire.RangeState
	log   raft.Log

	senderProcess                  *simloop.Process
	sender                         *Sender
	receiver                       *Receiver
	senderMachine, receiverMachine *apply.StateMachine

	offerErr, installErr error
	isDiskFull           bool
	installed            *wire.RangeState
	results              []bool
}

func (f *fixture) GetDescriptor() *wire.Descriptor { return f.state.Range }
func (f *fixture) GetApplied() routing.Position    { return routing.Position(f.state.AppliedPosition) }
func (f *fixture) GetLog() *raft.Log               { return &f.log }
func (f *fixture) IsStopped() bool                 { return false }

func (f *fixture) GetLoad() (operationsPerSecond float64, sizeBytes uint64) { return 0, 0 }

func (f *fixture) ReportRefusal(uint32) {}

func (f *fixture) ReportSnapshot(_ uint32, isInstalled bool) {
	f.results = append(f.results, isInstalled)
}

func openMachine(t *testing.T) (storage.Engine, *apply.StateMachine) {
	engine, err := lsm.Open(storage.Options{FS: vfs.NewMem(), Directory: "state", IsDeterministic: true})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, engine.Close()) })
	machine, err := apply.New(engine)
	require.NoError(t, err)
	return engine, machine
}

func newFixture(t *testing.T) *fixture {
	f, logger := &fixture{World: simloop.NewWorld(1), t: t}, slog.New(slog.DiscardHandler)
	failTest := func(err error) { t.Error(err) }
	var engine storage.Engine
	engine, f.senderMachine = openMachine(t)
	f.createRange()
	f.senderProcess = f.StartProcess("sender")
	f.sender = NewSender(f.senderProcess, SenderConfig{
		Engine: engine, Machine: f.senderMachine, Workers: worker.NewRunner(f.senderProcess, logger, failTest), ChunkBytes: 512, CPUCount: cpusPerBusySlot,
		IsLive: func(uint32) bool { return true }, SentBytes: prometheus.NewCounter(prometheus.CounterOpts{}), Logger: logger,
	})

	process := f.StartProcess("receiver")
	process.SetIdentity(event.Identity{NodeID: receiverID})
	_, f.receiverMachine = openMachine(t)
	f.receiver = NewReceiver(process, ReceiverConfig{
		Machine: f.receiverMachine, Workers: worker.NewRunner(process, logger, failTest), OnWriteFailure: failTest,
		HasSpace:     func(*wire.Descriptor, bool) bool { return !f.isDiskFull },
		OnNoSpace:    func(*wire.RangeState) {},
		CheckOffer:   func(*wire.RangeState) error { return f.offerErr },
		AwaitInstall: func(_ *wire.RangeState, done func(error)) { done(f.installErr) },
		Install: func(writer *apply.SnapshotWriter, done func()) {
			require.NoError(t, writer.Install(nil))
			f.installed = writer.GetState()
			done()
		},
	})
	process.Listen(rpc.Serve(simloop.HandlerFunc(func(conn event.Conn, message *wire.Message) {
		call, request := rpc.NewIncomingCall(conn, message, process.Now()), message.GetStoreRequest()
		if offer := request.GetOfferSnapshot(); offer != nil {
			f.receiver.HandleOffer(call, offer)
		} else {
			f.receiver.HandleChunk(call, request.GetSnapshotChunk())
		}
	})))
	t.Cleanup(f.sender.Close)
	return f
}

func (f *fixture) createRange() {
	empty := &wire.RangeState{Range: &wire.Descriptor{
		RangeId: testRangeID, StartKey: []byte(keys.UserStart), EndKey: []byte(keys.UserEnd),
		Replicas: []*wire.Replica{{Id: receiverID, Store: &wire.Member{Id: receiverID, Address: "receiver"}}},
	}}
	command := &wire.Command{}
	for range testKeyCount {
		command.Writes = append(command.Writes, &wire.Write{Key: keys.Encode("bucket", fmt.Sprint(f.Rand().Uint64()))})
	}
	batch := f.senderMachine.NewBatch()
	batch.CreateRange(empty)
	outcome, err := batch.Apply(empty, routing.InitialPosition, command, nil, false)
	require.NoError(f.t, errors.Join(err, batch.Commit()))
	f.state, f.log = outcome.State, raft.NewLog(raft.HardState{}, routing.InitialPosition, nil)
}

func (f *fixture) isReceiving() bool {
	return f.receiver.IsReceiving(func(*wire.Descriptor) bool { return true })
}

func (f *fixture) startTransfer() {
	f.sender.Send(f, receiverID)
	require.True(f.t, f.RunUntil(f.isReceiving, time.Second))
}

func (f *fixture) computeChecksum(machine *apply.StateMachine) []byte {
	view, err := machine.NewSnapshot(testRangeID)
	require.NoError(f.t, err)
	defer view.Close()
	checksum, keyCount, err := view.ComputeChecksum()
	require.NoError(f.t, err)
	require.EqualValues(f.t, testKeyCount, keyCount)
	return checksum
}

func TestRepeatedRequestsShareOneTransfer(t *testing.T) {
	f := newFixture(t)
	f.startTransfer()
	f.sender.Send(f, receiverID)
	f.RunFor(time.Second)
	require.Equal(t, []bool{true}, f.results)
	require.Equal(t, f.computeChecksum(f.senderMachine), f.computeChecksum(f.receiverMachine))

	f.sender.Send(f, receiverID)
	require.Equal(t, []bool{true, true}, f.results)
	f.startTransfer() // The receiver may have lost its replica.
	f.RunFor(time.Second)
}

// otherRange is a source with the data of the fixture and its own voters.
type otherRange struct {
	*fixture
	descriptor          *wire.Descriptor
	results             []bool
	operationsPerSecond float64
}

func (r *otherRange) GetLoad() (operationsPerSecond float64, sizeBytes uint64) {
	return r.operationsPerSecond, 0
}

func (r *otherRange) GetDescriptor() *wire.Descriptor { return r.descriptor }

func (r *otherRange) ReportSnapshot(_ uint32, isInstalled bool) {
	r.results = append(r.results, isInstalled)
}

func (f *fixture) sendOtherRange(otherVoterIDs ...uint32) *otherRange {
	r := &otherRange{fixture: f, descriptor: f.state.Range.CloneVT()}
	for _, id := range otherVoterIDs {
		r.descriptor.Replicas = append(r.descriptor.Replicas, &wire.Replica{Id: id, Store: &wire.Member{Id: id}})
	}
	for _, member := range r.descriptor.Replicas {
		member.Role = wire.ReplicaRole_REPLICA_ROLE_VOTER
	}
	f.sender.Send(r, receiverID)
	return r
}

func TestQuorumSlotIsReassignedInEveryPhaseOfATransfer(t *testing.T) {
	for _, phase := range []sendPhase{sendReading, sendWaiting, sendComplete} {
		f, downID := newFixture(t), uint32(3)
		f.installErr = ErrNotNeeded
		f.sender.config.IsLive = func(storeID uint32) bool { return storeID != downID }
		for range maxOutgoingSnapshots {
			f.sender.running = append(f.sender.running, &outgoingTransfer{source: f, peer: rpc.NewPeer(f.senderProcess, "hung")})
		}
		second, first := f.sendOtherRange(1, 4), f.sendOtherRange(1, 3)
		require.True(t, f.RunUntil(func() bool { return f.sender.quorumTransfer.phase == phase }, time.Second))

		downID = 4
		f.sender.HandleLivenessChange()
		f.RunFor(time.Second)
		require.Equal(t, []bool{false}, first.results)
		require.Equal(t, []bool{true}, second.results)
		require.Len(t, f.sender.running, maxOutgoingSnapshots)
	}
}

func TestShortTransferLeavesTheEntriesAfterItsViewToRaft(t *testing.T) {
	f := newFixture(t)
	f.startTransfer()
	f.log = raft.NewLog(raft.HardState{}, routing.InitialPosition, []raft.Entry{{Position: routing.InitialPosition + 1}})
	f.state.AppliedPosition++
	f.RunFor(time.Second)
	require.EqualValues(t, routing.InitialPosition, f.installed.GetAppliedPosition())
	require.Equal(t, routing.InitialPosition.Index(), f.sender.GetTruncationLimit(f))
}

func TestTransferCarriesAndRetainsTheEntriesAfterItsView(t *testing.T) {
	f := newFixture(t)
	f.startTransfer()
	f.sender.running[0].startedAt -= logTailDelay
	first, second := routing.InitialPosition+1, routing.InitialPosition+2
	f.log = raft.NewLog(raft.HardState{}, routing.InitialPosition, []raft.Entry{{Position: first}, {Position: second}})
	f.state.AppliedPosition = uint64(first)
	require.Equal(t, routing.InitialPosition.Index(), f.sender.GetTruncationLimit(f))
	f.RunFor(time.Second)
	require.EqualValues(t, first, f.installed.GetAppliedPosition())

	f.state.AppliedPosition = uint64(second)
	require.Equal(t, first.Index(), f.sender.GetTruncationLimit(f))
	f.RunFor(catchUpPeriod)
	require.Equal(t, second.Index(), f.sender.GetTruncationLimit(f))
}

func TestRefusalIsASuccessOnlyIfTheSnapshotIsNotNeeded(t *testing.T) {
	for _, err := range []error{ErrNotNeeded, ErrNoCapacity, errors.New("overlap")} {
		for _, offerErr := range []error{err, nil} {
			f := newFixture(t)
			f.offerErr, f.installErr = offerErr, err
			f.sender.Send(f, receiverID)
			f.RunFor(time.Second)
			require.Equal(t, []bool{errors.Is(err, ErrNotNeeded)}, f.results)
			require.Nil(t, f.installed)
			require.False(t, f.isReceiving())
		}
	}
}

func TestReceiverAbortsTheTransferOfASilentSender(t *testing.T) {
	f := newFixture(t)
	f.startTransfer()
	f.senderProcess.Pause()
	f.RunFor(2*idleTimeout + time.Second)
	require.False(t, f.isReceiving())
	f.senderProcess.Resume()
	f.RunFor(time.Second)
	require.Equal(t, []bool{false}, f.results)
}

func TestTransferThatFillsTheDiskEndsAndIsRepeatedLater(t *testing.T) {
	f := newFixture(t)
	f.startTransfer()
	f.isDiskFull = true
	f.RunFor(time.Second)
	require.False(t, f.isReceiving())

	f.isDiskFull = false
	f.sender.Send(f, receiverID)
	f.RunFor(noSpaceRetryDelay)
	f.startTransfer()
	f.RunFor(time.Second)
	require.Equal(t, []bool{false, false, true}, f.results)
}

func TestHotRangeIsSentWhileColdOnesHoldAllSlots(t *testing.T) {
	f := newFixture(t)
	f.installErr = ErrNotNeeded
	for range maxOutgoingSnapshots {
		f.sender.running = append(f.sender.running, &outgoingTransfer{source: f, peer: rpc.NewPeer(f.senderProcess, "hung")})
	}
	cold := f.sendOtherRange(1, 3)
	hot := f.sendOtherRange(1, 3)
	hot.operationsPerSecond = minHotRate
	f.sender.HandleLivenessChange()
	f.RunFor(time.Second)
	require.Empty(t, cold.results)
	require.Equal(t, []bool{true}, hot.results)
}
