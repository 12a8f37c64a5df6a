package httpapi

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"
	"strconv"
	"time"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protowire"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
)

// Field numbers of zephyr.v1.ListResponse, zephyr.v1.Object, a map entry and a timestamp.
const (
	objectsField        = 1
	commonPrefixesField = 2

	keyField          = 1
	versionField      = 2
	sizeField         = 3
	checksumField     = 4
	locationField     = 5
	modifiedAtField   = 6
	userMetadataField = 7

	entryNameField, entryValueField = 1, 2
	secondsField, nanosecondsField  = 1, 2
)

// typicalExpansion is by how much the items of a LIST reply grow when their objects are decompressed.
const typicalExpansion = 3

// newEncodedPage returns a response whose items stay encoded, as its unknown fields. The binary
// codec copies those, and appendPageJSON transcodes them. Decoding a page and encoding it again
// would cost several times as much as reading it from the store.
func newEncodedPage(items []byte, nextPageToken string) *zephyrv1.ListResponse {
	page := &zephyrv1.ListResponse{NextPageToken: nextPageToken}
	page.ProtoReflect().SetUnknown(items)
	return page
}

// appendPageJSON appends the protobuf JSON mapping of a result of newEncodedPage.
func appendPageJSON(buffer []byte, page *zephyrv1.ListResponse) ([]byte, error) {
	items := page.ProtoReflect().GetUnknown()
	// Field names and base64 make JSON up to about twice as long. Growing step by step would copy it often.
	w := &jsonWriter{buffer: append(slices.Grow(buffer, 2*len(items)), '{')}
	w.writeRepeated(items, objectsField, `"objects":[`, ']', w.writeObject)
	w.writeRepeated(items, commonPrefixesField, `"commonPrefixes":[`, ']', w.writeString)
	if page.NextPageToken != "" {
		w.beginElement(`"nextPageToken":`)
		w.writeString([]byte(page.NextPageToken))
	}
	return append(w.buffer, '}'), w.err
}

// jsonWriter transcodes encoded messages. After an error its buffer is not valid JSON.
type jsonWriter struct {
	buffer []byte
	err    error
}

// visitFields calls visit with the value of each varint or length-delimited field of message.
func (w *jsonWriter) visitFields(message []byte, visit func(number protowire.Number, integer uint64, data []byte)) {
	for len(message) > 0 {
		var integer uint64
		var data []byte
		number, wireType, length := protowire.ConsumeTag(message)
		if length > 0 {
			switch message = message[length:]; wireType {
			case protowire.VarintType:
				integer, length = protowire.ConsumeVarint(message)
			case protowire.BytesType:
				data, length = protowire.ConsumeBytes(message)
			default:
				length = protowire.ConsumeFieldValue(number, wireType, message)
			}
		}
		if length < 0 {
			w.err = fmt.Errorf("decode the page: %w", protowire.ParseError(length))
			return
		}
		message = message[length:]
		visit(number, integer, data)
	}
}

// beginElement writes a comma, unless the enclosing array or object is empty, and then text.
func (w *jsonWriter) beginElement(text string) {
	if last := w.buffer[len(w.buffer)-1]; last != '{' && last != '[' {
		w.buffer = append(w.buffer, ',')
	}
	w.buffer = append(w.buffer, text...)
}

// writeRepeated writes nothing if message does not have the field.
func (w *jsonWriter) writeRepeated(message []byte, field protowire.Number, opening string, closing byte, writeElement func([]byte)) {
	w.visitFields(message, func(number protowire.Number, _ uint64, data []byte) {
		if number == field {
			w.beginElement(opening)
			writeElement(data)
			opening = ""
		}
	})
	if opening == "" {
		w.buffer = append(w.buffer, closing)
	}
}

func (w *jsonWriter) writeObject(object []byte) {
	w.buffer = append(w.buffer, '{')
	w.visitFields(object, func(number protowire.Number, integer uint64, data []byte) {
		switch number {
		case keyField:
			w.beginElement(`"key":`)
			w.writeString(data)
		case versionField:
			w.writeInteger(`"version":"`, integer)
		case sizeField:
			w.writeInteger(`"size":"`, integer)
		case checksumField:
			w.writeBytes(`"checksum":"`, data)
		case locationField:
			w.writeBytes(`"location":"`, data)
		case modifiedAtField:
			w.writeTimestamp(`"modifiedAt":"`, data)
		}
	})
	w.writeRepeated(object, userMetadataField, `"userMetadata":{`, '}', w.writeMapEntry)
	w.buffer = append(w.buffer, '}')
}

func (w *jsonWriter) writeMapEntry(entry []byte) {
	var name, value []byte
	w.visitFields(entry, func(number protowire.Number, _ uint64, data []byte) {
		switch number {
		case entryNameField:
			name = data
		case entryValueField:
			value = data
		}
	})
	w.writeString(name)
	w.buffer = append(w.buffer, ':')
	w.writeString(value)
}

func (w *jsonWriter) writeInteger(opening string, value uint64) {
	w.beginElement(opening)
	w.buffer = append(strconv.AppendUint(w.buffer, value, 10), '"')
}

func (w *jsonWriter) writeBytes(opening string, value []byte) {
	w.beginElement(opening)
	w.buffer = append(base64.StdEncoding.AppendEncode(w.buffer, value), '"')
}

// writeTimestamp writes 0, 3, 6 or 9 fractional digits, as the mapping requires.
func (w *jsonWriter) writeTimestamp(opening string, timestamp []byte) {
	var seconds, nanoseconds int64
	w.visitFields(timestamp, func(number protowire.Number, integer uint64, _ []byte) {
		switch number {
		case secondsField:
			seconds = int64(integer)
		case nanosecondsField:
			nanoseconds = int64(integer)
		}
	})
	w.beginElement(opening)
	w.buffer = time.Unix(seconds, 0).UTC().AppendFormat(w.buffer, time.RFC3339)
	w.buffer = w.buffer[:len(w.buffer)-len("Z")]
	if nanoseconds != 0 {
		// The leading 1 keeps the fraction's leading zeros, and becomes the decimal point.
		fraction, pointIndex := 1e9+nanoseconds, len(w.buffer)
		for fraction%1000 == 0 && fraction > 0 {
			fraction /= 1000
		}
		w.buffer = strconv.AppendInt(w.buffer, fraction, 10)
		w.buffer[pointIndex] = '.'
	}
	w.buffer = append(w.buffer, `Z"`...)
}

func (w *jsonWriter) writeString(text []byte) {
	const hexDigits = "0123456789abcdef"
	if !utf8.Valid(text) {
		w.err = fmt.Errorf("the page has invalid UTF-8 in %q", text)
	}
	w.buffer = append(w.buffer, '"')
	for {
		index := findEscapeIndex(text)
		if w.buffer = append(w.buffer, text[:index]...); index == len(text) {
			break
		}
		if character := text[index]; character < ' ' {
			w.buffer = append(w.buffer, '\\', 'u', '0', '0', hexDigits[character>>4], hexDigits[character&15])
		} else {
			w.buffer = append(w.buffer, '\\', character)
		}
		text = text[index+1:]
	}
	w.buffer = append(w.buffer, '"')
}

// findEscapeIndex returns the index of the first byte that a JSON string must escape, or len(text).
func findEscapeIndex(text []byte) (index int) {
	const ones = 0x0101010101010101
	for ; index+8 <= len(text); index += 8 {
		word := binary.LittleEndian.Uint64(text[index:])
		// A subtraction sets the high bit of the first ASCII byte that is below its operand.
		borrows := (word - ' '*ones) | ((word ^ '"'*ones) - ones) | ((word ^ '\\'*ones) - ones)
		if matches := borrows &^ word & (0x80 * ones); matches != 0 {
			return index + bits.TrailingZeros64(matches)/8
		}
	}
	for index < len(text) && text[index] >= ' ' && text[index] != '"' && text[index] != '\\' {
		index++
	}
	return index
}
