package httpapi

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/zephyrline/zephyr/internal/base/keys"
)

const (
	// maxRequestBytes is above the largest valid Put in JSON, where escapes take 6 bytes for one.
	maxRequestBytes = 256 << 10
	// maxElementCount is above the fields, list elements and map entries of any valid request.
	maxElementCount = keys.MaxUserMetadataBytes
	// decodedElementBytes is the memory of a decoded element, whose encoding can have as few as 2 bytes.
	decodedElementBytes = 128
	// requestBytes covers the elements of a message of up to maxUncountedBytes.
	maxUncountedBytes = 128

	gzipEncoding = "gzip"
)

func newOversizeError() *connect.Error {
	return connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("the request is too large; the limit is %d bytes", maxRequestBytes))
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
	if request.ContentLength > maxRequestBytes {
		return nil, newOversizeError()
	}
	var input bytes.Buffer
	if err := readBoundedBody(&input, &io.LimitedReader{R: request.Body}); err != nil {
		return nil, err
	}
	mediaType, _, _ := strings.Cut(strings.ToLower(request.Header.Get("Content-Type")), ";")
	isGRPC, isJSON := strings.HasPrefix(mediaType, "application/grpc"), strings.Contains(mediaType, "json")
	message, encodingHeader := input.Bytes(), "Content-Encoding"
	isCompressed := request.Header.Get(encodingHeader) == gzipEncoding
	if isGRPC {
		if message, isCompressed, err = unwrapGRPCMessage(message); err != nil {
			return nil, err
		}
		encodingHeader = "Grpc-Encoding"
	}
	reserved := getReservation(request.Context())
	if isCompressed && len(message) > 0 {
		if request.Header.Get(encodingHeader) != gzipEncoding {
			return input.Bytes(), nil // Connect refuses it, and names the encodings that it knows.
		}
		if message, err = decompressMessage(message); err != nil {
			return nil, err
		}
		if request.Header.Del(encodingHeader); !reserved.tryGrow(decodedInputFactor * len(message)) {
			return nil, newMemoryError()
		}
	}
	if err := reserveElements(reserved, message, isJSON); err != nil || !isGRPC {
		return message, err
	}
	return append(appendGRPCPrefix(nil, len(message)), message...), nil
}

// readBoundedBody sets the limit of body, and reads it into input.
func readBoundedBody(input *bytes.Buffer, body *io.LimitedReader) error {
	body.N = maxRequestBytes + 1
	_, err := input.ReadFrom(body)
	if _, isRefusal := errors.AsType[*connect.Error](err); err != nil && !isRefusal {
		return connect.NewError(connect.CodeUnavailable, fmt.Errorf("read the request: %w", err))
	} else if input.Len() > maxRequestBytes {
		return newOversizeError()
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

// boundedGzipReader is a connect.Decompressor that fails once its output exceeds maxRequestBytes.
type boundedGzipReader struct {
	gzip.Reader
	outputBytes int
}

var gzipReaders = sync.Pool{New: func() any { return new(boundedGzipReader) }}

func (r *boundedGzipReader) Reset(source io.Reader) error {
	r.outputBytes = 0
	return r.Reader.Reset(source)
}

func (r *boundedGzipReader) Read(buffer []byte) (int, error) {
	count, err := r.Reader.Read(buffer)
	if r.outputBytes += count; r.outputBytes > maxRequestBytes {
		return 0, newOversizeError()
	}
	return count, err
}

func decompressMessage(compressed []byte) (message []byte, err error) {
	reader := gzipReaders.Get().(*boundedGzipReader)
	defer gzipReaders.Put(reader)
	if err = reader.Reset(bytes.NewReader(compressed)); err == nil {
		message, err = io.ReadAll(reader)
	}
	if err != nil && connect.CodeOf(err) != connect.CodeInvalidArgument {
		err = connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("decompress the request: %w", err))
	}
	return message, err
}

// reserveElements reserves the memory that decoding message takes beyond a multiple of its size.
func reserveElements(reserved *reservation, message []byte, isJSON bool) error {
	if len(message) <= maxUncountedBytes {
		return nil
	}
	countElements := countProtobufFields
	if isJSON {
		countElements = countJSONSeparators
	}
	switch count := countElements(message); {
	case count > maxElementCount:
		return connect.NewError(connect.CodeInvalidArgument,
			fmt.Errorf("the request has %d fields, list elements and map entries; no valid one has over %d", count, maxElementCount))
	case !reserved.tryGrow(count * decodedElementBytes):
		return newMemoryError()
	}
	return nil
}

// countProtobufFields counts the top level, up to the first field that strictProtobufCodec refuses. No request
// has a list or map below it.
func countProtobufFields(message []byte) (count int) {
	for ; ; count++ {
		if _, fieldType, _ := protowire.ConsumeTag(message); fieldType == protowire.StartGroupType {
			return count
		}
		_, _, length := protowire.ConsumeField(message)
		if length < 0 {
			return count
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
