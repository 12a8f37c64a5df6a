package salvage

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/backup"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/lsm"
	"github.com/zephyrline/zephyr/internal/store/importhistory"
	"github.com/zephyrline/zephyr/internal/store/raftlog"
)

func withEnqueuePrevious(write *wire.Write) *wire.Write {
	write.EnqueuePrevious = true
	return write
}

// requireSalvagedAfterEachFlush salvages one disk for each state from logStart on, with each kind of damage.
func (h *history) requireSalvagedAfterEachFlush(expected map[string]uint64, logStart int, kindSets ...string) {
	h.t.Helper()
	for stateEnd := logStart; stateEnd <= h.getEnd(); stateEnd++ {
		for _, kinds := range kindSets {
			layout := diskLayout{logStart, stateEnd, h.getEnd(), kinds}
			require.Equal(h.t, expected, h.salvageDisks(layout), "%+v", layout)
		}
	}
}

// requireSalvagedInBothOrders salvages a disk without descriptors, and other both with and without its own.
func (h *history) requireSalvagedInBothOrders(expected map[string]uint64, damaged, other diskLayout) {
	h.t.Helper()
	damaged.damagedKinds = "d"
	for _, other.damagedKinds = range []string{"", "d"} {
		require.Equal(h.t, expected, h.salvageDisks(damaged, other), "before %+v", other)
		require.Equal(h.t, expected, h.salvageDisks(other, damaged), "after %+v", other)
	}
}

func TestLoggedImportsSurviveDamagedRangeRecords(t *testing.T) {
	runWithEachLogFormat(t, func(t *testing.T, h *history) {
		run := newImportRun(0)
		h.addWrites(newPut("existing", 1), newDelete("before"))
		h.markImport(run, importhistory.Open, "a")
		h.addWrites(newDelete("during"), newDelete("x-during"))
		h.importRecords(run, "after", "before", "during", "existing", "locked", "replaced")
		h.splitRange("x")
		h.importRecords(run, "x", "x-during")
		h.mergeRanges("a")
		h.importRecords(run, "z")
		h.markImport(run, importhistory.Loaded, "a")
		h.addWrites(withIfAbsent(newPut("locked", 2)), withIfVersion(newPut("replaced", 2), h.getVersion("replaced")), newDelete("after"))
		expected := map[string]uint64{"before": 7, "existing": 1, "locked": 7, "replaced": 2, "x": 7, "z": 7}
		h.requireSalvagedAfterEachFlush(expected, 0, "", "a", "d", "ad", "at", "dt")
		if h.omitsGenerations {
			expected["replaced"] = 7
		}
		require.Equal(t, expected, h.salvageDisks(diskLayout{0, h.getEnd() - 5, h.getEnd(), "adt"}))
	})
}

func TestLoggedDeleteCountsForAnImportThatWasOpenedBeforeTheLog(t *testing.T) {
	runWithEachLogFormat(t, func(t *testing.T, h *history) {
		run := newImportRun(0)
		h.markImport(run, importhistory.Open, "a")
		h.addWrites(newDelete("deleted"))
		h.importRecords(run, "created", "deleted")
		h.requireSalvagedAfterEachFlush(map[string]uint64{"created": 7}, 1, "a", "d", "ad")
	})
}

func TestRefusedUploadHidesNoLoggedImport(t *testing.T) {
	runWithEachLogFormat(t, func(t *testing.T, h *history) {
		run := newImportRun(0)
		h.markImport(run, importhistory.Open, "a")
		h.addWrites(newPut("m5", 1))
		upload := newMissedImport()
		upload.Import.Run = run
		h.addEvent(encodeKey("m1"), upload)
		h.importRecords(run, "m1")
		h.importRecords(run, "m5", "m9")
		h.requireSalvagedAfterEachFlush(map[string]uint64{"m1": 7, "m5": 1, "m9": 7}, 0, "", "a", "d", "ad")
	})
}

func TestStagedUploadIsInstalledDespiteDamagedRangeRecords(t *testing.T) {
	for name, test := range map[string]struct {
		write    *wire.Write
		expected map[string]uint64
	}{
		"installed":            {newPut("b", 1), map[string]uint64{"a": 1, "b": 1, "m1": 7, "m9": 2}},
		"refused for a put":    {newPut("m5", 1), map[string]uint64{"a": 1, "m5": 1}},
		"refused for a delete": {newDelete("m1"), map[string]uint64{"a": 1}},
	} {
		t.Run(name, func(t *testing.T) {
			runWithEachLogFormat(t, func(t *testing.T, h *history) {
				h.current.stageUpload(t)
				upload := newMissedImport()
				h.hasUpload, upload.Import.Run = true, newImportRun(0)
				h.addWrites(newPut("a", 1), newDelete("m1"))
				h.markImport(upload.Import.Run, importhistory.Open, "a")
				h.addWrites(test.write)
				h.addEvent(encodeKey("m1"), upload)
				h.addWrites(withIfVersion(newPut("m9", 2), 100))
				h.requireSalvagedAfterEachFlush(test.expected, 0, "", "a", "d", "ad")
				for _, kinds := range []string{"a", "d"} {
					h.requireSalvagedInEachOrder(test.expected, diskLayout{logEnd: 4}, diskLayout{3, 3, h.getEnd(), kinds})
				}
			})
		})
	}
}

func TestConditionsAreDecidedInARangeThatHasReturnedToTheStore(t *testing.T) {
	runWithEachLogFormat(t, func(_ *testing.T, h *history) {
		h.hasEarlierReplica = true
		h.importRecords(newImportRun(0), "imported")
		h.addWrites(withIfAbsent(newPut("lock", 1)))
		h.requireSalvagedAfterEachFlush(map[string]uint64{"imported": 7, "lock": 1}, 0, "a", "d", "ad")
	})
}

func TestFencedImportCreatesNothing(t *testing.T) {
	runWithEachLogFormat(t, func(t *testing.T, h *history) {
		h.addWrites(newPut("a", 1))
		h.addEvent(encodeKey("a"), &wire.Command{Import: &wire.Import{Generation: 1, Run: newImportRun(1), FencesEarlierRuns: true}})
		h.importRecords(newImportRun(0), "fenced")
		h.requireSalvagedAfterEachFlush(map[string]uint64{"a": 1}, 0, "a", "d", "ad")
	})
}

func TestObjectOfAnEarlierRoundHidesNoLoggedWrite(t *testing.T) {
	runWithEachLogFormat(t, func(t *testing.T, h *history) {
		h.importRecords(newImportRun(0), "imported")
		h.addWrites(newPut("later", 1))
		h.importRecords(newImportRun(1), "imported")
		h.requireSalvagedAfterEachFlush(map[string]uint64{"imported": 7, "later": 1}, 0, "a", "ad")
	})
}

func TestLoggedRestoreKeepsItsVersionsAndGarbage(t *testing.T) {
	const restoredVersion, markerVersion = 5, 1 << 48
	h, key := newHistory(t), encodeKey("a")
	h.addEvent(key, &wire.Command{Import: &wire.Import{Generation: 1, MaxVersion: markerVersion}})
	records := [][2][]byte{
		{key, keys.AppendValue(nil, restoredVersion, 0, nil)},
		{keys.AppendGarbageKey(nil, key, 1), keys.AppendGarbageValue(nil, keys.AppendValue(nil, 1, 0, nil), 1)},
	}
	expected := map[string]string{}
	for _, record := range records {
		encoded := protowire.AppendBytes(protowire.AppendBytes(nil, record[0]), record[1])
		h.addEvent(key, &wire.Command{Import: &wire.Import{Generation: 1, Records: encoded, LastKey: record[0], KeepsVersions: true}})
		expected[string(record[0])] = string(record[1])
	}
	for _, kinds := range []string{"a", "d"} {
		files, actual := h.salvageToRepository(diskLayout{logEnd: h.getEnd(), damagedKinds: kinds}), map[string]string{}
		require.NoError(t, files.VisitBackup(0, func(key, value []byte) error {
			actual[string(key)] = string(value)
			return nil
		}))
		require.Equal(t, expected, actual)
		manifest, err := backup.FindManifest(t.Context(), files, 0)
		require.NoError(t, err)
		require.Greater(t, manifest.Parts[0].LastVersion, uint64(markerVersion))
	}
}

func TestConditionsAreDecidedInAnEmptyRange(t *testing.T) {
	runWithEachLogFormat(t, func(t *testing.T, h *history) {
		h.addWrites(withIfAbsent(newPut("held", 1)), withIfAbsent(newPut("held", 2)), withIfAbsent(newPut("released", 1)))
		h.addWrites(withIfVersion(newDelete("released"), h.getVersion("released")))
		h.requireSalvagedAfterEachFlush(map[string]uint64{"held": 1}, 0, "a", "d", "ad")
	})
}

func TestConditionsAreDecidedWithoutAnyRangeRecord(t *testing.T) {
	h := newHistory(t)
	h.hasEarlierReplica = true // Otherwise there is no file of tombstones to damage.
	h.addWrites(newPut("x", 1), withIfVersion(newPut("x", 2), 1), withIfVersion(newPut("x", 3), 2), withIfVersion(newPut("x", 9), 2))
	h.addWrites(newDelete("lock"), withIfAbsent(newPut("lock", 1)), withIfAbsent(newPut("lock", 9)))
	h.requireSalvagedAfterEachFlush(map[string]uint64{"lock": 1, "x": 3}, 0, "adt")
}

func TestStoredDeleteDecidesTheNextConditionOfItsKey(t *testing.T) {
	h := newHistory(t)
	h.hasEarlierReplica = true
	h.addWrites(newPut("x", 1), withEnqueuePrevious(newDelete("x")), withIfAbsent(newPut("x", 2)), withIfVersion(newDelete("x"), 1))
	for _, kinds := range []string{"ad", "adt"} {
		require.Equal(t, map[string]uint64{"x": 2}, h.salvageDisks(diskLayout{0, 2, 4, kinds}), kinds)
	}
}

func TestConditionIsNotDecidedByTheMissingKeyOfADestroyedReplica(t *testing.T) {
	h := newHistory(t)
	h.addWrites(newDelete("x"), newPut("x", 1), newPut("a", 1))
	h.splitRange("m")
	h.addWrites(withIfAbsent(newPut("x", 9)))
	h.removeReplica("x")
	require.Equal(t, map[string]uint64{"a": 1}, h.salvageDisks(diskLayout{0, 6, 6, "adt"}))
}

func TestVersionBelowTheStoredOneIsRefused(t *testing.T) {
	runWithEachLogFormat(t, func(t *testing.T, h *history) {
		h.addWrites(newPut("a", 1), newPut("a", 2), newPut("a", 3), withIfVersion(newDelete("a"), 1))
		h.requireSalvagedAfterEachFlush(map[string]uint64{"a": 3}, 2, "a", "d", "ad")
	})
}

func TestReadableDeleteRemovesTheObjectOfALaggingDisk(t *testing.T) {
	deleteVersion := func(h *history) { h.addWrites(withIfVersion(newDelete("x"), h.getVersion("x"))) }
	for name, test := range map[string]struct {
		deleteKey func(h *history)
		isLogged  bool
	}{
		"a conditional delete":    {deleteVersion, true},
		"a delete before a split": {func(h *history) { deleteVersion(h); h.splitRange("w") }, true},
		"a delete before a merge": {func(h *history) { deleteVersion(h); h.mergeRanges("a") }, true},
		"its garbage record":      {func(h *history) { h.addWrites(withEnqueuePrevious(newDelete("x"))) }, false},
		"a later garbage record":  {func(h *history) { h.addWrites(newPut("x", 2), withEnqueuePrevious(newDelete("x"))) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			runWithEachLogFormat(t, func(t *testing.T, h *history) {
				h.addWrites(newPut("a", 1), newPut("x", 1))
				laggingEnd := h.getEnd()
				h.splitRange("m")
				logStart := h.getEnd()
				if test.deleteKey(h); !test.isLogged {
					logStart = h.getEnd()
				}
				for stateEnd := range laggingEnd + 1 {
					current := diskLayout{logStart: logStart, stateEnd: h.getEnd(), logEnd: h.getEnd()}
					h.requireSalvagedInBothOrders(map[string]uint64{"a": 1}, current, diskLayout{stateEnd: stateEnd, logEnd: laggingEnd})
				}
			})
		})
	}
}

func TestRefusedDeleteOfAKeyThatHasLeftTheStoreRemovesNothing(t *testing.T) {
	runWithEachLogFormat(t, func(t *testing.T, h *history) {
		h.addWrites(newPut("x", 1), newPut("x", 2))
		lagging := diskLayout{stateEnd: h.getEnd(), logEnd: h.getEnd()}
		h.addWrites(withIfVersion(newDelete("x"), 1))
		h.splitRange("m")
		h.removeReplica("x")
		h.addWrites(newPut("a", 1))
		h.requireSalvagedInBothOrders(map[string]uint64{"a": 1, "x": 2}, diskLayout{stateEnd: h.getEnd(), logEnd: h.getEnd()}, lagging)
	})
}

// An imported object keeps the time of its input, which precedes the delete, and equals the deleted object.
func TestEarlierDeleteRemovesNoImportedObject(t *testing.T) {
	runWithEachLogFormat(t, func(t *testing.T, h *history) {
		h.importRecords(newImportRun(0), "a", "b")
		h.addWrites(withEnqueuePrevious(newDelete("a")))
		laggingEnd := h.getEnd()
		h.importRecords(newImportRun(1), "a")
		for stateEnd := range laggingEnd + 1 {
			current := diskLayout{logStart: h.getEnd(), stateEnd: h.getEnd(), logEnd: h.getEnd()}
			h.requireSalvagedInBothOrders(map[string]uint64{"a": 7, "b": 7}, diskLayout{stateEnd: stateEnd, logEnd: laggingEnd}, current)
		}
	})
}

func TestWriteWithAnUnknownOrderReplacesNoLaterImportedObject(t *testing.T) {
	runWithEachLogFormat(t, func(t *testing.T, h *history) {
		h.addWrites(newPut("a", 1), newPut("x", 1), newDelete("x"))
		h.splitRange("m")
		h.importRecords(newImportRun(0), "x")
		for logEnd := range 4 {
			for stateEnd := range logEnd + 1 {
				for _, kinds := range []string{"", "d", "ad"} {
					lagging, current := diskLayout{0, stateEnd, logEnd, "ad"}, diskLayout{h.getEnd(), h.getEnd(), h.getEnd(), kinds}
					for _, layouts := range [][]diskLayout{{lagging, current}, {current, lagging}} {
						require.Equal(t, map[string]uint64{"a": 1, "x": 7}, h.salvageDisks(layouts...), "%+v", layouts)
					}
				}
			}
		}
	})
}

func TestTwoLaggingDisksDropNoWriteOfADiskWithoutDescriptors(t *testing.T) {
	runWithEachLogFormat(t, func(t *testing.T, h *history) {
		h.addWrites(newPut("a", 1))
		h.splitRange("y")
		h.splitRange("m")
		h.addWrites(newPut("x", 1))
		require.Equal(t, map[string]uint64{"a": 1, "x": 1}, h.salvageDisks(diskLayout{3, 3, 4, "d"}, diskLayout{logEnd: 1}, diskLayout{logEnd: 2}))
	})
}

// readIntactContent returns the readable records and log entries of a disk, once its deduplication records have expired.
func (h *history) readIntactContent(layout diskLayout) (content []string) {
	fs := h.buildDisk(layout)
	engine, err := lsm.Open(storage.Options{FS: fs, Directory: "/state", MemoryBytes: memoryBytes, DisableMerges: true})
	require.NoError(h.t, err)
	_, err = visitIntactRecords(engine, storage.AllKeys, func(key, value []byte) bool {
		if key[0] != keys.LocalPrefix || key[1] != 'q' {
			content = append(content, fmt.Sprintf("%q: %q", key, value))
		}
		return true
	})
	require.NoError(h.t, errors.Join(err, engine.Close()))
	log, err := raftlog.ReadIntact(fs, "/log")
	require.NoError(h.t, err)
	for id, group := range log.Groups {
		content = append(content, fmt.Sprint(id, *group))
	}
	return content
}

// No salvage can be right for both histories of a pair. It keeps the object.
func TestTwoHistoriesLeaveTheSameDiskWithoutDescriptors(t *testing.T) {
	for name, addEvents := range map[string]func(h *history, deletedName string) (lagging, damaged diskLayout){
		"a delete ahead of an import": func(h *history, deletedName string) (_, _ diskLayout) {
			h.markImport(newImportRun(0), importhistory.Open, "a")
			h.addWrites(newDelete(deletedName))
			h.importRecords(newImportRun(0), "a", "k")
			return diskLayout{}, diskLayout{2, 2, 3, "d"}
		},
		"a delete or a move": func(h *history, deletedName string) (_, _ diskLayout) {
			h.addWrites(newPut("a", 1), newPut("k", 1), newDelete(deletedName))
			h.splitRange(deletedName + "+")
			h.removeReplica("z")
			return diskLayout{logEnd: 2}, diskLayout{5, 5, 5, "d"}
		},
	} {
		t.Run(name, func(t *testing.T) {
			withDelete, withObject := newHistory(t), newHistory(t)
			addEvents(withDelete, "k")
			lagging, damaged := addEvents(withObject, "j")
			require.ElementsMatch(t, withDelete.readIntactContent(damaged), withObject.readIntactContent(damaged))
			require.Contains(t, withObject.salvageDisks(lagging, damaged), "k")
			damaged.damagedKinds = ""
			require.Contains(t, withObject.salvageDisks(lagging, damaged), "k")
			require.NotContains(t, withDelete.salvageDisks(lagging, damaged), "k")
		})
	}
}

func TestFlushedConditionalDeleteDropsNoLaterPutOfAThirdDisk(t *testing.T) {
	runWithEachLogFormat(t, func(t *testing.T, h *history) {
		h.addWrites(newPut("x", 1), withIfVersion(newDelete("x"), 1), newPut("x", 2))
		require.Equal(t, map[string]uint64{"x": 2}, h.salvageDisks(diskLayout{0, 1, 1, ""}, diskLayout{0, 2, 2, "d"}, diskLayout{0, 1, 3, "o"}))
	})
}

func TestTombstoneOrdersTheLoggedWriteOfAMergedRange(t *testing.T) {
	runWithEachLogFormat(t, func(t *testing.T, h *history) {
		h.splitRange("m")
		h.addWrites(newPut("z", 1), newPut("x", 1), newDelete("x"))
		h.importRecords(newImportRun(0), "x")
		h.mergeRanges("a")
		lagging, current := diskLayout{2, 2, 3, "a"}, diskLayout{h.getEnd(), h.getEnd(), h.getEnd(), "d"}
		for _, layouts := range [][]diskLayout{{lagging, current}, {current, lagging}} {
			require.Equal(t, map[string]uint64{"x": 7, "z": 1}, h.salvageDisks(layouts...), "%+v", layouts)
		}
	})
}

func TestLoggedPutsOfADamagedFileFollowADiskWithoutDescriptors(t *testing.T) {
	runWithEachLogFormat(t, func(t *testing.T, h *history) {
		h.addWrites(newPut("x", 1), newPut("x", 2))
		lagging, current := diskLayout{0, 1, 1, "d"}, diskLayout{0, 1, 2, "o"}
		require.Equal(t, map[string]uint64{"x": 2}, h.salvageDisks(lagging, current))
		require.Equal(t, map[string]uint64{"x": 2}, h.salvageDisks(current, lagging))
	})
}

func TestKeyOfADamagedFileStaysDamagedDuringTheReplay(t *testing.T) {
	runWithEachLogFormat(t, func(t *testing.T, h *history) {
		h.addWrites(newDelete("x"), newPut("x", 1), newDelete("x"), newPut("x", 2))
		h.splitRange("m")
		intact, damaged := diskLayout{0, h.getEnd(), h.getEnd(), ""}, diskLayout{0, h.getEnd(), h.getEnd(), "do"}
		for _, layouts := range [][]diskLayout{{intact, damaged}, {damaged, intact}, {damaged}} {
			require.Equal(t, map[string]uint64{"x": 2}, h.salvageDisks(layouts...), "%+v", layouts)
		}
	})
}

func TestPositionOfAnotherDiskOrdersALoggedWrite(t *testing.T) {
	runWithEachLogFormat(t, func(t *testing.T, h *history) {
		h.splitRange("c")
		// The versions of the range of "a" raise the estimate for the later writes above that of the imported object.
		h.addWrites(newPut("a", 1), newPut("a", 2), newPut("x", 1), newPut("y", 1), newDelete("x"))
		h.splitRange("m")
		h.addWrites(newDelete("y"))
		h.importRecords(newImportRun(0), "x")
		for _, kinds := range [][2]string{{"ad", ""}, {"ad", "d"}, {"a", "d"}} {
			for _, logEnd := range []int{5, 6} {
				lagging, current := diskLayout{3, 3, logEnd, kinds[0]}, diskLayout{7, h.getEnd(), h.getEnd(), kinds[1]}
				for _, layouts := range [][]diskLayout{{lagging, current}, {current, lagging}} {
					sizes := h.salvageDisks(layouts...)
					if require.Subset(t, sizes, map[string]uint64{"a": 2, "x": 7}, "%+v", layouts); current.damagedKinds == "" {
						require.NotContains(t, sizes, "y", "%+v", layouts)
					}
				}
			}
		}
	})
}

// An iterator reports a damaged file when it opens it, which can be before the lower keys of other files.
func TestRecordsBeforeADamagedFileAreVisited(t *testing.T) {
	h := newHistory(t)
	engine, err := lsm.Open(storage.Options{FS: h.buildDisk(diskLayout{damagedKinds: "ad"}), Directory: "/state", MemoryBytes: memoryBytes, DisableMerges: true})
	require.NoError(t, err)
	defer engine.Close()
	var batch storage.Batch
	expected := []string{"\x00A", "\x00b", "\x00e"}
	for _, key := range expected {
		batch.Set([]byte(key), []byte{1})
	}
	require.NoError(t, engine.Commit(batch))
	var visited []string
	damaged, err := visitIntactRecords(engine, storage.Span{Start: []byte("\x00"), End: []byte("\x00f")}, func(key, _ []byte) bool {
		visited = append(visited, string(key))
		return true
	})
	require.NoError(t, err)
	require.Len(t, damaged, 2)
	require.Equal(t, expected, visited)
}
