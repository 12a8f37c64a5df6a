package gateway

import (
	"context"
	"encoding/xml"
	"regexp"
	"slices"
	"strings"

	"github.com/valyala/fasthttp"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3err"

	"github.com/zephyrline/zephyr/client"
)

// etagListElement matches a quoted ETag, which may contain commas, or an unquoted one.
var etagListElement = regexp.MustCompile(`(?:W/)?"[^"]*"|[^,\s]+`)

// restoreETagList returns the header headerName as the client has sent it, if trimmed may be a list. versitygw
// has removed the outer quotes from trimmed, so a comma in an ETag looks like a separator there.
func restoreETagList(ctx context.Context, headerName string, trimmed *string) *string {
	if trimmed == nil || !strings.Contains(*trimmed, ",") {
		return trimmed
	}
	return new(string(ctx.(*fasthttp.RequestCtx).Request.Header.Peek(headerName)))
}

// resolveETagList returns the ETag of record if header lists it, and otherwise header, which versitygw
// compares as a whole. If-None-Match also matches a weak ETag. record is nil for a missing key.
func resolveETagList(header *string, record *client.Object, matchesWeak bool) *string {
	if header == nil || record == nil {
		return header
	}
	etag := strings.Trim(string(record.Checksum), `"`)
	for _, element := range etagListElement.FindAllString(*header, -1) {
		if matchesWeak {
			element = strings.TrimPrefix(element, "W/")
		}
		if strings.Trim(element, `"`) == etag {
			return &etag
		}
	}
	return header
}

func resolveETagLists(conditions backend.PreConditions, record *client.Object) backend.PreConditions {
	conditions.IfMatch = resolveETagList(conditions.IfMatch, record, false)
	conditions.IfNoneMatch = resolveETagList(conditions.IfNoneMatch, record, true)
	return conditions
}

// validateDeleteBody refuses an unknown or repeated element of an Object. versitygw ignores it, and would
// delete the object without a condition that is misspelled.
func validateDeleteBody(body []byte) error {
	var document struct {
		Objects []struct {
			Elements []struct{ XMLName xml.Name } `xml:",any"`
		} `xml:"Object"`
	}
	if xml.Unmarshal(body, &document) != nil {
		return s3err.GetAPIError(s3err.ErrMalformedXML)
	}
	for _, object := range document.Objects {
		unusedNames := []string{"Key", "VersionId", "ETag", "LastModifiedTime", "Size"}
		for _, element := range object.Elements {
			index := slices.Index(unusedNames, element.XMLName.Local)
			if index < 0 {
				return newNotImplementedError("DeleteObjects does not support the unknown or repeated element %q", element.XMLName.Local)
			}
			unusedNames = slices.Delete(unusedNames, index, index+1)
		}
	}
	return nil
}
