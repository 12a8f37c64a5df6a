package scenarios

import (
	"bytes"
	"io"
	"path"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/backup"
	"github.com/zephyrline/zephyr/internal/backup/backuptest"
	"github.com/zephyrline/zephyr/internal/backup/unproven"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/storage/table"
	"github.com/zephyrline/zephyr/internal/store/raft"
	"github.com/zephyrline/zephyr/test/simulation"
)

func (s *scenario) salvageStores(stores ...*node) *simulation.Salvaged {
	salvaged, err := s.SalvageStores(&backuptest.Repository{}, stores...)
	require.NoError(s.t, err)
	return salvaged
}

// isSalvageComplete reports whether the salvage of stores restores without --allow-partial.
func (s *scenario) isSalvageComplete(stores ...*node) bool {
	parts := s.salvageStores(stores...).Manifest.Parts
	return len(backup.ListGaps(parts))+len(backup.ListIncompleteSpans(parts)) == 0
}

func (s *scenario) readSalvagedValues(salvaged *simulation.Salvaged) map[string]simulation.Value {
	objects, err := simulation.ReadBackup(salvaged.Files)
	require.NoError(s.t, err)
	values := map[string]simulation.Value{}
	for key, object := range objects {
		values[key] = simulation.Value(object.Size)
	}
	return values
}

// requireSalvaged compares expected with the backup that the salvage of stores writes.
func (s *scenario) requireSalvaged(expected map[string]simulation.Value, stores ...*node) {
	s.t.Helper()
	require.Equal(s.t, expected, s.readSalvagedValues(s.salvageStores(stores...)))
}

// requireRecovered compares expected with what a restore of that backup and an import of the unproven writes give.
func (s *scenario) requireRecovered(expected map[string]simulation.Value, stores ...*node) {
	s.t.Helper()
	salvaged := s.salvageStores(stores...)
	values := s.readSalvagedValues(salvaged)
	for _, line := range salvaged.Unproven {
		switch write, isDecided := line.FindLastEffective(); {
		case write == nil || !isDecided:
		case write.Operation == unproven.Delete:
			delete(values, line.Key)
		default:
			values[line.Key] = simulation.Value(write.Size)
		}
	}
	require.Equal(s.t, expected, values)
}

// requireRetained requires each expected value to be in the backup or among the unproven writes. It is for damage
// after which only an operator can tell the last write of a key.
func (s *scenario) requireRetained(expected map[string]simulation.Value, stores ...*node) {
	s.t.Helper()
	salvaged, candidates := s.salvageStores(stores...), map[string][]simulation.Value{}
	for key, value := range s.readSalvagedValues(salvaged) {
		candidates[key] = []simulation.Value{value}
	}
	for _, line := range salvaged.Unproven {
		for _, write := range line.Writes {
			if write.Operation == unproven.Put {
				candidates[line.Key] = append(candidates[line.Key], simulation.Value(write.Size))
			}
		}
	}
	for key, value := range expected {
		require.Contains(s.t, candidates[key], value, key)
		require.False(s.t, salvaged.IsCurrent(key), key)
	}
}

// damageLogFrame flips a bit in the first frame of the log of store that contains text.
func (s *scenario) damageLogFrame(store *node, text []byte) {
	for _, filePath := range store.ListFiles() {
		if path.Ext(filePath) != ".v1" {
			continue
		}
		file, err := store.SaveDisk().Open(filePath)
		require.NoError(s.t, err)
		content, err := io.ReadAll(file)
		require.NoError(s.t, err)
		if offset := bytes.Index(content, text); offset >= 0 {
			store.DamageFile(filePath, simulation.FlipBit(float64(offset+1)/float64(len(content))))
			return
		}
	}
	require.FailNow(s.t, "no frame contains the text")
}

// waitForCheckpoints lets every store flush its state and release its older log.
func (s *scenario) waitForCheckpoints() { s.RunFor(2*time.Minute + settleDelay) }

func TestSalvageHasTheWritesAfterAMissedImport(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	leader, follower, unstaged := s.getReplicas(leftKey)
	s.SetPartition(simulation.ImporterAddress, unstaged.Address, true)
	s.holdSnapshotChunks(unstaged)
	s.waitForImport(s.startImport(asFiles))
	expected := map[string]simulation.Value{leftKey: s.putValue(leftKey)}
	s.RunFor(settleDelay)
	s.requireRecovered(expected, unstaged)
	require.False(t, s.isSalvageComplete(unstaged))

	for _, key := range importedKeys {
		expected[key] = importedSize
	}
	s.requireSalvaged(expected, leader, unstaged)
	s.requireSalvaged(expected, unstaged, leader)
	require.True(t, s.isSalvageComplete(unstaged, leader, follower))
}

func TestSalvageHasTheWritesAroundADamagedFrame(t *testing.T) {
	const lostKey = "lost"
	for name, damagedKey := range map[string]string{"a write": lostKey, "a split": splitKey} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, simulation.Options{})
			_, survivor, lagging := s.getReplicas(leftKey)
			expected := map[string]simulation.Value{"early": s.putValue("early"), lostKey: s.putValue(lostKey)}
			s.RunFor(settleDelay)
			s.splitRange(splitKey)
			s.RunFor(settleDelay)
			lagging.Kill()
			expected[leftKey], expected[rightKey] = s.putValue(leftKey), s.putValue(rightKey)
			survivor.Kill()
			s.damageLogFrame(survivor, encodeKey(damagedKey))
			delete(expected, damagedKey)
			s.requireRecovered(expected, survivor)
			require.False(t, s.isSalvageComplete(survivor))
			require.False(t, s.isSalvageComplete(survivor, lagging))
			require.False(t, s.isSalvageComplete(lagging, survivor))
		})
	}
}

func TestSalvageOfAnOlderStateHasTheWritesOfTheLog(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	leader, survivor, follower := s.getReplicas(leftKey)
	expected := map[string]simulation.Value{leftKey: s.putValue(leftKey)}
	s.writeUnrecorded(firstImportedKey, false)
	s.waitForCheckpoints()
	older := survivor.SaveDisk()
	s.putValue(rightKey)
	s.waitForCheckpoints()
	expected[rightKey] = s.putValue(rightKey)
	s.writeUnrecorded(firstImportedKey, true)
	s.RunFor(settleDelay)
	survivor.Kill()
	require.True(t, s.isSalvageComplete(leader, survivor, follower))
	for _, filePath := range survivor.ListFiles() {
		if path.Base(filePath) == "state" {
			survivor.DamageFile(filePath, simulation.RollBackFile(older))
		}
	}
	s.requireRecovered(expected, survivor)
	require.False(t, s.isSalvageComplete(leader, survivor, follower))
}

// readKeyPrefix returns the first two bytes of the last key of a table file.
func readKeyPrefix(t *testing.T, fs vfs.FS, filePath string) (prefix string) {
	require.NoError(t, table.Dump(io.Discard, fs, filePath, func(key, _ []byte, _ bool) error {
		prefix = string(key[:2])
		return nil
	}))
	return prefix
}

func TestDamagedFileWithoutObjectsCostsSalvageNoObject(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	_, survivor, _ := s.getReplicas(leftKey)
	const replacedKey = "replaced"
	expected := map[string]simulation.Value{leftKey: s.putValue(leftKey), replacedKey: 0}
	for range 2 {
		s.applyWrites(replacedKey, []*wire.Write{{Key: encodeKey(replacedKey), EnqueuePrevious: true}})
	}
	s.waitForImport(s.startImport(asFiles)) // It flushes the memtables.
	for _, key := range importedKeys {
		expected[key] = importedSize
	}
	expected[rightKey] = s.putValue(rightKey)
	s.RunFor(settleDelay)
	survivor.Kill()
	intact, damagedPrefixes := survivor.SaveDisk(), []string{}
	for _, filePath := range survivor.ListFiles() {
		if path.Ext(filePath) != ".table" {
			continue
		}
		if prefix := readKeyPrefix(t, intact, filePath); !bytes.HasPrefix(encodeKey(""), []byte(prefix)) {
			t.Logf("damaging the records with the prefix %q", prefix)
			damagedPrefixes = append(damagedPrefixes, prefix)
			survivor.DamageFile(filePath, simulation.TruncateFile(0.1))
			s.requireRecovered(expected, survivor)
			if prefix != "\x00a" && prefix != "\x00d" {
				s.requireSalvaged(expected, survivor)
			}
			survivor.DamageFile(filePath, simulation.RollBackFile(intact))
		}
	}
	require.Subset(t, damagedPrefixes, []string{"\x00a", "\x00q", keys.Garbage.Start})
}

func TestSalvageListsAReplicaThatHasLeftItsStore(t *testing.T) {
	s := newScenario(t, simulation.Options{StoreCount: 4})
	leader, follower, removed := s.getReplicas(leftKey)
	added := s.getSpareStores(leftKey)[0]
	s.putValue(leftKey)
	s.finishChange(s.startMove(leftKey, leader, follower, added))
	expected := map[string]simulation.Value{leftKey: s.putValue(leftKey)}
	s.RunFor(settleDelay)
	require.False(t, s.isSalvageComplete(removed))
	require.False(t, s.isSalvageComplete(leader, follower, removed))
	require.True(t, s.isSalvageComplete(leader, follower, added))
	s.requireSalvaged(expected, leader, removed)
}

// damageTables truncates the table files of store whose last key starts like key.
func (s *scenario) damageTables(store *node, key []byte) {
	for _, filePath := range store.ListFiles() {
		if path.Ext(filePath) == ".table" && bytes.HasPrefix(key, []byte(readKeyPrefix(s.t, store.SaveDisk(), filePath))) {
			store.DamageFile(filePath, simulation.TruncateFile(0.1))
		}
	}
}

func TestSalvageStopsAtAWriteThatReadsADamagedFile(t *testing.T) {
	for name, isConditional := range map[string]bool{"previous value": false, "condition": true} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, simulation.Options{})
			_, survivor, _ := s.getReplicas(leftKey)
			s.waitForImport(s.startImport(asFiles))
			s.applyWrites(leftKey, []*wire.Write{{Key: encodeKey("import-b"), EnqueuePrevious: true, IfAbsent: isConditional}})
			s.writeUnrecorded("later", false)
			s.RunFor(settleDelay)
			survivor.Kill()
			s.damageTables(survivor, encodeKey(""))
			expected := map[string]simulation.Value{"later": 0, "import-b": 0}
			s.requireRecovered(expected, survivor)
			require.NotContains(t, s.readSalvagedValues(s.salvageStores(survivor)), "later", "no committed state has it without the damaged key")
		})
	}
}

func TestSalvageFollowsTheRangesAfterAConditionOnADamagedKey(t *testing.T) {
	for name, isMerge := range map[string]bool{"split": false, "merge": true} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, simulation.Options{})
			_, survivor, _ := s.getReplicas(leftKey)
			if isMerge {
				s.splitRange(splitKey)
			}
			s.waitForImport(s.startImport(asFiles))
			s.applyWrites(firstImportedKey, []*wire.Write{{Key: encodeKey(firstImportedKey), IfVersion: s.getStoredObject(firstImportedKey).Version}})
			if isMerge {
				s.commitMerge(s.freezeRightRange())
			} else {
				s.splitRange(splitKey)
			}
			const deletedKey = rightKey + "-deleted"
			expected := map[string]simulation.Value{leftKey: s.putValue(leftKey), rightKey: s.putValue(rightKey)}
			s.applyWrites(deletedKey, []*wire.Write{{Key: encodeKey(deletedKey), IsDelete: true, IfVersion: s.writeUnrecorded(deletedKey, false)}})
			s.RunFor(settleDelay)
			survivor.Kill()
			s.damageTables(survivor, encodeKey(""))
			s.requireRecovered(expected, survivor)
			require.False(t, s.isSalvageComplete(survivor))
		})
	}
}

func TestSalvageCombinesADamagedDiskWithALaggingOne(t *testing.T) {
	const deletedKey, replacedKey = "import-m", lastImportedKey
	for name, damage := range map[string]func(*scenario, *node){
		"log":           func(s *scenario, store *node) { s.damageLogFrame(store, encodeKey(leftKey)) },
		"objects":       func(s *scenario, store *node) { s.damageTables(store, encodeKey("")) },
		"range records": func(s *scenario, store *node) { s.damageTables(store, []byte("\x00a")) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, simulation.Options{})
			_, damaged, lagging := s.getReplicas(leftKey)
			s.waitForImport(s.startImport(asFiles))
			expected := map[string]simulation.Value{firstImportedKey: importedSize, replacedKey: 0, leftKey: s.putValue(leftKey)}
			s.RunFor(settleDelay)
			lagging.Kill()
			expected[rightKey] = s.putValue(rightKey)
			s.writeUnrecorded(deletedKey, true)
			s.writeUnrecorded(replacedKey, false)
			damaged.Kill()
			damage(s, damaged)
			for _, stores := range [][]*node{{damaged, lagging}, {lagging, damaged}, {damaged, lagging, lagging, damaged}} {
				s.requireRecovered(expected, stores...)
				require.False(t, s.isSalvageComplete(stores...))
			}
		})
	}
}

func TestSalvagePrefersTheLaterStateWithoutRangeRecords(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	_, damaged, lagging := s.getReplicas(leftKey)
	s.putValue(leftKey)
	s.RunFor(settleDelay)
	lagging.Kill()
	expected := map[string]simulation.Value{leftKey: s.putValue(leftKey)}
	s.waitForCheckpoints()
	const replacedKey = "replaced"
	replacement := &wire.Write{Key: encodeKey(replacedKey), Body: keys.AppendBody(nil, &zephyrv1.PutRequest{Size: 2}), IfVersion: s.writeUnrecorded(replacedKey, false)}
	s.applyWrites(replacedKey, []*wire.Write{replacement})
	expected[replacedKey] = 2
	s.waitForImport(s.startImport(asFiles)) // It flushes the memtables.
	for _, key := range importedKeys {
		expected[key] = importedSize
	}
	s.RunFor(settleDelay)
	damaged.Kill()
	s.damageTables(damaged, []byte("\x00a"))
	s.requireRecovered(expected, damaged, lagging)
	s.requireRecovered(expected, lagging, damaged)
}

func TestLaggingDiskDoesNotHideTheLossOfALastEntry(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	s.splitRange(splitKey)
	_, damaged, lagging := s.getReplicas(leftKey)
	s.putValue(leftKey)
	s.RunFor(settleDelay)
	lagging.Kill()
	s.writeUnrecorded(leftKey+"-lost", false)
	s.putValue(rightKey)
	damaged.Kill()
	s.damageLogFrame(damaged, encodeKey(leftKey+"-lost"))
	manifest := s.salvageStores(damaged, lagging).Manifest
	require.True(t, backup.ListIncompleteSpans(manifest.Parts)[0].Contains(backup.EncodeBound(encodeKey(leftKey))))
}

// The damage is in a page, an index or a filter. Lookups and scans read different ones of these.
func TestSalvagedPositionHasEveryWriteDespiteAFlippedBit(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	_, survivor, _ := s.getReplicas(leftKey)
	const deletedKey, replacedKey = "import-deleted", "import-replaced"
	s.writeUnrecorded(replacedKey, false)
	version := s.writeUnrecorded(deletedKey, false)
	s.waitForCheckpoints()
	s.applyWrites(deletedKey, []*wire.Write{{Key: encodeKey(deletedKey), IsDelete: true, IfVersion: version}, {Key: encodeKey(replacedKey), EnqueuePrevious: true}})
	s.RunFor(settleDelay)
	lastPosition := s.getAppliedPosition(survivor, leftKey)
	survivor.Kill()
	intact, completeCount := survivor.SaveDisk(), 0
	for _, filePath := range survivor.ListFiles() {
		if path.Ext(filePath) != ".table" || !bytes.HasPrefix(encodeKey(""), []byte(readKeyPrefix(t, intact, filePath))) {
			continue
		}
		file, err := intact.Open(filePath)
		require.NoError(t, err)
		content, err := io.ReadAll(file)
		require.NoError(t, err)
		for offset := 1; offset < len(content); offset += 64 {
			if !slices.ContainsFunc(content[offset-1:min(offset+63, len(content))], func(b byte) bool { return b != 0 }) {
				continue
			}
			survivor.DamageFile(filePath, simulation.FlipBit(float64(offset)/float64(len(content))))
			manifest := s.salvageStores(survivor).Manifest
			if parts := manifest.Parts; len(parts) == 1 && len(backup.ListGaps(parts)) == 0 && parts[0].Position == lastPosition {
				require.Equal(t, [2]uint64{1, 1}, [2]uint64{manifest.Parts[0].ObjectCount, manifest.Parts[0].GarbageCount}, "offset %d", offset)
				completeCount++
			}
			survivor.DamageFile(filePath, simulation.RollBackFile(intact))
		}
	}
	require.Positive(t, completeCount)
}

func TestSalvageWithoutRangeRecordsRepeatsNoStoredWrite(t *testing.T) {
	const deletedKey, lockKey = "deleted", "lock"
	s := newScenario(t, simulation.Options{})
	_, damaged, intact := s.getReplicas(leftKey)
	s.applyWrites(deletedKey, []*wire.Write{{Key: encodeKey(deletedKey), IsDelete: true, EnqueuePrevious: true, IfVersion: s.writeUnrecorded(deletedKey, false)}})
	s.waitForImport(s.startImport(asFiles)) // It flushes the memtables.
	expected := map[string]simulation.Value{"replaced": 0}
	for _, key := range importedKeys {
		expected[key] = importedSize
	}
	for range 2 {
		s.applyWrites("replaced", []*wire.Write{{Key: encodeKey("replaced"), EnqueuePrevious: true}})
	}
	s.applyWrites(lockKey, []*wire.Write{{Key: encodeKey(lockKey), IfAbsent: true}})
	s.RunFor(settleDelay)
	damaged.Kill()
	s.damageTables(damaged, []byte("\x00a"))
	expected[lockKey] = 0
	s.requireRecovered(expected, damaged)
	s.requireRecovered(expected, damaged, intact)
	s.requireRecovered(expected, intact, damaged)
}

func TestSalvageWithoutTombstonesIgnoresTheLogOfAMergedRange(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	_, damaged, _ := s.getReplicas(leftKey)
	s.splitRange(splitKey)
	s.putValue(rightKey)
	s.commitMerge(s.freezeRightRange())
	expected := map[string]simulation.Value{rightKey: s.putValue(rightKey)}
	s.waitForImport(s.startImport(asFiles)) // It flushes the memtables.
	for _, key := range importedKeys {
		expected[key] = importedSize
	}
	s.RunFor(settleDelay)
	damaged.Kill()
	s.damageTables(damaged, []byte("\x00t"))
	s.requireRecovered(expected, damaged)
	require.False(t, s.isSalvageComplete(damaged))
}

func TestSalvageReplaysAnUnflushedSplitAndMerge(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	s.putValue(rightKey)
	s.splitRange(splitKey)
	expected := map[string]simulation.Value{rightKey: s.putValue(rightKey), splitKey: s.putValue(splitKey)}
	s.commitMerge(s.freezeRightRange())
	expected[splitKey] = s.putValue(splitKey)
	s.RunFor(settleDelay)
	for _, store := range s.GetNodes(1, simulation.RoleStore) {
		s.requireSalvaged(expected, store)
	}
}

func TestSalvageHasAWriteWhoseCommitTheSurvivorMissed(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	leader, survivor, lagging := s.getReplicas(leftKey)
	committed := map[string]simulation.Value{leftKey: s.putValue(leftKey)}
	s.RunFor(settleDelay)
	s.holdAppends(leftKey, lagging)
	s.holdRaftMessages(func(m raftMessage) bool {
		return m.isTo(survivor) && (!m.hasType(raft.MsgAppend) || len(m.Entries) == 0)
	})
	expected := map[string]simulation.Value{leftKey: s.putValue(leftKey)}
	s.requireSalvaged(committed, survivor)
	s.requireRecovered(expected, survivor)
	s.requireRecovered(expected, survivor, lagging)
	s.requireRecovered(expected, lagging, survivor)
	s.requireSalvaged(expected, survivor, leader)
}

func TestUncommittedSplitDoesNotOutrankANewerDisk(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	deposed := s.getLeader(rightKey)
	s.putValue(rightKey)
	s.SetIsolated(deposed, true)
	s.startSplit(splitKey)
	s.RunFor(100 * time.Millisecond)
	successor := s.waitForNewLeader(rightKey, deposed)
	expected := map[string]simulation.Value{rightKey: s.putValue(rightKey)}
	s.requireRecovered(expected, successor, deposed)

	s.splitRange(splitKey)
	expected[rightKey] = s.putValue(rightKey)
	s.RunFor(settleDelay)
	s.requireSalvaged(expected, successor, deposed)
	s.requireSalvaged(expected, deposed, successor)
}

func TestSalvageReadsEveryDiskFormat(t *testing.T) {
	paths, err := filepath.Glob("testdata/*.zip")
	require.NoError(t, err)
	for _, fixturePath := range paths {
		t.Run(filepath.Base(fixturePath), func(t *testing.T) {
			s, expected := newScenarioWithoutBootstrap(t, simulation.Options{}), map[string]simulation.Value{}
			for _, object := range s.restoreFixture(fixturePath) {
				expected[object.Key] = simulation.Value(object.Size)
			}
			s.requireSalvaged(expected, s.GetNodes(1, simulation.RoleStore)[:2]...)
		})
	}
}
