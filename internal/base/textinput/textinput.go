// Package textinput decodes the text files that commands read.
package textinput

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"unicode/utf16"
	"unicode/utf8"

	"golang.org/x/text/transform"
)

// invalidUTF8Byte stands for a code unit that is no character.
const invalidUTF8Byte = 0xff

// Decode returns input as UTF-8. It is UTF-16 if it starts with such a byte order mark.
func Decode(input io.Reader) (io.Reader, error) {
	buffered := bufio.NewReader(input)
	switch mark, err := buffered.Peek(2); {
	case err != nil && !errors.Is(err, io.EOF):
		return nil, err
	case string(mark) == "\xff\xfe":
		return transform.NewReader(buffered, utf16Decoder{order: binary.LittleEndian}), nil
	case string(mark) == "\xfe\xff":
		return transform.NewReader(buffered, utf16Decoder{order: binary.BigEndian}), nil
	}
	return buffered, nil
}

// utf16Decoder turns invalid UTF-16 into invalid UTF-8, so that the parser refuses its line. The decoder
// of x/text substitutes U+FFFD, which would silently change a key.
type utf16Decoder struct {
	transform.NopResetter
	order binary.ByteOrder
}

// Transform implements transform.Transformer.
func (d utf16Decoder) Transform(output, input []byte, isAtEnd bool) (writtenBytes, readBytes int, _ error) {
	for readBytes < len(input) {
		rest := input[readBytes:]
		if len(rest) < 4 && !isAtEnd {
			return writtenBytes, readBytes, transform.ErrShortSrc
		}
		if len(output)-writtenBytes < utf8.UTFMax {
			return writtenBytes, readBytes, transform.ErrShortDst
		}
		character, byteCount := d.decodeRune(rest)
		if readBytes += byteCount; utf8.ValidRune(character) {
			writtenBytes += utf8.EncodeRune(output[writtenBytes:], character)
		} else {
			output[writtenBytes] = invalidUTF8Byte
			writtenBytes++
		}
	}
	return writtenBytes, readBytes, nil
}

// decodeRune returns an invalid rune for a lone surrogate or half a code unit.
func (d utf16Decoder) decodeRune(input []byte) (character rune, byteCount int) {
	if len(input) < 2 {
		return -1, 1
	}
	first := rune(d.order.Uint16(input))
	if len(input) >= 4 {
		if pair := utf16.DecodeRune(first, rune(d.order.Uint16(input[2:]))); pair != utf8.RuneError {
			return pair, 4
		}
	}
	return first, 2
}
