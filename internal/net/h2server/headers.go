package h2server

import (
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// typicalFieldCount is above that of a call from gRPC or Connect.
const typicalFieldCount = 12

// headerBlock is a HEADERS frame with the fields of itself and its CONTINUATION frames, which are not validated.
type headerBlock struct {
	http2.FrameHeader
	fields []hpack.HeaderField
	// byteCount is the size of all fields by the rule of HTTP/2. Those beyond the limit are not in fields.
	byteCount   int
	isTruncated bool
}

func (b *headerBlock) endsStream() bool { return b.Flags.Has(http2.FlagHeadersEndStream) }

// headerDecoder replaces http2.Framer.ReadMetaHeaders, whose allocations and checks would double the cost of a refusal.
type headerDecoder struct {
	decoder  *hpack.Decoder
	maxBytes int
	block    headerBlock
}

func newHeaderDecoder(maxBytes int) *headerDecoder {
	d := &headerDecoder{maxBytes: maxBytes}
	d.decoder = hpack.NewDecoder(headerTableBytes, func(field hpack.HeaderField) {
		if d.block.byteCount += int(field.Size()); d.block.byteCount > maxBytes {
			d.block.isTruncated = true
			d.decoder.SetEmitEnabled(false)
		} else {
			d.block.fields = append(d.block.fields, field)
		}
	})
	d.decoder.SetMaxStringLength(maxBytes)
	return d
}

// readBlock decodes the block whose HEADERS frame has header and fragment, and reads its CONTINUATION frames from framer.
// The result is valid until the next call.
func (d *headerDecoder) readBlock(framer *http2.Framer, header http2.FrameHeader, fragment []byte) (*headerBlock, error) {
	fields := d.block.fields
	if clear(fields); cap(fields) > 4*typicalFieldCount {
		fields = nil
	}
	d.block = headerBlock{FrameHeader: header, fields: fields[:0]}
	d.decoder.SetEmitEnabled(true)
	isLast := header.Flags.Has(http2.FlagHeadersEndHeaders)
	// Counting the frame headers also ends a sequence of empty frames.
	for encodedBytes := 0; ; {
		if encodedBytes += frameHeaderBytes + len(fragment); encodedBytes > 2*d.maxBytes {
			return nil, errProtocol
		}
		if _, err := d.decoder.Write(fragment); err != nil || isLast && d.decoder.Close() != nil {
			return nil, http2.ConnectionError(http2.ErrCodeCompression)
		} else if isLast {
			return &d.block, nil
		}
		frame, err := framer.ReadFrame()
		if err != nil {
			return nil, err
		}
		next := frame.(*http2.ContinuationFrame) // framer checks the order of frames.
		fragment, isLast = next.HeaderBlockFragment(), next.HeadersEnded()
	}
}
