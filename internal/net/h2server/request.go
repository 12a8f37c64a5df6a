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
)

// isConnectionHeader reports whether HTTP/2 forbids the field with the lowercase name.
func isConnectionHeader(name string) bool {
	return name == "connection" || name == "keep-alive" || name == "proxy-connection" || name == "transfer-encoding" || name == "upgrade"
}

func refuseLongHeaders(writer http.ResponseWriter, _ *http.Request) {
	http.Error(writer, "the request headers are too large", http.StatusRequestHeaderFieldsTooLarge)
}

// newRequest returns a request without a body and its handler, or an error if frame is malformed.
func (c *conn) newRequest(ctx context.Context, frame *http2.MetaHeadersFrame) (*http.Request, http.Handler, error) {
	request := http.Request{
		Method: frame.PseudoValue("method"), RequestURI: frame.PseudoValue("path"), ContentLength: -1,
		Proto: "HTTP/2.0", ProtoMajor: 2, RemoteAddr: c.remoteAddress, TLS: c.tlsState,
	}
	if frame.Truncated {
		return request.WithContext(ctx), http.HandlerFunc(refuseLongHeaders), nil
	}
	var err error
	if request.Header, err = convertHeaders(frame); err != nil {
		return nil, nil, err
	}
	request.Host = cmp.Or(frame.PseudoValue("authority"), request.Header.Get("Host"))
	scheme := frame.PseudoValue("scheme")
	if !httpguts.ValidHeaderFieldName(request.Method) || scheme != "https" && scheme != "http" || !httpguts.ValidHostHeader(request.Host) ||
		!strings.HasPrefix(request.RequestURI, "/") && request.RequestURI != "*" || frame.PseudoValue("protocol") != "" {
		return nil, nil, errors.New("a pseudo-header is missing or invalid")
	}
	if request.URL, err = url.ParseRequestURI(request.RequestURI); err != nil {
		return nil, nil, err
	}
	if values := request.Header["Content-Length"]; len(values) > 0 {
		length, err := strconv.ParseUint(values[0], 10, 63)
		if err != nil || len(values) > 1 || length > 0 && frame.StreamEnded() {
			return nil, nil, fmt.Errorf("content-length is %q", values)
		}
		request.ContentLength = int64(length)
	} else if frame.StreamEnded() {
		request.ContentLength = 0
	}
	return request.WithContext(ctx), c.handler, nil
}

func convertHeaders(frame *http2.MetaHeadersFrame) (http.Header, error) {
	fields := frame.RegularFields()
	header, values := make(http.Header, len(fields)), make([]string, len(fields))
	for index, field := range fields {
		if isConnectionHeader(field.Name) || field.Name == "te" && field.Value != "trailers" {
			return nil, fmt.Errorf("HTTP/2 forbids the header %s: %s", field.Name, field.Value)
		}
		name := http.CanonicalHeaderKey(field.Name)
		if earlier := header[name]; earlier != nil {
			header[name] = append(earlier, field.Value)
		} else {
			values[index] = field.Value
			header[name] = values[index : index+1 : index+1]
		}
	}
	return header, nil
}
