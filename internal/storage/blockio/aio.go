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
)

// controlBlock is struct iocb of linux/aio_abi.h. Its zero opcode is IOCB_CMD_PREAD.
type controlBlock struct {
	tag                     uint64
	_                       [12]byte
	descriptor              uint32
	address, length, offset uint64
	_                       [16]byte
}

// completion is struct io_event of linux/aio_abi.h.
type completion struct {
	tag, _    uint64
	result, _ int64
}

// aioContext is a queue of Linux AIO, which one batch uses at a time.
type aioContext struct {
	id          uintptr
	blocks      [queueDepth]controlBlock
	pointers    [queueDepth]*controlBlock
	completions [queueDepth]completion
}

// contextPool belongs to the process, because the kernel takes tens of milliseconds to destroy a context.
var contextPool = struct {
	// permits has an element for each context in use.
	permits chan struct{}
	mutex   sync.Mutex
	idle    []*aioContext
}{permits: make(chan struct{}, maxContextCount)}

// acquireContext returns nil if the kernel refuses another context.
func acquireContext() *aioContext {
	pool := &contextPool
	pool.permits <- struct{}{}
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	if last := len(pool.idle) - 1; last >= 0 {
		c := pool.idle[last]
		pool.idle = pool.idle[:last]
		return c
	}
	var id uintptr
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, queueDepth, uintptr(unsafe.Pointer(&id)), 0); errno != 0 {
		<-pool.permits
		return nil
	}
	return &aioContext{id: id}
}

func (c *aioContext) release() {
	pool := &contextPool
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	pool.idle = append(pool.idle, c)
	<-pool.permits
}

// readAsynchronously sets isComplete for those of at most queueDepth reads that succeed. No read is
// in flight when it returns.
func readAsynchronously(reads []*Read) {
	c := acquireContext()
	if c == nil {
		return
	}
	defer c.release()
	for index, read := range reads {
		// Aligned memory is on the heap or outside Go's, so its address is stable.
		c.blocks[index] = controlBlock{
			tag: uint64(index), descriptor: uint32(read.File.descriptor), offset: uint64(read.Offset),
			address: uint64(uintptr(unsafe.Pointer(&read.Data[0]))), length: uint64(len(read.Data)),
		}
		c.pointers[index] = &c.blocks[index]
	}
	submittedCount, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, c.id, uintptr(len(reads)), uintptr(unsafe.Pointer(&c.pointers)))
	if errno != 0 {
		return
	}
	for pendingCount := submittedCount; pendingCount > 0; {
		count, _, errno := unix.Syscall6(unix.SYS_IO_GETEVENTS, c.id, pendingCount, pendingCount, uintptr(unsafe.Pointer(&c.completions)), 0, 0)
		if errno == unix.EINTR {
			continue
		}
		if errno != 0 {
			// The kernel may still write to the buffers, so they must not return to the caller.
			panic(fmt.Sprintf("blockio: io_getevents with %d reads in flight: %v", pendingCount, errno))
		}
		for _, event := range c.completions[:count] {
			read := reads[event.tag]
			read.isComplete = event.result == int64(len(read.Data))
		}
		pendingCount -= count
	}
}
