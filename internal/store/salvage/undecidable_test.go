package salvage

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/backup"
)

// Each test has two histories that give salvage the same input and end with different objects. No result is right for both.

// readBackupContent returns the positions and records in the backup of a disk.
func (h *history) readBackupContent(layout diskLayout) (content []string) {
	files := h.salvageToRepository(layout)
	manifest, err := backup.FindManifest(h.t.Context(), files, 0)
	require.NoError(h.t, err)
	for _, part := range manifest.Parts {
		content = append(content, fmt.Sprintf("%q to %q: %v", part.StartBound, part.EndBound, getExactPosition(part)))
	}
	require.NoError(h.t, files.VisitBackup(0, func(key, value []byte) error {
		content = append(content, fmt.Sprintf("%q: %q", key, value))
		return nil
	}))
	return content
}

func TestDiskWithoutPositionsDoesNotShowWhetherAnImportHasCreatedItsKey(t *testing.T) {
	withDelete, withObject := newHistory(t), newHistory(t)
	for h, deletedName := range map[*history]string{withDelete: "w", withObject: "x"} {
		h.addWrites(newPut("x", 1), newPut("y", 1), newDelete(deletedName))
		h.importRecords(newImportRun(0), "x", "z")
		h.addWrites(withIfVersion(newDelete("x"), 1), newDelete("z"))
	}
	require.ElementsMatch(t, withDelete.readIntactContent(diskLayout{3, 6, 6, "ad"}), withObject.readIntactContent(diskLayout{3, 3, 6, "ad"}))
	require.Zero(t, withDelete.getVersion("x"))
	require.NotZero(t, withObject.getVersion("x"))
}

func TestDiskWithoutAnyRangeRecordDoesNotShowWhetherAKeyWasAbsent(t *testing.T) {
	refused, applied := newHistory(t), newHistory(t)
	for h, deletedName := range map[*history]string{refused: "w", applied: "x"} {
		h.hasEarlierReplica = true
		h.splitRange("m")
		h.addWrites(newPut("a", 1), newPut("x", 1), newDelete(deletedName), withIfAbsent(newPut("x", 2)))
	}
	require.NotEqual(t, refused.getVersion("x"), applied.getVersion("x"))
	refused.removeReplica("x")
	require.ElementsMatch(t, refused.readIntactContent(diskLayout{4, 6, 6, "adt"}), applied.readIntactContent(diskLayout{4, 4, 5, "adt"}))
}

// The disk has only the right child of a split. In one history the split follows the backup. In the other the
// backup follows the merge of that child.
func TestLogOfDiskFormat3DoesNotShowWhetherItFollowsABackup(t *testing.T) {
	addSplitAndPut := func(h *history) {
		h.splitRange("m")
		h.addWrites(newPut("x", 1))
	}
	later, earlier, earlierStore := newHistory(t), newHistory(t), newHistory(t)
	const backupEnd = 5
	for h, offset := range map[*history]int{later: 0, earlier: backupEnd, earlierStore: backupEnd} {
		h.omitsGenerations, h.timeOffset, h.rangeIDOffset = true, offset, offset
		if addSplitAndPut(h); h != earlierStore {
			h.addWrites(newDelete("x"))
			h.mergeRanges("a")
		}
	}
	require.Equal(t, earlier.readBackupContent(diskLayout{logEnd: backupEnd}), later.readBackupContent(diskLayout{logEnd: backupEnd}))
	addSplitAndPut(later)
	readChild := func(h *history) []string {
		put := h.events[h.getEnd()-1]
		h.events = append(h.events[:h.getEnd()-1], historyEvent{rangeID: newFirstRange().RangeId}, put)
		return h.readIntactContent(diskLayout{h.getEnd() - 1, h.getEnd() - 1, h.getEnd(), "adt"})
	}
	require.ElementsMatch(t, readChild(earlierStore), readChild(later))
	require.Zero(t, earlier.getVersion("x"))
	require.NotZero(t, later.getVersion("x"))
}

// One disk has only the right child of a split. The other is from before that split, or from after the child's merge.
func TestDiskWithoutPositionsDoesNotShowWhetherItHasDeletedTheObjectOfAnotherRange(t *testing.T) {
	withDelete, withObject, childStore := newHistory(t), newHistory(t), newHistory(t)
	for _, h := range []*history{withDelete, withObject, childStore} {
		h.hasEarlierReplica = true
		if h.addWrites(newPut("w", 1)); h == withDelete {
			h.timeOffset = 2
			h.addWrites(newDelete("a"), newDelete("a"), newPut("x", 1))
		} else {
			h.rangeIDOffset = 3
		}
		h.splitRange("m")
		if h.addWrites(newDelete("x")); h != withObject {
			h.removeReplica("a")
		}
	}
	withObject.mergeRanges("a")
	withObject.addWrites(newPut("x", 1))
	require.ElementsMatch(t, withDelete.readIntactContent(diskLayout{4, 4, 4, "dt"}), withObject.readIntactContent(diskLayout{6, 6, 6, "dt"}))
	require.ElementsMatch(t, withDelete.readIntactContent(diskLayout{7, 7, 7, "a"}), childStore.readIntactContent(diskLayout{4, 4, 4, "a"}))
	require.Zero(t, withDelete.getVersion("x"))
	require.NotZero(t, withObject.getVersion("x"))
}
