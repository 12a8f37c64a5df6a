package blockio

import (
	"fmt"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// queueDepth is the number of reads that one batch has in flight.
	queueDepth = 128
	// maxContextCount bounds the batches in flight, and the process's share of fs.aio-max-nr.
	maxContextCount = 32
	// flagSignalEventFD is IOCB_FLAG_RESFD.
	flagSignalEventFD = 1
)

// controlBlock is struct iocb of linux/aio_abi.h. Its zero opcode is IOCB_CMD_PREAD.
type controlBlock struct {
	tag                     uint64
	_, readFlags, _         uint32
	descriptor              uint32
	address, length, offset uint64
	_                       uint64
	flags, eventFD          uint32
}

// completion is struct io_event of linux/aio_abi.h.
type completion struct {
	tag, _    uint64
	result, _ int64
}

// aioContext is a queue of Linux AIO, which one batch or ReadQueue uses at a time.
type aioContext struct {
	id          uintptr
	blocks      [queueDepth]controlBlock
	pointers    [queueDepth]*controlBlock
	completions [queueDepth]completion
}

// contextPool belongs to the process, because the kernel takes tens of milliseconds to destroy a context.
var contextPool = struct {
	// permits has an element for each batch that has a context.
	permits chan struct{}
	mutex   sync.Mutex
	idle    []*aioContext
}{permits: make(chan struct{}, maxContextCount)}

// acquireContext returns nil if the kernel refuses another context.
func acquireContext() *aioContext {
	pool := &contextPool
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	if last := len(pool.idle) - 1; last >= 0 {
		c := pool.idle[last]
		pool.idle = pool.idle[:last]
		return c
	}
	var id uintptr
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, queueDepth, uintptr(unsafe.Pointer(&id)), 0); errno != 0 {
		return nil
	}
	return &aioContext{id: id}
}

func (c *aioContext) release() {
	pool := &contextPool
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	pool.idle = append(pool.idle, c)
}

// readAsynchronously sets isComplete for those of at most queueDepth reads that succeed. No read is
// in flight when it returns.
func readAsynchronously(reads []*Read) {
	contextPool.permits <- struct{}{}
	defer func() { <-contextPool.permits }()
	c := acquireContext()
	if c == nil {
		return
	}
	defer c.release()
	for index, read := range reads {
		c.prepareRead(index, uint64(index), read)
	}
	for pendingCount := c.submitReads(len(reads), unix.Syscall6); pendingCount > 0; {
		for _, event := range c.takeCompletions(pendingCount, unix.Syscall6) {
			read := reads[event.tag]
			read.isComplete = event.result == int64(len(read.Data))
			pendingCount--
		}
	}
}

// prepareRead sets the block with index for the next submitReads.
func (c *aioContext) prepareRead(index int, tag uint64, read *Read) *controlBlock {
	// Aligned memory is on the heap or outside Go's, so its address is stable.
	c.blocks[index] = controlBlock{
		tag: tag, descriptor: uint32(read.File.descriptor), offset: uint64(read.Offset),
		address: uint64(uintptr(unsafe.Pointer(&read.Data[0]))), length: uint64(len(read.Data)),
	}
	c.pointers[index] = &c.blocks[index]
	return c.pointers[index]
}

// syscallFunc is unix.Syscall6, or unix.RawSyscall6 for a call that cannot block. The runtime takes the processor from
// the former after 20 µs, and an event loop would then wait for other threads. An aioContext is on the heap, so its
// addresses are stable.
type syscallFunc func(trap, a1, a2, a3, a4, a5, a6 uintptr) (r1, r2 uintptr, errno unix.Errno)

// submitReads returns how many of the first count blocks the kernel has accepted.
func (c *aioContext) submitReads(count int, syscall syscallFunc) int {
	submittedCount, _, errno := syscall(unix.SYS_IO_SUBMIT, c.id, uintptr(count), uintptr(unsafe.Pointer(&c.pointers)), 0, 0, 0)
	if errno != 0 {
		return 0
	}
	return int(submittedCount)
}

// takeCompletions waits for minCount, or for a signal. The result is valid until the next call.
func (c *aioContext) takeCompletions(minCount int, syscall syscallFunc) []completion {
	count, _, errno := syscall(unix.SYS_IO_GETEVENTS, c.id, uintptr(minCount), queueDepth, uintptr(unsafe.Pointer(&c.completions)), 0, 0)
	if errno == unix.EINTR {
		return nil
	}
	if errno != 0 {
		// The kernel may still write to the buffers, so they must not return to the caller.
		panic(fmt.Sprintf("blockio: io_getevents for %d reads: %v", minCount, errno))
	}
	return c.completions[:count]
}
