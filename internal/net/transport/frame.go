package transport

import (
	"encoding/binary"
	"fmt"
	"math"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

// A frame is the big-endian 32-bit length of an encoded wire.Message, followed by that message.
// A version frame is only a header: versionFrameFlag and the version of the dialer's binary.
const (
	frameHeaderBytes = 4
	versionFrameFlag = 0xffff_0000
	// MaxMessageBytes is the limit on the encoded size of one message.
	MaxMessageBytes = 16 << 20
	// growthFactor lets a full LIST page fit in the buffer that its first TLS record allocates.
	growthFactor = 16
)

// appendFrame encodes message at the end of buffer. After an error, the contents are unchanged.
func appendFrame(buffer []byte, message *wire.Message, pool *bufferPool) ([]byte, error) {
	size := message.SizeVT()
	if size > MaxMessageBytes {
		return buffer, fmt.Errorf("%T of %d bytes exceeds the limit of %d bytes", message.Body, size, MaxMessageBytes)
	}
	start, frameSize := len(buffer), frameHeaderBytes+size
	extended := pool.grow(buffer, frameSize)[:start+frameSize]
	binary.BigEndian.PutUint32(extended[start:], uint32(size))
	if _, err := message.MarshalToSizedBufferVT(extended[start+frameHeaderBytes:]); err != nil {
		return extended[:start], fmt.Errorf("encode %T: %w", message.Body, err)
	}
	return extended, nil
}

// countWholeFrameBytes returns the size of the first frames that fit in maxBytes, which is below len(frames).
func countWholeFrameBytes(frames []byte, maxBytes int) (byteCount int) {
	for {
		frameBytes := frameHeaderBytes + int(binary.BigEndian.Uint32(frames[byteCount:]))
		if byteCount+frameBytes > maxBytes {
			return byteCount
		}
		byteCount += frameBytes
	}
}

// frameDecoder splits a byte stream into messages. Each message owns a buffer of its own.
type frameDecoder struct {
	header       [frameHeaderBytes]byte
	headerLength int
	// payload is what has arrived of the current message. Unless it is recycled, its capacity is
	// at most growthFactor times its length, so a peer cannot reserve memory by announcing a large frame.
	payload []byte
	// policy is nil if the sender may send any message.
	policy *rpc.FramePolicy
	// lastFrameBytes is the size of the last message returned.
	lastFrameBytes int
	// senderVersion is from the handshake, or from a version frame.
	senderVersion   clusterversion.Version
	hasVersionFrame bool
}

func (d *frameDecoder) getMaxBytes() int {
	if d.policy != nil {
		return d.policy.MaxBytes
	}
	return MaxMessageBytes
}

// decode consumes data up to the end of the next frame, and returns its message and the rest of
// data. If the frame is incomplete, it consumes all of data and returns no message.
func (d *frameDecoder) decode(data []byte, pool *bufferPool, messages *rpc.Decoder) (message *wire.Message, rest []byte, err error) {
	copied := copy(d.header[d.headerLength:], data)
	d.headerLength += copied
	if d.headerLength < frameHeaderBytes {
		return nil, nil, nil
	}
	size := binary.BigEndian.Uint32(d.header[:])
	if maxBytes := d.getMaxBytes(); int(size) > maxBytes {
		if version := clusterversion.Version(size - versionFrameFlag); size > versionFrameFlag && size < math.MaxUint32 && !d.hasVersionFrame {
			d.headerLength, d.senderVersion, d.hasVersionFrame = 0, version, true
			return d.decode(data[copied:], pool, messages)
		}
		return nil, nil, fmt.Errorf("frame of %d bytes exceeds the limit of %d bytes", size, maxBytes)
	}
	data = data[copied:]
	if d.payload == nil && int(size) <= len(data) {
		if message = messages.TryDecodeGet(data[:size], d.policy); message != nil {
			d.headerLength, d.lastFrameBytes = 0, int(size)
			return message, data[size:], nil
		}
	}
	length := min(int(size), len(d.payload)+len(data))
	if d.payload == nil && length > 0 {
		if d.payload = messages.TakeBuffer(data[:length], int(size)); d.payload == nil {
			d.payload = pool.take(int(size))
		}
	}
	if length > cap(d.payload) {
		d.payload = append(make([]byte, 0, min(growthFactor*length, int(size))), d.payload...)
	}
	consumed := length - len(d.payload)
	d.payload = append(d.payload, data[:consumed]...)
	if length < int(size) {
		return nil, nil, nil
	}
	if d.policy != nil {
		err = d.policy.Check(d.payload)
	}
	if err == nil {
		message, err = messages.Decode(d.payload)
	}
	if d.headerLength, d.payload, d.lastFrameBytes = 0, nil, length; err != nil {
		return nil, nil, fmt.Errorf("malformed frame of %d bytes: %w", size, err)
	}
	return message, data[consumed:], nil
}
