package apply

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/zephyrline/zephyr/internal/storage"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

var stressDuration = flag.Duration("stress-duration", 2*time.Second, "how long TestConcurrentUseMatchesModel runs on each file system")

const (
	stressRangeCount  = 4
	stressReaderCount = 3
	maxRoundDuration  = 600 * time.Millisecond
)

// stressTest uses an engine as a store does, from several goroutines and with real background work,
// which the simulation has neither of.
type stressTest struct {
	*testStore
	ranges []*rangeModel
	// elapsed is the clock of the deduplication table. It runs thousands of times as fast as a real one.
	elapsed atomic.Int64

	changeCount, readCount, indexedReadCount, installCount atomic.Int64
}

// TestConcurrentUseMatchesModel runs rounds of writes, reads, snapshots and removals, and ends each
// with a crash. The schedule of the threads is not reproducible, so it takes no seed.
func TestConcurrentUseMatchesModel(t *testing.T) {
	t.Run("power loss in memory", func(t *testing.T) {
		runStressTest(t, storage.Options{FS: vfs.NewCrashableMem(), Directory: testDirectory})
	})
	t.Run("process crash on disk", func(t *testing.T) { runStressTest(t, storage.Options{Directory: t.TempDir()}) })
}

func runStressTest(t *testing.T, options storage.Options) {
	s := &stressTest{}
	for rangeID := range uint64(stressRangeCount) {
		s.ranges = append(s.ranges, newRangeModel(rangeID+1))
	}
	roundCount := 0
	for start := time.Now(); time.Since(start) < *stressDuration; roundCount++ {
		options.MemTableBytes = []int64{48 << 10, 384 << 10}[rand.IntN(2)]
		options.MemoryBytes = []int64{0, 0, 1 << 20}[rand.IntN(3)]
		s.testStore = openStore(t, options)
		for _, m := range s.ranges {
			require.NoError(t, s.checkRecovery(m))
		}
		var err error
		options.FS, err = s.runUntilCrash(options.FS)
		require.NoError(t, errors.Join(err, s.Close()))
	}
	t.Logf("%d crashes, %d changes, %d installs, %d reads, %d lookups without waiting", roundCount,
		s.changeCount.Load(), s.installCount.Load(), s.readCount.Load(), s.indexedReadCount.Load())
}

// runUntilCrash returns the file system after the crash. On a real one, Close drops the memtables.
func (s *stressTest) runUntilCrash(fs vfs.FS) (vfs.FS, error) {
	ctx, cancel := context.WithCancel(context.Background())
	group, ctx := errgroup.WithContext(ctx)
	repeatStep := func(step func() error) {
		group.Go(func() (err error) {
			for err == nil && ctx.Err() == nil {
				err = step()
			}
			return err
		})
	}
	for _, m := range s.ranges {
		repeatStep(func() error { return s.changeRange(m) })
	}
	for range stressReaderCount {
		repeatStep(func() error { return s.readRange(s.ranges[rand.IntN(len(s.ranges))]) })
	}
	repeatStep(s.runMaintenance)

	time.Sleep(rand.N(maxRoundDuration))
	var durableIndexes []int
	for _, m := range s.ranges {
		_, index := m.getIndexes()
		durableIndexes = append(durableIndexes, index)
	}
	if memory, isInMemory := fs.(*vfs.MemFS); isInMemory {
		fs = memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * rand.IntN(3), RNG: rand.New(rand.NewPCG(rand.Uint64(), 0))})
	}
	cancel()
	err := group.Wait()
	for index, m := range s.ranges {
		m.durableIndex = durableIndexes[index] // What became durable after the crash does not count.
	}
	return fs, err
}

// checkRecovery requires that the range is in a state that is not older than its durable one, and that
// exactly the requests up to that state are known. It then restarts the model from that state.
func (s *stressTest) checkRecovery(m *rangeModel) error {
	reader, err := s.NewReader(storage.AllKeys)
	if err != nil {
		return err
	}
	defer reader.Close()
	matches, err := m.readContent(reader)
	if err != nil {
		return err
	}
	offset := slices.IndexFunc(m.states[m.durableIndex:], matches)
	if offset < 0 {
		return fmt.Errorf("range %d recovered none of the states %d to %d", m.descriptor.RangeId, m.durableIndex, len(m.states)-1)
	}
	recoveredIndex := m.durableIndex + offset
	for index, state := range m.states {
		if state.request == nil {
			continue
		}
		// All destroyed states are equal, so a later one may be the recovered one.
		isLost := index > recoveredIndex && m.states[recoveredIndex].replica != nil
		result := s.LookupRequest(state.request, time.UnixMilli(state.request.FirstSentUnixMilliseconds))
		if index <= recoveredIndex && result == nil || isLost && result != nil && result.Code != wire.Code_CODE_DEADLINE_EXCEEDED {
			return fmt.Errorf("range %d recovered state %d, and the request of state %d has the result %v", m.descriptor.RangeId, recoveredIndex, index, result)
		}
	}
	m.states, m.visibleIndex, m.durableIndex = []*modelState{m.states[recoveredIndex]}, 0, 0
	return nil
}

// changeRange is called by one goroutine per range.
func (s *stressTest) changeRange(m *rangeModel) error {
	s.changeCount.Add(1)
	m.lastPosition++
	visibleIndex, _ := m.getIndexes()
	switch current := m.getStatesFrom(visibleIndex)[0]; {
	case current.replica == nil:
		// Another range's install may flush meanwhile, after which this one needs no flush.
		time.Sleep(rand.N(30 * time.Millisecond))
		return s.installState(m)
	case rand.IntN(200) == 0:
		return s.installState(m, m.descriptor)
	case rand.IntN(100) == 0:
		batch := s.NewBatch()
		batch.DestroyRange(m.descriptor, 0, true)
		return m.runChange(&modelState{}, batch.Commit)
	default:
		return s.applyRandomWrites(m, current)
	}
}

// drawBody returns a body that no other position has. A few are larger than a memtable.
func drawBody(position uint64) []byte {
	repeatCount := 1 + rand.IntN(30)
	if rand.IntN(1000) == 0 {
		repeatCount = 10_000
	}
	return bytes.Repeat(fmt.Appendf(nil, "%07d,", position), repeatCount)
}

func (s *stressTest) applyRandomWrites(m *rangeModel, current *modelState) error {
	next := &modelState{replica: current.replica.CloneVT(), values: current.values}
	next.replica.AppliedPosition = m.lastPosition
	command := newCommand()
	for range 1 + rand.IntN(12) {
		index := rand.IntN(modelKeyCount)
		write := &wire.Write{Key: m.keys[index], IsDelete: rand.IntN(3) == 0, Body: drawBody(m.lastPosition)}
		if rand.IntN(4) == 0 { // The condition holds, unless the engine reads a wrong value.
			write.IfVersion, write.IfAbsent = keys.GetVersion(next.values[index]), next.values[index] == nil
		}
		if next.values[index] = nil; !write.IsDelete {
			next.replica.LastVersion++
			next.values[index] = encodeValue(next.replica.LastVersion, string(write.Body))
		}
		command.Writes = append(command.Writes, write)
	}
	next.request = command.Writes[0]
	next.request.RequestHashHigh, next.request.RequestHashLow, next.request.PayloadHashHigh = rand.Uint64(), rand.Uint64(), 1
	next.request.FirstSentUnixMilliseconds = testTime.Add(time.Duration(s.elapsed.Load())).UnixMilli()

	batch := s.NewBatch()
	if _, err := batch.Apply(current.replica, routing.Position(m.lastPosition), command, nil, false); err != nil {
		return err
	}
	return m.runChange(next, batch.Commit)
}

func (s *stressTest) installState(m *rangeModel, replaced ...*wire.Descriptor) error {
	s.installCount.Add(1)
	next := &modelState{
		replica: &wire.RangeState{Range: m.descriptor, AppliedPosition: m.lastPosition, LastVersion: m.lastPosition << 8}, isInstalled: true,
	}
	keptPercent := 40 * rand.IntN(3)
	var records storage.Batch
	for index, key := range m.keys {
		if rand.IntN(100) < keptPercent {
			next.values[index] = encodeValue(next.replica.LastVersion, string(drawBody(m.lastPosition)))
			records.Set(key, next.values[index])
		}
	}
	chunk := &wire.SnapshotChunk{Data: exportChunk(s.t, records.Writes...), IsLast: true}
	writer, err := s.NewSnapshotWriter(next.replica, clusterversion.Latest)
	if err != nil {
		return err
	}
	err = m.runChange(next, func() error { return errors.Join(writer.Add(chunk), writer.Install(replaced)) })
	visibleIndex, _ := m.getIndexes()
	m.markDurable(visibleIndex)
	return err
}

func (s *stressTest) readRange(m *rangeModel) error {
	s.readCount.Add(1)
	index := rand.IntN(modelKeyCount)
	switch choice := rand.IntN(100); {
	case choice < 80:
		return m.checkRead("a lookup", func() (matches func(*modelState) bool, err error) {
			lookups := []storage.Lookup{{Key: m.keys[index]}}
			s.engine.TryGet(lookups, nil)
			value := lookups[0].Value
			if lookups[0].IsDone {
				s.indexedReadCount.Add(1)
			} else {
				value, err = s.Get(m.keys[index])
			}
			return func(state *modelState) bool { return bytes.Equal(state.values[index], value) }, err
		})
	case choice < 98:
		scan := &wire.Scan{StartKey: m.keys[index], Prefix: m.prefix, MaxItems: 1 + rand.Uint32N(modelKeyCount), Delimiter: []byte("/")[:rand.IntN(2)]}
		if rand.IntN(2) == 0 { // A first page, which is cached.
			scan.StartKey, scan.MaxItems = m.prefix, modelKeyCount
		}
		return m.checkRead("a scan", func() (func(*modelState) bool, error) {
			page, err := s.Scan(scan, m.descriptor.EndKey, nil, s.pageCache)
			actual := decodeItems(page.GetItems())
			return func(state *modelState) bool { return reflect.DeepEqual(m.encodeResponse(state, scan), actual) }, err
		})
	default:
		return m.checkRead("a reader", func() (func(*modelState) bool, error) {
			reader, err := s.NewReader(storage.AllKeys)
			if err != nil {
				return nil, err
			}
			defer reader.Close()
			time.Sleep(rand.N(5 * time.Millisecond)) // Its memtables are flushed and their memory is reused.
			return m.readContent(reader)
		})
	}
}

func (s *stressTest) runMaintenance() error {
	time.Sleep(rand.N(10 * time.Millisecond))
	switch m := s.ranges[rand.IntN(len(s.ranges))]; rand.IntN(20) {
	case 0:
		return s.engine.Compact(GetSpan(m.descriptor))
	case 1, 2:
		visibleIndex, _ := m.getIndexes()
		err := s.Flush()
		m.markDurable(visibleIndex)
		return err
	default:
		elapsed := time.Duration(s.elapsed.Add(int64(3 * time.Second)))
		return s.ExpireRequests(elapsed, testTime.Add(elapsed))
	}
}
