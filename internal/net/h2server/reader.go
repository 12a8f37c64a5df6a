package h2server

import (
	"errors"
	"math"
	"runtime"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	errProtocol    = http2.ConnectionError(http2.ErrCodeProtocol)
	errFlowControl = http2.ConnectionError(http2.ErrCodeFlowControl)
)

// readFrames returns when the socket fails, or after a connection error.
func (c *conn) readFrames() {
	framer := http2.NewFramer(nil, c.socket)
	framer.ReadMetaHeaders, framer.MaxHeaderListSize = hpack.NewDecoder(headerTableBytes, nil), c.getMaxHeaderListBytes()
	framer.SetMaxReadFrameSize(maxFrameBytes)
	framer.SetReuseFrames()
	for isFirst := true; ; isFirst = false {
		frame, err := framer.ReadFrame()
		if _, isSettings := frame.(*http2.SettingsFrame); err == nil && isFirst && !isSettings {
			err = errProtocol
		}
		if !c.handleInput(frame, err) {
			return
		}
		if c.unstartedCount.Load() >= maxUnstartedCount && frame != nil && frame.Header().Flags.Has(http2.FlagDataEndStream) {
			yieldInTurn()
		}
	}
}

// yieldTurns has an element for each reader that is yielding.
var yieldTurns = make(chan struct{}, runtime.GOMAXPROCS(0))

// yieldInTurn lets the goroutines that are runnable run first. Only as many readers as CPUs wait in the run queue, and the
// others outside it. So its length does not grow with the number of flooded connections.
func yieldInTurn() {
	yieldTurns <- struct{}{}
	runtime.Gosched()
	<-yieldTurns
}

// handleInput takes a result of ReadFrame, and reports whether the connection continues.
func (c *conn) handleInput(frame http2.Frame, err error) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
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
	return true
}

// handleError tells the client about err, and reports whether it concerns only one stream.
func (c *conn) handleError(err error) bool {
	if failure, isStreamError := errors.AsType[http2.StreamError](err); isStreamError {
		c.lastStreamID = max(c.lastStreamID, failure.StreamID)
		if s := c.streams[failure.StreamID]; s != nil {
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
	s := c.streams[streamID]
	switch frame.(type) {
	case *http2.DataFrame, *http2.RSTStreamFrame, *http2.WindowUpdateFrame:
		if streamID > c.lastStreamID {
			return errProtocol
		}
	}
	switch frame := frame.(type) {
	case *http2.MetaHeadersFrame:
		return c.handleHeaders(s, frame)
	case *http2.DataFrame:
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
func (c *conn) handleHeaders(s *stream, frame *http2.MetaHeadersFrame) error {
	isTrailers := frame.StreamEnded() && len(frame.PseudoFields()) == 0
	switch {
	case s != nil && s.isRequestComplete:
		return http2.StreamError{StreamID: s.id, Code: http2.ErrCodeStreamClosed}
	case s != nil && isTrailers:
		return s.appendBody(nil, true)
	case s != nil:
		return http2.StreamError{StreamID: s.id, Code: http2.ErrCodeProtocol}
	case frame.StreamID%2 == 0 || frame.StreamID <= c.lastStreamID && !isTrailers:
		return errProtocol
	case frame.StreamID <= c.lastStreamID:
		return nil
	}
	c.lastStreamID = frame.StreamID
	if c.isDraining || c.openCount >= maxStreamCount || len(c.streams) >= 2*maxStreamCount {
		return http2.StreamError{StreamID: frame.StreamID, Code: http2.ErrCodeRefusedStream}
	}
	return c.startStream(frame)
}

func (c *conn) handleData(s *stream, frame *http2.DataFrame) error {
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
	heldBytes := s.body.Len()
	err := s.appendBody(frame.Data(), frame.StreamEnded())
	s.releaseInput(length - (s.body.Len() - heldBytes)) // padding, and data that was discarded
	return err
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
	case http2.SettingInitialWindowSize:
		for _, s := range c.streams {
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
