package keys

import (
	"cmp"
	"errors"
	"fmt"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
)

// ValidateScan returns an error that names the first invalid field of request. It checks only the length of the page token.
func ValidateScan(request *zephyrv1.ScanRequest) error {
	filter := request.GetFilter()
	switch {
	case request.GetMaxKeys() < 0:
		return fmt.Errorf("max_keys is %d; it must not be negative", request.MaxKeys)
	case filter.GetNoncurrentBefore() != nil && !request.IncludesHistory:
		return errors.New("filter.noncurrent_before requires includes_history")
	case filter != nil && filter.MaxSize != nil && filter.MinSize > *filter.MaxSize:
		return fmt.Errorf("filter.min_size is %d, above filter.max_size of %d", filter.MinSize, *filter.MaxSize)
	}
	return cmp.Or(
		validateSelectedKeys(request),
		validateTime("filter.modified_before", filter.GetModifiedBefore()),
		validateTime("filter.noncurrent_before", filter.GetNoncurrentBefore()),
		ValidateMetadata("filter.metadata_equals", filter.GetMetadataEquals()),
	)
}
