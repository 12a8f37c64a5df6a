package blockio

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// ErrWouldBlock means that a ReadQueue has not performed a read. ReadBatch does, or reports the cause.
var ErrWouldBlock = errors.New("the read cannot be performed without waiting")

// ReadQueue reads blocks for an event loop, so only Close waits. It belongs to one goroutine at a time.
type ReadQueue struct {
	disk    *Disk
	context *aioContext
	eventFD int
	// slots has the reads in flight, by their tags.
	slots    [queueDepth]queuedRead
	freeTags []uint64
}

type queuedRead struct {
	*Read
	batch *queuedBatch
}

type queuedBatch struct {
	pendingCount int
	done         func()
}

// NewReadQueue fails if the kernel refuses its resources.
func (d *Disk) NewReadQueue() (*ReadQueue, error) {
	q := &ReadQueue{disk: d, context: acquireContext()}
	if q.context == nil {
		return nil, errors.New("io_setup has failed; check fs.aio-max-nr")
	}
	var err error
	if q.eventFD, err = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK); err != nil {
		q.context.release()
		return nil, os.NewSyscallError("eventfd", err)
	}
	for tag := range uint64(queueDepth) {
		q.freeTags = append(q.freeTags, tag)
	}
	return q, nil
}

// GetDescriptor returns one that has an edge-triggered read event whenever Poll has new work.
func (q *ReadQueue) GetDescriptor() int { return q.eventFD }

// Start calls done once each of reads has a result, either before it returns or from Poll. The only
// error is ErrWouldBlock: for a file that is not open, a full queue here or in the kernel, and any failure.
func (q *ReadQueue) Start(reads []Read, done func()) {
	c, batch, count := q.context, &queuedBatch{done: done}, 0
	for index := range reads {
		read := &reads[index]
		if read.Err = ErrWouldBlock; len(q.freeTags) == 0 || !q.disk.tryAcquireDescriptor(read.File) {
			continue
		}
		tag := q.freeTags[len(q.freeTags)-1]
		q.freeTags, q.slots[tag] = q.freeTags[:len(q.freeTags)-1], queuedRead{read, batch}
		block := c.prepareRead(count, tag, read)
		block.readFlags, block.flags, block.eventFD = unix.RWF_NOWAIT, flagSignalEventFD, uint32(q.eventFD)
		count++
	}
	batch.pendingCount = c.submitReads(count)
	for _, block := range c.blocks[batch.pendingCount:count] {
		q.releaseSlot(block.tag)
	}
	if batch.pendingCount == 0 {
		done()
	}
}

// Poll calls the functions of the batches that have completed. Those may call Start.
func (q *ReadQueue) Poll() { q.completeReads(0) }

func (q *ReadQueue) completeReads(minCount int) {
	for _, event := range q.context.takeCompletions(minCount) {
		read := q.releaseSlot(event.tag)
		if event.result == int64(len(read.Data)) {
			read.Err = nil
			q.disk.readCount.Add(1)
			q.disk.readBytes.Add(event.result)
		}
		if read.batch.pendingCount--; read.batch.pendingCount == 0 {
			read.batch.done()
		}
	}
}

func (q *ReadQueue) releaseSlot(tag uint64) queuedRead {
	read := q.slots[tag]
	q.slots[tag], q.freeTags = queuedRead{}, append(q.freeTags, tag)
	q.disk.releaseFiles([]*Read{read.Read})
	return read
}

// Close waits for the reads in flight, and calls their functions.
func (q *ReadQueue) Close() {
	for len(q.freeTags) < queueDepth {
		q.completeReads(1)
	}
	q.context.release()
	_ = unix.Close(q.eventFD) // nothing was written
}
