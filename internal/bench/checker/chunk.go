package checker

import (
	"cmp"
	"hash/maphash"
	"slices"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/bench/keyspace"
	"github.com/zephyrline/zephyr/internal/net/listing"
)

// chunkSlotCount holds the 85,000 chunks that the main workload lists most, in up to about 300 MB.
const chunkSlotCount = 1 << 18

var listingSeed = maphash.MakeSeed()

// chunkCache remembers the objects of chunks, the encoded pages within a page of a LIST. Stores send the same
// chunks again and again. Their integrity and their order depend only on their bytes and on the request, so
// those are checked once. The freshness of each object is checked every time.
type chunkCache [chunkSlotCount]atomic.Pointer[checkedChunk]

// checkedChunk is a chunk whose objects are all identified, ascend, and fit the request. It is immutable.
type checkedChunk struct {
	hash    xxh3.Uint128
	objects []listedObject
}

// listedObject is what the rules need of an identified observation.
type listedObject struct {
	version                uint64
	number, runID, ordinal uint32
}

// computeChunkSeed returns a hash of all that the integrity and the shape of a chunk depend on, besides its bytes.
func computeChunkSeed(account keyspace.Account, request *zephyrv1.ListRequest) uint64 {
	return maphash.Comparable(listingSeed, [...]string{account.GetBucket(), request.Prefix, request.Delimiter})
}

// checkChunk is like checkObject for each object of encoded.
func (p *pageChecker) checkChunk(encoded []byte) error {
	hash := xxh3.Hash128Seed(encoded, p.listing.chunkSeed)
	slot := &p.checker.chunks[hash.Lo%chunkSlotCount]
	if chunk := slot.Load(); chunk != nil && chunk.hash == hash {
		return p.checkKnownChunk(chunk.objects)
	}
	previousCount := p.objectCount
	p.chunkObjects = p.chunkObjects[:0]
	err := listing.VisitObjects(encoded, func(text, value []byte) error {
		otherText, seen := decodeObject(p.listing.directory.Anchor.Account, value)
		seen.isIdentified = seen.isIdentified && otherText == nil
		err := p.checkObject(text, &seen)
		if write := &seen.write; seen.isIdentified {
			p.chunkObjects = append(p.chunkObjects, listedObject{seen.version, write.Key.Number, write.RunID, write.Ordinal})
		}
		return err
	})
	if count := len(p.chunkObjects); err == nil && count > 0 && count == p.objectCount-previousCount {
		slot.Store(&checkedChunk{hash: hash, objects: slices.Clone(p.chunkObjects)})
	}
	return err
}

func (p *pageChecker) checkKnownChunk(objects []listedObject) error {
	account := p.listing.directory.Anchor.Account
	p.keyText = account.GetKey(objects[0].number).AppendText(p.keyText[:0])
	if err := cmp.Or(p.checkItemText(p.keyText, p.lastObject.text, false), p.checkSpace(len(objects))); err != nil {
		return err
	}
	seen := observation{isIdentified: true}
	for _, object := range objects {
		seen.version, seen.write = object.version, keyspace.Write{Key: account.GetKey(object.number), RunID: object.runID, Ordinal: object.ordinal}
		p.checkFreshness(&seen)
	}
	p.objectCount += len(objects)
	p.lastObject = item{text: seen.write.Key.AppendText(p.lastObject.text[:0]), number: seen.write.Key.Number, hasNumber: true}
	return nil
}
