package readpath

import (
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/lsm"
	"github.com/zephyrline/zephyr/internal/store/apply"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

const (
	testRangeID, testEpoch = 7, 3
	testTimeout            = 100 * time.Millisecond
)

var testKey = keys.Encode("bucket", "key")

// hookedEngine lets a test act as the store's loop in the middle of a read.
type hookedEngine struct {
	storage.Engine
	isUncached bool
	// beforeRead and afterRead may be nil.
	beforeRead, afterRead func()
}

func runHook(hook func()) {
	if hook != nil {
		hook()
	}
}

func (e *hookedEngine) TryGet(lookups []storage.Lookup, buffer []byte) []byte {
	if e.isUncached {
		return buffer
	}
	buffer, _ = e.Get(lookups, buffer)
	return buffer
}

func (e *hookedEngine) Get(lookups []storage.Lookup, buffer []byte) ([]byte, error) {
	runHook(e.beforeRead)
	defer runHook(e.afterRead)
	return e.Engine.Get(lookups, buffer)
}

func (e *hookedEngine) NewView(spans ...storage.Span) (storage.View, error) {
	runHook(e.beforeRead)
	defer runHook(e.afterRead)
	return e.Engine.NewView(spans...)
}

// fixture has one readable replica at index 10, and a reader on another loop than the store's.
type fixture struct {
	*simloop.World
	process    *simloop.Process
	loop       *simloop.Loop
	engine     *hookedEngine
	descriptor *wire.Descriptor
	replica    *Replica
	reader     *Reader

	awaitedIndexes []uint64
	reportedCost   int
}

type outcome struct {
	isDone   bool
	err      error
	response *wire.ReadResponse
}

func newFixture(t *testing.T) *fixture {
	engine, err := lsm.Open(storage.Options{FS: vfs.NewMem(), Directory: "data", MemoryBytes: 8 << 20, IsDeterministic: true})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, engine.Close()) })
	f := &fixture{World: simloop.NewWorld(1), engine: &hookedEngine{Engine: engine}}
	f.process = f.StartProcess("store")
	f.loop = f.process.AddLoop()
	machine, err := apply.New(f.engine)
	require.NoError(t, err)
	counter := prometheus.NewCounter(prometheus.CounterOpts{Name: "reads"})
	source := NewSource(Config{
		Loop: f.process, Engine: f.engine, Machine: machine, WorkerCount: 1, MaxLookupBytes: 4 << 20, MaxPageBytes: 4 << 20,
		OnWait:      func(_, index uint64) { f.awaitedIndexes = append(f.awaitedIndexes, index) },
		OnLoad:      func(_ uint64, _ []byte, cost int, _ bool) { f.reportedCost += cost },
		LookupWaits: &WaitMeter{}, CountShed: func(int) {}, Reads: counter, Errors: counter, Logger: slog.New(slog.DiscardHandler),
	})
	f.descriptor = &wire.Descriptor{RangeId: testRangeID, WitnessEpoch: testEpoch, StartKey: []byte(keys.UserStart), EndKey: []byte(keys.UserEnd)}
	f.replica, f.reader = source.AddReplica(Owner{}, f.buildState(10)), source.NewReader(f.loop)
	f.replica.SetReadable(true)
	f.commit(t, storage.Write{Key: testKey, Value: encodeValue(1)})
	return f
}

func encodeValue(version uint64) []byte { return keys.AppendValue(nil, version, 0, nil) }

func getPosition(index uint64) uint64 { return uint64(routing.NewPosition(1, index)) }

func (f *fixture) buildState(index uint64) *wire.RangeState {
	return &wire.RangeState{Range: f.descriptor, AppliedPosition: getPosition(index)}
}

func (f *fixture) commit(t *testing.T, write storage.Write) {
	require.NoError(t, f.engine.Commit(storage.Batch{Writes: []storage.Write{write}}))
}

func (f *fixture) startRead(isScan bool, minPosition uint64) *outcome {
	request := &wire.ReadRequest{RangeId: testRangeID, WitnessEpoch: testEpoch, MinPosition: minPosition, Accounts: []uint32{1}, Keys: [][]byte{testKey}}
	if isScan {
		request.Keys, request.Scan = nil, &wire.Scan{StartKey: testKey, Prefix: testKey, MaxItems: 10}
	}
	result := &outcome{}
	f.reader.Start(NewRead(f.reader.FindReplica(testRangeID), request, rpc.IncomingCall{Deadline: f.loop.Now() + testTimeout}, func(item *Read) {
		*result = outcome{true, item.Err, item.Response.CloneVT()}
	}))
	return result
}

func forEachReadKind(t *testing.T, run func(t *testing.T, f *fixture, isScan bool)) {
	for _, kind := range []string{"cached lookup", "uncached lookup", "scan"} {
		t.Run(kind, func(t *testing.T) {
			f := newFixture(t)
			f.engine.isUncached = kind == "uncached lookup"
			run(t, f, kind == "scan")
		})
	}
}

func TestReadIsDiscardedIfTheReplicaStopsDuringIt(t *testing.T) {
	forEachReadKind(t, func(t *testing.T, f *fixture, isScan bool) {
		f.engine.beforeRead = func() {
			f.replica.SetReadable(false)
			f.commit(t, storage.Write{Key: testKey, IsDelete: true})
		}
		result := f.startRead(isScan, 0)
		f.RunFor(testTimeout)
		require.ErrorIs(t, result.err, ErrMismatch)
	})
}

func TestReadIsDiscardedIfTheRangeSplitsDuringIt(t *testing.T) {
	forEachReadKind(t, func(t *testing.T, f *fixture, isScan bool) {
		f.engine.beforeRead = func() {
			f.descriptor = &wire.Descriptor{RangeId: testRangeID, WitnessEpoch: testEpoch + 1, StartKey: f.descriptor.StartKey, EndKey: testKey}
			f.replica.PublishApplied(f.buildState(11))
			f.commit(t, storage.Write{Key: testKey, IsDelete: true})
		}
		result := f.startRead(isScan, 0)
		f.RunFor(testTimeout)
		require.ErrorIs(t, result.err, ErrMismatch)
	})
}

func TestPositionIsThatFromBeforeTheRead(t *testing.T) {
	forEachReadKind(t, func(t *testing.T, f *fixture, isScan bool) {
		f.engine.afterRead = func() {
			f.commit(t, storage.Write{Key: testKey, Value: encodeValue(2)})
			f.replica.PublishApplied(f.buildState(11))
		}
		result := f.startRead(isScan, 0)
		f.RunFor(testTimeout)
		require.NoError(t, result.err)
		require.Equal(t, getPosition(10), result.response.Position)
	})
}

func TestReadWaitsForItsPosition(t *testing.T) {
	f := newFixture(t)
	first, second, expiring := f.startRead(false, getPosition(11)), f.startRead(false, getPosition(11)), f.startRead(false, getPosition(12))
	f.RunFor(time.Millisecond)
	require.False(t, first.isDone)
	require.True(t, f.replica.HasWaitingReads())
	require.Equal(t, []uint64{11, 12}, f.awaitedIndexes)

	f.commit(t, storage.Write{Key: testKey, Value: encodeValue(2)})
	f.replica.PublishApplied(f.buildState(11))
	f.RunFor(expiryInterval / 10)
	require.Equal(t, [][]byte{encodeValue(2)}, first.response.GetValues())
	require.Equal(t, getPosition(11), second.response.GetPosition())
	require.False(t, expiring.isDone)

	f.RunFor(testTimeout + expiryInterval)
	require.ErrorIs(t, expiring.err, ErrLagging)
	require.False(t, f.replica.HasWaitingReads())
}

func TestScanWhosePositionArrivesAtItsDeadlineIsNotShed(t *testing.T) {
	f := newFixture(t)
	f.startRead(false, getPosition(12)) // The expiry sweeps now fall between the scan's events.
	f.RunFor(expiryInterval / 2)
	result := f.startRead(true, getPosition(11))
	f.RunFor(testTimeout + expiryInterval/10)
	require.False(t, result.isDone)

	f.replica.PublishApplied(f.buildState(11))
	f.RunFor(expiryInterval / 10)
	require.ErrorIs(t, result.err, ErrLagging)
}

func TestWaitingReadEndsWhenTheReplicaStops(t *testing.T) {
	f := newFixture(t)
	result := f.startRead(false, getPosition(11))
	f.RunFor(time.Millisecond)
	f.replica.SetReadable(false)
	f.RunFor(expiryInterval / 10)
	require.ErrorIs(t, result.err, ErrMismatch)
}

func TestCloseWaitsForTheRunningJob(t *testing.T) {
	f := newFixture(t)
	f.process.SetWorkStalled(true)
	running := f.startRead(true, 0)
	f.RunFor(time.Millisecond)
	others := []*outcome{f.startRead(true, 0), f.startRead(false, 0), f.startRead(false, getPosition(11))}
	isClosed := false
	f.reader.Close(func() { isClosed = true })
	for _, result := range append(others, f.startRead(false, 0)) {
		require.ErrorIs(t, result.err, ErrMismatch)
	}
	f.RunFor(time.Second)
	require.False(t, isClosed)
	f.process.SetWorkStalled(false)
	f.RunFor(time.Second)
	require.True(t, running.isDone)
	require.True(t, isClosed)
}

func TestStoreLearnsTheLoadOfAnotherLoop(t *testing.T) {
	const readCount = 20_000
	f := newFixture(t)
	for range readCount {
		f.startRead(false, 0)
		f.RunFor(50 * time.Microsecond)
	}
	f.RunFor(2 * openSampleInterval)
	require.Equal(t, readCount, f.reportedCost)
}
