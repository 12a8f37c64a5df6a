package h2server

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

func TestDecoderFollowsAnEncoderThroughEvictionsAndSizeChanges(t *testing.T) {
	var encoded bytes.Buffer
	random, encoder, decoder := rand.New(rand.NewPCG(1, 2)), hpack.NewEncoder(&encoded), newHeaderDecoder(math.MaxInt32)
	for range 2000 {
		for random.IntN(20) == 0 {
			encoder.SetMaxDynamicTableSize(random.Uint32N(headerTableBytes + 1))
		}
		fields := make([]hpack.HeaderField, 1+random.IntN(8))
		for index := range fields {
			fields[index] = staticFields[random.IntN(staticFieldCount)]
			if random.IntN(2) == 0 {
				fields[index].Name = fmt.Sprint("name-", random.IntN(5))
			}
			if random.IntN(2) == 0 { // Huffman's code shortens only the first of these.
				fields[index].Value = strings.Repeat([]string{"a", "\xff"}[random.IntN(2)], 1<<random.IntN(13))
			}
			fields[index].Sensitive = random.IntN(10) == 0
			require.NoError(t, encoder.WriteField(fields[index]))
		}
		block, err := decoder.decodeBlock(http2.FrameHeader{}, encoded.Next(encoded.Len()))
		require.NoError(t, err)
		require.Equal(t, fields, block.fields)
		require.LessOrEqual(t, decoder.tableBytes, headerTableBytes)
	}
}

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
		"table size after a field":  "\x82\x20",
		"field evicted by the size": "\x20\x41\x01a\xbe",
	} {
		_, err := newHeaderDecoder(math.MaxInt32).decodeBlock(http2.FrameHeader{}, []byte(encoded))
		require.ErrorIs(t, err, errCompression, name)
	}
}

// The library also accepts a table size after a field while its table is empty, but not two sizes in a row otherwise.
func FuzzDecoderAgreesWithTheLibrary(f *testing.F) {
	f.Add([]byte("\x82\x86\x84\x41\x03www"), []byte("\x82\xbe\x58\x08no-cache\x10\x01a\x81\x1f"))
	f.Add([]byte("\x3f\x20\x40\x01a\x01b\x40\x01c\x01d"), []byte("\xbe\xbf"))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		decoder, library := newHeaderDecoder(math.MaxInt32), hpack.NewDecoder(headerTableBytes, nil)
		for _, encoded := range [][]byte{first, second} {
			block, err := decoder.decodeBlock(http2.FrameHeader{}, encoded)
			expected, libraryErr := library.DecodeFull(encoded)
			if err != nil || libraryErr != nil {
				mayResize := bytes.ContainsFunc(encoded, func(r rune) bool { return r >= tableSizePrefix && r < insertedFieldPrefix })
				hasPaddedInteger := bytes.Contains(encoded, []byte{0x80, 0x80})
				require.True(t, (err == nil) == (libraryErr == nil) || mayResize || hasPaddedInteger, "%v, but the library has %v", err, libraryErr)
				return
			}
			require.Equal(t, fmt.Sprint(expected), fmt.Sprint(block.fields))
		}
	})
}
