package h2server

import (
	"bytes"
	"net"
	"runtime"
	"sync"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// outputBytes is the pending output from which a response waits. It is the size of a TLS record.
const outputBytes = 16 << 10

// outputBuffers spares idle connections a buffer.
var outputBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// output collects the frames of a connection for its writer goroutine. All methods but writeTo need the mutex.
type output struct {
	// framer writes to pending. It fails only for invalid arguments, so its callers ignore its errors.
	framer *http2.Framer
	// encoder writes to headerBlock.
	encoder     *hpack.Encoder
	headerBlock bytes.Buffer

	mutex *sync.Mutex
	// pending is nil if it would be empty.
	pending    *bytes.Buffer
	hasPending sync.Cond
	// hasSpace wakes one waiter, which wakes the next. A broadcast would wake hundreds for the space of two.
	hasSpace sync.Cond
	// isShared is set while several streams are open, so that more frames may soon follow.
	isShared bool
	// isWriting is set while the writer or a handler writes to the socket.
	isWriting bool
	isClosed  bool
}

func (o *output) initialize(mutex *sync.Mutex) {
	o.mutex, o.hasPending.L, o.hasSpace.L = mutex, mutex, mutex
	o.framer, o.encoder = http2.NewFramer(o, nil), hpack.NewEncoder(&o.headerBlock)
}

// Write implements io.Writer for framer. It never waits.
func (o *output) Write(frame []byte) (int, error) {
	if o.isClosed {
		return len(frame), nil
	}
	if o.pending == nil {
		o.pending = outputBuffers.Get().(*bytes.Buffer)
		if !o.isWriting {
			o.hasPending.Signal()
		}
	}
	return o.pending.Write(frame)
}

// getFreeBytes returns the bytes that a response may still add, which may be negative.
func (o *output) getFreeBytes() int {
	if o.pending == nil || o.isClosed {
		return outputBytes
	}
	return outputBytes - o.pending.Len()
}

// waitForSpace returns when there is space, or when *failure is set.
func (o *output) waitForSpace(failure *error) {
	hasWaited := false
	for ; o.getFreeBytes() <= 0 && *failure == nil; hasWaited = true {
		o.hasSpace.Wait()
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

// writeTo runs until the output is closed and written.
func (o *output) writeTo(socket net.Conn) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for {
		for o.isWriting || o.pending == nil && !o.isClosed {
			o.hasPending.Wait()
		}
		if o.pending == nil {
			return
		}
		if o.isWriting = true; o.isShared && o.getFreeBytes() > outputBytes/2 {
			// The handlers that are already runnable add their frames to this write.
			o.mutex.Unlock()
			runtime.Gosched()
			o.mutex.Lock()
		}
		o.writePending(socket)
	}
}

// writePending releases the mutex during the write, and then clears isWriting, which the caller has set.
// After an error it closes socket, which ends the reader.
func (o *output) writePending(socket net.Conn) {
	if buffer := o.pending; buffer != nil {
		o.pending = nil
		o.hasSpace.Signal()
		o.mutex.Unlock()
		if _, err := socket.Write(buffer.Bytes()); err != nil {
			_ = socket.Close()
		}
		if buffer.Reset(); buffer.Cap() <= 4*outputBytes {
			outputBuffers.Put(buffer)
		}
		o.mutex.Lock()
	}
	if o.isWriting = false; o.pending != nil || o.isClosed {
		o.hasPending.Signal()
	}
}
