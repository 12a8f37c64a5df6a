package catalog

import "sync"

// maxKnownBucketCount bounds a bucketCache.
const maxKnownBucketCount = 10_000

// bucketCache has the buckets as they were last read. An entry may be outdated, so it only saves the decoding
// of an unchanged record, and tells a write in which namespace to try its intent.
type bucketCache struct {
	mutex         sync.RWMutex
	bucketsByName map[string]*Bucket
}

func (c *bucketCache) get(name string) *Bucket {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.bucketsByName[name]
}

func (c *bucketCache) add(bucket *Bucket) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.bucketsByName == nil || len(c.bucketsByName) >= maxKnownBucketCount {
		c.bucketsByName = map[string]*Bucket{}
	}
	c.bucketsByName[bucket.Name] = bucket
}

func (c *bucketCache) remove(name string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.bucketsByName, name)
}
