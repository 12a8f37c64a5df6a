package main

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"math"
	"net"
	"strconv"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/bench/target"
	"github.com/zephyrline/zephyr/internal/client/adminclient"
	"github.com/zephyrline/zephyr/internal/net/certs"
	"github.com/zephyrline/zephyr/internal/net/transport"
)

const (
	grpcPrefixBytes    = 5
	maxFrameBytes      = 16 << 10
	receiveWindowBytes = 1 << 30
	// expiryInterval is how often a client looks for calls whose timeout has passed.
	expiryInterval = 20 * time.Millisecond
)

func init() { target.Interfaces["grpc-frames"] = newFrameTarget }

// frameTarget makes gRPC calls without a library, which takes 60 to 150 µs of CPU per call, and so cannot offer four times
// the capacity of a server's core with ten of its own. Like grpc-go, a client has one connection, keeps the calls beyond the
// server's limits in one queue in their order, shares writes among calls, and resets the stream of a call that expires.
type frameTarget struct {
	target.Blocking // for NewLoop
	endpoints       []string
	credentials     *certs.Credentials
	clientCount     int
}

func newFrameTarget(_ context.Context, endpoints []string, certificateDirectory string) (target.Target, error) {
	credentials, err := adminclient.LoadCredentials(certificateDirectory, certs.RoleClient)
	return &frameTarget{endpoints: endpoints, credentials: credentials}, err
}

// NewClient implements target.Target.
func (t *frameTarget) NewClient(ctx context.Context, loop *transport.Loop) (target.Client, error) {
	endpoint := t.endpoints[t.clientCount%len(t.endpoints)]
	t.clientCount++
	config := t.credentials.GetDialConfig(endpoint)
	config.NextProtos = []string{http2.NextProtoTLS}
	socket, err := (&tls.Dialer{Config: config}).DialContext(ctx, "tcp", endpoint)
	if err != nil {
		return nil, err
	}
	c := &frameClient{loop: loop, socket: socket, host: endpoint, streams: map[uint32]*frameCall{}, nextID: 1, sendWindow: math.MaxUint16}
	c.framer, c.encoder, c.flusher = http2.NewFramer(&c.output, nil), hpack.NewEncoder(&c.headerBlock), event.NewTrigger(loop, c.flush)
	c.output.WriteString(http2.ClientPreface)
	_ = c.framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: receiveWindowBytes})
	_ = c.framer.WriteWindowUpdate(0, receiveWindowBytes)
	c.flusher.Schedule()
	event.Every(loop, expiryInterval, c.expireCalls)
	go c.readFrames()
	return c, nil
}

// frameClient implements target.Client. Its framer writes to a buffer, and so does not fail.
type frameClient struct {
	loop    *transport.Loop
	flusher *event.Trigger
	socket  net.Conn
	host    string

	// mutex guards the fields below against readFrames.
	mutex               sync.Mutex
	framer              *http2.Framer
	encoder             *hpack.Encoder
	output, headerBlock bytes.Buffer
	// calls is in the order of arrival, and waiting is the part of it that has no stream yet.
	calls, waiting, finished                  []*frameCall
	streams                                   map[uint32]*frameCall
	nextID                                    uint32
	maxStreamCount, sendWindow, receivedBytes int
	isWriting                                 bool
	err                                       error
}

type frameCall struct {
	path, timeout     string
	request, response []byte
	deadline          time.Duration
	id                uint32
	failure           *wire.Error
	isFinished        bool
	done              func(response []byte, failure *wire.Error)
}

func (c *frameClient) startCall(path string, request interface{ MarshalVT() ([]byte, error) }, timeout time.Duration, done func([]byte, *wire.Error)) {
	message, _ := request.MarshalVT() // It fails for no request.
	body := append(binary.BigEndian.AppendUint32(make([]byte, 1, grpcPrefixBytes+len(message)), uint32(len(message))), message...)
	// As from a library, the header is the time until the deadline, which differs between calls.
	remaining := timeout - time.Duration(c.loop.Rand().IntN(100))*time.Microsecond
	call := &frameCall{path: path, timeout: strconv.FormatInt(remaining.Microseconds(), 10) + "u", request: body, deadline: c.loop.Now() + timeout, done: done}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.calls, c.waiting = append(c.calls, call), append(c.waiting, call)
	c.flusher.Schedule()
}

func (c *frameClient) sendCall(call *frameCall) {
	call.id, c.streams[c.nextID], c.nextID = c.nextID, call, c.nextID+2
	c.headerBlock.Reset()
	for _, field := range [...][2]string{
		{":method", "POST"}, {":scheme", "https"}, {":path", call.path}, {":authority", c.host},
		{"content-type", "application/grpc"}, {"user-agent", "zephyr-callers"}, {"te", "trailers"}, {"grpc-timeout", call.timeout},
	} {
		_ = c.encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]})
	}
	_ = c.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: call.id, BlockFragment: c.headerBlock.Bytes(), EndHeaders: true})
	_ = c.framer.WriteData(call.id, true, call.request) // Every request of the benchmark fits a frame.
	c.sendWindow, call.request = c.sendWindow-len(call.request), nil
}

// flush sends the calls for which the server has credit, and delivers the results.
func (c *frameClient) flush() {
	c.mutex.Lock()
	for ; len(c.waiting) > 0; c.waiting = c.waiting[1:] {
		if call := c.waiting[0]; !call.isFinished {
			if len(c.streams) >= c.maxStreamCount || len(call.request) > c.sendWindow {
				break
			}
			c.sendCall(call)
		}
	}
	if c.output.Len() > 0 && !c.isWriting {
		data := bytes.Clone(c.output.Bytes())
		c.output.Reset()
		c.isWriting = true
		c.loop.Go(func() { _, _ = c.socket.Write(data) }, func() { // readFrames gets the error too.
			c.isWriting = false
			c.flusher.Schedule()
		})
	}
	finished := c.finished
	c.finished = nil
	c.mutex.Unlock()
	for _, call := range finished {
		call.done(call.response[min(grpcPrefixBytes, len(call.response)):], call.failure)
		call.request, call.response = nil, nil
	}
}

func (c *frameClient) finishCall(call *frameCall, failure *wire.Error) {
	delete(c.streams, call.id)
	call.isFinished, call.failure, c.finished = true, failure, append(c.finished, call)
}

func (c *frameClient) expireCalls() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for ; len(c.calls) > 0 && (c.calls[0].isFinished || c.err != nil || c.calls[0].deadline <= c.loop.Now()); c.calls = c.calls[1:] {
		switch call := c.calls[0]; {
		case call.isFinished:
		case c.err != nil:
			c.finishCall(call, &wire.Error{Code: wire.Code_CODE_UNAVAILABLE, Message: c.err.Error()})
		default:
			if c.finishCall(call, &wire.Error{Code: wire.Code_CODE_DEADLINE_EXCEEDED, Message: "the timeout has passed"}); call.id != 0 {
				_ = c.framer.WriteRSTStream(call.id, http2.ErrCodeCancel)
			}
		}
	}
	c.flusher.Schedule()
	return true // The loop ends with the series.
}

func (c *frameClient) readFrames() {
	input := bufio.NewReaderSize(c.socket, 2*maxFrameBytes)
	framer, flush := http2.NewFramer(nil, input), c.flusher.Schedule
	framer.SetReuseFrames()
	var status wire.Error
	decoder := hpack.NewDecoder(4<<10, func(field hpack.HeaderField) {
		if field.Name == "grpc-message" {
			status.Message = field.Value
		} else if field.Name == "grpc-status" && field.Value != "0" {
			number, _ := strconv.Atoi(field.Value)
			status.Code = max(1, wire.Code(wire.Code_value["CODE_"+strings.ToUpper(connect.Code(number).String())]))
		}
	})
	for err := error(nil); err == nil; {
		var frame http2.Frame
		frame, err = framer.ReadFrame()
		if headers, isHeaders := frame.(*http2.HeadersFrame); isHeaders {
			status.Reset()
			_, err = decoder.Write(headers.HeaderBlockFragment())
		}
		c.mutex.Lock()
		if c.err = err; err == nil {
			c.handleFrame(frame, &status)
		}
		c.mutex.Unlock()
		if input.Buffered() == 0 {
			c.loop.Post(flush)
		}
	}
}

// handleFrame takes the status in frame if that has headers.
func (c *frameClient) handleFrame(frame http2.Frame, status *wire.Error) {
	call := c.streams[frame.Header().StreamID]
	switch frame := frame.(type) {
	case *http2.HeadersFrame:
		if call != nil && status.Code != 0 {
			c.finishCall(call, &wire.Error{Code: status.Code, Message: status.Message})
		} else if call != nil && frame.StreamEnded() {
			c.finishCall(call, nil)
		}
	case *http2.DataFrame:
		if c.receivedBytes += int(frame.Length); c.receivedBytes >= receiveWindowBytes/2 {
			_ = c.framer.WriteWindowUpdate(0, uint32(c.receivedBytes))
			c.receivedBytes = 0
		}
		if call != nil {
			call.response = append(call.response, frame.Data()...)
		}
	case *http2.RSTStreamFrame:
		if call != nil {
			c.finishCall(call, &wire.Error{Code: wire.Code_CODE_UNAVAILABLE, Message: fmt.Sprint("the stream was reset with ", frame.ErrCode)})
		}
	case *http2.WindowUpdateFrame:
		if frame.StreamID == 0 {
			c.sendWindow += int(frame.Increment)
		}
	case *http2.SettingsFrame:
		if count, isSet := frame.Value(http2.SettingMaxConcurrentStreams); isSet {
			c.maxStreamCount = int(count)
		}
		if !frame.IsAck() {
			_ = c.framer.WriteSettingsAck()
		}
	}
}

func (c *frameClient) Get(request *zephyrv1.GetRequest, timeout time.Duration, done func(*wire.GetReply, *wire.Error)) {
	c.startCall(zephyrv1connect.MetadataServiceGetProcedure, request, timeout, func(response []byte, failure *wire.Error) {
		object := keys.FieldReader{Rest: response}
		object.ReadNext()
		done(&wire.GetReply{Value: object.Data}, failure)
	})
}

func (c *frameClient) Put(request *zephyrv1.PutRequest, timeout time.Duration, done func(*wire.WriteReply, *wire.Error)) {
	c.startCall(zephyrv1connect.MetadataServicePutProcedure, request, timeout, func(_ []byte, failure *wire.Error) { done(nil, failure) })
}

func (c *frameClient) Delete(request *zephyrv1.DeleteRequest, timeout time.Duration, done func(*wire.WriteReply, *wire.Error)) {
	c.startCall(zephyrv1connect.MetadataServiceDeleteProcedure, request, timeout, func(_ []byte, failure *wire.Error) { done(nil, failure) })
}

func (c *frameClient) List(request *zephyrv1.ListRequest, timeout time.Duration, done func(*wire.ListReply, *wire.Error)) {
	c.startCall(zephyrv1connect.MetadataServiceListProcedure, request, timeout, func(response []byte, failure *wire.Error) {
		page := &wire.ListReply{}
		for fields, offset := (keys.FieldReader{Rest: response}), 0; fields.ReadNext(); offset = len(response) - len(fields.Rest) {
			if fields.Number == keys.ObjectsField {
				page.Items = append(page.Items, response[offset:len(response)-len(fields.Rest)]...)
			} else {
				page.NextPageToken = string(fields.Data)
			}
		}
		done(page, failure)
	})
}

func (*frameClient) IsReady() bool { return true }

func (c *frameClient) Close() { _ = c.socket.Close() }
