package h2server

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"

	"github.com/zephyrline/zephyr/internal/net/unary"
)

// isConnectionHeader reports whether HTTP/2 forbids the field with the lowercase name.
func isConnectionHeader(name string) bool {
	return name == "connection" || name == "keep-alive" || name == "proxy-connection" || name == "transfer-encoding" || name == "upgrade"
}

// requestHead is a request, before a handler is chosen for it.
type requestHead struct {
	unary.Request
	method, scheme string
	// url is set by validate, unless isTruncated.
	url *url.URL
	// isTruncated is set if the headers exceed their limit.
	isTruncated, expectsContinue bool
}

// parse does only what the reader needs of a request. It appends to h.Headers, and returns an error if block is malformed.
func (h *requestHead) parse(block *headerBlock) error {
	if h.ContentLength, h.isTruncated = -1, block.isTruncated; h.isTruncated {
		return nil
	}
	fields := block.fields
	for ; len(fields) > 0 && fields[0].IsPseudo(); fields = fields[1:] {
		var value *string
		switch fields[0].Name {
		case ":method":
			value = &h.method
		case ":scheme":
			value = &h.scheme
		case ":path":
			value = &h.Path
		case ":authority":
			value = &h.Host
		}
		if value == nil || *value != "" {
			return fmt.Errorf("the pseudo-header %q is unknown or repeated", fields[0].Name)
		}
		*value = fields[0].Value
	}
	h.Headers = append(h.Headers, fields...)
	for index := range fields {
		switch field := &fields[index]; field.Name {
		case "expect":
			h.expectsContinue = field.Value == "100-continue"
		case "content-length":
			length, err := strconv.ParseUint(field.Value, 10, 63)
			if err != nil || h.ContentLength >= 0 || length > 0 && block.endsStream() {
				return fmt.Errorf("content-length %q is invalid or repeated", field.Value)
			}
			h.ContentLength = int64(length)
		}
	}
	if block.endsStream() {
		h.ContentLength = 0
	}
	return nil
}

// validate completes parse, and reports whether the request is well-formed.
func (h *requestHead) validate() bool {
	if h.isTruncated {
		return true
	}
	for _, field := range h.Headers {
		if !httpguts.ValidHeaderFieldName(field.Name) || field.Name != strings.ToLower(field.Name) || !httpguts.ValidHeaderFieldValue(field.Value) ||
			isConnectionHeader(field.Name) || field.Name == "te" && field.Value != "trailers" {
			return false
		} else if field.Name == "host" {
			h.Host = cmp.Or(h.Host, field.Value)
		}
	}
	var err error
	h.url, err = url.ParseRequestURI(h.Path)
	return err == nil && (strings.HasPrefix(h.Path, "/") || h.Path == "*") && httpguts.ValidHeaderFieldName(h.method) &&
		(h.scheme == "https" || h.scheme == "http") && httpguts.ValidHostHeader(h.Host)
}

// serveRequest runs the unary handler, and the server's if that declines.
func (s *stream) serveRequest(ctx context.Context) {
	c, head := s.conn, &s.head
	switch {
	case head.isTruncated:
		http.Error(&s.response, "the request headers are too large", http.StatusRequestHeaderFieldsTooLarge)
	case head.method == http.MethodPost && c.unaryHandler != nil && c.unaryHandler.TryServe(ctx, &head.Request, &s.response):
	default:
		s.endTicket()
		request := http.Request{
			Method: head.method, Host: head.Host, RequestURI: head.Path, URL: head.url, Header: make(http.Header, len(head.Headers)),
			ContentLength: head.ContentLength, Body: requestBody{s},
			Proto: "HTTP/2.0", ProtoMajor: 2, RemoteAddr: c.remoteAddress, TLS: c.tlsState,
		}
		for _, field := range head.Headers {
			request.Header.Add(field.Name, field.Value)
		}
		head.Headers = nil // A waiting handler would hold both copies.
		c.handler.ServeHTTP(&s.response, request.WithContext(ctx))
	}
}
