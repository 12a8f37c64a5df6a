package scenarios

import (
	"context"
	"fmt"
	"path"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/client/importer"
	"github.com/zephyrline/zephyr/test/simulation"
)

// rollBackTables gives the table files of store the content that they have in intact.
func rollBackTables(store *node, intact *vfs.MemFS) {
	for _, filePath := range store.ListFiles() {
		if path.Ext(filePath) == ".table" {
			store.DamageFile(filePath, simulation.RollBackFile(intact))
		}
	}
}

// recordKindSets are the kinds of range records that a test damages together: applied positions, descriptors and tombstones.
var recordKindSets = []string{"a", "d", "ad", "adt"}

// damageRangeRecords damages the records of store with one of kinds, and returns the function that repairs them.
func (s *scenario) damageRangeRecords(store *node, kinds string) (repair func()) {
	intact := store.SaveDisk()
	for _, filePath := range store.ListFiles() {
		if path.Ext(filePath) != ".table" {
			continue
		}
		if prefix := readKeyPrefix(s.t, intact, filePath); prefix[0] == keys.LocalPrefix && strings.Contains(kinds, prefix[1:]) {
			store.DamageFile(filePath, simulation.TruncateFile(0.1))
		}
	}
	return func() { rollBackTables(store, intact) }
}

// flushByImport makes the stores flush their memtables and keep their logs. It adds the imported keys to expected.
func (s *scenario) flushByImport(expected map[string]simulation.Value) {
	s.RunFor(settleDelay)
	s.waitForImport(s.startImport(asFiles))
	for _, key := range importedKeys {
		expected[key] = importedSize
	}
}

// flushByImportOfLastKey imports the key "unrecorded", which leaves no trace in the left range.
func (s *scenario) flushByImportOfLastKey() {
	i := s.NewImporter(asFiles)
	i.Start(func(ctx context.Context) error {
		return i.Loader.Load(ctx, importer.Stream{Source: newImportSource(1, encodeKey("unrecorded"))})
	})
	s.waitForImport(i)
}

// mergeAfterAFastClock merges the right range, whose last write of rightKey has a later time than the next ones.
func (s *scenario) mergeAfterAFastClock() {
	s.RunFor(settleDelay) // A new leader declines a transfer until the successor has acknowledged an entry.
	left := s.getLeader(leftKey)
	right := s.selectStores(func(store *node) bool { return store != left })[0]
	if s.getLeader(rightKey) != right {
		s.transferLeadership(s.getRoute(rightKey), right)
	}
	right.Process.JumpWallClock(10 * time.Second)
	s.putValue(rightKey)
	right.Process.JumpWallClock(-10 * time.Second)
	s.commitMerge(s.freezeRightRange())
}

func TestSalvageWithoutRangeRecordsFollowsAKeyAcrossRanges(t *testing.T) {
	for name, putAndChangeRange := range map[string]func(*scenario){
		"split": func(s *scenario) {
			s.putValue(rightKey)
			s.splitRange(splitKey)
		},
		"merge": func(s *scenario) {
			s.splitRange(splitKey)
			s.putValue(rightKey)
			s.commitMerge(s.freezeRightRange())
		},
		"merge after a fast clock": func(s *scenario) {
			s.splitRange(splitKey)
			s.mergeAfterAFastClock()
		},
	} {
		for _, isFlushed := range []bool{true, false} {
			t.Run(fmt.Sprintf("%s, flushed: %t", name, isFlushed), func(t *testing.T) {
				s := newScenario(t, simulation.Options{})
				_, damaged, _ := s.getReplicas(leftKey)
				expected := map[string]simulation.Value{"early": s.putValue("early")}
				s.waitForCheckpoints()
				putAndChangeRange(s)
				if expected[rightKey] = s.putValue(rightKey); isFlushed {
					s.flushByImport(expected)
				}
				s.RunFor(settleDelay)
				damaged.Kill()
				for _, kinds := range recordKindSets {
					t.Log("damaging", kinds)
					repair := s.damageRangeRecords(damaged, kinds)
					if name == "merge after a fast clock" { // Only the leaders' clocks order the logs of two ranges.
						s.requireRetained(expected, damaged)
					} else {
						s.requireRecovered(expected, damaged)
					}
					require.False(t, s.isSalvageComplete(damaged))
					repair()
				}
			})
		}
	}
}

func TestSalvageWithoutRangeRecordsKeepsAnObjectThatNoLoggedPutHasWritten(t *testing.T) {
	for name, write := range map[string]func(s *scenario, damaged *node, expected map[string]simulation.Value){
		"import after a delete": func(s *scenario, _ *node, expected map[string]simulation.Value) {
			s.writeUnrecorded(firstImportedKey, true)
			s.flushByImport(expected)
		},
		"import of records after a delete": func(s *scenario, _ *node, expected map[string]simulation.Value) {
			s.writeUnrecorded(firstImportedKey, true)
			i := s.startImport(throughLog)
			s.waitForImport(i)
			for _, key := range importedKeys {
				expected[key] = importedSize
			}
			s.splitRange(splitKey)
			i.Loader.MinUploadBytes = asFiles // That flushes the memtables.
			i.Start(func(ctx context.Context) error {
				return i.Loader.Load(ctx, importer.Stream{Source: newImportSource(1, encodeKey("unrecorded"))})
			})
			s.waitForImport(i)
			expected["unrecorded"] = importedSize
		},
		"put in a range that is merged again": func(s *scenario, _ *node, expected map[string]simulation.Value) {
			s.putValue(rightKey)
			s.splitRange(splitKey)
			expected[rightKey] = s.putValue(rightKey)
			s.commitMerge(s.freezeRightRange())
			s.splitRange(splitKey)
			s.RunFor(settleDelay)
			s.flushByImportOfLastKey()
			expected["unrecorded"] = importedSize
		},
		"snapshot": func(s *scenario, damaged *node, expected map[string]simulation.Value) {
			s.putValue(leftKey)
			s.writeUnrecorded("deleted", false)
			s.RunFor(settleDelay)
			appends := s.holdAppends(leftKey, damaged)
			s.writeUnrecorded("deleted", true)
			s.overflowLogMemory(leftKey)
			expected[leftKey] = s.getValue(leftKey)
			appends.stop()
			position := s.getAppliedPosition(s.getLeader(leftKey), leftKey)
			s.waitUntil("the store catches up", func() bool { return s.getAppliedPosition(damaged, leftKey) >= position })
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, withSmallLogMemory(simulation.Options{}))
			_, damaged, _ := s.getReplicas(leftKey)
			expected := map[string]simulation.Value{}
			write(s, damaged, expected)
			s.RunFor(settleDelay)
			damaged.Kill()
			for _, kinds := range recordKindSets {
				t.Log("damaging", kinds)
				repair := s.damageRangeRecords(damaged, kinds)
				s.requireRetained(expected, damaged)
				repair()
			}
		})
	}
}

func TestSalvageRetainsConditionalWritesWithoutOneKindOfRangeRecord(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	_, damaged, _ := s.getReplicas(leftKey)
	put := func(key string, size simulation.Value, ifAbsent bool, ifVersion uint64) uint64 {
		body := keys.AppendBody(nil, &zephyrv1.PutRequest{Size: uint64(size)})
		return s.applyWrites(key, []*wire.Write{{Key: encodeKey(key), Body: body, IfAbsent: ifAbsent, IfVersion: ifVersion}})[0].Version
	}
	deleteVersion := func(key string, version uint64) {
		s.applyWrites(key, []*wire.Write{{Key: encodeKey(key), IsDelete: true, IfVersion: version}})
	}
	deleted, replaced, lock := put("deleted", 1, false, 0), put("replaced", 1, false, 0), put("lock", 1, true, 0)
	expected := map[string]simulation.Value{"created": 2, "replaced": 4}
	s.flushByImport(expected)
	s.RunFor(settleDelay) // The route gets the generation of the import.
	mark := &wire.Import{Generation: s.getRoute(leftKey).Range.Generation, Run: &wire.ImportRun{Sequence: 1}}
	s.requireSuccess(s.startLeaderRequest(leftKey, &wire.StoreRequest{Operation: &wire.StoreRequest_Import{Import: mark}}))
	put("lock", 2, true, 0)
	deleteVersion("lock", lock)
	put("created", 2, true, 0)
	put("created", 3, true, 0)
	deleteVersion("deleted", deleted)
	next := put("replaced", 2, false, replaced)
	s.splitRange(splitKey)
	put("replaced", 3, false, replaced)
	put("replaced", 4, false, next)
	s.RunFor(settleDelay)
	damaged.Kill()
	for _, kinds := range []string{"a", "d"} {
		repair := s.damageRangeRecords(damaged, kinds)
		s.requireRetained(expected, damaged)
		repair()
	}
}

func TestSalvageOfAnOldDamagedDiskUndoesNoDelete(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	_, current, lagging := s.getReplicas(leftKey)
	const deletedKey = rightKey + "-deleted"
	s.splitRange(splitKey)
	expected := map[string]simulation.Value{leftKey: s.putValue(leftKey)}
	s.waitForCheckpoints()
	s.writeUnrecorded(deletedKey, false)
	s.RunFor(settleDelay)
	beforeDelete := lagging.SaveDisk()
	s.writeUnrecorded(deletedKey, true)
	s.commitMerge(s.freezeRightRange())
	s.RunFor(settleDelay)
	defer lagging.RestoreDisk(lagging.SaveDisk())
	lagging.RestoreDisk(beforeDelete)
	s.damageRangeRecords(lagging, "ad")
	s.requireRecovered(expected, current, lagging)
	s.requireRecovered(expected, lagging, current)
}

func TestSalvageWithoutRangeRecordsHasLoggedImports(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	_, damaged, _ := s.getReplicas(leftKey)
	expected := map[string]simulation.Value{leftKey: s.putValue(leftKey), firstImportedKey: importedSize, lastImportedKey: importedSize}
	s.waitForCheckpoints()
	s.openImport()
	s.writeUnrecorded("import-m", true)
	s.waitForImport(startRun(s.NewImporter(throughLog), 1))
	s.RunFor(settleDelay)
	damaged.Kill()
	for _, kinds := range []string{"a", "d", "ad"} {
		t.Log("damaging", kinds)
		repair := s.damageRangeRecords(damaged, kinds)
		s.requireRetained(expected, damaged)
		require.False(t, s.isSalvageComplete(damaged))
		repair()
	}
}

func TestTwoDisksWithoutRangeRecordsRetainEveryLastWrite(t *testing.T) {
	const deletedKey, collectedKey = "deleted", "collected"
	for _, isSplit := range []bool{false, true} {
		t.Run(fmt.Sprint("split: ", isSplit), func(t *testing.T) {
			s := newScenario(t, simulation.Options{})
			_, current, lagging := s.getReplicas(leftKey)
			s.putKeys(leftKey, rightKey, "stored")
			s.writeUnrecorded(deletedKey, false)
			s.writeUnrecorded(collectedKey, false)
			s.waitForCheckpoints()
			s.putValue(leftKey)
			s.putValue(rightKey)
			s.RunFor(settleDelay)
			lagging.Kill()
			expected := map[string]simulation.Value{leftKey: s.putValue(leftKey), "stored": s.putValue("stored")}
			if s.applyWrites(collectedKey, []*wire.Write{{Key: encodeKey(collectedKey), IsDelete: true, EnqueuePrevious: true}}); isSplit {
				s.splitRange(splitKey)
			}
			s.waitForCheckpoints()
			expected[rightKey] = s.putValue(rightKey)
			s.writeUnrecorded(deletedKey, true)
			current.Kill()
			for _, currentKinds := range []string{"", "a", "d", "ad"} {
				for _, laggingKinds := range []string{"", "a", "d", "ad"} {
					t.Logf("damaging %q of the current disk and %q of the lagging one", currentKinds, laggingKinds)
					repairCurrent, repairLagging := s.damageRangeRecords(current, currentKinds), s.damageRangeRecords(lagging, laggingKinds)
					for _, stores := range [][]*node{{current, lagging}, {lagging, current}, {current, lagging, current, lagging}} {
						s.requireRetained(expected, stores...)
					}
					repairCurrent()
					repairLagging()
				}
			}
		})
	}
}

func TestLaterStateWithoutPositionsAndLogReplacesAnEarlierOne(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	_, current, lagging := s.getReplicas(leftKey)
	s.putValue(leftKey)
	s.RunFor(settleDelay)
	lagging.Kill()
	expected := map[string]simulation.Value{leftKey: s.putValue(leftKey)}
	s.waitForCheckpoints()
	current.Kill()
	s.damageRangeRecords(current, "a")
	for _, filePath := range current.ListFiles() {
		if path.Ext(filePath) == ".v1" {
			current.DamageFile(filePath, simulation.TruncateFile(0))
		}
	}
	s.requireRecovered(expected, current, lagging)
	s.requireRecovered(expected, lagging, current)
}

func TestStoredDeleteFromBeforeASplitRemovesNoLaterObject(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	_, current, lagging := s.getReplicas(leftKey)
	const key = rightKey + "-recreated"
	s.writeUnrecorded(key, true)
	s.splitRange(splitKey)
	expected := map[string]simulation.Value{key: 0}
	s.flushByImport(expected) // It raises the counter of the left range.
	s.RunFor(settleDelay)
	lagging.Kill()
	s.writeUnrecorded(key, false)
	s.waitForCheckpoints()
	s.damageRangeRecords(lagging, "d")
	s.requireRecovered(expected, current, lagging)
	s.requireRecovered(expected, lagging, current)
}

func TestLogOfARemovedReplicaOverridesNoIntactDisk(t *testing.T) {
	s := newScenario(t, simulation.Options{StoreCount: 4})
	leader, damaged, follower := s.getReplicas(leftKey)
	const recreatedKey = rightKey + "-recreated"
	s.putValue(rightKey)
	s.writeUnrecorded(recreatedKey, true)
	s.splitRange(splitKey)
	s.RunFor(settleDelay)
	leftID := s.getRangeID(leftKey)
	s.finishChange(s.startMove(leftKey, leader, follower, s.getSpareStores(leftKey)[0]))
	s.waitUntil("the replica is gone", func() bool { return s.inspectReplica(damaged, leftID) == nil })
	s.writeUnrecorded(recreatedKey, false)
	expected := map[string]simulation.Value{rightKey: s.putValue(rightKey), recreatedKey: 0, "unrecorded": importedSize}
	s.RunFor(settleDelay)
	s.flushByImportOfLastKey()
	s.RunFor(settleDelay)
	damaged.Kill()
	for _, kinds := range []string{"t", "at", "dt", "adt"} {
		t.Log("damaging", kinds)
		repair := s.damageRangeRecords(damaged, kinds)
		s.requireRecovered(expected, damaged, leader)
		s.requireRecovered(expected, leader, damaged)
		repair()
	}
}

func TestDiskWithoutDescriptorsKeepsTheObjectsOfARangeThatHasLeftIt(t *testing.T) {
	s := newScenario(t, simulation.Options{StoreCount: 4})
	leader, current, lagging := s.getReplicas(leftKey)
	s.putValue(leftKey)
	expected := map[string]simulation.Value{rightKey: s.putValue(rightKey)}
	s.RunFor(settleDelay)
	beforeSplit := lagging.SaveDisk()
	s.splitRange(splitKey)
	s.RunFor(settleDelay)
	s.finishChange(s.startMove(rightKey, leader, lagging, s.getSpareStores(rightKey)[0]))
	expected[leftKey] = s.putValue(leftKey)
	s.waitUntil("the replica is gone", func() bool { return s.inspectReplica(current, s.getRangeID(rightKey)) == nil })
	s.flushByImport(expected)
	s.RunFor(settleDelay)
	current.Kill()
	defer s.damageRangeRecords(current, "d")()
	defer lagging.RestoreDisk(lagging.SaveDisk())
	lagging.RestoreDisk(beforeSplit)
	s.requireRecovered(expected, current, lagging)
	s.requireRecovered(expected, lagging, current)
}

// A store without range records may lack a key because it has not had the key's range, or has yet to write it.
func TestAbsentKeyOnADiskWithoutRangeRecordsDeletesNothing(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	_, current, lagging := s.getReplicas(leftKey)
	expected := map[string]simulation.Value{leftKey: s.putValue(leftKey), "deleted": 0}
	s.writeUnrecorded("deleted", false)
	s.waitForCheckpoints()
	lagging.Kill()
	s.writeUnrecorded("deleted", true)
	s.waitForCheckpoints()
	current.Kill()
	for _, kinds := range []string{"a", "d"} {
		repairCurrent, repairLagging := s.damageRangeRecords(current, kinds), s.damageRangeRecords(lagging, kinds)
		for _, stores := range [][]*node{{current, lagging}, {lagging, current}} {
			s.requireRecovered(expected, stores...)
			require.False(t, s.isSalvageComplete(stores...))
		}
		repairCurrent()
		repairLagging()
	}
}

func TestPartThatALaggingDiskDividesIsCountedOnce(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	_, current, lagging := s.getReplicas(leftKey)
	s.splitRange(splitKey)
	expected := map[string]simulation.Value{leftKey: s.putValue(leftKey), rightKey: s.putValue(rightKey)}
	s.RunFor(settleDelay)
	beforeMerge := lagging.SaveDisk()
	s.commitMerge(s.freezeRightRange())
	s.RunFor(settleDelay)
	lagging.Kill()
	for _, filePath := range lagging.ListFiles() {
		if name := path.Base(filePath); name == "state" || name == "log" {
			lagging.DamageFile(filePath, simulation.RollBackFile(beforeMerge))
		}
	}
	s.requireRecovered(expected, current, lagging)
	var objectCount uint64
	salvaged, err := s.SalvageStores(s.salvageStores(current).Files, lagging)
	require.NoError(t, err)
	require.Equal(t, expected, s.readSalvagedValues(salvaged))
	for _, part := range salvaged.Manifest.Parts {
		objectCount += part.ObjectCount
	}
	require.EqualValues(t, 2, objectCount)
}
