package h2server

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
)

func TestInvalidHeaderBlocksAreRefused(t *testing.T) {
	for name, encoded := range map[string]string{
		"index 0":                   "\x80",
		"index beyond the tables":   "\xbe",
		"name beyond the tables":    "\x7e\x00",
		"incomplete integer":        "\xff\x80",
		"overflowing integer":       "\xff\xff\xff\xff\xff\xff\xff\xff\xff\x7f",
		"missing value":             "\x41",
		"incomplete string":         "\x41\x05abc",
		"invalid Huffman padding":   "\x41\x81\x00",
		"table beyond the setting":  "\x3f\xe2\x1f",
		"table size after a field":  "\x41\x01a\x20",
		"field evicted by the size": "\x20\x41\x01a\xbe",
	} {
		_, err := newHeaderDecoder(1<<10).readBlock(nil, http2.FrameHeader{Flags: http2.FlagHeadersEndHeaders}, []byte(encoded))
		require.ErrorIs(t, err, http2.ConnectionError(http2.ErrCodeCompression), name)
	}
}
