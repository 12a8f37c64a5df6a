package admission

// writeBytesPerCost is the size of a write that adds the cost of one Get.
const writeBytesPerCost = 1 << 10

// GetWriteCost returns the cost, in units of one Get, of a write whose key and body have byteCount bytes.
func GetWriteCost(byteCount int) int { return 1 + byteCount/writeBytesPerCost }
