package apply

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/lsm"
	"github.com/zephyrline/zephyr/internal/store/layout"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/net/listing"
)

const (
	testDirectory  = "data/state"
	testChunkBytes = 256 << 10
)

var testTime = time.Unix(1_800_000_000, 0)

// testStore is a state machine with the applied state of its ranges.
type testStore struct {
	*StateMachine
	t         require.TestingT
	fs        *vfs.MemFS
	states    map[uint64]*wire.RangeState
	pageCache *listing.PageCache
}

func openStore(t require.TestingT, options storage.Options) *testStore {
	options.Zones = layout.Zones
	engine, err := lsm.Open(options)
	require.NoError(t, err)
	machine, err := New(engine)
	require.NoError(t, err)
	s := &testStore{StateMachine: machine, t: t, states: map[uint64]*wire.RangeState{}, pageCache: listing.NewPageCache(4 << 20)}
	ranges, _, err := machine.Load()
	require.NoError(t, err)
	for _, state := range ranges {
		s.states[state.Range.RangeId] = state
	}
	return s
}

func openMemoryStore(t *testing.T, fs *vfs.MemFS) *testStore {
	s := openStore(t, storage.Options{FS: fs, Directory: testDirectory, IsDeterministic: true})
	s.fs = fs
	t.Cleanup(func() { require.NoError(t, s.Close()) })
	return s
}

// newStore returns a store in which range 1 has all user keys.
func newStore(t *testing.T) *testStore {
	s := openMemoryStore(t, vfs.NewCrashableMem())
	s.createRange(newDescriptor(1, keys.UserStart, keys.UserEnd))
	return s
}

// drawPageLimits makes each limit of a page either its default, or so low that a few records reach it.
func (s *testStore) drawPageLimits(random *rand.Rand) {
	s.pageLimits = pageLimits{
		maxSteps: pickElement(random, 2, 3, 5, maxPageSteps), maxBytes: pickElement(random, 1, 200, maxPageBytes, maxPageBytes),
		maxReadBytes: pickElement(random, 1, 200, maxPageReadBytes, maxPageReadBytes), maxOwnerBytes: maxPageOwnerBytes,
	}
}

// openAfterCrash opens a copy of the store's synced data.
func (s *testStore) openAfterCrash(t *testing.T) *testStore {
	return openMemoryStore(t, s.fs.CrashClone(vfs.CrashCloneCfg{}))
}

func newDescriptor(rangeID uint64, start, end string) *wire.Descriptor {
	return &wire.Descriptor{RangeId: rangeID, StartKey: []byte(start), EndKey: []byte(end), Generation: 1, WitnessEpoch: 1}
}

func (s *testStore) createRange(d *wire.Descriptor) {
	s.states[d.RangeId] = &wire.RangeState{Range: d, AppliedPosition: uint64(routing.InitialPosition)}
	batch := s.NewBatch()
	batch.CreateRange(s.states[d.RangeId])
	require.NoError(s.t, batch.Commit())
}

func (s *testStore) applyToBatch(batch *Batch, rangeID uint64, command *wire.Command) Outcome {
	current := s.states[rangeID]
	absorbed := s.states[command.GetChange().GetAbsorbed().GetRangeId()]
	outcome, err := batch.Apply(current, routing.Position(current.AppliedPosition+1), command, absorbed, true)
	require.NoError(s.t, err)
	for _, state := range append(outcome.Children, outcome.State) {
		s.states[state.Range.RangeId] = state
	}
	return outcome
}

func (s *testStore) applyCommand(rangeID uint64, command *wire.Command) Outcome {
	batch := s.NewBatch()
	outcome := s.applyToBatch(batch, rangeID, command)
	require.NoError(s.t, batch.Commit())
	return outcome
}

func (s *testStore) applyWrites(rangeID uint64, writes ...*wire.Write) []*wire.WriteResult {
	command := newCommand(writes...)
	command.RecordsLocationsInHeads = clusterversion.GetRangeVersion(s.states[rangeID].Range) >= clusterversion.V6
	outcome := s.applyCommand(rangeID, command)
	require.False(s.t, outcome.IsRejected)
	return outcome.Results
}

func (s *testStore) getValue(key []byte) []byte {
	value, err := s.Get(key)
	require.NoError(s.t, err)
	return value
}

func (s *testStore) Get(key []byte) ([]byte, error) {
	lookups := []storage.Lookup{{Key: key}}
	_, err := s.engine.Get(lookups, nil)
	return lookups[0].Value, err
}

func (s *testStore) Flush() error { return s.engine.Flush(storage.Urgent) }

func (s *testStore) Close() error { return s.engine.Close() }

// writeSequence puts or deletes the keys that formatKey returns for [0, count).
func (s *testStore) writeSequence(count int, isDelete bool) {
	random, location := rand.NewChaCha8([32]byte{}), make([]byte, 100)
	for start := 0; start < count; start += 1000 {
		var writes []*wire.Write
		for index := start; index < min(start+1000, count); index++ {
			_, _ = random.Read(location)
			body, err := (&zephyrv1.Object{Location: location}).MarshalVT()
			require.NoError(s.t, err)
			writes = append(writes, &wire.Write{Key: formatKey(index), IsDelete: isDelete, Body: body})
		}
		s.applyWrites(1, writes...)
	}
}

func formatKey(index int) []byte { return keys.Encode("bucket", fmt.Sprintf("logs/%09d", index)) }

func newCommand(writes ...*wire.Write) *wire.Command {
	return &wire.Command{WitnessEpoch: 1, UnixNanoseconds: testTime.UnixNano(), Writes: writes}
}

func newPut(key, body string) *wire.Write { return &wire.Write{Key: []byte(key), Body: []byte(body)} }

// newRequest returns a put with a request hash.
func newRequest(key string, firstSent time.Time) *wire.Write {
	hash := xxh3.HashString128(key)
	return &wire.Write{
		Key: []byte(key), RequestHashHigh: hash.Hi, RequestHashLow: hash.Lo, PayloadHashHigh: 1, ReturnPrevious: true,
		FirstSentUnixMilliseconds: firstSent.UnixMilli(),
	}
}

func encodeValue(version uint64, body string) []byte {
	return keys.AppendValue(nil, version, testTime.UnixNano(), []byte(body))
}
