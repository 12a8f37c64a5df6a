package salvage

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// journal/bugs/salvage-of-two-disks-without-range-records.md describes these bugs.

// The log shows that the store had the range of the key after its delete.
func TestKnownBugSalvageWithoutDescriptorsKeepsADeletedObject(t *testing.T) {
	h := newHistory(t)
	h.addWrites(newPut("logged", 1), newPut("unlogged", 1))
	h.splitRange("c")
	h.addWrites(newDelete("unlogged"), newDelete("logged"), newPut("z", 1))
	h.requireSalvagedInEachOrder(map[string]uint64{"unlogged": 1, "z": 1}, diskLayout{logEnd: 2}, diskLayout{4, 6, 6, "d"})
}

// Only the times of the entries show that they follow the intact disk.
func TestKnownBugSalvageSkipsUnorderedWritesOfDiskFormat3(t *testing.T) {
	h := newHistory(t)
	h.omitsGenerations = true
	h.addWrites(newPut("x", 1))
	h.splitRange("m")
	h.addWrites(newDelete("x"), newPut("y", 1))
	h.requireSalvagedInEachOrder(map[string]uint64{"x": 1}, diskLayout{logEnd: 1}, diskLayout{2, 3, 4, "ad"})
}

// The state has no trace of the import and the delete, so the replay repeats both. It then refuses the delete.
func TestKnownBugSalvageWithoutPositionsRepeatsAnImportAfterAFlushedDelete(t *testing.T) {
	h := newHistory(t)
	h.addWrites(newPut("x", 1), newPut("y", 1))
	h.importRecords(newImportRun(0), "x")
	h.addWrites(withIfVersion(newDelete("x"), 1))
	require.Equal(t, map[string]uint64{"x": 7, "y": 1}, h.salvageDisks(diskLayout{2, 4, 4, "ad"}))
}

// The delete names a later version than that of the first disk.
func TestKnownBugSalvageWithoutDescriptorsKeepsAnObjectOlderThanAConditionalDelete(t *testing.T) {
	h := newHistory(t)
	h.addWrites(newPut("x", 1), newPut("x", 2), withIfVersion(newDelete("x"), 2))
	h.requireSalvagedInEachOrder(map[string]uint64{"x": 1}, diskLayout{logEnd: 1}, diskLayout{0, 3, 3, "d"})
}

// The replay of the first disk cannot tell that its import has created the version which the delete names.
func TestKnownBugSalvageWithoutPositionsKeepsAnImportThatAnotherDiskHasDeleted(t *testing.T) {
	h := newHistory(t)
	h.maxUnappliedCount = 1
	h.addWrites(newPut("a", 1))
	h.importRecords(newImportRun(0), "x")
	h.addWrites(withIfVersion(newDelete("x"), 2))
	h.requireSalvagedInEachOrder(map[string]uint64{"a": 1, "x": 7}, diskLayout{1, 1, 2, "ad"}, diskLayout{0, 3, 3, "d"})
}

// Neither state has a position, so only the times show that the second put follows the object of the first disk.
func TestKnownBugSalvageOfTwoDisksOfFormat3WithoutPositionsKeepsAnOutdatedObject(t *testing.T) {
	h := newHistory(t)
	h.omitsGenerations = true
	h.addWrites(newPut("x", 1), newDelete("x"), newPut("x", 2))
	h.requireSalvagedInEachOrder(map[string]uint64{"x": 1}, diskLayout{1, 1, 1, "ad"}, diskLayout{2, 2, 3, "ad"})
}

func TestKnownBugSalvageWithoutAnyRangeRecordSkipsAConditionalPutOfDiskFormat3(t *testing.T) {
	h := newHistory(t)
	h.omitsGenerations, h.hasEarlierReplica = true, true
	h.addWrites(newPut("x", 1), withIfVersion(newPut("x", 2), 1))
	require.Equal(t, map[string]uint64{"x": 1}, h.salvageDisks(diskLayout{1, 1, 2, "adt"}))
}

// Only the applied record has the counter that this restore has raised.
func TestKnownBugSalvageWithoutPositionsDropsAnObjectThatTheSecondReleaseHasRestored(t *testing.T) {
	newLegacyRestoreHistory(t).requireSalvagedInEachOrder(map[string]uint64{}, diskLayout{logEnd: 2}, diskLayout{4, 4, 4, "ad"})
}

// The log of the other disk has a later term at the index of the delete, but nothing compares the two logs.
func TestKnownBugSalvageOfTwoDisksWithoutDescriptorsAppliesADiscardedDelete(t *testing.T) {
	deposed, current := newHistory(t), newHistory(t)
	deposed.uncommittedCount = 1
	deposed.addWrites(newPut("x", 1), withEnqueuePrevious(newDelete("x")))
	current.addWrites(newPut("x", 1))
	current.minTerm = 2
	current.addWrites(newPut("y", 1))
	files := deposed.addDisks(current.salvageToRepository(diskLayout{0, 2, 2, "d"}), diskLayout{1, 1, 2, "d"})
	require.Equal(t, map[string]uint64{"y": 1}, readSizes(t, files))
}

// The current disk knows its counter only from its objects, and the old one has no position in the same range.
func TestKnownBugSalvageWithoutPositionsLosesADeleteToADiskFromBeforeASplit(t *testing.T) {
	h := newHistory(t)
	h.addWrites(newPut("w", 1), newPut("x", 1))
	h.splitRange("m")
	h.addWrites(newDelete("x"))
	h.requireSalvagedInEachOrder(map[string]uint64{"w": 1, "x": 1}, diskLayout{2, 2, 2, "d"}, diskLayout{4, 4, 4, "a"})
}

// The replay starts after the applied position, although the log still has the put of the damaged table.
func TestKnownBugSalvageSkipsTheFlushedLogEntriesOfADamagedTable(t *testing.T) {
	h := newHistory(t)
	h.addWrites(newPut("x", 1), newPut("x", 2))
	h.requireSalvagedInEachOrder(map[string]uint64{"x": 1}, diskLayout{logEnd: 1}, diskLayout{0, 2, 2, "o"})
}

// Without its applied records, nothing shows that the disk of the deposed leader is the older one.
func TestKnownBugSalvageWithoutPositionsAppliesAnUncommittedDeleteOfDiskFormat3(t *testing.T) {
	deposed, current := newHistory(t), newHistory(t)
	deposed.omitsGenerations, deposed.uncommittedCount = true, 1
	deposed.addWrites(newPut("x", 1), withEnqueuePrevious(newDelete("x")))
	current.addWrites(newPut("x", 1))
	current.minTerm = 2
	current.addWrites(newPut("y", 1))
	current.splitRange("m")
	files := deposed.addDisks(current.salvageToRepository(diskLayout{logEnd: 3}), diskLayout{1, 1, 2, "ad"})
	require.Equal(t, map[string]uint64{"y": 1}, readSizes(t, files))
}

// The second disk has never flushed an applied record.
func TestKnownBugSalvageWithoutPositionsAppliesAnUncommittedPutOfDiskFormat3(t *testing.T) {
	deposed := newHistory(t)
	deposed.omitsGenerations = true
	current := forkHistory(t, deposed)
	for _, damaged := range []diskLayout{{2, 2, 6, "ad"}, {0, 0, 6, "d"}} {
		files := deposed.addDisks(current.salvageToRepository(diskLayout{logEnd: 4}), damaged)
		require.EqualValues(t, 9, readSizes(t, files)["w"], "%+v", damaged)
	}
}
