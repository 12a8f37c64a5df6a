package h2server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2"

	"github.com/zephyrline/zephyr/internal/net/unary"
)

// isConnectionHeader reports whether HTTP/2 forbids the field with the lowercase name.
func isConnectionHeader(name string) bool {
	return name == "connection" || name == "keep-alive" || name == "proxy-connection" || name == "transfer-encoding" || name == "upgrade"
}

// requestHead is a valid request, before a handler is chosen for it.
type requestHead struct {
	unary.Request
	method string
	// url is nil if the headers exceed their limit.
	url             *url.URL
	expectsContinue bool
}

// parseHead returns an error if frame is malformed.
func parseHead(frame *http2.MetaHeadersFrame) (head requestHead, err error) {
	head.method, head.Path, head.Host = frame.PseudoValue("method"), frame.PseudoValue("path"), frame.PseudoValue("authority")
	if head.ContentLength = -1; frame.Truncated {
		return head, nil
	}
	head.Headers = frame.RegularFields()
	for _, field := range head.Headers {
		switch {
		case isConnectionHeader(field.Name) || field.Name == "te" && field.Value != "trailers":
			return head, fmt.Errorf("HTTP/2 forbids the header %s: %s", field.Name, field.Value)
		case field.Name == "host":
			head.Host = cmp.Or(head.Host, field.Value)
		case field.Name == "expect":
			head.expectsContinue = field.Value == "100-continue"
		case field.Name == "content-length":
			length, err := strconv.ParseUint(field.Value, 10, 63)
			if err != nil || head.ContentLength >= 0 || length > 0 && frame.StreamEnded() {
				return head, fmt.Errorf("content-length %q is invalid or repeated", field.Value)
			}
			head.ContentLength = int64(length)
		}
	}
	if frame.StreamEnded() {
		head.ContentLength = 0
	}
	scheme := frame.PseudoValue("scheme")
	if !httpguts.ValidHeaderFieldName(head.method) || scheme != "https" && scheme != "http" || !httpguts.ValidHostHeader(head.Host) ||
		!strings.HasPrefix(head.Path, "/") && head.Path != "*" || frame.PseudoValue("protocol") != "" {
		return head, errors.New("a pseudo-header is missing or invalid")
	}
	head.url, err = url.ParseRequestURI(head.Path)
	return head, err
}

// serveRequest runs the unary handler, and the server's if that declines.
func (s *stream) serveRequest(ctx context.Context) {
	c, head := s.conn, &s.head
	switch {
	case head.url == nil:
		http.Error(&s.response, "the request headers are too large", http.StatusRequestHeaderFieldsTooLarge)
	case head.method == http.MethodPost && c.unaryHandler != nil && c.unaryHandler.TryServe(ctx, &head.Request, &s.response):
	default:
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
