package h1server

import (
	"bufio"
	"bytes"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"

	"github.com/zephyrline/zephyr/internal/net/unary"
)

const (
	maxHeadBytes   = 2 << 10
	maxHeaderCount = 32

	headPrefix, requestLineSuffix, lineEnd = "POST /", " HTTP/1.1", "\r\n"
)

// skipEmptyLines discards the line ends that some clients send after a body (RFC 9112, section 2.2), as
// many as net/http does. It returns when the next byte is buffered.
func skipEmptyLines(input *bufio.Reader) error {
	const maxSkippedBytes = 4
	for skippedBytes := 0; ; skippedBytes++ {
		next, err := input.Peek(1)
		if err != nil || skippedBytes == maxSkippedBytes || next[0] != '\r' && next[0] != '\n' {
			return err
		}
		_, _ = input.Discard(1) // The byte is buffered.
	}
}

// peekHead returns the next request's head, with the empty line that ends it, and leaves it in input.
// It returns errDeclined as soon as the head is known to be too long, or not that of a POST.
func peekHead(input *bufio.Reader) ([]byte, error) {
	for {
		data, _ := input.Peek(input.Buffered())
		if length := min(len(data), len(headPrefix)); string(data[:length]) != headPrefix[:length] {
			return nil, errDeclined
		}
		length := 0
		for line := range bytes.Lines(data) {
			if length += len(line); string(line) == lineEnd || string(line) == "\n" {
				return data[:length], nil
			}
		}
		if len(data) == input.Size() {
			return nil, errDeclined
		}
		if _, err := input.Peek(len(data) + 1); err != nil {
			return nil, err
		}
	}
}

// parseHead sets all fields of request but Body from a result of peekHead. It returns false unless the
// head is valid, and needs nothing from a server beyond a body of known length on a persistent connection.
func parseHead(head []byte, request *unary.Request) bool {
	requestLine, rest, _ := strings.Cut(lowerHeaderNames(head), lineEnd)
	path, isVersionKnown := strings.CutSuffix(requestLine[len(headPrefix)-1:], requestLineSuffix)
	if !isVersionKnown || strings.ContainsFunc(path, func(r rune) bool { return r <= ' ' || r > '~' || r == '%' }) {
		return false
	}
	*request = unary.Request{Path: path, Headers: request.Headers[:0], ContentLength: -1}
	for rest != lineEnd {
		var line string
		line, rest, _ = strings.Cut(rest, lineEnd)
		name, value, hasValue := strings.Cut(line, ":")
		if !hasValue || !addHeader(request, name, strings.Trim(value, " \t")) {
			return false
		}
	}
	return request.Host != "" && request.ContentLength >= 0
}

// addHeader returns false if the header is invalid or needs net/http.
func addHeader(request *unary.Request, name, value string) bool {
	if len(request.Headers) == maxHeaderCount || !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value) {
		return false
	}
	request.Headers = append(request.Headers, unary.Field{Name: name, Value: value})
	switch name {
	case "host":
		isFirst := request.Host == ""
		request.Host = value
		return isFirst && value != "" && httpguts.ValidHostHeader(value)
	case "content-length":
		isFirst := request.ContentLength < 0
		length, err := strconv.ParseUint(value, 10, 30)
		request.ContentLength = int64(length)
		return isFirst && err == nil
	case "connection":
		return strings.EqualFold(value, "keep-alive")
	case "transfer-encoding", "trailer", "expect", "upgrade":
		return false
	default:
		return true
	}
}

// lowerHeaderNames returns head with its header names in lower case, in one allocation.
func lowerHeaderNames(head []byte) string {
	lowered := append(make([]byte, 0, maxHeadBytes), head...)
	_, headers, _ := bytes.Cut(lowered, []byte(lineEnd))
	for line := range bytes.Lines(headers) {
		for index := 0; index < len(line) && line[index] != ':'; index++ {
			if 'A' <= line[index] && line[index] <= 'Z' {
				line[index] += 'a' - 'A'
			}
		}
	}
	return string(lowered)
}
