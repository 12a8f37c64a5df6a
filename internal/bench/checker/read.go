package checker

import "github.com/zephyrline/zephyr/internal/bench/keyspace"

// Read is a point read in flight.
type Read struct {
	Key    keyspace.Key
	before keyState
}

// BeginRead must be called before a Get of key is sent.
func (c *Checker) BeginRead(key keyspace.Key) Read {
	return Read{Key: key, before: c.table.get(key.GetID())}
}

// EndRead checks the answer to a Get: an encoded object, or nothing if the key was not found. It
// returns the object's version, or 0. A Get that failed needs no call.
func (c *Checker) EndRead(read Read, value []byte) (version uint64) {
	// Later writes only allow more answers, so the state is read again only if the answer needs one.
	h := history{key: read.Key, before: read.before, after: read.before}
	if len(value) == 0 {
		if c.mayBeAbsent(&h) {
			return 0
		}
		if h.after = c.table.get(h.key.GetID()); !c.mayBeAbsent(&h) {
			c.report(KindMissingKey, "Get of %s returned not found; state before %+v, after %+v", h.key, h.before, h.after)
		}
		return 0
	}
	_, seen := decodeObject(read.Key.Account, value)
	seen.isIdentified = seen.isIdentified && seen.write.Key == read.Key
	if c.classifyValue(&h, &seen) != noViolation {
		h.after = c.table.get(h.key.GetID())
	}
	c.checkValue("Get", &h, &seen)
	return seen.version
}

// HasConcurrentWrite reports whether a write of the key has been in flight since read began.
func (c *Checker) HasConcurrentWrite(read Read) bool {
	before, after := read.before, c.table.get(read.Key.GetID())
	return before.pendingPuts > 0 || before.pendingDeletes > 0 || after.putCount != before.putCount || after.deleteCount != before.deleteCount
}

// CheckNeverWritten checks the answer to a Get of a key that no workload writes.
func (c *Checker) CheckNeverWritten(bucket, key string, value []byte) {
	if len(value) > 0 {
		c.report(KindPhantomValue, "Get of %s/%s returned an object, but the key was never written", bucket, key)
	}
}
