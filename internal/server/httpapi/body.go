package httpapi

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
	"github.com/zephyrline/zephyr/internal/base/keys"
)

const (
	// maxRequestBytes is above the largest valid Put in JSON, where escapes take 6 bytes for one.
	maxRequestBytes = 256 << 10
	// MaxBatchBytes has space for the longest keys of a Batch in JSON, with an escape for each byte.
	MaxBatchBytes = 8 << 20
	// maxElementCount is above the fields, list elements and map entries of any valid request.
	maxElementCount = keys.MaxUserMetadataBytes
	// decodedElementBytes is the memory of a decoded element, whose encoding can have as few as 2 bytes.
	decodedElementBytes = 128
	// requestBytes covers the elements of a message of up to maxUncountedBytes.
	maxUncountedBytes = 128
	// The memory of a body beyond largeBodyBytes counts for the account that those bytes name.
	largeBodyBytes = 32 << 10

	gzipEncoding = "gzip"
)

// bodyLimits bounds the request of one call.
type bodyLimits struct {
	maxBytes, maxElementCount int
	// countProtobufElements counts a binary request, in which each element is a field.
	countProtobufElements func(message []byte) int
}

var (
	defaultLimits = &bodyLimits{maxRequestBytes, maxElementCount, func(message []byte) int { return countProtobufFields(message, 0) }}
	// The requests in a Batch are two levels down.
	batchLimits = &bodyLimits{MaxBatchBytes, 64 * keys.MaxBatchOperations, func(message []byte) int { return countProtobufFields(message, 2) }}
)

func getBodyLimits(procedure string) *bodyLimits {
	if procedure == zephyrv1connect.MetadataServiceBatchProcedure {
		return batchLimits
	}
	return defaultLimits
}

func (l *bodyLimits) newOversizeError() *connect.Error {
	return connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("the request is too large; the limit is %d bytes", l.maxBytes))
}

// LimitBodies reads, decompresses and checks the body of each call before next, a Connect handler of unary
// calls. Connect would decompress a body to its end even beyond the limit, decode it without a
// reservation, and refuse an oversized one with resource_exhausted, which invites a retry.
func LimitBodies(next http.Handler) http.Handler {
	errorWriter := connect.NewErrorWriter()
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, err := readUncompressedBody(request)
		if err != nil {
			_ = errorWriter.Write(writer, request, err) // fails only if the client is gone
			return
		}
		checked := *request
		checked.Body = io.NopCloser(bytes.NewReader(body))
		next.ServeHTTP(writer, &checked)
	})
}

// readUncompressedBody deletes the request's Content-Encoding if it has removed that encoding.
func readUncompressedBody(request *http.Request) (message []byte, err error) {
	limits := getBodyLimits(request.URL.Path)
	if request.ContentLength > int64(limits.maxBytes) {
		return nil, limits.newOversizeError()
	}
	var input bytes.Buffer
	reserved := getReservation(request.Context())
	if err := limits.readBoundedBody(&input, &io.LimitedReader{R: request.Body}, reserved, request.URL.Path); err != nil {
		return nil, err
	}
	format := classifyContentType(request.Header.Get("Content-Type"))
	isGRPC, isJSON := format.isGRPC, format.isJSON
	message, encodingHeader := input.Bytes(), "Content-Encoding"
	isCompressed := request.Header.Get(encodingHeader) == gzipEncoding
	if isGRPC {
		if message, isCompressed, err = unwrapGRPCMessage(message); err != nil {
			return nil, err
		}
		encodingHeader = "Grpc-Encoding"
	}
	if isCompressed && len(message) > 0 {
		if request.Header.Get(encodingHeader) != gzipEncoding {
			return input.Bytes(), nil // Connect refuses it, and names the encodings that it knows.
		}
		if message, err = limits.decompressMessage(message, reserved); err != nil {
			return nil, err
		}
		request.Header.Del(encodingHeader)
		if len(message) > largeBodyBytes {
			reserved.recordPrefix(request.URL.Path, message[:largeBodyBytes])
		}
		if err := reserved.reserve(decodedInputFactor * len(message)); err != nil {
			return nil, err
		}
	}
	if err := reserved.waitForAdmission(request.URL.Path, message, isJSON); err != nil {
		return nil, err
	}
	if err := limits.reserveElements(reserved, message, isJSON); err != nil || !isGRPC {
		return message, err
	}
	return append(appendGRPCPrefix(nil, len(message)), message...), nil
}

// readBoundedBody sets the limit of body, and reads it into input. reserved is the memory of the request, which is for path.
func (l *bodyLimits) readBoundedBody(input *bytes.Buffer, body *io.LimitedReader, reserved *reservation, path string) error {
	body.N = largeBodyBytes
	_, err := input.ReadFrom(body)
	if err == nil && body.N == 0 {
		reserved.recordPrefix(path, input.Bytes())
		body.N = int64(l.maxBytes+1) - largeBodyBytes
		_, err = input.ReadFrom(body)
	}
	if _, isRefusal := errors.AsType[*connect.Error](err); err != nil && !isRefusal {
		return connect.NewError(connect.CodeUnavailable, fmt.Errorf("read the request: %w", err))
	} else if input.Len() > l.maxBytes {
		return l.newOversizeError()
	}
	return err
}

func unwrapGRPCMessage(body []byte) (message []byte, isCompressed bool, err error) {
	if len(body) < grpcPrefixBytes || body[0] > 1 || int(binary.BigEndian.Uint32(body[1:])) != len(body)-grpcPrefixBytes {
		return nil, false, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("the body of %d bytes is not exactly one gRPC message", len(body)))
	}
	return body[grpcPrefixBytes:], body[0] == 1, nil
}

func appendGRPCPrefix(buffer []byte, messageBytes int) []byte {
	return binary.BigEndian.AppendUint32(append(buffer, 0), uint32(messageBytes))
}

// boundedGzipReader is a connect.Decompressor that fails once its output exceeds limits.
type boundedGzipReader struct {
	gzip.Reader
	limits *bodyLimits
	// reservation, unless it is nil, grows with the output beyond what estimateRequestBytes includes.
	reservation *reservation
	outputBytes int
}

var gzipReaders = sync.Pool{New: func() any { return new(boundedGzipReader) }}

func (r *boundedGzipReader) Reset(source io.Reader) error {
	r.outputBytes = 0
	return r.Reader.Reset(source)
}

func (r *boundedGzipReader) Read(buffer []byte) (int, error) {
	count, err := r.Reader.Read(buffer)
	if r.outputBytes += count; r.outputBytes > r.limits.maxBytes {
		return 0, r.limits.newOversizeError()
	}
	if r.outputBytes > maxRequestBytes {
		if refusal := r.reservation.reserve(count); refusal != nil {
			return 0, refusal
		}
	}
	return count, err
}

func (l *bodyLimits) decompressMessage(compressed []byte, reserved *reservation) (message []byte, err error) {
	reader := gzipReaders.Get().(*boundedGzipReader)
	defer gzipReaders.Put(reader)
	reader.limits, reader.reservation = l, reserved
	if err = reader.Reset(bytes.NewReader(compressed)); err == nil {
		message, err = io.ReadAll(reader)
	}
	if _, isRefusal := errors.AsType[*connect.Error](err); err != nil && !isRefusal {
		err = connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("decompress the request: %w", err))
	}
	return message, err
}

// reserveElements reserves the memory that decoding message takes beyond a multiple of its size.
func (l *bodyLimits) reserveElements(reserved *reservation, message []byte, isJSON bool) error {
	if len(message) <= maxUncountedBytes {
		return nil
	}
	countElements := l.countProtobufElements
	if isJSON {
		countElements = countJSONSeparators
	}
	count := countElements(message)
	if count > l.maxElementCount {
		return connect.NewError(connect.CodeInvalidArgument,
			fmt.Errorf("the request has %d fields, list elements and map entries; the limit is %d", count, l.maxElementCount))
	}
	return reserved.reserve(count * decodedElementBytes)
}

// countProtobufFields counts the top level and depth levels of nested messages, each up to the first field that
// strictProtobufCodec refuses.
func countProtobufFields(message []byte, depth int) (count int) {
	for ; ; count++ {
		if _, fieldType, _ := protowire.ConsumeTag(message); fieldType == protowire.StartGroupType {
			return count
		}
		_, fieldType, length := protowire.ConsumeField(message)
		if length < 0 {
			return count
		}
		if depth > 0 && fieldType == protowire.BytesType {
			field := keys.FieldReader{Rest: message}
			field.ReadNext()
			count += countProtobufFields(field.Data, depth-1)
		}
		message = message[length:]
	}
}

// countJSONSeparators counts the commas outside strings.
func countJSONSeparators(message []byte) (count int) {
	isInString := false
	for index := 0; index < len(message); index++ {
		switch character := message[index]; {
		case character == '\\':
			index++
		case character == '"':
			isInString = !isInString
		case character == ',' && !isInString:
			count++
		}
	}
	return count
}
