package gateway

import (
	"context"
	"fmt"
	"net/url"
	"slices"
	"strings"

	"github.com/gofiber/fiber/v3"
	"github.com/valyala/fasthttp"
	"github.com/versity/versitygw/s3err"

	"github.com/zephyrline/zephyr/examples/s3gateway/internal/catalog"
)

// admission is what validateRequest has found. It is the request's value for admissionKey.
type admission struct {
	operation *operation
	target    resourceName
	// conditions are set by takeETagConditions.
	conditions etagConditions
}

type admissionKey struct{}

func getAdmission(ctx context.Context) *admission { return ctx.Value(admissionKey{}).(*admission) }

func getOperation(ctx context.Context) *operation { return getAdmission(ctx).operation }

// getRequest takes the context that versitygw passes to its backend.
func getRequest(ctx context.Context) *fasthttp.RequestCtx { return ctx.(*fasthttp.RequestCtx) }

// validateRequest admits only the requests that operations describes completely.
//
// S3 selects an operation by query parameters and headers, and versitygw ignores those that it does
// not know. It would execute PUT /bucket/key?encryption as a PutObject, and an append as an overwrite.
func validateRequest(ctx fiber.Ctx) error {
	path, err := url.PathUnescape(string(ctx.Request().URI().PathOriginal()))
	if err != nil {
		return s3err.GetAPIError(s3err.ErrInvalidURI)
	}
	bucket, key, _ := strings.Cut(strings.TrimPrefix(path, "/"), "/")
	if len(key) > maxKeyBytes {
		return s3err.GetKeyTooLongErr(int64(len(key)), maxKeyBytes)
	}
	resource := getResourceKind(bucket, key)
	index := slices.IndexFunc(operations, func(candidate operation) bool {
		return candidate.resource == resource && candidate.isSelectedBy(ctx)
	})
	if index < 0 {
		return newNotImplementedError("this %s request on %s is not a supported operation", ctx.Method(), resource)
	}
	selected := &operations[index]
	for name, value := range ctx.Request().URI().QueryArgs().All() {
		if !selected.permitsParameter(string(name), string(value)) {
			return newNotImplementedError("%s does not support the query parameter %q with this value", selected.name, name)
		}
	}
	for name, value := range ctx.Request().Header.All() {
		if !selected.permitsHeader(strings.ToLower(string(name)), string(value)) {
			return newNotImplementedError("%s does not support the header %q with this value", selected.name, name)
		}
		if isCondition(strings.ToLower(string(name))) && ctx.Get(string(name)) != string(value) { // versitygw reads only the first.
			return newNotImplementedError("%s does not support several values of the header %q", selected.name, name)
		}
	}
	// versitygw checks the part number only after it has truncated it to 32 bits.
	if number := fiber.Query(ctx, "partNumber", 1); number < 1 || number > catalog.MaxPartCount {
		return newInvalidArgumentError(fmt.Sprintf("partNumber is %d, expected 1 to %d", number, catalog.MaxPartCount))
	}
	ctx.RequestCtx().SetUserValue(admissionKey{}, &admission{operation: selected, target: resourceName{bucket, key, ctx.Query("versionId")}})
	return nil
}

func getResourceKind(bucket, key string) resourceKind {
	switch {
	case key != "":
		return objectResource
	case bucket != "":
		return bucketResource
	default:
		return serviceResource
	}
}

func (o *operation) isSelectedBy(ctx fiber.Ctx) bool {
	query := ctx.Request().URI().QueryArgs()
	isMissing := func(selector string) bool {
		name, _, _ := strings.Cut(selector, "=")
		return !query.Has(name)
	}
	return o.method == ctx.Method() && !slices.ContainsFunc(o.selectors, isMissing) && (!o.isCopy || ctx.Get(copySourceHeader) != "")
}

func (o *operation) permitsParameter(name, value string) bool {
	if name == "x-id" { // The AWS SDKs send the name of the operation that they mean.
		return value == o.name
	}
	return matchesAny(name, value, o.selectors, o.parameters, commonParameters)
}

// permitsHeader takes name in lower case. It permits all headers that cannot change the meaning of
// a request, such as those of proxies.
func (o *operation) permitsHeader(name, value string) bool {
	if isCondition(name) && strings.Trim(value, `"`) == "" {
		return false // versitygw would execute the request without the condition.
	}
	isSemantic := isCondition(name) || strings.HasPrefix(name, "x-amz-") || name == "range" || name == "content-range"
	return !isSemantic || matchesAny(name, value, o.headers, commonHeaders)
}

// isCondition takes the name of a header in lower case.
func isCondition(name string) bool {
	return strings.HasPrefix(name, "if-") || strings.HasPrefix(name, copySourceHeader+"-if-")
}

// matchesAny reports whether an entry of the lists, in the syntax of operation, permits name and value.
func matchesAny(name, value string, lists ...[]string) bool {
	for _, list := range lists {
		for _, entry := range list {
			entryName, entryValue, hasValue := strings.Cut(entry, "=")
			prefix, isFamily := strings.CutSuffix(entryName, "*")
			if isFamily && strings.HasPrefix(name, prefix) || name == entryName && (!hasValue || value == entryValue) {
				return true
			}
		}
	}
	return false
}
