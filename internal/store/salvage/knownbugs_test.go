package salvage

import (
	"testing"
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
