package scenarios

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/client/importer"
	"github.com/zephyrline/zephyr/internal/store/importhistory"
	"github.com/zephyrline/zephyr/internal/store/staging"
	"github.com/zephyrline/zephyr/test/simulation"
)

// startRun loads importedKeys as the run with sequence.
func startRun(i *simulation.Importer, sequence uint64) *simulation.Importer {
	i.Start(func(ctx context.Context) error {
		run := &wire.ImportRun{InputId: []byte("input"), Sequence: sequence}
		return i.Loader.Load(ctx, importer.Stream{Source: newImportSource(1, encodeImportedKeys()...), Run: run})
	})
	return i
}

// historyHidingNetwork makes an importer act as if it had stalled between reading a range and sending its entry.
type historyHidingNetwork struct {
	importer.Network
	hasSentEntry bool
}

func (n *historyHidingNetwork) StartCall(store *wire.Member, request *wire.StoreRequest) func() *wire.Message {
	n.hasSentEntry = n.hasSentEntry || request.GetImport().GetRun() != nil
	awaitReply := n.Network.StartCall(store, request)
	return func() *wire.Message {
		reply := awaitReply()
		if target := reply.GetImportTarget(); target != nil && !n.hasSentEntry {
			target.ImportHistory = nil
		}
		return reply
	}
}

func TestRepeatedImportCreatesNoDeletedKey(t *testing.T) {
	for pathName, minUploadBytes := range importPaths {
		for name, change := range map[string]func(*scenario){
			"split":      func(s *scenario) { s.splitRange(firstImportedKey) },
			"power loss": (*scenario).cyclePowerOfStores,
			"move": func(s *scenario) {
				leader, follower, _ := s.getReplicas(leftKey)
				spare := s.getSpareStores(leftKey)[0]
				s.finishChange(s.startMove(leftKey, leader, follower, spare))
				s.transferLeadership(s.getRoute(leftKey), spare)
			},
		} {
			t.Run(pathName+" after a "+name, func(t *testing.T) {
				s := newScenario(t, simulation.Options{StoreCount: 4})
				i := s.NewImporter(minUploadBytes)
				s.waitForImport(startRun(i, 2))
				for _, key := range importedKeys {
					s.writeUnrecorded(key, true)
				}
				change(s)
				i.Loader.Network = &historyHidingNetwork{Network: i}
				s.waitForImport(startRun(i, 1))
				for _, key := range importedKeys {
					require.Zero(t, s.getStoredObject(key).Version, key)
				}
			})
		}
	}
}

// openImport opens the span of importedKeys for the runs of startRun.
func (s *scenario) openImport() {
	span := importhistory.NewSpan(nil, importhistory.Open, importhistory.GetBucketSpan(encodeKey(firstImportedKey)))
	open := &wire.Import{Generation: s.getRoute(leftKey).Range.Generation, Run: &wire.ImportRun{InputId: []byte("input"), Sequence: 1}, MarkedSpan: span}
	s.requireSuccess(s.startLeaderRequest(leftKey, &wire.StoreRequest{Operation: &wire.StoreRequest_Import{Import: open}}))
}

func TestImportSkipsAKeyThatWasDeletedAheadOfIt(t *testing.T) {
	for name, minUploadBytes := range importPaths {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, simulation.Options{})
			s.openImport()
			s.writeUnrecorded("import-m", true)
			s.applyWrites(lastImportedKey, []*wire.Write{{Key: encodeKey(lastImportedKey), IsDelete: true, IfVersion: 1}})
			s.waitForCheckpoints()
			s.cyclePowerOfStores()
			i := s.NewImporter(minUploadBytes)
			i.Loader.Network = &historyHidingNetwork{Network: i}
			s.waitForImport(startRun(i, 1))
			require.Zero(t, s.getStoredObject("import-m").Version)
			s.requireImported(firstImportedKey, lastImportedKey)
		})
	}
}

func TestImportFailsAfterMoreDeletesThanARangeRecords(t *testing.T) {
	for name, minUploadBytes := range importPaths {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, simulation.Options{})
			s.openImport()
			writes := []*wire.Write{{Key: encodeKey(firstImportedKey), IsDelete: true}}
			for index := range 100 {
				writes = append(writes, &wire.Write{Key: encodeKey(fmt.Sprintf("import-%0900d", index)), IsDelete: true})
			}
			s.applyWrites(firstImportedKey, writes)
			i := s.NewImporter(minUploadBytes)
			i.Loader.Network = &historyHidingNetwork{Network: i}
			startRun(i, 1)
			s.waitUntil("the import fails", func() bool { return !i.IsRunning })
			require.ErrorContains(t, i.Err, "deleted too many keys")
			require.Zero(t, s.getStoredObject(firstImportedKey).Version)
		})
	}
}

func TestMergeKeepsTheImportHistoryOfTheRightRange(t *testing.T) {
	const key = rightKey + "-imported"
	s := newScenario(t, simulation.Options{})
	s.splitRange(splitKey)
	i := s.NewImporter(throughLog)
	load := func(ctx context.Context) error {
		return i.Loader.Load(ctx, importer.Stream{Source: newImportSource(1, encodeKey(key)), Run: &wire.ImportRun{Sequence: 1}})
	}
	i.Start(load)
	s.waitForImport(i)
	s.writeUnrecorded(key, true)
	s.commitMerge(s.freezeRightRange())
	i.Start(load)
	s.waitForImport(i)
	require.Zero(t, s.getStoredObject(key).Version)
}

func TestFencedRunLoadsNothing(t *testing.T) {
	for name, minUploadBytes := range importPaths {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, simulation.Options{})
			fence := &wire.Import{Generation: s.getRoute(leftKey).Range.Generation, Run: &wire.ImportRun{Sequence: 2}, FencesEarlierRuns: true}
			s.requireSuccess(s.startLeaderRequest(leftKey, &wire.StoreRequest{Operation: &wire.StoreRequest_Import{Import: fence}}))
			i := s.NewImporter(minUploadBytes)
			i.Loader.Network = &historyHidingNetwork{Network: i}
			startRun(i, 1)
			s.waitUntil("the import fails", func() bool { return !i.IsRunning })
			require.ErrorContains(t, i.Err, "superseded")
			require.Zero(t, s.getStoredObject(firstImportedKey).Version)
		})
	}
}

// startPacedImport loads recordCount objects with locationBytes of random data. It sleeps for delay before each.
func startPacedImport(i *simulation.Importer, recordCount, locationBytes int, delay time.Duration) *simulation.Importer {
	source := func(start []byte, visit func(key, value []byte) error) (err error) {
		random, put := rand.NewChaCha8([32]byte{}), &zephyrv1.PutRequest{Size: importedSize, Location: make([]byte, locationBytes)}
		for index := 0; index < recordCount && err == nil; index++ {
			if key := encodeKey(fmt.Sprintf("import-%04d", index)); string(key) >= string(start) {
				if delay > 0 {
					i.Sleep(delay)
				}
				_, _ = random.Read(put.Location) // It cannot fail.
				err = visit(key, keys.AppendValue(nil, 1, 0, keys.AppendBody(nil, put)))
			}
		}
		return err
	}
	i.Start(func(ctx context.Context) error { return i.Loader.Load(ctx, importer.Stream{Source: source}) })
	return i
}

func TestSlowSourceOutlastsTheIdleTimeoutOfAnUpload(t *testing.T) {
	const recordCount, delay = 150, 600 * time.Millisecond // A chunk takes about 40 s.
	s := newScenario(t, simulation.Options{})
	i := startPacedImport(s.NewImporter(asFiles), recordCount, 1000, delay)
	s.RunFor(recordCount*delay + staging.IdleTimeout)
	require.False(t, i.IsRunning)
	require.NoError(t, i.Err)
	s.requireImported("import-0000", "import-0149")
}

func TestSlowSourceProgressesBesideFrequentImports(t *testing.T) {
	const recordCount, delay = 150, 100 * time.Millisecond
	s := newScenario(t, simulation.Options{})
	i := startPacedImport(s.NewImporter(throughLog), recordCount, 10, delay)
	for fenceCount := 0; i.IsRunning; fenceCount++ {
		require.Less(t, fenceCount, 60)
		fence := &wire.Import{Generation: s.getRoute(leftKey).Range.Generation} // Each import starts with one.
		s.startLeaderRequest(leftKey, &wire.StoreRequest{Operation: &wire.StoreRequest_Import{Import: fence}})
		s.RunFor(time.Second)
	}
	require.NoError(t, i.Err)
	s.requireImported("import-0000", "import-0149")
}

// A killed importer has left uploads that fill one store until they expire.
func TestRefusedUploadHoldsNoCapacityOnOtherStores(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	_, busy, other := s.getReplicas(leftKey)
	d := s.getRoute(leftKey).Range
	tryStartUpload := func(store *node, id uint64) bool {
		operation := &wire.StoreRequest_UploadChunk{UploadChunk: &wire.UploadChunk{UploadId: id, Generation: d.Generation}}
		return s.waitForReply(s.startStoreRequest(store, &wire.StoreRequest{RangeId: d.RangeId, Operation: operation}, callTimeout)).GetError() == nil
	}
	var maxUploadCount uint64
	for tryStartUpload(busy, maxUploadCount) {
		maxUploadCount++
	}
	i := startPacedImport(s.NewImporter(asFiles), 1200, 1000, 0) // It has more chunks than the importer's window.
	s.RunFor(time.Second)
	require.True(t, i.IsRunning)
	for id := range maxUploadCount - 2 { // The current attempt and its predecessor may each hold one.
		require.True(t, tryStartUpload(other, id))
	}
	busy.Kill()
	busy.Start()
	s.waitForImport(i)
}

func TestMoveDoesNotCountAgainstTheTimeoutOfAnImport(t *testing.T) {
	s := newScenario(t, simulation.Options{StoreCount: 4})
	leader, follower, _ := s.getReplicas(leftKey)
	spare := s.getSpareStores(leftKey)[0]
	chunks := s.holdSnapshotChunks(spare)
	s.startMove(leftKey, leader, follower, spare)
	s.waitUntil("the snapshot is sent", chunks.hasMatched)
	i := s.NewImporter(asFiles)
	i.Loader.Timeout = 500 * time.Millisecond
	startRun(i, 1)
	s.RunFor(2 * i.Loader.Timeout)
	require.True(t, i.IsRunning)
	chunks.release()
	s.waitForImport(i)
	s.requireImported(importedKeys...)
}
