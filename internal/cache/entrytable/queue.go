package entrytable

// queueID says which queue a record counts toward.
type queueID uint8

const (
	probationQueue queueID = iota
	mainQueue
	// noQueue marks a record that was replaced. Its space is reclaimed at the head of the queue.
	noQueue
)

// blockPool hands out the blocks of one shard.
type blockPool struct {
	arena          *arena
	recycled       []address
	availableCount int // recycled blocks, and those that the shard may still take from the arena
}

func (p *blockPool) takeBlock() address {
	p.availableCount--
	if last := len(p.recycled) - 1; last >= 0 {
		start := p.recycled[last]
		p.recycled = p.recycled[:last]
		return start
	}
	return p.arena.allocateBlock()
}

func (p *blockPool) returnBlock(start address) {
	p.availableCount++
	p.recycled = append(p.recycled, start)
}

// queue is a FIFO of records, packed into blocks. Each block holds at least one record that was not
// popped.
type queue struct {
	fullBlocks []block // oldest first
	// tail takes new records. Its usedBytes is 0 if the queue is empty.
	tail block
}

type block struct {
	start address
	// The records from poppedBytes to usedBytes are in the queue.
	poppedBytes, usedBytes uint16
}

func (b block) getEnd() address { return b.start.add(int(b.usedBytes)) }

func (q *queue) countBlocks() int { return len(q.fullBlocks) + min(1, int(q.tail.usedBytes)) }

// pushRecord reserves sizeBytes at the tail. It fails if that needs a block and pool has none.
func (q *queue) pushRecord(pool *blockPool, sizeBytes int) (at address, ok bool) {
	if q.tail.usedBytes == 0 || int(q.tail.usedBytes)+sizeBytes > blockBytes {
		if pool.availableCount == 0 {
			return 0, false
		}
		if q.tail.usedBytes > 0 {
			q.fullBlocks = append(q.fullBlocks, q.tail)
		}
		q.tail = block{start: pool.takeBlock()}
	}
	at = q.tail.getEnd()
	q.tail.usedBytes += uint16(sizeBytes)
	return at, true
}

func (q *queue) getOldestBlock() *block {
	if len(q.fullBlocks) > 0 {
		return &q.fullBlocks[0]
	}
	return &q.tail
}

// getHead returns the address of the oldest record, and how many bytes of its block follow from there.
func (q *queue) getHead() (at address, remainingBytes int) {
	oldest := q.getOldestBlock()
	return oldest.start.add(int(oldest.poppedBytes)), int(oldest.usedBytes - oldest.poppedBytes)
}

// popRecord removes the oldest record, which has sizeBytes.
func (q *queue) popRecord(pool *blockPool, sizeBytes int) {
	oldest := q.getOldestBlock()
	if oldest.poppedBytes += uint16(sizeBytes); oldest.poppedBytes < oldest.usedBytes {
		return
	}
	pool.returnBlock(oldest.start)
	if len(q.fullBlocks) > 0 {
		q.fullBlocks = q.fullBlocks[1:]
	} else {
		q.tail = block{}
	}
}
