package salvage

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/backup"
	"github.com/zephyrline/zephyr/internal/backup/backuptest"
	"github.com/zephyrline/zephyr/internal/base/keys"
)

// requireSalvagedInEachOrder salvages each rotation of layouts, forwards and backwards.
func (h *history) requireSalvagedInEachOrder(expected map[string]uint64, layouts ...diskLayout) {
	h.t.Helper()
	for first := range layouts {
		for _, step := range []int{1, len(layouts) - 1} {
			var ordered []diskLayout
			for index := range layouts {
				ordered = append(ordered, layouts[(first+index*step)%len(layouts)])
			}
			require.Equal(h.t, expected, h.salvageDisks(ordered...), "%+v", ordered)
		}
	}
}

func TestOldLogOfAMergedRangeUndoesNoDelete(t *testing.T) {
	runWithEachLogFormat(t, func(_ *testing.T, h *history) {
		h.splitRange("m")
		h.addWrites(newPut("x", 1), newDelete("x"))
		h.mergeRanges("a")
		h.requireSalvagedInEachOrder(map[string]uint64{}, diskLayout{logEnd: h.getEnd()}, diskLayout{1, 1, 2, "ad"})
	})
}

func TestLaterStateWithoutDescriptorsLetsNoOlderDiskUndoADelete(t *testing.T) {
	runWithEachLogFormat(t, func(_ *testing.T, h *history) {
		h.addWrites(newPut("stored", 1), newPut("logged", 1), newDelete("stored"), newDelete("logged"), newPut("later", 1))
		for _, kinds := range []string{"", "d"} {
			h.requireSalvagedInEachOrder(map[string]uint64{"later": 1}, diskLayout{1, 1, 2, kinds}, diskLayout{4, 4, 4, ""}, diskLayout{5, 5, 5, "d"})
		}
	})
}

func TestGenerationOrdersTheWritesAfterAnUnloggedSplit(t *testing.T) {
	h := newHistory(t)
	h.addWrites(newPut("x", 1))
	h.splitRange("m")
	h.addWrites(newDelete("x"), newPut("y", 1))
	for _, kinds := range []string{"d", "ad", "adt"} {
		h.requireSalvagedInEachOrder(map[string]uint64{"y": 1}, diskLayout{logEnd: 1}, diskLayout{2, 3, 4, kinds})
	}
}

func TestCounterOfAnEntryOrdersItAgainstAStateWithoutDescriptors(t *testing.T) {
	h := newHistory(t)
	h.addWrites(newPut("x", 1), newPut("x", 2), newDelete("x"))
	h.importRecords(newImportRun(0), "x")
	h.requireSalvagedInEachOrder(map[string]uint64{}, diskLayout{1, 1, 1, "d"}, diskLayout{0, 0, 3, "ad"})
	h.requireSalvagedInEachOrder(map[string]uint64{"x": 7}, diskLayout{4, 4, 4, "ad"}, diskLayout{0, 0, 2, "ad"})
}

func TestLoggedPutReplacesTheObjectOfAnEarlierEntry(t *testing.T) {
	runWithEachLogFormat(t, func(_ *testing.T, h *history) {
		h.addWrites(newPut("x", 1), newPut("x", 2), newDelete("x"), newPut("x", 3))
		for _, kinds := range []string{"a", "ad"} {
			h.requireSalvagedInEachOrder(map[string]uint64{"x": 3}, diskLayout{1, 1, 1, "d"}, diskLayout{0, 0, 4, kinds})
		}
	})
}

func TestEntriesShowWhichPutAConditionNames(t *testing.T) {
	for maxUnappliedCount := range uint64(3) {
		h := newHistory(t)
		h.maxUnappliedCount = maxUnappliedCount
		h.addWrites(newPut("a", 1), newPut("a", 2), newPut("a", 3), newPut("a", 4))
		h.addWrites(withIfVersion(newPut("a", 5), 4), withIfVersion(newDelete("a"), 4))
		h.requireSalvagedAfterEachFlush(map[string]uint64{"a": 5}, 0, "a", "ad")
	}
}

func TestUncommittedEntriesHideNoWriteOfTheNextLeader(t *testing.T) {
	deposed, current := newHistory(t), newHistory(t)
	deposed.addWrites(newPut("a", 1), newPut("uncommitted", 1))
	deposed.uncommittedCount = 1
	current.addWrites(newPut("a", 1))
	current.minTerm = 2
	current.addWrites(newPut("acknowledged", 1))
	intact, damaged := diskLayout{logEnd: 2}, diskLayout{2, 2, 2, "d"}
	require.Contains(t, readSizes(t, current.addDisks(deposed.salvageToRepository(intact), damaged)), "acknowledged")
	require.Contains(t, readSizes(t, deposed.addDisks(current.salvageToRepository(damaged), intact)), "acknowledged")
}

func TestUncommittedEntriesOfAnIntactDiskReplaceNoCommittedObject(t *testing.T) {
	deposed, current := newHistory(t), newHistory(t)
	deposed.addWrites(newPut("a", 1), newPut("b", 1))
	deposed.uncommittedCount, deposed.maxUnappliedCount = 4, 4
	deposed.addWrites(withEnqueuePrevious(newDelete("a")), newPut("x", 1), newPut("x", 1), newPut("b", 9))
	current.addWrites(newPut("a", 1), newPut("b", 1))
	current.minTerm = 2
	current.addWrites(newPut("x", 2))
	files := current.addDisks(deposed.salvageToRepository(diskLayout{logEnd: 6}), diskLayout{3, 3, 3, "d"})
	require.EqualValues(t, 2, readSizes(t, files)["x"])
	require.Equal(t, map[string]uint64{"a": 1, "b": 1, "x": 2}, readSizes(t, current.addDisks(files, diskLayout{logEnd: 3})))
}

func TestGarbageOfAnUncommittedPutDoesNotOutliveIt(t *testing.T) {
	deposed, current := newHistory(t), newHistory(t)
	deposed.uncommittedCount, deposed.maxUnappliedCount, current.minTerm = 2, 2, 2
	deposed.addWrites(newPut("x", 1), withEnqueuePrevious(newPut("x", 1)))
	current.addWrites(newPut("x", 2))
	files := current.addDisks(deposed.salvageToRepository(diskLayout{logEnd: 2}), diskLayout{1, 1, 1, "d"}, diskLayout{logEnd: 1})
	require.Equal(t, map[string]uint64{"x": 2}, readSizes(t, files))
}

func TestOldPutReplacesNoImportWithTheTimeOfAnEarlierPut(t *testing.T) {
	runWithEachLogFormat(t, func(_ *testing.T, h *history) {
		h.addWrites(newPut("x", 1), newPut("x", 2), newDelete("x"))
		key, value := encodeKey("x"), keys.AppendValue(nil, 1, h.events[0].command.UnixNanoseconds, newPut("x", 1).Body)
		h.addEvent(key, &wire.Command{Import: &wire.Import{Generation: 1, Records: protowire.AppendBytes(protowire.AppendBytes(nil, key), value), LastKey: key}})
		h.requireSalvagedInEachOrder(map[string]uint64{"x": 1}, diskLayout{0, 0, 2, "d"}, diskLayout{4, 4, 4, "d"})
	})
}

func TestUncommittedDeleteMakesNoObjectOfAnIntactDiskGarbage(t *testing.T) {
	runWithEachLogFormat(t, func(t *testing.T, deposed *history) {
		current := newHistory(t)
		deposed.addWrites(newPut("x", 1), withEnqueuePrevious(newDelete("x")))
		current.addWrites(newPut("x", 1))
		current.minTerm = 2
		current.addWrites(newPut("y", 1))
		current.splitRange("m")
		for _, damaged := range []diskLayout{{0, 0, 2, "d"}, {1, 1, 2, "d"}, {0, 0, 2, "ad"}} {
			files := deposed.addDisks(current.salvageToRepository(diskLayout{logEnd: 3}), damaged)
			require.Equal(t, map[string]uint64{"x": 1, "y": 1}, readSizes(t, files), "%+v", damaged)
			require.NoError(t, files.VisitBackup(0, func(key, _ []byte) error {
				require.False(t, keys.IsGarbage(key), "%+v", damaged)
				return nil
			}))
		}
	})
}

func TestUncommittedDeleteQueuesNoLocationThatALaterPutKeeps(t *testing.T) {
	deposed, current := newHistory(t), newHistory(t)
	deposed.uncommittedCount = 1
	deposed.addWrites(newLocatedPut(1), withEnqueuePrevious(newDelete("x")))
	current.addWrites(newLocatedPut(1))
	current.minTerm = 2
	current.addWrites(newPut("y", 1), newLocatedPut(2))
	intact, damaged := diskLayout{logEnd: 2}, diskLayout{0, 0, 3, "d"}
	for name, files := range map[string]*backuptest.Repository{
		"deposed first": current.addDisks(deposed.salvageToRepository(intact), damaged),
		"deposed last":  deposed.addDisks(current.salvageToRepository(damaged), intact),
		"intact last":   current.addDisks(deposed.addDisks(current.salvageToRepository(damaged), diskLayout{0, 0, 2, "d"}), diskLayout{logEnd: 3}),
	} {
		require.Equal(t, map[string]uint64{"x": 2, "y": 1}, readSizes(t, files), name)
		require.NoError(t, files.VisitBackup(0, func(key, _ []byte) error {
			require.False(t, keys.IsGarbage(key), name)
			return nil
		}))
	}
}

func TestUncommittedPutReplacesNoLaterImport(t *testing.T) {
	deposed, current := newHistory(t), newHistory(t)
	deposed.maxUnappliedCount = 1
	deposed.addWrites(newPut("y", 1), newPut("x", 1))
	current.importRecords(newImportRun(0), "x")
	require.EqualValues(t, 7, readSizes(t, current.addDisks(deposed.salvageToRepository(diskLayout{0, 0, 2, "d"}), diskLayout{1, 1, 1, "d"}))["x"])
}

func TestUncommittedPutOfDiskFormat3ReplacesNoLaterImport(t *testing.T) {
	deposed, current := newHistory(t), newHistory(t)
	deposed.omitsGenerations, deposed.uncommittedCount, current.minTerm = true, 2, 2
	deposed.addWrites(newPut("y", 1), newPut("x", 1))
	current.importRecords(newImportRun(0), "x")
	older, later := diskLayout{0, 0, 2, "d"}, diskLayout{1, 1, 1, "d"}
	require.EqualValues(t, 7, readSizes(t, current.addDisks(deposed.salvageToRepository(older), later))["x"])
	require.EqualValues(t, 7, readSizes(t, deposed.addDisks(current.salvageToRepository(later), older))["x"])
}

func TestUncommittedDeleteOfAMergedRangeRemovesNoObjectOfAnIntactDisk(t *testing.T) {
	runWithEachLogFormat(t, func(t *testing.T, deposed *history) {
		current := newHistory(t)
		for _, h := range []*history{deposed, current} {
			h.splitRange("m")
			h.addWrites(newPut("x", 1))
		}
		deposed.addWrites(newDelete("x"))
		current.addWrites(newPut("y", 1))
		current.mergeRanges("a")
		require.Contains(t, readSizes(t, deposed.addDisks(current.salvageToRepository(diskLayout{logEnd: 5}), diskLayout{2, 2, 3, "d"})), "x")
	})
}

func TestGarbageOfAnUncommittedDeleteRemovesNoObjectOfALaterDisk(t *testing.T) {
	deposed, current := newHistory(t), newHistory(t)
	deposed.addWrites(newPut("a", 1), withEnqueuePrevious(newDelete("a")))
	current.addWrites(newPut("a", 1), newPut("b", 1), newPut("b", 2))
	intact, damaged, expected := diskLayout{logEnd: 3}, diskLayout{1, 1, 2, "d"}, map[string]uint64{"a": 1, "b": 2}
	require.Equal(t, expected, readSizes(t, current.addDisks(deposed.salvageToRepository(damaged), intact)))
	require.Equal(t, expected, readSizes(t, deposed.addDisks(current.salvageToRepository(intact), damaged)))
}

func TestCounterOfAnEarlierDiskHidesNoRestoredObject(t *testing.T) {
	const markerVersion = 1 << 48
	h, key := newHistory(t), encodeKey("restored")
	h.addWrites(newPut("a", 1), newDelete("a"))
	h.addEvent(key, &wire.Command{Import: &wire.Import{Generation: 1, Run: newImportRun(0), MaxVersion: markerVersion, Restore: &wire.RestoreMarker{Version: markerVersion}}})
	records := newImportEntry(1, "restored")
	records.Import.KeepsVersions = true
	h.addEvent(key, records)
	for _, logEnd := range []int{2, 3} {
		h.requireSalvagedInEachOrder(map[string]uint64{"restored": 7}, diskLayout{logEnd: logEnd}, diskLayout{4, 4, 4, "d"})
	}
}

func TestRestoreByAnEarlierReleaseLetsNoOldDiskUndoADelete(t *testing.T) {
	const markerVersion = 1 << 40
	h := newHistory(t)
	h.addEvent(encodeKey("a"), &wire.Command{Import: &wire.Import{Generation: 1, Run: newImportRun(0), MaxVersion: markerVersion + 1, Restore: &wire.RestoreMarker{Version: markerVersion}}})
	h.addWrites(newPut("a", 1), newDelete("a"))
	h.requireSalvagedInEachOrder(map[string]uint64{}, diskLayout{logEnd: 3}, diskLayout{2, 2, 2, "d"})
}

func TestOldDiskWithoutDescriptorsUndoesNoDeleteOfADiskWithoutPositions(t *testing.T) {
	runWithEachLogFormat(t, func(_ *testing.T, h *history) {
		h.addWrites(newPut("a", 1), newPut("x", 1), newDelete("x"))
		h.requireSalvagedInEachOrder(map[string]uint64{"a": 1}, diskLayout{2, 2, 2, "d"}, diskLayout{3, 3, 3, "a"})
	})
}

func TestPutDuringARestoreHidesNoRestoredObject(t *testing.T) {
	const markerVersion = 1 << 48
	h, key := newHistory(t), encodeKey("restored")
	h.addEvent(key, &wire.Command{Import: &wire.Import{Generation: 1, Run: newImportRun(0), FencesEarlierRuns: true}})
	h.addEvent(key, &wire.Command{Import: &wire.Import{Generation: 1, Run: newImportRun(0), MaxVersion: markerVersion, Restore: &wire.RestoreMarker{Version: markerVersion}}})
	h.addWrites(newPut("a", 1))
	records := newImportEntry(1, "restored")
	records.Import.KeepsVersions, records.Import.Run, records.Import.StartKey = true, newImportRun(0), key
	h.addEvent(key, records)
	h.requireSalvagedInEachOrder(map[string]uint64{"a": 1, "restored": 7}, diskLayout{logEnd: 3}, diskLayout{4, 4, 4, "d"})
}

func TestRecoveryOfAnotherRangeLetsNoOldDiskUndoADelete(t *testing.T) {
	const recoveredVersion = 1 << 40
	h := newHistory(t)
	h.splitRange("m")
	h.addEvent(encodeKey("x"), &wire.Command{Import: &wire.Import{Generation: 2, MaxVersion: recoveredVersion}})
	h.addWrites(newPut("x", 1), newPut("a", 1), newDelete("a"))
	h.requireSalvagedInEachOrder(map[string]uint64{"x": 1}, diskLayout{logEnd: 5}, diskLayout{4, 4, 4, "d"})
}

func TestEarlierLoggedDeleteHidesNoGarbageRecord(t *testing.T) {
	runWithEachLogFormat(t, func(_ *testing.T, h *history) {
		h.addWrites(newPut("a", 1), newDelete("a"), newPut("a", 2), withEnqueuePrevious(withIfVersion(newDelete("a"), 2)))
		h.requireSalvagedInEachOrder(map[string]uint64{}, diskLayout{logEnd: 3}, diskLayout{0, 4, 4, "d"})
	})
}

func TestCopiesAreMergedAcrossSeveralParts(t *testing.T) {
	const objectCount = 300
	h, expected := newHistory(t), map[string]uint64{}
	getName := func(index int) string { return fmt.Sprintf("%03d%s", index, strings.Repeat("x", 1000)) }
	var puts, replacements []*wire.Write
	for index := range objectCount {
		puts, replacements = append(puts, newPut(getName(index), 2)), append(replacements, withEnqueuePrevious(newPut(getName(200), 2)))
		expected[getName(index)] = 2
	}
	h.addWrites(newPut(getName(0), 1), newPut(getName(200), 1), newPut("deleted", 1))
	h.addEvent(puts[0].Key, newEntry(puts...))
	h.addEvent(puts[0].Key, newEntry(replacements...))
	h.addWrites(newDelete("deleted"), newPut(getName(200), 3))
	expected[getName(200)] = 3
	lagging, current := diskLayout{logEnd: 3}, diskLayout{5, 5, 7, "d"}
	for _, layouts := range [][]diskLayout{{lagging, current}, {current, lagging}, {current, {logEnd: 5}}} {
		files := h.salvageToRepository(layouts...)
		require.Equal(t, expected, readSizes(t, files))
		manifest, err := backup.FindManifest(t.Context(), files, 0)
		require.NoError(t, err)
		var garbageCount uint64
		for _, part := range manifest.Parts {
			garbageCount += part.GarbageCount
		}
		require.EqualValues(t, objectCount, garbageCount)
		require.True(t, len(manifest.Parts) > 3 || layouts[1] == lagging)
	}
}

// The uncommitted puts raise the counter of the deposed leader above that of the intact disk.
func TestUncommittedEntriesChangeNoObjectOfAnIntactDisk(t *testing.T) {
	runWithEachLogFormat(t, func(t *testing.T, deposed *history) {
		current := forkHistory(t, deposed)
		intact, expected := diskLayout{logEnd: 4}, map[string]uint64{"w": 1, "x": 1, "y": 1}
		layouts := []diskLayout{{2, 2, 6, "d"}, {0, 1, 6, "d"}, {2, 2, 6, "do"}}
		if !deposed.omitsGenerations {
			layouts = append(layouts, diskLayout{2, 2, 6, "ad"}, diskLayout{0, 0, 6, "d"})
		}
		for _, damaged := range layouts {
			require.Equal(t, expected, readSizes(t, deposed.addDisks(current.salvageToRepository(intact), damaged)), "%+v", damaged)
			require.Equal(t, expected, readSizes(t, current.addDisks(deposed.salvageToRepository(damaged), intact)), "%+v", damaged)
			require.Equal(t, expected, readSizes(t, current.addDisks(deposed.salvageToRepository(damaged), diskLayout{0, 3, 3, "d"}, intact)), "%+v", damaged)
		}
	})
}

func TestCommittedPutWithoutAGenerationReplacesTheObjectOfALaggingDisk(t *testing.T) {
	h := newHistory(t)
	h.omitsGenerations = true
	h.addWrites(newPut("x", 1), newPut("y", 1))
	h.splitRange("m")
	h.addWrites(newPut("x", 2))
	h.minTerm = 2
	h.addWrites(newDelete("z"))
	for _, kinds := range []string{"ad", "ado"} {
		h.requireSalvagedInEachOrder(map[string]uint64{"x": 2, "y": 1}, diskLayout{logEnd: 2}, diskLayout{0, 3, 5, kinds})
	}
	h.requireSalvagedInEachOrder(map[string]uint64{"x": 2, "y": 1}, diskLayout{logEnd: 2}, diskLayout{3, 3, 5, "ad"})
}

func TestAppliedPositionOrdersThePutOfADiskWithoutPositions(t *testing.T) {
	runWithEachLogFormat(t, func(_ *testing.T, h *history) {
		h.addWrites(newPut("x", 1), newDelete("x"), newPut("x", 2))
		h.requireSalvagedInEachOrder(map[string]uint64{"x": 2}, diskLayout{1, 1, 1, "d"}, diskLayout{2, 2, 3, "ad"})
	})
}

func TestRefusedDeleteHidesNoEarlierConditionalDelete(t *testing.T) {
	runWithEachLogFormat(t, func(_ *testing.T, h *history) {
		h.addWrites(newPut("x", 1), newPut("x", 2), withIfVersion(newDelete("x"), 2), withIfVersion(newDelete("x"), 1))
		h.requireSalvagedInEachOrder(map[string]uint64{}, diskLayout{logEnd: 2}, diskLayout{0, 4, 4, "d"})
	})
}

// newLegacyRestoreHistory has two writes, and then the two entries of a restore by the second release.
func newLegacyRestoreHistory(t *testing.T) *history {
	h, records := newHistory(t), newImportEntry(1, "restored")
	h.omitsGenerations, records.Import.KeepsVersions = true, true
	h.addWrites(newPut("a", 1), newDelete("a"))
	h.addEvent(encodeKey("restored"), &wire.Command{Import: &wire.Import{Generation: 1, MaxVersion: 1 << 40}})
	h.addEvent(encodeKey("restored"), records)
	return h
}

func TestCounterOfAnEarlierDiskHidesNoObjectThatTheSecondReleaseHasRestored(t *testing.T) {
	newLegacyRestoreHistory(t).requireSalvagedInEachOrder(map[string]uint64{"restored": 7}, diskLayout{logEnd: 2}, diskLayout{4, 4, 4, "d"})
}

func TestUncommittedPutHidesNoCommittedPutOfItsKey(t *testing.T) {
	for _, committed := range []*wire.Write{newPut("x", 2), withIfVersion(newPut("x", 2), 3)} {
		h := newHistory(t)
		h.omitsGenerations, h.uncommittedCount = true, 1
		h.addWrites(newPut("x", 1), newPut("y", 1))
		h.splitRange("m")
		h.addWrites(newPut("x", 2), committed, newPut("x", 3))
		for _, kinds := range []string{"d", "ad", "do"} {
			h.requireSalvagedInEachOrder(map[string]uint64{"x": 3, "y": 1}, diskLayout{2, 2, 2, ""}, diskLayout{3, 3, 6, kinds})
		}
	}
}

// forkHistory gives deposed two committed and four uncommitted entries, and returns the history of the next leader.
func forkHistory(t *testing.T, deposed *history) (current *history) {
	current = newHistory(t)
	for _, h := range []*history{deposed, current} {
		h.addWrites(newPut("w", 1), newPut("x", 1))
	}
	deposed.uncommittedCount, deposed.maxUnappliedCount, current.minTerm = 4, 6, 2
	deposed.addWrites(newPut("z", 1), newPut("z", 1), newPut("w", 9), withEnqueuePrevious(newDelete("x")))
	current.addWrites(newPut("y", 1))
	current.splitRange("m")
	return current
}
