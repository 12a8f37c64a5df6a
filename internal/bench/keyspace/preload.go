package keyspace

import (
	"iter"
	"slices"
)

// preloadChunkKeys is the number of consecutive keys that are sorted together.
const preloadChunkKeys = 4096

// GetPreloadedKeys returns the keys that one stream of one generator preloads. They are a
// contiguous piece of the key space in roughly ascending order, which a log-structured store
// ingests with little compaction.
func (d Dataset) GetPreloadedKeys(generator, stream Share) iter.Seq[Key] {
	start, end := stream.getBounds(generator.getBounds(0, d.CountPreloadedKeys()))
	return func(yield func(Key) bool) {
		var position uint64
		for _, space := range d {
			if position+space.PreloadKeyCount <= start {
				position += space.PreloadKeyCount
				continue
			}
			for index := range getIndexesInTextOrder(space.AccountCount) {
				account := space.GetAccount(index)
				count := uint64(account.GetPreloadedCount())
				if position >= end {
					return
				}
				if position+count > start && !account.yieldPreloaded(max(start, position)-position, end-position, yield) {
					return
				}
				position += count
			}
		}
	}
}

// FindFirstPreloadedKey returns the key at which share's part of the space starts, unless that part
// is empty.
func (s *Space) FindFirstPreloadedKey(share Share) (Key, bool) {
	for key := range (Dataset{s}).GetPreloadedKeys(share, Share{Count: 1}) {
		return key, true
	}
	return Key{}, false
}

// yieldPreloaded divides the account's preloaded keys into chunks, and yields those chunks whose
// nominal position among the keys is in [start, end).
func (a Account) yieldPreloaded(start, end uint64, yield func(Key) bool) bool {
	count := uint64(a.GetPreloadedCount())
	root := a.GetKey(0).GetDirectory(0)
	leading := &root.free[0]
	chunkCount := (count + preloadChunkKeys - 1) / preloadChunkKeys
	isByLeadingDigits := leading.kind == kindIndexedHex && chunkCount > 1
	if isByLeadingDigits {
		chunkCount = 1 << (4 * leading.width)
	}
	var numbers []uint32
	for chunk := range chunkCount {
		chunkStart := count * chunk / chunkCount
		if chunkStart < start || chunkStart >= end {
			continue
		}
		numbers = numbers[:0]
		if isByLeadingDigits {
			leading.visitIndexed(root.seed, chunk, 0, count, func(number uint32) { numbers = append(numbers, number) })
		} else {
			for number := chunkStart; number < count*(chunk+1)/chunkCount; number++ {
				numbers = append(numbers, uint32(number))
			}
		}
		slices.SortFunc(numbers, root.Compare)
		for _, number := range numbers {
			if !yield(a.GetKey(number)) {
				return false
			}
		}
	}
	return true
}

// getIndexesInTextOrder returns [0, count) in the order of decimal strings: 0, 1, 10, 100, 11.
func getIndexesInTextOrder(count uint32) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		var visit func(index uint64) bool
		visit = func(index uint64) bool {
			if !yield(uint32(index)) {
				return false
			}
			for child := max(1, index*10); child < min(index*10+10, uint64(count)); child++ {
				if !visit(child) {
					return false
				}
			}
			return true
		}
		visit(0)
	}
}
