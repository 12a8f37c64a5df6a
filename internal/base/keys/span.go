package keys

import (
	"bytes"
	"cmp"
	"errors"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
)

// maxBoundBytes leaves room for the successor of the longest key, and keeps the page token of a bound within its limit.
const maxBoundBytes = MaxBucketBytes + 1 + MaxKeyBytes + 16

// SelectKeys returns the bounds of the storage keys that match all of bucket, prefix and span, each of which may be unset.
// If there are none, start is not below end.
func SelectKeys(bucket, prefix string, span *zephyrv1.KeySpan) (start, end []byte) {
	start, end = []byte(UserStart), []byte(UserEnd)
	if bucket != "" {
		start = Encode(bucket, prefix)
		end = GetPrefixEnd(start)
	}
	if span != nil && bytes.Compare(span.Start, start) > 0 {
		start = span.Start
	}
	if span != nil && bytes.Compare(span.End, end) < 0 {
		end = span.End
	}
	return start, end
}

// ValidateListSpans returns an error that names the first invalid field of request. It checks only the
// length of the page token.
func ValidateListSpans(request *zephyrv1.ListSpansRequest) error {
	return validateSelectedKeys(request)
}

// keySelectingRequest has the arguments of SelectKeys.
type keySelectingRequest interface {
	pagedRequest
	GetPrefix() string
	GetSpan() *zephyrv1.KeySpan
}

func validateSelectedKeys(request keySelectingRequest) error {
	if request.GetPrefix() != "" && request.GetBucket() == "" {
		return errors.New("prefix is set without bucket")
	}
	return cmp.Or(validatePagedRequest(request), validateText("prefix", request.GetPrefix(), MaxKeyBytes), validateSpan(request.GetSpan()))
}

// validateSpan accepts nil.
func validateSpan(span *zephyrv1.KeySpan) error {
	switch {
	case span == nil:
		return nil
	case len(span.Start) == 0 || len(span.End) == 0:
		return errors.New("span lacks its start or its end; pass a span of ListSpans")
	case bytes.Compare(span.Start, span.End) >= 0:
		return errors.New("span.start is not below span.end")
	}
	return cmp.Or(validateLength("span.start", len(span.Start), maxBoundBytes), validateLength("span.end", len(span.End), maxBoundBytes))
}
