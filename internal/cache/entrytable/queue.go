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

// queue is a FIFO of records, packed into blocks.
type queue struct {
	blocks     []block // oldest first; each holds at least one record that was not popped
	headOffset int     // of the oldest record, in blocks[0]
}

type block struct {
	start     address
	usedBytes int
}

// pushRecord reserves sizeBytes at the tail. It fails if that needs a block and pool has none.
func (q *queue) pushRecord(pool *blockPool, sizeBytes int) (at address, ok bool) {
	if len(q.blocks) == 0 || q.blocks[len(q.blocks)-1].usedBytes+sizeBytes > blockBytes {
		if pool.availableCount == 0 {
			return 0, false
		}
		q.blocks = append(q.blocks, block{start: pool.takeBlock()})
	}
	tail := &q.blocks[len(q.blocks)-1]
	at = tail.start.add(tail.usedBytes)
	tail.usedBytes += sizeBytes
	return at, true
}

func (q *queue) getHead() address { return q.blocks[0].start.add(q.headOffset) }

// popRecord removes the oldest record, which has sizeBytes.
func (q *queue) popRecord(pool *blockPool, sizeBytes int) {
	if q.headOffset += sizeBytes; q.headOffset == q.blocks[0].usedBytes {
		pool.returnBlock(q.blocks[0].start)
		q.blocks, q.headOffset = q.blocks[1:], 0
	}
}
