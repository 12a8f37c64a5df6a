package rpc

import (
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/types/known/timestamppb"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/net/method"
)

const (
	// fieldLimit is above the number of every field of wire.Message.
	fieldLimit = 128
	// maxRecycledBytes bounds the encoded size of a recycled message, and so the memory that it keeps.
	maxRecycledBytes = 64 << 10
)

// The field numbers of the recycled bodies that are not in the method table.
var (
	getReplyField         = messageFields.ByName("get_reply").Number()
	readRequestField      = messageFields.ByName("read_request").Number()
	writeRequestField     = messageFields.ByName("write_request").Number()
	readResponseField     = messageFields.ByName("read_response").Number()
	writeResponseField    = messageFields.ByName("write_response").Number()
	storeBatchField       = messageFields.ByName("store_batch").Number()
	checkRequestField     = messageFields.ByName("check_request").Number()
	checkResponseField    = messageFields.ByName("check_response").Number()
	announceRequestField  = messageFields.ByName("announce_request").Number()
	announceResponseField = messageFields.ByName("announce_response").Number()
)

// Decoder decodes the messages of one loop. It reuses those that their handlers recycle, because a
// new object is a write to memory that no CPU cache holds, and often a page fault.
//
// A message aliases its encoding. The zero value is ready for use.
type Decoder struct {
	// latest is the last message decoded, unless it has been recycled.
	latest decodedMessage
	// spares holds empty messages by the field number of the body that they have. Index 0 stays empty.
	spares [fieldLimit]decodedMessage
}

type decodedMessage struct {
	message *wire.Message
	buffer  []byte
	// firstSentAt, unless it is nil, is the empty first_sent_at that a spare write has kept.
	firstSentAt *timestamppb.Timestamp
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
	spare := &d.spares[findBodyField(payload)]
	message, firstSentAt := spare.message, spare.firstSentAt
	spare.message, spare.firstSentAt = nil, nil
	if message == nil {
		message = &wire.Message{}
	}
	err := message.UnmarshalVTUnsafe(payload)
	if firstSentAt != nil && firstSentAt.Seconds == 0 { // The payload may lack the field, which must then be nil.
		*message = wire.Message{}
		err = message.UnmarshalVTUnsafe(payload)
	}
	d.latest = decodedMessage{message: message, buffer: payload}
	return message, err
}

// DecodeCopy is like Decode, but the caller keeps payload.
func (d *Decoder) DecodeCopy(payload []byte) (*wire.Message, error) {
	return d.Decode(append(d.TakeBuffer(payload, len(payload)), payload...))
}

// Recycle empties message for reuse and returns its encoding, which may be overwritten. It does
// nothing unless message is the last one decoded and its type is one that [resetBody] or [resetRequest] knows.
func (d *Decoder) Recycle(message *wire.Message) (buffer []byte) {
	if message != d.latest.message || cap(d.latest.buffer) > maxRecycledBytes {
		return nil
	}
	// The field comes from the message, because its encoding may have several bodies, of which the last counts.
	var firstSentAt *timestamppb.Timestamp
	field := resetBody(message)
	if field == 0 {
		field, firstSentAt = resetRequest(message)
	}
	if field == 0 {
		return nil
	}
	*message = wire.Message{Body: message.Body}
	spare, buffer := &d.spares[field], d.latest.buffer
	spare.message, spare.firstSentAt = message, firstSentAt
	if cap(buffer) > cap(spare.buffer) {
		spare.buffer = buffer
	}
	d.latest = decodedMessage{}
	return buffer
}

// resetBody empties the body of message and returns its field number, or 0 for a client's request or a type that is too rare to recycle.
// The generated code merges into a body of the type that it decodes.
func resetBody(message *wire.Message) protowire.Number {
	switch body := message.Body.(type) {
	case *wire.Message_GetReply:
		body.GetReply.Reset()
		return getReplyField
	case *wire.Message_ReadRequest:
		body.ReadRequest.ResetVT()
		return readRequestField
	case *wire.Message_WriteRequest:
		body.WriteRequest.ResetVT()
		return writeRequestField
	case *wire.Message_ReadResponse:
		body.ReadResponse.ResetVT()
		return readResponseField
	case *wire.Message_WriteResponse:
		body.WriteResponse.ResetVT()
		return writeResponseField
	case *wire.Message_StoreBatch:
		body.StoreBatch.ResetVT()
		return storeBatchField
	case *wire.Message_CheckRequest:
		body.CheckRequest.ResetVT()
		return checkRequestField
	case *wire.Message_CheckResponse:
		body.CheckResponse.ResetVT()
		return checkResponseField
	case *wire.Message_AnnounceRequest:
		body.AnnounceRequest.ResetVT()
		return announceRequestField
	case *wire.Message_AnnounceResponse:
		body.AnnounceResponse.Reset()
		return announceResponseField
	default:
		return 0
	}
}

// resetRequest is resetBody for a client's request. A write keeps the memory of its first_sent_at, which is returned.
func resetRequest(message *wire.Message) (field protowire.Number, firstSentAt *timestamppb.Timestamp) {
	m := method.Find(message)
	if m == nil || m.Reset == nil {
		return 0, nil
	}
	if m.GetWriteIdentity == nil {
		m.Reset(message)
		return m.Field, nil
	}
	identity := m.GetWriteIdentity(message)
	if firstSentAt = *identity.FirstSentAt; firstSentAt != nil {
		*firstSentAt = timestamppb.Timestamp{}
	}
	m.Reset(message)
	*identity.FirstSentAt = firstSentAt
	return m.Field, firstSentAt
}

// findBodyField returns the field number of the first body in payload, whose other fields are all varints.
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
