package blockio

import (
	"errors"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// ErrWouldBlock means that a ReadQueue has not performed a read. ReadBatch does, or reports the cause.
var ErrWouldBlock = errors.New("the read cannot be performed without waiting")

// LoopQueueDepth is the number of reads that a ReadQueue has in flight. That serves one loop even from a disk with a
// latency of 2 ms, and several queues fit the 256 requests of a small device, which would refuse the excess.
const LoopQueueDepth = 64

// ReadQueue reads blocks for an event loop, so only Close waits. It takes no lock, and belongs to one goroutine at a time.
type ReadQueue struct {
	disk    *Disk
	context *aioContext
	eventFD int
	// slots has the reads in flight, by their tags.
	slots    [LoopQueueDepth]queuedRead
	freeTags []uint64
	// waiting has the batches with reads that have not been submitted, oldest first.
	waiting []*QueuedBatch
	// finished has the batches whose function is due.
	finished []*QueuedBatch
	// isDispatching is set while the queue calls functions of batches. What those start is submitted afterwards, together.
	isDispatching bool
}

type queuedRead struct {
	*Read
	batch *QueuedBatch
}

// QueuedBatch is reads for a ReadQueue. It may be reused once Done is called.
type QueuedBatch struct {
	Reads []Read
	// Done is called once each of Reads has a result, either before Start returns or from Poll.
	Done func()

	// startedCount is the number of Reads that have left the waiting list, and endedCount of those with a result.
	startedCount, endedCount int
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
	for tag := range uint64(LoopQueueDepth) {
		q.freeTags = append(q.freeTags, tag)
	}
	return q, nil
}

// GetDescriptor returns one that has an edge-triggered read event whenever Poll has new work.
func (q *ReadQueue) GetDescriptor() int { return q.eventFD }

// Start takes a batch with at least one read. The only error of a read is ErrWouldBlock: for a file that is not open,
// a full queue in the kernel, and any failure. Reads beyond LoopQueueDepth wait for earlier ones, because a thread for
// them would add CPU load just when a stall of the disk has left a backlog.
func (q *ReadQueue) Start(batch *QueuedBatch) {
	batch.startedCount, batch.endedCount = 0, 0
	if q.waiting = append(q.waiting, batch); !q.isDispatching {
		q.dispatch(nil)
	}
}

// Poll calls the functions of the batches that have completed. Those may call Start.
func (q *ReadQueue) Poll() { q.dispatch(q.context.takeCompletions(0, unix.RawSyscall6)) }

// dispatch fills the slots that completions free before it calls any function, so that the disk works meanwhile.
func (q *ReadQueue) dispatch(completions []completion) {
	for _, event := range completions {
		read := q.releaseSlot(event.tag)
		if event.result == int64(len(read.Data)) {
			read.Err = nil
			q.disk.readCount.Add(1)
			q.disk.readBytes.Add(event.result)
		}
		q.endRead(read.batch)
	}
	q.isDispatching = true
	for q.submitWaiting(); len(q.finished) > 0; q.submitWaiting() {
		for _, batch := range q.finished {
			batch.Done()
		}
		clear(q.finished)
		q.finished = q.finished[:0]
	}
	q.isDispatching = false
}

// submitWaiting returns once no read waits or no slot is free.
func (q *ReadQueue) submitWaiting() {
	for len(q.waiting) > 0 && len(q.freeTags) > 0 {
		count := q.prepareWaiting()
		if count == 0 {
			return
		}
		for _, block := range q.context.blocks[q.context.submitReads(count, unix.RawSyscall6):count] {
			q.endRead(q.releaseSlot(block.tag).batch)
		}
	}
}

// prepareWaiting gives the free slots to waiting reads, and returns their number.
func (q *ReadQueue) prepareWaiting() (count int) {
	for len(q.waiting) > 0 && len(q.freeTags) > 0 {
		batch := q.waiting[0]
		read := &batch.Reads[batch.startedCount]
		if batch.startedCount++; batch.startedCount == len(batch.Reads) {
			q.waiting = slices.Delete(q.waiting, 0, 1)
		}
		if read.Err = ErrWouldBlock; !read.File.tryAcquireDescriptor() {
			q.endRead(batch)
			continue
		}
		tag := q.freeTags[len(q.freeTags)-1]
		q.freeTags, q.slots[tag] = q.freeTags[:len(q.freeTags)-1], queuedRead{read, batch}
		block := q.context.prepareRead(count, tag, read)
		block.readFlags, block.flags, block.eventFD = unix.RWF_NOWAIT, flagSignalEventFD, uint32(q.eventFD)
		count++
	}
	return count
}

func (q *ReadQueue) releaseSlot(tag uint64) queuedRead {
	read := q.slots[tag]
	q.slots[tag], q.freeTags = queuedRead{}, append(q.freeTags, tag)
	read.File.release()
	return read
}

func (q *ReadQueue) endRead(batch *QueuedBatch) {
	if batch.endedCount++; batch.endedCount == len(batch.Reads) {
		q.finished = append(q.finished, batch)
	}
}

// Close waits for all reads, and calls their functions.
func (q *ReadQueue) Close() {
	for len(q.freeTags) < LoopQueueDepth {
		q.dispatch(q.context.takeCompletions(1, unix.Syscall6))
	}
	q.context.release()
	_ = unix.Close(q.eventFD) // nothing was written
}
