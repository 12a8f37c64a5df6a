package scenarios

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/client/importer"
	"github.com/zephyrline/zephyr/internal/store/raft"
	"github.com/zephyrline/zephyr/internal/store/staging"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/test/simulation"
)

const (
	// The minimum upload sizes with which importedKeys travel as files, or through the log.
	asFiles, throughLog = 1, 1 << 20
	// importedSize is the size of every imported object.
	importedSize = 777
	// The history has no operations on these keys.
	firstImportedKey, lastImportedKey = "import-a", "import-z"
)

var (
	importedKeys = []string{firstImportedKey, "import-m", lastImportedKey}
	importPaths  = map[string]int{"files": asFiles, "log": throughLog}
)

func newImportSource(version uint64, storageKeys ...[]byte) importer.Source {
	value := keys.AppendValue(nil, version, 0, keys.AppendBody(nil, &zephyrv1.PutRequest{Size: importedSize}))
	return func(_ []byte, visit func(key, value []byte) error) (err error) {
		for index := 0; index < len(storageKeys) && err == nil; index++ {
			err = visit(storageKeys[index], value)
		}
		return err
	}
}

func encodeImportedKeys() (storageKeys [][]byte) {
	for _, key := range importedKeys {
		storageKeys = append(storageKeys, encodeKey(key))
	}
	return storageKeys
}

func (s *scenario) startImport(minUploadBytes int) *simulation.Importer {
	i := s.NewImporter(minUploadBytes)
	i.Start(func(ctx context.Context) error {
		return i.Loader.Load(ctx, importer.Stream{Source: newImportSource(1, encodeImportedKeys()...)})
	})
	return i
}

// startHeldImport returns once the importer has sent the request that would create its keys.
func (s *scenario) startHeldImport(minUploadBytes int) (*simulation.Importer, *interceptor) {
	request := s.holdMessages(func(p *simloop.Packet) bool {
		load := p.Message.GetStoreRequest().GetImport()
		return load.GetFiles() != nil || load.GetRecords() != nil
	})
	i := s.startImport(minUploadBytes)
	s.waitUntil("the importer asks for its entry", request.hasMatched)
	request.stop()
	return i, request
}

func (s *scenario) waitForImport(i *simulation.Importer) {
	s.t.Helper()
	s.waitUntil("the import ends", func() bool { return !i.IsRunning })
	require.NoError(s.t, i.Err)
}

// getStoredObject returns an empty object for a missing key.
func (s *scenario) getStoredObject(key string) *zephyrv1.Object {
	s.t.Helper()
	var reply *wire.Message
	s.pollUntil("a Get of "+key+" succeeds", func() bool {
		request := &wire.Message{Body: &wire.Message_Get{Get: &zephyrv1.GetRequest{Bucket: simulation.Bucket, Key: key}}}
		reply = s.waitForReply(s.startCall(s.readerCache, request, time.Second))
		return reply.GetError() == nil
	})
	object := &zephyrv1.Object{}
	require.NoError(s.t, object.UnmarshalVT(reply.GetGetReply().GetValue()))
	return object
}

func (s *scenario) requireImported(keys ...string) {
	s.t.Helper()
	for _, key := range keys {
		require.EqualValues(s.t, importedSize, s.getStoredObject(key).Size, key)
	}
}

// writeUnrecorded puts or deletes key outside the history, and returns the version of a put.
func (s *scenario) writeUnrecorded(key string, isDelete bool) uint64 {
	write := &wire.Write{Key: encodeKey(key), IsDelete: isDelete}
	return s.applyWrites(key, []*wire.Write{write})[0].Version
}

func listFileLists(store *node) []string {
	return slices.DeleteFunc(store.ListFiles(), func(path string) bool { return !strings.HasSuffix(path, ".staged") })
}

func (s *scenario) countStagingStores() int {
	return len(s.selectStores(func(store *node) bool { return len(listFileLists(store)) > 0 }))
}

func (s *scenario) observeAllSnapshotOffers() *interceptor {
	return s.observeMessages(func(p *simloop.Packet) bool { return p.Message.GetStoreRequest().GetOfferSnapshot() != nil })
}

func (s *scenario) cyclePowerOfStores() {
	for _, store := range s.GetNodes(1, simulation.RoleStore) {
		store.CutPower()
	}
	s.StartAll()
}

func TestImportReplacesCachedMissesAndDeletedVersions(t *testing.T) {
	for name, minUploadBytes := range importPaths {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, simulation.Options{})
			deletedVersion := s.writeUnrecorded(firstImportedKey, false)
			s.writeUnrecorded(firstImportedKey, true)
			for isHit := false; !isHit; {
				_, isHit = s.getObject(s.readerCache, lastImportedKey)
			}
			s.waitForImport(s.startImport(minUploadBytes))
			s.requireImported(importedKeys...)
			importedVersion := s.getStoredObject(firstImportedKey).Version
			require.Greater(t, importedVersion, deletedVersion)
			require.Greater(t, s.writeUnrecorded(firstImportedKey, false), importedVersion)
		})
	}
}

func TestImportKeepsAKeyThatWasWrittenDuringIt(t *testing.T) {
	for name, minUploadBytes := range importPaths {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, simulation.Options{})
			i, request := s.startHeldImport(minUploadBytes)
			version := s.writeUnrecorded(importedKeys[1], false)
			request.deliverHeld()
			s.waitForImport(i)
			s.requireImported(firstImportedKey, lastImportedKey)
			require.Equal(t, version, s.getStoredObject(importedKeys[1]).Version)
		})
	}
}

func TestRefusedImportIsReplayedWithoutItsFiles(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	i, request := s.startHeldImport(asFiles)
	i.Close()
	s.writeUnrecorded(importedKeys[1], false)
	s.requireError(s.startLeaderRequest(leftKey, request.packets[0].Message.GetStoreRequest()), wire.Code_CODE_FAILED_PRECONDITION)
	s.RunFor(settleDelay)
	require.Zero(t, s.countStagingStores())
	for _, store := range s.GetNodes(1, simulation.RoleStore) {
		store.Kill() // The simulated disk undoes deletions that were not synced.
		for _, path := range listFileLists(store) {
			store.DamageFile(path, simulation.LoseFile)
		}
	}
	s.StartAll()
	require.Zero(t, s.getStoredObject(firstImportedKey).Version)
}

func TestUploadWithOvertakenVersionsIsRepeated(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	i, request := s.startHeldImport(asFiles)
	raise := &wire.Import{Generation: s.getRoute(leftKey).Range.Generation, MaxVersion: 1 << 30}
	s.requireSuccess(s.startLeaderRequest(leftKey, &wire.StoreRequest{Operation: &wire.StoreRequest_Import{Import: raise}}))
	deletedVersion := s.writeUnrecorded(firstImportedKey, false)
	s.writeUnrecorded(firstImportedKey, true)
	request.deliverHeld()
	s.waitForImport(i)
	require.Greater(t, s.getStoredObject(firstImportedKey).Version, deletedVersion)
}

func TestDelayedImportRequestCreatesNoDeletedKey(t *testing.T) {
	for name, minUploadBytes := range importPaths {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, simulation.Options{})
			i, request := s.startHeldImport(minUploadBytes)
			s.waitForImport(i)
			for _, key := range importedKeys {
				s.writeUnrecorded(key, true)
			}
			s.requireError(s.startLeaderRequest(leftKey, request.packets[0].Message.GetStoreRequest()), wire.Code_CODE_RANGE_MISMATCH)
			require.Zero(t, s.getStoredObject(firstImportedKey).Version)
		})
	}
}

func TestImportSurvivesAChangeOfItsRangeDuringStaging(t *testing.T) {
	for name, change := range map[string]func(*scenario){
		"split": func(s *scenario) { s.splitRange(importedKeys[1]) },
		"merge": func(s *scenario) { s.commitMerge(s.freezeRightRange()) },
		"move": func(s *scenario) {
			leader, follower, _ := s.getReplicas(leftKey)
			s.finishChange(s.startMove(leftKey, leader, follower, s.getSpareStores(leftKey)[0]))
		},
		"transfer": func(s *scenario) {
			_, follower, _ := s.getReplicas(leftKey)
			s.transferLeadership(s.getRoute(leftKey), follower)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, simulation.Options{StoreCount: 4})
			s.splitRange(splitKey)
			i, request := s.startHeldImport(asFiles)
			change(s)
			request.deliverHeld()
			s.waitForImport(i)
			s.requireImported(importedKeys...)
			s.RunFor(settleDelay)
			require.Zero(t, s.countStagingStores())
		})
	}
}

func TestImportSurvivesAPowerLossOfAllStoresAtEachSync(t *testing.T) {
	const maxSyncCount = 30
	for syncCount := 1; syncCount <= maxSyncCount; syncCount++ {
		t.Run(fmt.Sprint(syncCount), func(t *testing.T) {
			s := newScenario(t, simulation.Options{})
			latest, offers := s.putValue(leftKey), s.observeAllSnapshotOffers()
			stores := s.GetNodes(1, simulation.RoleStore)
			for _, store := range stores {
				store.CutPowerAtSync(syncCount)
			}
			i := s.startImport(asFiles)
			s.waitUntil("a store loses its power or the import ends", func() bool {
				return !i.IsRunning || slices.ContainsFunc(stores, func(store *node) bool { return !store.IsRunning() })
			})
			require.False(t, syncCount == maxSyncCount && i.IsRunning, "the import has further syncs")
			s.cyclePowerOfStores()
			s.pollUntil("all stores are ready", func() bool { return s.CheckReplication() == nil })
			s.waitForImport(i)
			s.requireImported(importedKeys...)
			require.Equal(t, latest, s.getValue(leftKey))
			s.RunFor(settleDelay)
			require.False(t, offers.hasMatched(), "a store has lost its staged files")
		})
	}
}

func TestStagedFilesOutlastTheReplayOfTheirSplit(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	s.splitRange(firstImportedKey)
	latest := s.putValue(leftKey)
	i, request := s.startHeldImport(asFiles)
	responses := s.holdRaftMessages(func(m raftMessage) bool { return m.hasType(raft.MsgAppendResponse) })
	request.deliverHeld()
	s.RunFor(100 * time.Millisecond) // Every store logs the entry, and none applies it.
	s.cyclePowerOfStores()
	responses.stop()
	for _, delay := range []simloop.Interval{{Min: 300 * time.Millisecond, Max: 300 * time.Millisecond}, simloop.DefaultWorkDelay} {
		for _, store := range s.GetNodes(1, simulation.RoleStore) {
			store.Process.SetWorkDelay(delay)
		}
		s.RunFor(time.Second)
	}
	s.waitForImport(i)
	s.requireImported(importedKeys...)
	require.Equal(t, latest, s.getValue(leftKey))
}

// The only other store with the files fails, and the one without them has the longer log and so leads.
func TestLeaderWithoutTheFilesRecoversFromItsFollower(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	leader, staged, unstaged := s.getReplicas(leftKey)
	s.SetPartition(simulation.ImporterAddress, unstaged.Address, true)
	i, request := s.startHeldImport(asFiles)
	appends, chunks := s.holdAppends(leftKey, staged), s.holdSnapshotChunks(unstaged)
	request.deliverHeld()
	s.waitForImport(i)
	leader.Kill()
	appends.stop()

	// The range serves before the snapshot has arrived.
	s.requireImported(importedKeys...)
	s.putValue(leftKey)
	s.waitUntil("the snapshot is sent", chunks.hasMatched)
	chunks.release()
	s.pollUntil("the replica has caught up", func() bool {
		state := s.inspectReplica(unstaged, s.getRangeID(leftKey))
		return state.GetAppliedPosition() == s.getAppliedPosition(staged, leftKey)
	})
}

func TestReplicaWithoutTheFilesCanBeRemoved(t *testing.T) {
	s := newScenario(t, simulation.Options{StoreCount: 4})
	leader, staged, unstaged := s.getReplicas(leftKey)
	s.SetPartition(simulation.ImporterAddress, unstaged.Address, true)
	s.holdSnapshotChunks(unstaged)
	s.waitForImport(s.startImport(asFiles))
	s.RunFor(settleDelay)
	s.finishChange(s.startMove(leftKey, leader, staged, s.getSpareStores(leftKey)[0]))
	s.pollUntil("the replica is destroyed", func() bool { return s.inspectReplica(unstaged, s.getRangeID(leftKey)) == nil })
}

func TestImportWaitsUntilAMajorityHasTheFiles(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	_, first, second := s.getReplicas(leftKey)
	s.SetPartition(simulation.ImporterAddress, first.Address, true)
	s.SetPartition(simulation.ImporterAddress, second.Address, true)
	i := s.startImport(asFiles)
	s.RunFor(5 * time.Second)
	require.Zero(t, s.getStoredObject(firstImportedKey).Version)
	s.Heal()
	s.waitForImport(i)
}

func TestAbandonedUploadIsDeleted(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	i, _ := s.startHeldImport(asFiles)
	i.Close()
	s.cyclePowerOfStores()
	require.Equal(t, 3, s.countStagingStores())
	s.RunFor(staging.IdleTimeout + settleDelay)
	require.Zero(t, s.countStagingStores())
	require.Zero(t, s.getStoredObject(firstImportedKey).Version)
}

func TestLaggingReplicaKeepsAnIdleUpload(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	_, lagging, _ := s.getReplicas(leftKey)
	appends, offers := s.holdAppends(leftKey, lagging), s.observeAllSnapshotOffers()
	s.waitForImport(s.startImport(asFiles))
	s.RunFor(2 * staging.IdleTimeout)
	appends.stop()
	s.pollUntil("the replica installs its files", func() bool { return s.countStagingStores() == 0 })
	s.RunFor(settleDelay)
	require.False(t, offers.hasMatched())
}

func TestImportNamesAFullDiskAndResumes(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	_, full, _ := s.getReplicas(leftKey)
	injector := &errorfs.Toggle{Injector: errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite && strings.HasSuffix(op.Path, ".staged") {
			return syscall.ENOSPC
		}
		return nil
	})}
	stop := s.restartWithInjector(full, injector)
	injector.On()
	i := s.startImport(asFiles)
	i.Loader.Timeout = time.Second
	s.waitUntil("the import fails", func() bool { return !i.IsRunning })
	require.ErrorContains(t, i.Err, full.Address+": write the files of an import: "+syscall.ENOSPC.Error())
	require.Zero(t, s.getStoredObject(firstImportedKey).Version)

	injector.Off()
	i.Start(func(ctx context.Context) error {
		return i.Loader.Load(ctx, importer.Stream{Source: newImportSource(1, encodeImportedKeys()...)})
	})
	s.waitForImport(i)
	s.requireImported(importedKeys...)
	stop()
}

func TestRestoringImportKeepsVersionsAndGarbage(t *testing.T) {
	const version, raisedVersion = 1, 1 << 40
	for name, minUploadBytes := range importPaths {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, simulation.Options{})
			s.putValue(leftKey)
			s.splitRange(importedKeys[1])
			garbageKeys := [][]byte{
				keys.AppendGarbageKey(nil, encodeKey(firstImportedKey), version), keys.AppendGarbageKey(nil, encodeKey(lastImportedKey), version),
			}
			i := s.NewImporter(minUploadBytes)
			i.Start(func(ctx context.Context) error {
				if err := i.Loader.UpdateRanges(ctx, []byte(keys.UserStart), []byte(keys.UserEnd), &wire.Import{MaxVersion: raisedVersion}); err != nil {
					return err
				}
				return i.Loader.Load(ctx, importer.Stream{Source: newImportSource(version, append(encodeImportedKeys(), garbageKeys...)...), KeepsVersions: true})
			})
			s.waitForImport(i)
			for index, key := range []string{firstImportedKey, lastImportedKey} {
				prepare := &wire.PrepareImport{Key: keys.Garbage.GetBound(encodeKey(key))}
				reply := s.requireSuccess(s.startLeaderRequest(key, &wire.StoreRequest{Operation: &wire.StoreRequest_PrepareImport{PrepareImport: prepare}}))
				require.Equal(t, garbageKeys[index], reply.GetImportTarget().GapEnd)
				require.EqualValues(t, version, s.getStoredObject(key).Version)
				require.EqualValues(t, raisedVersion+1, s.writeUnrecorded(key, false))
			}
		})
	}
}

func TestMalformedImportIsRefused(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	for _, records := range []string{"\x05b", "\x01b\x00", "\x01c\x02\x10\x01\x01b\x02\x10\x01", "\x02\x00a\x02\x10\x01"} {
		load := &wire.Import{Generation: s.getRoute(leftKey).Range.Generation, Records: []byte(records)}
		s.requireError(s.startLeaderRequest(leftKey, &wire.StoreRequest{Operation: &wire.StoreRequest_Import{Import: load}}), wire.Code_CODE_INVALID_ARGUMENT)
	}
}

// startImportCheck asks store whether key exists. An importer does not load the objects that it is shown.
func (s *scenario) startImportCheck(store *node, rangeID uint64, key string) *pendingCall {
	prepare := &wire.PrepareImport{Key: encodeKey(key), ReadBounds: [][]byte{encodeKey(key), []byte(keys.UserEnd)}}
	return s.startStoreRequest(store, &wire.StoreRequest{RangeId: rangeID, Operation: &wire.StoreRequest_PrepareImport{PrepareImport: prepare}}, callTimeout)
}

func TestDeposedLeaderShowsAnImporterNoDeletedObject(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	deposed, rangeID := s.getLeader(leftKey), s.getRangeID(leftKey)
	s.waitForImport(s.startImport(throughLog))
	require.NotEmpty(t, s.requireSuccess(s.startImportCheck(deposed, rangeID, firstImportedKey)).GetImportTarget().ReadRecords)
	deposed.Process.Pause()
	s.SetIsolated(deposed, true)
	s.waitForNewLeader(leftKey, deposed)
	for _, key := range importedKeys {
		s.writeUnrecorded(key, true)
	}
	deposed.Process.Resume()
	require.Empty(t, s.waitForReply(s.startImportCheck(deposed, rangeID, firstImportedKey)).GetImportTarget().GetReadRecords())
}

func TestFrozenRangeShowsAnImporterNothing(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	s.splitRange(splitKey)
	frozen := s.freezeRightRange()
	s.requireError(s.startImportCheck(s.getLeader(rightKey), frozen.RangeId, rightKey), wire.Code_CODE_RANGE_MISMATCH)
}
