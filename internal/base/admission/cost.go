package admission

import wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"

// BytesPerCost is the size of a write that adds the cost of one Get.
const BytesPerCost = 1 << 10

// MaxCopyingWrites bounds the writes for which CopiesPrevious holds, in one request to a store and in
// one log entry. An entry is applied atomically, and the size of such a write says nothing about the
// size of its effect. A response with that many of the largest values also fits a frame.
const MaxCopyingWrites = 64

// GetWriteCost returns the cost, in units of one Get, of a write whose key and body have byteCount bytes.
func GetWriteCost(byteCount int) int { return 1 + byteCount/BytesPerCost }

// CopiesPrevious reports whether applying write stores a copy of the value that it replaces.
func CopiesPrevious(write *wire.Write) bool { return write.ReturnPrevious || write.EnqueuePrevious }
