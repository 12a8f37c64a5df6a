package gateway

import (
	"context"
	"strings"

	"github.com/valyala/fasthttp"
)

// versitygw answers NotImplemented to CompleteMultipartUpload with "If-Match: *" before it calls the
// backend. So the header passes it as an ordinary ETag, and the request is marked with wildcardKey.
type wildcardKey struct{}

// escapeWildcard must follow the signature check, which covers the header.
func escapeWildcard(ctx context.Context) {
	request, isRequest := ctx.(*fasthttp.RequestCtx)
	if isRequest && request.IsPost() && strings.Trim(string(request.Request.Header.Peek(fasthttp.HeaderIfMatch)), `"`) == "*" {
		request.Request.Header.Set(fasthttp.HeaderIfMatch, "wildcard")
		request.SetUserValue(wildcardKey{}, true)
	}
}

// unescapeWildcard returns the If-Match header that the client has sent.
func unescapeWildcard(ctx context.Context, ifMatch *string) *string {
	if ctx.Value(wildcardKey{}) != nil {
		return new("*")
	}
	return ifMatch
}
