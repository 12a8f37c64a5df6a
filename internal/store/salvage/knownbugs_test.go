package salvage

import (
	"testing"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

// journal/bug-salvage-of-two-disks-without-range-records.md describes these bugs.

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

// Only the times show that the second put follows the object of the first disk.
func TestKnownBugSalvageOfTwoDamagedDisksOfFormat3KeepsAnOutdatedObject(t *testing.T) {
	h := newHistory(t)
	h.omitsGenerations = true
	h.addWrites(newPut("x", 1), newDelete("x"), newPut("x", 2))
	h.requireSalvagedInEachOrder(map[string]uint64{"x": 1}, diskLayout{1, 1, 1, "d"}, diskLayout{2, 2, 3, "ad"})
}

// The state has no trace of the import and the delete, so the replay repeats both. It then refuses the delete.
func TestKnownBugSalvageWithoutPositionsRepeatsAnImportAfterAFlushedDelete(t *testing.T) {
	h := newHistory(t)
	h.addWrites(newPut("x", 1), newPut("y", 1))
	h.importRecords(newImportRun(0), "x")
	h.addWrites(withIfVersion(newDelete("x"), 1))
	require.Equal(t, map[string]uint64{"x": 7, "y": 1}, h.salvageDisks(diskLayout{2, 4, 4, "ad"}))
}

func TestKnownBugSalvageWithoutAnyRangeRecordSkipsAConditionalPut(t *testing.T) {
	h := newHistory(t)
	h.hasEarlierReplica = true // Otherwise there is no file of tombstones to damage.
	h.addWrites(newPut("x", 1), withIfVersion(newPut("x", 2), 1))
	require.Equal(t, map[string]uint64{"x": 1}, h.salvageDisks(diskLayout{1, 1, 2, "adt"}))
}

func TestKnownBugSalvageWithoutDescriptorsKeepsOnlyTheLastConditionalDelete(t *testing.T) {
	h := newHistory(t)
	h.addWrites(newPut("x", 1), newPut("x", 2), withIfVersion(newDelete("x"), 2), withIfVersion(newDelete("x"), 1))
	h.requireSalvagedInEachOrder(map[string]uint64{"x": 2}, diskLayout{logEnd: 2}, diskLayout{0, 4, 4, "d"})
}

// A recovery of another range raises a counter as far as this restore.
func TestKnownBugSalvageDropsAnObjectThatTheSecondReleaseHasRestored(t *testing.T) {
	h, records := newHistory(t), newImportEntry(1, "restored")
	h.addWrites(newPut("a", 1), newDelete("a"))
	h.addEvent(encodeKey("restored"), &wire.Command{Import: &wire.Import{Generation: 1, MaxVersion: 1 << 40}})
	records.Import.KeepsVersions = true
	h.addEvent(encodeKey("restored"), records)
	h.requireSalvagedInEachOrder(map[string]uint64{}, diskLayout{logEnd: 2}, diskLayout{4, 4, 4, "d"})
}

// The uncommitted puts raise the counter of the deposed leader above that of the intact disk.
func TestKnownBugSalvageAppliesAnUncommittedDeleteOfDiskFormat3(t *testing.T) {
	deposed, current := newHistory(t), newHistory(t)
	deposed.omitsGenerations, deposed.uncommittedCount = true, 4
	deposed.addWrites(newPut("x", 1), newPut("y", 1), newPut("y", 1), newPut("y", 1), withEnqueuePrevious(newDelete("x")))
	current.addWrites(newPut("x", 1))
	current.minTerm = 2
	current.addWrites(newPut("y", 1))
	current.splitRange("m")
	files := deposed.addDisks(current.salvageToRepository(diskLayout{logEnd: 3}), diskLayout{1, 1, 5, "d"})
	require.Equal(t, map[string]uint64{"y": 1}, readSizes(t, files))
}
