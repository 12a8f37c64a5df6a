package blockio

// Eviction follows S3-FIFO. A new block waits in a short probation queue, and enters the main queue
// only if it has a hit there or returns soon after its eviction. So a scan, or the long tail of a
// skewed load, cannot displace the working set. The other queues are clocks: a block at
// the head that has been used returns to the tail. All functions here require the cache's mutex.

type queueID uint8

const (
	noQueue queueID = iota
	freeQueue
	probationQueue
	mainQueue
	essentialQueue
	filterQueue
	queueCount
)

const (
	// probationDivisor gives the share of the data frames that probation keeps.
	probationDivisor = 10
	// dataDivisor gives the share of all frames that essential blocks leave to data, and filters to essential blocks.
	dataDivisor = 16
	// maxEvictionSteps bounds the time under the mutex. Beyond half of it, uses are ignored.
	maxEvictionSteps = 256
)

// queue is a doubly linked list of frames.
type queue struct{ head, tail, length Frame }

// moveFrame takes frame out of its queue, and appends it to target.
func (c *Cache) moveFrame(frame Frame, target queueID) {
	// The header of frame 0 absorbs the links of the first and the last frame.
	header := &c.headers[frame]
	if header.queue != noQueue {
		q := &c.queues[header.queue]
		c.headers[header.previous].next, c.headers[header.next].previous = header.next, header.previous
		if q.head == frame {
			q.head = header.next
		}
		if q.tail == frame {
			q.tail = header.previous
		}
		q.length--
	}
	if header.queue = target; target != noQueue {
		q := &c.queues[target]
		header.previous, header.next, c.headers[q.tail].next = q.tail, 0, frame
		if q.head == 0 {
			q.head = frame
		}
		q.tail = frame
		q.length++
	}
}

// allocateFrame returns a frame without a key, or 0.
func (c *Cache) allocateFrame(priority Priority) Frame {
	if c.queues[freeQueue].length == 0 {
		if c.touchedCount < c.frameLimit {
			c.touchedCount++
			c.blockRegion.MarkUsed(int(c.touchedCount) * BlockBytes)
			return c.touchedCount
		}
		if priority != IfSpaceIsFree {
			c.evictBlock()
		}
	}
	return c.queues[freeQueue].tail
}

// evictBlock frees one frame, unless all that it tries are pinned.
func (c *Cache) evictBlock() {
	for step := range maxEvictionSteps {
		source := c.selectVictimQueue()
		frame := c.queues[source].head
		if frame == 0 {
			return
		}
		header := &c.headers[frame]
		// Only the holder of the mutex lowers the count, so the subtraction cannot underflow.
		if header.state.Load()&useMask != 0 && step < maxEvictionSteps/2 {
			header.state.Add(^uint32(useUnit - 1))
		} else if c.tryFree(frame) {
			if source == probationQueue {
				entry, fingerprint := c.locateHistory(header.key)
				*entry = fingerprint
			}
			return
		}
		c.moveFrame(frame, max(source, mainQueue))
	}
}

func (c *Cache) selectVictimQueue() queueID {
	probationCount := c.queues[probationQueue].length
	switch dataCount := probationCount + c.queues[mainQueue].length; {
	case dataCount <= c.frameLimit/dataDivisor && c.queues[essentialQueue].length <= c.frameLimit/dataDivisor:
		return filterQueue
	case dataCount <= c.frameLimit/dataDivisor:
		return essentialQueue
	case probationCount > dataCount/probationDivisor:
		return probationQueue
	}
	return mainQueue
}

func (c *Cache) selectQueue(key Key, priority Priority) queueID {
	switch priority {
	case Filter:
		return filterQueue
	case Essential:
		return essentialQueue
	case Hot:
		return mainQueue
	case Probation:
		if entry, fingerprint := c.locateHistory(key); *entry == fingerprint {
			return mainQueue
		}
	}
	return probationQueue
}

// locateHistory uses one entry per frame of the limit, so a key is remembered for about as many evictions.
func (c *Cache) locateHistory(key Key) (entry *uint16, fingerprint uint16) {
	hash := hashKey(key)
	return &c.history[uint64(hash)*uint64(c.frameLimit)>>32], uint16(hashKey(^key)) | 1
}
