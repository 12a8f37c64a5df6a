package blobstore

import "sync"

// maxCachedSumBytes bounds a partSumCache.
const maxCachedSumBytes = 4 << 20

// partSumCache has the concatenated MD5s of the parts of recently read blobs, by the MD5 of that concatenation.
// Without it, each read of a range would open all parts.
type partSumCache struct {
	mutex     sync.Mutex
	sumsByMD5 map[string][]byte
	byteCount int
}

func (c *partSumCache) get(combinedMD5 []byte) []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.sumsByMD5[string(combinedMD5)]
}

func (c *partSumCache) add(combinedMD5, sums []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.byteCount += len(sums); c.sumsByMD5 == nil || c.byteCount > maxCachedSumBytes {
		c.sumsByMD5, c.byteCount = map[string][]byte{}, len(sums)
	}
	c.sumsByMD5[string(combinedMD5)] = sums
}
