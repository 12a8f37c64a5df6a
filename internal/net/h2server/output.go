package h2server

import (
	"bytes"
	"net"
	"runtime"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// outputBytes is the pending output from which a response waits. It is the size of a TLS record.
const outputBytes = 16 << 10

// Small responses can extend the pending output by maxExtraOutputBytes. A buffer has up to bufferGrowthFactor times its length.
const maxExtraOutputBytes, bufferGrowthFactor = 256 << 10, 2

// outputBuffers spares idle connections a buffer.
var outputBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// output collects the frames of a connection for its writer goroutine. All methods but runWriter need the mutex.
type output struct {
	// framer writes to pending. It fails only for invalid arguments, so its callers ignore its errors.
	framer *http2.Framer
	// encoder writes to headerBlock.
	encoder     *hpack.Encoder
	headerBlock bytes.Buffer
	lastRefusal encodedRefusal

	socket net.Conn
	mutex  *sync.Mutex
	// pending is nil if it would be empty.
	pending *bytes.Buffer
	// extraBytes of pending count in memory.
	extraBytes int
	memory     *heldMemory
	hasPending sync.Cond
	// isDue is set if pending must be written. Frames that are added while isDeferring leave that to flushTimer.
	isDue, isDeferring bool
	flushTimer         *time.Timer
	// hasSpace wakes one waiter, which wakes the next. A broadcast would wake hundreds for the space of two.
	hasSpace sync.Cond
	// isShared is set while several streams are open, so that more frames may soon follow.
	isShared bool
	// isWriting is set while the writer or a handler writes to the socket.
	isWriting bool
	isClosed  bool
}

func (o *output) initialize(socket net.Conn, mutex *sync.Mutex, memory *heldMemory) {
	o.memory = memory
	o.socket, o.mutex, o.hasPending.L, o.hasSpace.L = socket, mutex, mutex, mutex
	o.framer, o.encoder = http2.NewFramer(o, nil), hpack.NewEncoder(&o.headerBlock)
}

// Write implements io.Writer for framer. It never waits.
func (o *output) Write(frame []byte) (int, error) {
	if o.isClosed {
		return len(frame), nil
	}
	if o.pending == nil {
		o.pending = outputBuffers.Get().(*bytes.Buffer)
		if o.isDeferring {
			o.scheduleFlush()
		}
	}
	if !o.isDeferring || o.getFreeBytes() <= len(frame) {
		o.requestFlush()
	}
	return o.pending.Write(frame)
}

func (o *output) requestFlush() {
	if !o.isDue && o.pending != nil {
		if o.isDue = true; !o.isWriting {
			o.hasPending.Signal()
		}
	}
}

func (o *output) scheduleFlush() {
	if o.flushTimer != nil {
		o.flushTimer.Reset(refusalDelay)
		return
	}
	o.flushTimer = time.AfterFunc(refusalDelay, func() {
		o.mutex.Lock()
		defer o.mutex.Unlock()
		o.requestFlush()
	})
}

// getFreeBytes returns the bytes that a response may still add, which may be negative.
func (o *output) getFreeBytes() int {
	if o.pending == nil || o.isClosed {
		return outputBytes
	}
	return outputBytes + o.extraBytes - o.pending.Len()
}

// tryExtend makes getFreeBytes exceed byteCount until the next write, if there is memory for that.
func (o *output) tryExtend(byteCount int) bool {
	missingBytes := (byteCount-o.getFreeBytes())/outputBytes*outputBytes + outputBytes
	if o.extraBytes+missingBytes > maxExtraOutputBytes {
		return false
	} else if !o.memory.tryAdd(bufferGrowthFactor * missingBytes) {
		o.memory.tryAdd(-bufferGrowthFactor * missingBytes)
		return false
	}
	o.extraBytes += missingBytes
	o.requestFlush()
	return true
}

// waitForSpace returns when there is space, or when *failure is set. It writes rather than wait for the
// writer's turn in the run queue, until which a busy process would produce many times outputBytes.
func (o *output) waitForSpace(failure *error) {
	hasWaited := false
	for ; o.getFreeBytes() <= 0 && *failure == nil; hasWaited = true {
		if o.isWriting {
			o.hasSpace.Wait()
		} else {
			o.isWriting = true
			o.writePending()
		}
	}
	if hasWaited {
		o.hasSpace.Signal()
	}
}

// addField adds a field to the block that writeHeaders sends. The mutex must be held until then.
func (o *output) addField(name, value string) {
	_ = o.encoder.WriteField(hpack.HeaderField{Name: name, Value: value}) // A bytes.Buffer does not fail.
}

func (o *output) writeHeaders(streamID uint32, endsStream bool) {
	o.lastRefusal.response = nil
	fragment := o.headerBlock.Next(maxFrameBytes)
	_ = o.framer.WriteHeaders(http2.HeadersFrameParam{
		StreamID: streamID, BlockFragment: fragment, EndStream: endsStream, EndHeaders: o.headerBlock.Len() == 0,
	})
	for o.headerBlock.Len() > 0 {
		fragment = o.headerBlock.Next(maxFrameBytes)
		_ = o.framer.WriteContinuation(streamID, o.headerBlock.Len() == 0, fragment)
	}
	if o.headerBlock.Cap() > headerTableBytes {
		o.headerBlock = bytes.Buffer{}
	}
}

// close makes the writer return once it has written what is pending.
func (o *output) close() {
	o.isClosed = true
	o.hasPending.Signal()
	o.hasSpace.Broadcast()
}

// runWriter runs until the output is closed and written.
func (o *output) runWriter() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for {
		for o.isWriting || !o.isDue && !o.isClosed {
			o.hasPending.Wait()
		}
		if o.pending == nil {
			return
		}
		if o.isShared && o.getFreeBytes() > outputBytes/2 {
			// The handlers that are already runnable add their frames to this write.
			o.mutex.Unlock()
			runtime.Gosched()
			o.mutex.Lock()
		}
		if !o.isWriting {
			o.isWriting = true
			o.writePending()
		}
	}
}

// writePending releases the mutex during the write, and then clears isWriting, which the caller has set.
// After an error it closes socket, which ends the reader.
func (o *output) writePending() {
	if buffer := o.pending; buffer != nil {
		extraBytes := o.extraBytes
		o.pending, o.isDue, o.extraBytes = nil, false, 0
		o.hasSpace.Signal()
		o.mutex.Unlock()
		if _, err := o.socket.Write(buffer.Bytes()); err != nil {
			_ = o.socket.Close()
		}
		if buffer.Reset(); buffer.Cap() <= 4*outputBytes {
			outputBuffers.Put(buffer)
		}
		if o.mutex.Lock(); extraBytes > 0 {
			o.memory.tryAdd(-bufferGrowthFactor * extraBytes)
		}
	}
	if o.getFreeBytes() <= 0 {
		o.hasSpace.Signal()
	}
	if o.isWriting = false; o.isDue || o.isClosed {
		o.hasPending.Signal()
	}
}
