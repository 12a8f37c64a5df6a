package h2server

import (
	"bufio"
	"encoding/binary"
	"errors"
	"math"
	"time"

	"golang.org/x/net/http2"
)

const (
	errProtocol    = http2.ConnectionError(http2.ErrCodeProtocol)
	errFlowControl = http2.ConnectionError(http2.ErrCodeFlowControl)
)

// readBufferBytes holds the frames of some small calls. Larger reads bypass the buffer.
const readBufferBytes = 2 << 10

// timedReader spares the streams of one read a clock reading each.
type timedReader struct{ conn *conn }

func (r timedReader) Read(buffer []byte) (int, error) {
	count, err := r.conn.socket.Read(buffer)
	r.conn.readAt = time.Now()
	return count, err
}

// dataFrame replaces http2.DataFrame, which only a framer can fill.
type dataFrame struct {
	http2.FrameHeader
	data []byte
}

// frameReader parses the input of a connection. The frames that it returns are valid until the next call.
type frameReader struct {
	input   *bufio.Reader
	framer  *http2.Framer
	headers *headerDecoder
	data    dataFrame
}

func (r *frameReader) readFrame() (http2.Frame, error) {
	frame, err := r.framer.ReadFrame()
	switch frame := frame.(type) {
	case *http2.HeadersFrame:
		return r.headers.readBlock(r.framer, frame.FrameHeader, frame.HeaderBlockFragment())
	case *http2.DataFrame:
		r.data = dataFrame{frame.FrameHeader, frame.Data()}
		return &r.data, nil
	}
	return frame, err
}

// takeBufferedFrame is readFrame without a wait, a copy or an allocation. It returns nil unless the buffer starts with
// a whole header block or DATA frame that has nothing to validate: a stream ID, and neither padding nor a priority.
func (r *frameReader) takeBufferedFrame() (http2.Frame, error) {
	buffered, _ := r.input.Peek(r.input.Buffered())
	if len(buffered) < frameHeaderBytes {
		return nil, nil
	}
	header := http2.FrameHeader{
		Length: binary.BigEndian.Uint32(buffered) >> 8, Type: http2.FrameType(buffered[3]), Flags: http2.Flags(buffered[4]),
		StreamID: binary.BigEndian.Uint32(buffered[5:]) & math.MaxInt32,
	}
	flags, frameBytes := header.Flags&^http2.FlagDataEndStream, frameHeaderBytes+int(header.Length)
	isData, isBlock := header.Type == http2.FrameData && flags == 0, header.Type == http2.FrameHeaders && flags == http2.FlagHeadersEndHeaders
	if frameBytes > len(buffered) || header.StreamID == 0 || !isData && !isBlock {
		return nil, nil
	}
	_, _ = r.input.Discard(frameBytes) // They are buffered.
	if isBlock {
		return r.headers.readBlock(r.framer, header, buffered[frameHeaderBytes:frameBytes])
	}
	r.data.FrameHeader, r.data.data = header, buffered[frameHeaderBytes:frameBytes]
	return &r.data, nil
}

// readFrames returns when the socket fails, or after a connection error.
func (c *conn) readFrames() {
	reader := &frameReader{input: bufio.NewReaderSize(timedReader{c}, readBufferBytes), headers: newHeaderDecoder(int(c.getMaxHeaderListBytes()))}
	reader.framer = http2.NewFramer(nil, reader.input)
	reader.framer.SetMaxReadFrameSize(maxFrameBytes)
	reader.framer.SetReuseFrames()
	frame, err := reader.readFrame()
	if _, isSettings := frame.(*http2.SettingsFrame); err == nil && !isSettings {
		err = errProtocol
	}
	for c.handleInput(reader, frame, err) {
		frame, err = reader.readFrame()
	}
}

// handleInput takes a result of readFrame, and the buffered frames after it. It reports whether the connection continues.
func (c *conn) handleInput(reader *frameReader, frame http2.Frame, err error) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for ; frame != nil || err != nil; frame, err = reader.takeBufferedFrame() {
		if err == nil {
			err = c.handleFrame(frame)
		}
		if err != nil && !c.handleError(err) {
			return false
		}
		// Acknowledgements and resets do not wait for space, so a client that reads none must not cause more.
		if c.output.getFreeBytes() < -outputBytes {
			c.output.waitForSpace(new(error))
		}
	}
	return true
}

// handleError tells the client about err, and reports whether it concerns only one stream.
func (c *conn) handleError(err error) bool {
	if failure, isStreamError := errors.AsType[http2.StreamError](err); isStreamError {
		c.lastStreamID = max(c.lastStreamID, failure.StreamID)
		if s := c.streams.find(failure.StreamID); s != nil {
			s.reset(failure.Code)
		} else {
			_ = c.output.framer.WriteRSTStream(failure.StreamID, failure.Code)
		}
		return true
	}
	if errors.Is(err, http2.ErrFrameTooLarge) {
		err = http2.ConnectionError(http2.ErrCodeFrameSize)
	}
	if failure, isConnectionError := errors.AsType[http2.ConnectionError](err); isConnectionError {
		_ = c.output.framer.WriteGoAway(c.lastAcceptedID, http2.ErrCode(failure), nil)
	}
	return false
}

func (c *conn) handleFrame(frame http2.Frame) error {
	streamID := frame.Header().StreamID
	var s *stream
	if streamID <= c.lastStreamID {
		s = c.streams.find(streamID)
	}
	switch frame.(type) {
	case *dataFrame, *http2.RSTStreamFrame, *http2.WindowUpdateFrame:
		if streamID > c.lastStreamID {
			return errProtocol
		}
	}
	switch frame := frame.(type) {
	case *headerBlock:
		return c.handleHeaders(s, frame)
	case *dataFrame:
		return c.handleData(s, frame)
	case *http2.WindowUpdateFrame:
		return c.handleWindowUpdate(s, frame)
	case *http2.RSTStreamFrame:
		if s != nil {
			s.fail(http2.StreamError{StreamID: streamID, Code: frame.ErrCode})
		}
	case *http2.SettingsFrame:
		if !frame.IsAck() {
			if err := frame.ForeachSetting(c.applySetting); err != nil {
				return err
			}
			return c.output.framer.WriteSettingsAck()
		}
	case *http2.PingFrame:
		if !frame.IsAck() {
			return c.output.framer.WritePing(true, frame.Data)
		}
	case *http2.GoAwayFrame:
		c.drainLocked()
	case *http2.PushPromiseFrame:
		return errProtocol
	}
	return nil
}

// handleHeaders starts a stream, or ends the body of s. Trailers may still arrive after a reset.
func (c *conn) handleHeaders(s *stream, frame *headerBlock) error {
	isTrailers := frame.endsStream() && (len(frame.fields) == 0 || !frame.fields[0].IsPseudo())
	switch {
	case s != nil && s.isRequestComplete:
		return http2.StreamError{StreamID: s.id, Code: http2.ErrCodeStreamClosed}
	case s != nil && isTrailers:
		return s.receiveData(nil, 0, true)
	case s != nil:
		return http2.StreamError{StreamID: s.id, Code: http2.ErrCodeProtocol}
	case frame.StreamID%2 == 0 || frame.StreamID <= c.lastStreamID && !isTrailers:
		return errProtocol
	case frame.StreamID <= c.lastStreamID:
		return nil
	}
	c.lastStreamID = frame.StreamID
	if c.isDraining || c.openCount >= c.getMaxStreamCount() {
		return http2.StreamError{StreamID: frame.StreamID, Code: http2.ErrCodeRefusedStream}
	}
	return c.openStream(frame)
}

func (c *conn) handleData(s *stream, frame *dataFrame) error {
	length := int(frame.Length)
	if !c.receiveWindow.tryTake(length) {
		return errFlowControl
	}
	if s == nil || s.failure != nil {
		c.receiveWindow.release(length, c, 0)
		return nil
	}
	if !s.receiveWindow.tryTake(length) {
		return errFlowControl
	}
	return s.receiveData(frame.data, length, frame.Flags.Has(http2.FlagDataEndStream))
}

func (c *conn) handleWindowUpdate(s *stream, frame *http2.WindowUpdateFrame) error {
	c.sendWindowChanged.Broadcast()
	if frame.StreamID == 0 {
		if c.sendWindow += int(frame.Increment); c.sendWindow > math.MaxInt32 {
			return errFlowControl
		}
	} else if s != nil {
		if s.sendWindow += int(frame.Increment); s.sendWindow > math.MaxInt32 {
			return http2.StreamError{StreamID: s.id, Code: http2.ErrCodeFlowControl}
		}
	}
	return nil
}

func (c *conn) applySetting(setting http2.Setting) error {
	if err := setting.Valid(); err != nil {
		return err
	}
	switch setting.ID {
	case http2.SettingHeaderTableSize:
		c.output.encoder.SetMaxDynamicTableSize(setting.Val)
		c.output.lastRefusal.response = nil
	case http2.SettingInitialWindowSize:
		for s := range c.streams.all() {
			if s.sendWindow += int(setting.Val) - c.initialSendWindow; s.sendWindow > math.MaxInt32 {
				return errFlowControl
			}
		}
		c.initialSendWindow = int(setting.Val)
		c.sendWindowChanged.Broadcast()
	}
	return nil
}

// receiveWindow is how much the client may send.
type receiveWindow struct {
	freeBytes int
	// releasedBytes have been read or discarded, which the client does not know yet.
	releasedBytes int
}

func (w *receiveWindow) tryTake(byteCount int) bool {
	w.freeBytes -= byteCount
	return w.freeBytes >= 0
}

// release tells the client about byteCount bytes once they are worth a frame, or the window runs low.
func (w *receiveWindow) release(byteCount int, c *conn, streamID uint32) {
	if w.releasedBytes += byteCount; w.releasedBytes > 0 && w.releasedBytes >= min(receiveWindowBytes/8, w.freeBytes) {
		_ = c.output.framer.WriteWindowUpdate(streamID, uint32(w.releasedBytes))
		w.freeBytes, w.releasedBytes = w.freeBytes+w.releasedBytes, 0
	}
}
