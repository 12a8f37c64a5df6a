package rpc

import (
	"encoding/binary"
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

// The tags of the fields of a usual get.
const (
	callIDTag    = 1<<3 | uint64(protowire.VarintType)
	timeoutTag   = 2<<3 | uint64(protowire.VarintType)
	getField     = 4
	getTag       = getField<<3 | uint64(protowire.BytesType)
	mayBeLostTag = 32<<3 | uint64(protowire.VarintType)

	bucketTag  = 1<<3 | byte(protowire.BytesType)
	keyTag     = 2<<3 | byte(protowire.BytesType)
	accountTag = 3<<3 | byte(protowire.BytesType)
)

// TryDecodeGet is FramePolicy.Check and DecodeCopy for a usual get, in one pass instead of four. Such gets are most
// of a cache's input. It returns nil for any other payload, and until a get has been recycled. policy may be nil.
func (d *Decoder) TryDecodeGet(payload []byte, policy *FramePolicy) *wire.Message {
	spare := &d.spares[getField]
	if spare.message == nil || cap(spare.buffer) < len(payload) || policy != nil && bodyRoles[getField]&policy.role == 0 {
		return nil
	}
	var callID, timeout, mayBeLost uint64
	tag, value, rest := consumeVarints(payload)
	for ; tag != getTag; tag, value, rest = consumeVarints(rest) {
		switch tag {
		case callIDTag:
			callID = value
		case timeoutTag:
			timeout = value
		case mayBeLostTag:
			mayBeLost = value
		default:
			return nil
		}
	}
	if value != uint64(len(rest)) || mayBeLost > 1 {
		return nil
	}
	buffer := spare.buffer[:len(rest)]
	copy(buffer, rest)
	bucket, rest := consumeString(buffer, bucketTag)
	key, rest := consumeString(rest, keyTag)
	account, rest := consumeString(rest, accountTag)
	if len(rest) > 0 {
		return nil
	}
	message, body := spare.message, spare.message.GetGet()
	message.CallId, message.TimeoutMilliseconds, message.MayBeLost = callID, uint32(timeout), mayBeLost == 1
	body.Bucket, body.Key, body.Account = bucket, key, account
	*spare, d.latest = decodedMessage{}, decodedMessage{message: message, buffer: buffer}
	return message
}

// consumeVarints returns the tag 0 unless data starts with two varints.
func consumeVarints(data []byte) (tag, value uint64, rest []byte) {
	tag, tagBytes := binary.Uvarint(data)
	if tagBytes <= 0 {
		return 0, 0, nil
	}
	value, valueBytes := binary.Uvarint(data[tagBytes:])
	if valueBytes <= 0 {
		return 0, 0, nil
	}
	return tag, value, data[tagBytes+valueBytes:]
}

// consumeString consumes nothing unless data starts with a whole field with tag. text aliases data.
func consumeString(data []byte, tag byte) (text string, rest []byte) {
	if len(data) == 0 || data[0] != tag {
		return "", data
	}
	length, lengthBytes := binary.Uvarint(data[1:])
	if lengthBytes <= 0 || length == 0 || length > uint64(len(data)-1-lengthBytes) {
		return "", data
	}
	return unsafe.String(&data[1+lengthBytes], length), data[1+lengthBytes+int(length):]
}
