package admission

// BytesPerCost is the size of a write that adds the cost of one Get.
const BytesPerCost = 1 << 10

// MaxCopyingWrites bounds the writes with writeop.Cost.CopiesPrevious, in one request to a store and in
// one log entry. An entry is applied atomically, and the size of such a write says nothing about the
// size of its effect. A response with that many of the largest values also fits a frame.
const MaxCopyingWrites = 64

// GetPageCost returns the cost of a page of up to maxItems: a seek and its items.
func GetPageCost(maxItems int) int { return 4 + maxItems/16 }

// GetWriteCost returns the cost, in units of one Get, of a write whose key and body have byteCount bytes.
func GetWriteCost(byteCount int) int { return 1 + byteCount/BytesPerCost }

// FindMajorityAccount returns the account that has most of count items, if there is one, and otherwise that of some item.
// A request with the items of several accounts waits in a Queue as the work of that account.
func FindMajorityAccount(count int, getAccount func(index int) uint32) (account uint32) {
	lead := 0
	for index := range count {
		if lead == 0 {
			account = getAccount(index)
		}
		if getAccount(index) == account {
			lead++
		} else {
			lead--
		}
	}
	return account
}

// kindCount bounds the kinds of requests. The remainder of a Work.Lane by it is the kind.
const kindCount = 4

// GetRangeLane returns the Work.Lane for the requests of one kind to one range.
func GetRangeLane(rangeID uint64, kind uint8) uint32 {
	return uint32(rangeID^rangeID>>32*0x9e3779b1)*kindCount + uint32(kind)
}
