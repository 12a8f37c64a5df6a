package gateway

import (
	"context"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/valyala/fasthttp"
	"github.com/versity/versitygw/backend"

	"github.com/zephyrline/zephyr/examples/s3gateway/internal/catalog"
)

// etagListElement matches a quoted ETag, which may contain commas, or an unquoted one.
var etagListElement = regexp.MustCompile(`(?:W/)?"[^"]*"|[^,\s]+`)

// anyETag is the element * of an etagList.
const anyETag = `"*"`

// etagList has the elements of a header with their quotes. It is nil for a missing header, and never empty otherwise.
type etagList []string

// parseETagList takes matchesWeak for If-None-Match.
func parseETagList(header string, matchesWeak bool) (list etagList) {
	if header == "" {
		return nil
	}
	for _, element := range etagListElement.FindAllString(header, -1) {
		if matchesWeak {
			element = strings.TrimPrefix(element, "W/")
		}
		list = append(list, `"`+strings.Trim(element, `"`)+`"`)
	}
	if list == nil {
		return etagList{`""`} // No object has it.
	}
	return list
}

// resolve returns a single value that versitygw evaluates for object as the list requires.
func (l etagList) resolve(object *catalog.Object) *string {
	switch {
	case l == nil:
		return nil
	case slices.Contains(l, anyETag), slices.Contains(l, object.GetETag()):
		return new(strings.Trim(object.GetETag(), `"`))
	}
	return new("other")
}

// etagConditions are the headers If-Match and If-None-Match, or those of a copy's source.
type etagConditions struct{ ifMatch, ifNoneMatch etagList }

func readETagConditions(ctx context.Context, headerPrefix string) etagConditions {
	header := &getRequest(ctx).Request.Header
	return etagConditions{
		parseETagList(string(header.Peek(headerPrefix+fasthttp.HeaderIfMatch)), false),
		parseETagList(string(header.Peek(headerPrefix+fasthttp.HeaderIfNoneMatch)), true),
	}
}

// takeETagConditions hides the headers from versitygw, which knows no lists, and refuses some conditions before it
// calls the backend. It must follow the signature check, which covers them.
func takeETagConditions(ctx context.Context) {
	getAdmission(ctx).conditions = readETagConditions(ctx, "")
	header := &getRequest(ctx).Request.Header
	header.Del(fasthttp.HeaderIfMatch)
	header.Del(fasthttp.HeaderIfNoneMatch)
}

func (c etagConditions) resolve(object *catalog.Object, ifModifiedSince, ifUnmodifiedSince *time.Time) backend.PreConditions {
	return backend.PreConditions{
		IfMatch: c.ifMatch.resolve(object), IfNoneMatch: c.ifNoneMatch.resolve(object), IfModSince: ifModifiedSince, IfUnmodeSince: ifUnmodifiedSince,
	}
}

// getWriteCondition returns the request's condition on the object that it replaces.
func getWriteCondition(ctx context.Context) catalog.Condition {
	headers := getAdmission(ctx).conditions
	condition := catalog.Condition{IfExists: headers.ifMatch != nil, IfAbsent: slices.Contains(headers.ifNoneMatch, anyETag)}
	if !slices.Contains(headers.ifMatch, anyETag) {
		condition.ETags = headers.ifMatch
	}
	if !condition.IfAbsent {
		condition.ExcludedETags = headers.ifNoneMatch
	}
	return condition
}
