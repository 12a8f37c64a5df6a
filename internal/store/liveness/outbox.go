package liveness

import (
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/store/raft"
)

const (
	// maxBatchBytes splits what one iteration sends into frames whose memory the receiver can recycle.
	maxBatchBytes = 48 << 10
	// A ping follows each pingIntervalBytes, so that a slow link is not mistaken for a broken one.
	pingIntervalBytes = 128 << 10
	// maxBufferedBytes is the backlog of a connection at which it takes no more Raft messages. Raft's window
	// bounds only one range, and the backlog's buffer can be twice its size.
	maxBufferedBytes = 8 << 20
	// maxCatchUpBytes takes a loop a millisecond or two to send, however many ranges a peer has missed.
	maxCatchUpBytes = 512 << 10
	// messageOverheadBytes approximates the encoded size of a message or an entry without data.
	messageOverheadBytes = 48
	// pingTimeout outlasts any silence that rpc.Peer tolerates.
	pingTimeout = time.Minute
)

// outbox collects the Raft messages of one iteration for one connection. It reuses their memory.
type outbox struct {
	conn *rpc.Peer
	// The elements of both slices beyond their lengths are nil or empty.
	messages  []*wire.RaftMessage
	entries   []*wire.RaftEntry
	samples   []*wire.ReadSample
	byteCount int
	// bytesSincePing counts what has been sent.
	bytesSincePing int
	// frame has body, which has batch.
	frame wire.Message
	body  wire.Message_StoreBatch
	batch wire.StoreBatch
}

// extendPool adds an element to pool, which it allocates unless the capacity holds one.
func extendPool[T any](pool []*T) []*T {
	if count := len(pool); count < cap(pool) && pool[:count+1][count] != nil {
		return pool[:count+1]
	}
	return append(pool, new(T))
}

func (o *outbox) countUnsentBytes() int { return o.byteCount + o.conn.BufferedBytes() }

func (o *outbox) isFull() bool { return o.countUnsentBytes() > maxBufferedBytes }

// addMessage returns a message with entries, for the caller to complete.
func (o *outbox) addMessage(entries []raft.Entry) *wire.RaftMessage {
	o.messages = extendPool(o.messages)
	message, firstIndex := o.messages[len(o.messages)-1], len(o.entries)
	for _, entry := range entries {
		o.entries = extendPool(o.entries)
		encoded := o.entries[len(o.entries)-1]
		encoded.Position, encoded.Data = uint64(entry.Position), entry.Data
	}
	message.Entries = o.entries[firstIndex:]
	o.byteCount += countMessageBytes(message)
	return message
}

// addNotice takes ownership of a message without entries.
func (o *outbox) addNotice(notice *wire.RaftMessage) {
	o.messages = append(o.messages, notice)
	o.byteCount += messageOverheadBytes
}

// addSample takes ownership of sample.
func (o *outbox) addSample(sample *wire.ReadSample) {
	o.samples = append(o.samples, sample)
	o.byteCount += messageOverheadBytes + len(sample.Key)
}

func countMessageBytes(message *wire.RaftMessage) int {
	byteCount := messageOverheadBytes
	for _, entry := range message.Entries {
		byteCount += messageOverheadBytes + len(entry.Data)
	}
	return byteCount
}

// flush sends the messages with the other fields of o.batch, in at least one frame.
func (o *outbox) flush() {
	frame, header := &o.frame, &o.batch
	o.frame, o.body.StoreBatch = wire.Message{Body: &o.body}, header
	header.ReadSamples, o.samples = o.samples, nil
	firstIndex, byteCount := 0, 0
	for index, message := range o.messages {
		messageBytes := countMessageBytes(message)
		if byteCount > 0 && byteCount+messageBytes > maxBatchBytes {
			header.Messages = o.messages[firstIndex:index]
			o.sendFrame(frame, byteCount)
			header.Heartbeat, header.ReadSamples, firstIndex, byteCount = nil, nil, index, 0
		}
		byteCount += messageBytes
	}
	header.Messages = o.messages[firstIndex:]
	o.sendFrame(frame, byteCount)

	for _, message := range o.messages {
		*message = wire.RaftMessage{}
	}
	for _, entry := range o.entries {
		entry.Data = nil
	}
	o.messages, o.entries, o.byteCount = o.messages[:0], o.entries[:0], 0
}

func (o *outbox) sendFrame(frame *wire.Message, byteCount int) {
	o.conn.Send(frame)
	if o.bytesSincePing += byteCount; o.bytesSincePing >= pingIntervalBytes {
		o.sendPing()
	}
}

// sendPing makes rpc.Peer replace the connection if it has stopped carrying data.
func (o *outbox) sendPing() {
	o.bytesSincePing = 0
	o.conn.Call(&wire.Message{Body: &wire.Message_Ping{Ping: &wire.Ping{}}}, pingTimeout, func(*wire.Message) {})
}
