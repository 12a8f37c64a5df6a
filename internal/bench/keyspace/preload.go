package keyspace

import (
	"cmp"
	"iter"
	"math/bits"
	"slices"
)

const (
	// minChunkKeys is about the fewest keys of a large account that are sorted together.
	minChunkKeys = 4096
	// An account whose keys start with a UUID has one chunk for each value of its first uuidChunkBits.
	uuidChunkBits = 5
	// keyCostBytes is what a key adds to the time of an import, in bytes of user metadata.
	keyCostBytes = 256
)

// Slice is a contiguous part of a space's preloaded keys. Start and End are approximate ranks in key
// order. Adjacent slices share no key and leave none out.
type Slice struct {
	Space      *Space
	Start, End uint64
}

// GetSlice returns share's part of the space.
func (s *Space) GetSlice(share Share) Slice {
	start, end := share.getBounds(0, s.PreloadKeyCount)
	return Slice{s, start, end}
}

// GetPreloadedKeys returns the keys that one stream of one generator preloads by puts. They are
// contiguous and ascend within each space, which a log-structured store ingests with little compaction.
func (d Dataset) GetPreloadedKeys(generator, stream Share) iter.Seq[Key] {
	return func(yield func(Key) bool) {
		for _, slice := range d.GetSlicesByCell(1, generator.Subdivide(stream)) {
			for key := range slice.ListKeys {
				if !yield(key) {
					return
				}
			}
		}
	}
}

// GetSlicesByCell returns the part of stream, if each of cellCount cells has its share of every space.
// It orders the keys by cell first, so that all cells fill at the same rate, with few ranges each.
func (d Dataset) GetSlicesByCell(cellCount int, stream Share) (selected []Slice) {
	var totalCost uint64
	for _, space := range d {
		totalCost += space.PreloadKeyCount * space.getKeyCost()
	}
	start, end := stream.getBounds(0, totalCost)
	var cost uint64
	for cell := range cellCount {
		for _, space := range d {
			whole := space.GetSlice(Share{Index: cell, Count: cellCount})
			getRank := func(bound uint64) uint64 {
				return min(whole.Start+(max(bound, cost)-cost)/space.getKeyCost(), whole.End)
			}
			if part := (Slice{space, getRank(start), getRank(end)}); part.Start < part.End {
				selected = append(selected, part)
			}
			cost += (whole.End - whole.Start) * space.getKeyCost()
		}
	}
	return selected
}

func (s *Space) getKeyCost() uint64 { return keyCostBytes + uint64(s.UserMetadataBytes) }

// FindFirstKey returns the lowest key, unless the slice is empty.
func (s Slice) FindFirstKey() (Key, bool) {
	for key := range s.ListKeys {
		return key, true
	}
	return Key{}, false
}

// ListKeys yields the keys in ascending order of bucket and text.
func (s Slice) ListKeys(yield func(Key) bool) {
	var sorter chunkSorter
	var rank uint64
	for index := range getIndexesInTextOrder(s.Space.AccountCount) {
		account := s.Space.GetAccount(index)
		count := uint64(account.GetPreloadedCount())
		if rank >= s.End || rank+count > s.Start && !sorter.yieldChunks(account, max(s.Start, rank)-rank, s.End-rank, yield) {
			return
		}
		rank += count
	}
}

// chunkSorter sorts an account's keys one chunk at a time. A chunk has the keys with some adjacent
// values of the template's first placeholder.
type chunkSorter struct {
	root  Directory
	count uint64
	keys  []sortedKey
}

// sortedKey has the leading bits of a key's placeholders, which decide most comparisons.
type sortedKey struct {
	prefix uint64
	number uint32
}

// yieldChunks yields the chunks of account whose nominal rank among its keys is in [start, end).
func (c *chunkSorter) yieldChunks(account Account, start, end uint64, yield func(Key) bool) bool {
	c.root, c.count = account.GetKey(0).GetDirectory(0), uint64(account.GetPreloadedCount())
	chunkCount, collectChunk := c.divideKeys()
	for chunk := range chunkCount {
		if rank := c.count * chunk / chunkCount; rank < start || rank >= end {
			continue
		}
		c.keys = c.keys[:0]
		collectChunk(chunk)
		slices.SortFunc(c.keys, func(a, b sortedKey) int {
			if a.prefix != b.prefix {
				return cmp.Compare(a.prefix, b.prefix)
			}
			return c.root.Compare(a.number, b.number)
		})
		for _, key := range c.keys {
			if !yield(account.GetKey(key.number)) {
				return false
			}
		}
	}
	return true
}

// divideKeys returns the number of chunks, and a function that adds the keys of one.
func (c *chunkSorter) divideKeys() (chunkCount uint64, collectChunk func(chunk uint64)) {
	chunkKeys := max(c.count, 1)
	switch leading := &c.root.free[0]; {
	case c.count <= minChunkKeys:
	case leading.kind == kindIndexedHex:
		return 1 << (4 * leading.width), func(chunk uint64) { leading.visitIndexed(c.root.seed, chunk, 0, c.count, c.addKey) }
	case leading.kind == kindUUID:
		return 1 << uuidChunkBits, func(chunk uint64) {
			for number := range uint32(c.count) {
				if leading.getValue(c.root.seed, number)>>(64-uuidOrderShift-uuidChunkBits) == chunk {
					c.addKey(number)
				}
			}
		}
	case leading.kind == kindQuotient && leading.getMaxValue(c.count) < leading.overflow:
		chunkKeys = uint64(leading.divisor) * max(1, minChunkKeys/uint64(leading.divisor))
	}
	return (c.count + chunkKeys - 1) / chunkKeys, func(chunk uint64) {
		for number := chunk * chunkKeys; number < min((chunk+1)*chunkKeys, c.count); number++ {
			c.addKey(uint32(number))
		}
	}
}

func (c *chunkSorter) addKey(number uint32) {
	key, freeBits := sortedKey{number: number}, 64
	for index := range c.root.free {
		p := &c.root.free[index]
		maxValue := p.getMaxValue(c.count)
		if freeBits <= 0 || maxValue >= p.overflow && p.kind != kindHex {
			break
		}
		key.prefix |= p.getValue(c.root.seed, number) << bits.LeadingZeros64(maxValue) >> (64 - freeBits)
		if freeBits -= bits.Len64(maxValue); p.kind == kindUUID {
			break // Its value covers only the first digits.
		}
	}
	c.keys = append(c.keys, key)
}

// getMaxValue returns the highest result of getValue for the numbers below count.
func (p *placeholder) getMaxValue(count uint64) uint64 {
	switch p.kind {
	case kindUUID:
		return 1<<(64-uuidOrderShift) - 1
	case kindHex, kindIndexedHex:
		return 1<<(4*p.width) - 1
	case kindQuotient:
		return (count - 1) / uint64(p.divisor)
	default:
		return uint64(p.divisor) - 1
	}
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
