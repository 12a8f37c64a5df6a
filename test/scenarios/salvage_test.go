package scenarios

import (
	"bytes"
	"io"
	"path"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/backup"
	"github.com/zephyrline/zephyr/internal/backup/backuptest"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/storage/table"
	"github.com/zephyrline/zephyr/test/simulation"
)

// salvageStores returns the manifest after the salvage of stores, in the given order.
func (s *scenario) salvageStores(stores ...*node) *zephyrv1.BackupManifest {
	files := &backuptest.Repository{}
	for _, store := range stores {
		require.NoError(s.t, store.Salvage(files))
	}
	manifest, err := backup.FindManifest(s.t.Context(), files, 0)
	require.NoError(s.t, err)
	return manifest
}

// isSalvageComplete reports whether the salvage of stores restores without --allow-partial.
func (s *scenario) isSalvageComplete(stores ...*node) bool {
	manifest := s.salvageStores(stores...)
	return len(backup.ListGaps(manifest.Parts))+len(backup.ListIncompleteSpans(manifest.Parts)) == 0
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
	leader, _, unstaged := s.getReplicas(leftKey)
	s.SetPartition(simulation.ImporterAddress, unstaged.Address, true)
	s.holdSnapshotChunks(unstaged)
	s.waitForImport(s.startImport(asFiles))
	expected := map[string]simulation.Value{leftKey: s.putValue(leftKey)}
	s.RunFor(settleDelay)
	s.requireSalvaged(expected, unstaged)
	require.False(t, s.isSalvageComplete(unstaged))

	for _, key := range importedKeys {
		expected[key] = importedSize
	}
	for _, stores := range [][]*node{{leader, unstaged}, {unstaged, leader}} {
		s.requireSalvaged(expected, stores...)
		require.True(t, s.isSalvageComplete(stores...))
	}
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
			s.requireSalvaged(expected, survivor)
			require.False(t, s.isSalvageComplete(survivor))
			require.False(t, s.isSalvageComplete(survivor, lagging))
			require.False(t, s.isSalvageComplete(lagging, survivor))
		})
	}
}

func TestSalvageOfAnOlderStateHasTheWritesOfTheLog(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	_, survivor, _ := s.getReplicas(leftKey)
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
	require.True(t, s.isSalvageComplete(survivor))
	for _, filePath := range survivor.ListFiles() {
		if path.Base(filePath) == "state" {
			survivor.DamageFile(filePath, simulation.RollBackFile(older))
		}
	}
	s.requireSalvaged(expected, survivor)
	require.False(t, s.isSalvageComplete(survivor))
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
			s.requireSalvaged(expected, survivor)
			survivor.DamageFile(filePath, simulation.RollBackFile(intact))
		}
	}
	require.Subset(t, damagedPrefixes, []string{"\x00a", "\x00q", keys.GarbageStart})
}

func TestSalvageListsAReplicaThatHasLeftItsStore(t *testing.T) {
	s := newScenario(t, simulation.Options{StoreCount: 4})
	leader, follower, removed := s.getReplicas(leftKey)
	s.putValue(leftKey)
	s.finishChange(s.startMove(leftKey, leader, follower, s.getSpareStores(leftKey)[0]))
	expected := map[string]simulation.Value{leftKey: s.putValue(leftKey)}
	s.RunFor(settleDelay)
	require.False(t, s.isSalvageComplete(removed))
	require.True(t, s.isSalvageComplete(leader, removed))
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

func TestSalvageContinuesAfterAWriteThatReadsADamagedFile(t *testing.T) {
	for name, isConditional := range map[string]bool{"previous value": false, "condition": true} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, simulation.Options{})
			_, survivor, _ := s.getReplicas(leftKey)
			s.waitForImport(s.startImport(asFiles))
			s.applyWrites(leftKey, []*wire.Write{{Key: encodeKey("import-b"), EnqueuePrevious: true, IfAbsent: isConditional}})
			version := s.writeUnrecorded("later", false)
			s.RunFor(settleDelay)
			survivor.Kill()
			s.damageTables(survivor, encodeKey(""))
			files := &backuptest.Repository{}
			require.NoError(t, survivor.Salvage(files))
			objects, err := simulation.ReadBackup(files)
			require.NoError(t, err)
			if isConditional { // Its outcome is unknown, and with it the later versions.
				require.Greater(t, objects["later"].GetVersion(), version)
			} else {
				require.Equal(t, version, objects["later"].GetVersion())
			}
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
			s.requireSalvaged(expected, survivor)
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
				s.requireSalvaged(expected, stores...)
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
	s.requireSalvaged(expected, damaged, lagging)
	s.requireSalvaged(expected, lagging, damaged)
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
	manifest := s.salvageStores(damaged, lagging)
	require.True(t, backup.ListIncompleteSpans(manifest.Parts)[0].Contains(backup.EncodeBound(encodeKey(leftKey))))
}

// The damage is in a page, an index or a filter. Lookups and scans read different ones of these.
func TestSalvageListsEveryWriteThatAFlippedBitCosts(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	_, survivor, _ := s.getReplicas(leftKey)
	const deletedKey, replacedKey = "import-deleted", "import-replaced"
	s.writeUnrecorded(replacedKey, false)
	version := s.writeUnrecorded(deletedKey, false)
	s.waitForCheckpoints()
	s.applyWrites(deletedKey, []*wire.Write{{Key: encodeKey(deletedKey), IsDelete: true, IfVersion: version}, {Key: encodeKey(replacedKey), EnqueuePrevious: true}})
	s.RunFor(settleDelay)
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
			manifest := s.salvageStores(survivor)
			if len(backup.ListIncompleteSpans(manifest.Parts)) == 0 {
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
	s.requireSalvaged(expected, damaged)
	s.requireSalvaged(expected, damaged, intact)
	s.requireSalvaged(expected, intact, damaged)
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
	s.requireSalvaged(expected, damaged)
	require.False(t, s.isSalvageComplete(damaged))
}
