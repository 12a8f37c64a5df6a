package rpc

import (
	"google.golang.org/protobuf/encoding/protowire"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/net/method"
)

const (
	// fieldLimit is above the number of every field of wire.Message.
	fieldLimit = 128
	// maxRecycledBytes bounds the encoded size of a recycled message, and so the memory that it keeps.
	maxRecycledBytes = 64 << 10
)

// Decoder decodes the messages of one loop. It reuses those that their handlers recycle, because a
// new object is a write to memory that no CPU cache holds, and often a page fault.
//
// A message aliases its encoding. The zero value is ready for use.
type Decoder struct {
	// latest is the last message decoded, unless it has been recycled.
	latest decodedMessage
	// latestField is the field number of the body of latest.
	latestField protowire.Number
	// spares holds empty messages by the field number of their body. Index 0 stays empty.
	spares [fieldLimit]decodedMessage
}

type decodedMessage struct {
	message *wire.Message
	buffer  []byte
}

// TakeBuffer returns an empty recycled buffer for a payload of size bytes that starts with prefix, or nil.
func (d *Decoder) TakeBuffer(prefix []byte, size int) (buffer []byte) {
	if spare := &d.spares[findBodyField(prefix)]; cap(spare.buffer) >= size {
		buffer, spare.buffer = spare.buffer[:0], nil
	}
	return buffer
}

// Decode returns the message that payload encodes. It takes ownership of payload, up to its capacity.
func (d *Decoder) Decode(payload []byte) (*wire.Message, error) {
	d.latestField = findBodyField(payload)
	spare := &d.spares[d.latestField]
	message := spare.message
	spare.message = nil
	if message == nil {
		message = &wire.Message{}
	}
	d.latest = decodedMessage{message, payload}
	return message, message.UnmarshalVTUnsafe(payload)
}

// DecodeCopy is like Decode, but the caller keeps payload.
func (d *Decoder) DecodeCopy(payload []byte) (*wire.Message, error) {
	return d.Decode(append(d.TakeBuffer(payload, len(payload)), payload...))
}

// Recycle empties message for reuse and returns its encoding, which may be overwritten. It does
// nothing unless message is the last one decoded and its type is one that [resetBody] knows.
func (d *Decoder) Recycle(message *wire.Message) (buffer []byte) {
	if message != d.latest.message || cap(d.latest.buffer) > maxRecycledBytes || d.latestField == 0 {
		return nil
	}
	isReset := resetBody(message)
	if !isReset {
		return nil
	}
	*message = wire.Message{Body: message.Body}
	spare, buffer := &d.spares[d.latestField], d.latest.buffer
	spare.message = message
	if cap(buffer) > cap(spare.buffer) {
		spare.buffer = buffer
	}
	d.latest = decodedMessage{}
	return buffer
}

// resetBody empties the body of message, or returns false for a type that is too rare to recycle.
// The generated code merges into a body of the type that it decodes.
func resetBody(message *wire.Message) bool {
	switch body := message.Body.(type) {
	case *wire.Message_GetReply:
		body.GetReply.Reset()
	case *wire.Message_ReadRequest:
		body.ReadRequest.ResetVT()
	case *wire.Message_WriteRequest:
		body.WriteRequest.ResetVT()
	case *wire.Message_ReadResponse:
		body.ReadResponse.ResetVT()
	case *wire.Message_WriteResponse:
		body.WriteResponse.ResetVT()
	case *wire.Message_StoreBatch:
		body.StoreBatch.ResetVT()
	case *wire.Message_CheckRequest:
		body.CheckRequest.ResetVT()
	case *wire.Message_CheckResponse:
		body.CheckResponse.ResetVT()
	case *wire.Message_AnnounceRequest:
		body.AnnounceRequest.ResetVT()
	case *wire.Message_AnnounceResponse:
		body.AnnounceResponse.Reset()
	default:
		m := method.Find(message)
		if m == nil || m.Reset == nil {
			return false
		}
		m.Reset(message)
	}
	return true
}

// findBodyField returns the field number of the body in payload, whose other fields are all varints.
// It returns 0 if payload is malformed or has no body.
func findBodyField(payload []byte) protowire.Number {
	for {
		field, fieldType, tagBytes := protowire.ConsumeTag(payload)
		if fieldType == protowire.BytesType && field < fieldLimit {
			return field
		}
		if tagBytes < 0 || fieldType != protowire.VarintType {
			return 0
		}
		_, valueBytes := protowire.ConsumeVarint(payload[tagBytes:])
		if valueBytes < 0 {
			return 0
		}
		payload = payload[tagBytes+valueBytes:]
	}
}
