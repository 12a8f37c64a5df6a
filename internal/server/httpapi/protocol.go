package httpapi

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/zephyrline/zephyr/internal/net/unary"
)

// grpcPrefixBytes is the compression flag and the length that precede a gRPC message.
const grpcPrefixBytes = 5

// maxGRPCMessageBytes bounds the text of an error in a header, where its encoding can triple it. nginx
// counts a response with over 4 KiB of headers as a failure of the cache.
const maxGRPCMessageBytes = 512

// message is a request or response of MetadataService.
type message interface {
	proto.Message
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
}

// protocol is a form of unary call that DirectHandler serves: gRPC, or else Connect's.
type protocol struct {
	contentType    string
	isGRPC, isJSON bool
}

var protocols = []protocol{
	{contentType: "application/grpc", isGRPC: true},
	{contentType: "application/grpc+proto", isGRPC: true},
	{contentType: "application/proto"},
	{contentType: "application/json", isJSON: true},
	{contentType: "application/json; charset=utf-8", isJSON: true},
}

// classifyContentType returns the encoding of any call that Connect serves. gRPC-Web frames its messages like gRPC.
func classifyContentType(contentType string) protocol {
	mediaType, _, _ := strings.Cut(strings.ToLower(contentType), ";")
	return protocol{contentType: contentType, isGRPC: strings.HasPrefix(mediaType, "application/grpc"), isJSON: strings.Contains(mediaType, "json")}
}

var grpcTimeoutUnits = map[byte]time.Duration{
	'H': time.Hour, 'M': time.Minute, 'S': time.Second, 'm': time.Millisecond, 'u': time.Microsecond, 'n': time.Nanosecond,
}

// httpStatuses has Connect's status for each code of the API.
var httpStatuses = map[connect.Code]int{
	connect.CodeNotFound:           http.StatusNotFound,
	connect.CodeFailedPrecondition: http.StatusBadRequest,
	connect.CodeInvalidArgument:    http.StatusBadRequest,
	connect.CodePermissionDenied:   http.StatusForbidden,
	connect.CodeResourceExhausted:  http.StatusTooManyRequests,
	connect.CodeUnavailable:        http.StatusServiceUnavailable,
	connect.CodeDeadlineExceeded:   http.StatusGatewayTimeout,
}

// parseCallHeaders returns a nil format if DirectHandler must decline the call. timeout is 0 if it has none.
func parseCallHeaders(headers []unary.Field) (format *protocol, timeout time.Duration) {
	var contentType, grpcTimeout, connectTimeout string
	for _, header := range slices.Backward(headers) { // Of a repeated header, the first counts.
		isSupported := true
		switch header.Name {
		case "content-type":
			contentType = header.Value
		case "grpc-timeout":
			grpcTimeout = header.Value
		case "connect-timeout-ms":
			connectTimeout = header.Value
		case "connect-protocol-version":
			isSupported = header.Value == "1"
		case "content-encoding", "grpc-encoding":
			isSupported = header.Value == "identity"
		case "origin", "sec-fetch-site":
			isSupported = false
		}
		if !isSupported {
			return nil, 0
		}
	}
	index := slices.IndexFunc(protocols, func(p protocol) bool { return strings.EqualFold(p.contentType, contentType) })
	if index < 0 {
		return nil, 0
	}
	format = &protocols[index]
	switch last := len(grpcTimeout) - 1; {
	case format.isGRPC && grpcTimeout != "":
		timeout = parseTimeout(grpcTimeout[:last], grpcTimeoutUnits[grpcTimeout[last]])
	case !format.isGRPC && connectTimeout != "":
		timeout = parseTimeout(connectTimeout, time.Millisecond)
	default:
		return format, 0
	}
	if timeout == 0 {
		return nil, 0
	}
	return format, timeout
}

// parseTimeout returns 0 unless digits is a number that both protocols allow, and that fits in a Duration.
func parseTimeout(digits string, unit time.Duration) time.Duration {
	const maxDigitCount = 8
	count, err := strconv.ParseUint(digits, 10, 32)
	if err != nil || len(digits) > maxDigitCount || unit == 0 || time.Duration(count) > math.MaxInt64/unit {
		return 0
	}
	return time.Duration(count) * unit
}

// decodeRequest sets request, which does not alias body afterwards.
func (p *protocol) decodeRequest(body []byte, request message) error {
	if p.isJSON {
		return strictJSONCodec{}.Unmarshal(body, request)
	}
	return strictProtobufCodec{}.Unmarshal(body, request)
}

// encodeStatus completes response, whose body is replaced by err unless that is nil.
func (p *protocol) encodeStatus(response *unary.Response, err error) {
	failure, hasCode := errors.AsType[*connect.Error](convertContextError(err))
	if err != nil && !hasCode {
		failure = connect.NewError(connect.CodeInternal, err)
	}
	response.Status = http.StatusOK
	contentType := p.contentType
	switch {
	case failure == nil && p.isGRPC:
		response.Trailers = append(response.Trailers, unary.Field{Name: "grpc-status", Value: "0"})
	case failure == nil:
	case p.isGRPC:
		// This is gRPC's Trailers-Only form. A client that has received separate headers ignores its retry policy.
		response.Body = response.Body[:0]
		response.Headers = append(appendMetadata(response.Headers, failure),
			unary.Field{Name: "grpc-status", Value: strconv.Itoa(int(failure.Code()))},
			// Sensitive keeps a message, which rarely repeats, from displacing other fields in the HPACK table.
			unary.Field{Name: "grpc-message", Value: encodeGRPCMessage(failure.Message()), Sensitive: true})
	default:
		response.Status, contentType = cmp.Or(httpStatuses[failure.Code()], http.StatusInternalServerError), "application/json"
		response.Headers, response.Body = appendMetadata(response.Headers, failure), appendErrorJSON(response.Body[:0], failure)
	}
	response.Headers = append(response.Headers, unary.Field{Name: "content-type", Value: contentType})
}

func (p *protocol) appendProtobuf(buffer []byte, result message) ([]byte, error) {
	size := result.SizeVT()
	if buffer = slices.Grow(buffer, grpcPrefixBytes+size); p.isGRPC {
		buffer = appendGRPCPrefix(buffer, size)
	}
	buffer = buffer[:len(buffer)+size]
	_, err := result.MarshalToSizedBufferVT(buffer) // It fills the end of buffer.
	return buffer, err
}

func appendMetadata(fields []unary.Field, failure *connect.Error) []unary.Field {
	for name, values := range failure.Meta() {
		fields = append(fields, unary.Field{Name: strings.ToLower(name), Value: values[0]})
	}
	return fields
}

func appendErrorJSON(buffer []byte, failure *connect.Error) []byte {
	w := jsonWriter{buffer: append(append(buffer, `{"code":"`...), failure.Code().String()...)}
	w.buffer = append(w.buffer, `","message":`...)
	w.writeString([]byte(strings.ToValidUTF8(failure.Message(), "\uFFFD")))
	return append(w.buffer, '}')
}

// encodeGRPCMessage shortens text to maxGRPCMessageBytes, and applies gRPC's percent-encoding.
func encodeGRPCMessage(text string) string {
	if len(text) > maxGRPCMessageBytes {
		const keptBytes = (maxGRPCMessageBytes - len("...")) / 2
		text = strings.ToValidUTF8(text[:keptBytes]+"..."+text[len(text)-keptBytes:], "")
	}
	encoded := make([]byte, 0, len(text))
	for _, character := range []byte(text) {
		if character < ' ' || character > '~' || character == '%' {
			encoded = fmt.Appendf(encoded, "%%%02X", character)
		} else {
			encoded = append(encoded, character)
		}
	}
	return string(encoded)
}

// shortenGRPCMessage applies maxGRPCMessageBytes to an error that Connect has put into header.
func shortenGRPCMessage(header http.Header) {
	for _, name := range []string{"Grpc-Message", http.TrailerPrefix + "Grpc-Message"} {
		for index, encoded := range header[name] {
			if text, err := url.PathUnescape(encoded); err == nil {
				header[name][index] = encodeGRPCMessage(text)
			}
		}
	}
}
