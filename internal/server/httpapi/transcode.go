package httpapi

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"math"
	"math/bits"
	"slices"
	"strconv"
	"time"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
)

// Field numbers of the responses to Get, Put, Delete and Update.
const (
	objectField         = 1
	putPreviousField    = 2
	deletePreviousField = 1
	deleteMarkerField   = 2
)

// Field numbers of ListGarbageResponse and GarbageEntry.
const (
	garbageEntriesField         = 1
	garbageBucketField          = 1
	garbageObjectField          = 2
	garbageReplacedAtField      = 3
	garbageOriginalVersionField = 4
)

// changesField is that of ListChangesResponse.
const changesField = 1

// setEncodedFields gives response fields that stay encoded, as its unknown fields. The binary codec
// copies those, and appendResponseJSON transcodes them. Decoding objects and encoding them again would
// cost several times as much as reading them from the store.
func setEncodedFields[Response proto.Message](response Response, fields []byte) Response {
	response.ProtoReflect().SetUnknown(fields)
	return response
}

// appendObjectField appends the zephyr.v1.Object of key and its stored value, unless that is empty.
func appendObjectField(buffer []byte, number protowire.Number, key string, value []byte) []byte {
	if len(value) == 0 {
		return buffer
	}
	return keys.AppendObject(buffer, number, key, value)
}

// appendResponseJSON appends the protobuf JSON mapping of response. One of MetadataService must be a
// result of setEncodedFields.
func appendResponseJSON(buffer []byte, response proto.Message) ([]byte, error) {
	w := jsonWriter{buffer: buffer, maxBytes: math.MaxInt}
	w.writeResponse(response, nil)
	return w.buffer, w.err
}

// writeResponse is appendResponseJSON. batchResults is that of largeResponse.
func (w *jsonWriter) writeResponse(response proto.Message, batchResults iter.Seq[[]byte]) {
	fields := response.ProtoReflect().GetUnknown()
	// Field names and base64 make JSON up to about twice as long. Growing step by step would copy it often.
	w.buffer = append(slices.Grow(w.buffer, min(2*len(fields), w.maxBytes)), '{')
	switch response := response.(type) {
	case *zephyrv1.GetResponse, *zephyrv1.PutResponse, *zephyrv1.UpdateResponse:
		w.writeObjectFields(fields)
	case *zephyrv1.DeleteResponse, *zephyrv1.DeleteVersionResponse:
		w.writeDeleteFields(fields)
	case *zephyrv1.GetVersionResponse:
		w.writeVersionFields(fields)
	case *zephyrv1.ListVersionsResponse:
		w.writeVersionPage(fields, response.NextPageToken)
	case *zephyrv1.ListAttachmentsResponse:
		w.writeAttachmentPage(fields, response.NextPageToken)
	case *zephyrv1.ScanResponse:
		w.writeField(fields, keys.ObjectsField, `"objects":[`, "]", w.writeObject)
		w.writeField(fields, usageField, `"usage":[`, "]", w.writeUsage)
		w.writePageToken(response.NextPageToken)
	case *zephyrv1.BatchResponse:
		if batchResults == nil {
			w.writeField(fields, batchResultsField, `"results":[`, "]", w.writeBatchResult)
		} else {
			*w = w.appendBatchResults(batchResults)
		}
	case *zephyrv1.ListResponse:
		w.writeField(fields, keys.ObjectsField, `"objects":[`, "]", w.writeObject)
		w.writeField(fields, keys.CommonPrefixesField, `"commonPrefixes":[`, "]", w.writeString)
		w.writePageToken(response.NextPageToken)
	case *zephyrv1.ListGarbageResponse:
		w.writeField(fields, garbageEntriesField, `"entries":[`, "]", w.writeGarbageEntry)
		w.writePageToken(response.NextPageToken)
	case *zephyrv1.ListChangesResponse:
		w.writeField(fields, changesField, `"changes":[`, "]", w.writeChange)
		w.writePageToken(response.NextPageToken)
	default:
		w.buffer, w.err = protojson.MarshalOptions{}.MarshalAppend(w.buffer[:len(w.buffer)-len("{")], response)
		return
	}
	w.buffer = append(w.buffer, '}')
}

// appendBatchResults works on a copy of w, because the loop makes that escape to the heap.
func (w jsonWriter) appendBatchResults(parts iter.Seq[[]byte]) jsonWriter {
	w.buffer = append(slices.Grow(w.buffer, partBytes+2*keys.MaxObjectBytes), `"results":[`...)
	for part := range parts {
		w.writeField(part, batchResultsField, "", "", w.writeBatchResult)
	}
	w.buffer = append(w.buffer, ']')
	return w
}

// jsonWriter transcodes encoded messages. After an error its buffer is not valid JSON.
type jsonWriter struct {
	buffer []byte
	err    error
	// A buffer beyond maxBytes is flushed to yield after the next element, or only counted if that is nil.
	maxBytes, flushedBytes int
	yield                  func([]byte) bool
}

// flush keeps the last byte, which beginElement needs.
func (w *jsonWriter) flush() {
	last := len(w.buffer) - 1
	if w.flushedBytes += last; w.yield != nil && !w.yield(w.buffer[:last]) {
		w.yield = nil
	}
	w.buffer = append(w.buffer[:0], w.buffer[last])
}

func (w *jsonWriter) requireValid(isValid bool) {
	if !isValid {
		w.err = errors.New("the reply has a malformed protobuf encoding")
	}
}

// beginElement writes a comma, unless the enclosing array or object is empty, and then text.
func (w *jsonWriter) beginElement(text string) {
	if last := w.buffer[len(w.buffer)-1]; last != '{' && last != '[' {
		w.buffer = append(w.buffer, ',')
	}
	w.buffer = append(w.buffer, text...)
}

// writeField writes each occurrence of a field of message, or nothing if it has none.
func (w *jsonWriter) writeField(message []byte, number protowire.Number, opening, closing string, writeElement func([]byte)) {
	reader := keys.FieldReader{Rest: message}
	for reader.ReadNext() {
		if reader.Number == number {
			w.beginElement(opening)
			writeElement(reader.Data)
			if opening = ""; len(w.buffer) > w.maxBytes {
				w.flush()
			}
		}
	}
	if w.requireValid(!reader.IsMalformed); opening == "" {
		w.buffer = append(w.buffer, closing...)
	}
}

// writeObjectFields writes the fields of a GetResponse, PutResponse or UpdateResponse.
func (w *jsonWriter) writeObjectFields(response []byte) {
	w.writeField(response, objectField, `"object":`, "", w.writeObject)
	w.writeField(response, putPreviousField, `"previous":`, "", w.writeObject)
}

func (w *jsonWriter) writeDeleteFields(response []byte) {
	w.writeField(response, deletePreviousField, `"previous":`, "", w.writeObject)
	w.writeField(response, deleteMarkerField, `"deleteMarker":`, "", w.writeObject)
}

func (w *jsonWriter) writeBatchResult(result []byte) {
	w.buffer = append(w.buffer, '{')
	w.writeField(result, batchGetField, `"get":{`, "}", w.writeObjectFields)
	w.writeField(result, batchPutField, `"put":{`, "}", w.writeObjectFields)
	w.writeField(result, batchDeleteField, `"delete":{`, "}", w.writeDeleteFields)
	w.writeField(result, batchUpdateField, `"update":{`, "}", w.writeObjectFields)
	w.writeField(result, batchDeleteVersionField, `"deleteVersion":{`, "}", w.writeDeleteFields)
	w.writeField(result, batchErrorField, `"error":{`, "}", func(failure []byte) {
		for index, name := range []string{`"code":`, `"message":`, `"reason":`} {
			w.writeField(failure, protowire.Number(1+index), name, "", w.writeString)
		}
	})
	w.buffer = append(w.buffer, '}')
}

func (w *jsonWriter) writePageToken(token string) {
	if token != "" {
		w.beginElement(`"nextPageToken":`)
		w.writeString([]byte(token))
	}
}

func (w *jsonWriter) writeGarbageEntry(entry []byte) {
	w.buffer = append(w.buffer, '{')
	w.writeField(entry, garbageBucketField, `"bucket":`, "", w.writeString)
	w.writeField(entry, garbageObjectField, `"object":`, "", w.writeObject)
	w.writeField(entry, garbageReplacedAtField, `"replacedAt":`, "", w.writeTimestamp)
	for reader := (keys.FieldReader{Rest: entry}); reader.ReadNext(); {
		if reader.Number == garbageOriginalVersionField {
			w.writeInteger(`"originalVersion":"`, reader.Integer)
		}
	}
	w.buffer = append(w.buffer, '}')
}

func (w *jsonWriter) writeObject(object []byte) {
	w.buffer = append(w.buffer, '{')
	for reader := (keys.FieldReader{Rest: object}); reader.ReadNext(); {
		switch reader.Number {
		case keys.KeyField:
			w.beginElement(`"key":`)
			w.writeString(reader.Data)
		case keys.VersionField:
			w.writeInteger(`"version":"`, reader.Integer)
		case keys.RevisionField:
			w.writeInteger(`"revision":"`, reader.Integer)
		case keys.AttributesField:
			w.writeBytes(`"attributes":"`, reader.Data)
		case keys.IsVersionedField:
			w.beginElement(`"isVersioned":true`)
		case keys.IsDeleteMarkerField:
			w.beginElement(`"isDeleteMarker":true`)
		case keys.SourceVersionField:
			w.beginElement(`"sourceVersion":`)
			w.writeString(reader.Data)
		case keys.SizeField:
			w.writeInteger(`"size":"`, reader.Integer)
		case keys.ChecksumField:
			w.writeBytes(`"checksum":"`, reader.Data)
		case keys.LocationField:
			w.writeBytes(`"location":"`, reader.Data)
		case keys.ModifiedAtField:
			w.beginElement(`"modifiedAt":`)
			w.writeTimestamp(reader.Data)
		case keys.BucketField:
			w.beginElement(`"bucket":`)
			w.writeString(reader.Data)
		case keys.NoncurrentAtField:
			w.beginElement(`"noncurrentAt":`)
			w.writeTimestamp(reader.Data)
		}
	}
	w.writeField(object, keys.UserMetadataField, `"userMetadata":{`, "}", w.writeMapEntry)
	w.buffer = append(w.buffer, '}')
}

func (w *jsonWriter) writeMapEntry(entry []byte) {
	name, value, isValid := keys.DecodeMapEntry(entry)
	w.requireValid(isValid)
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
func (w *jsonWriter) writeTimestamp(timestamp []byte) {
	decoded, isValid := keys.DecodeTimestamp(timestamp)
	w.requireValid(isValid)
	w.buffer = decoded.AppendFormat(append(w.buffer, '"'), time.RFC3339)
	w.buffer = w.buffer[:len(w.buffer)-len("Z")]
	if nanoseconds := int64(decoded.Nanosecond()); nanoseconds != 0 {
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
		w.err = fmt.Errorf("the reply has invalid UTF-8 in %q", text)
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
