package keys

import (
	"cmp"
	"errors"
	"fmt"
	"iter"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
)

// MaxAckBytes ends a page of garbage, or a batch of acknowledgements, with the entry that reaches it.
// The AckGarbageRequest then fits a native frame, and in JSON an HTTP request.
const MaxAckBytes = 40 << 10

// GetAckBytes returns the most that an entry adds to an AckGarbageRequest, if its bucket and key have nameBytes.
func GetAckBytes(nameBytes int) int { return nameBytes + 20 }

// BatchAcknowledgements divides entries into the fewest parts that each fit one AckGarbageRequest.
func BatchAcknowledgements(entries []*zephyrv1.ObjectVersion) iter.Seq[[]*zephyrv1.ObjectVersion] {
	return func(yield func([]*zephyrv1.ObjectVersion) bool) {
		for remaining := entries; len(remaining) > 0; {
			count := 0
			for byteCount := 0; count < min(len(remaining), MaxListKeys) && byteCount < MaxAckBytes; count++ {
				byteCount += GetAckBytes(len(remaining[count].Bucket) + len(remaining[count].Key))
			}
			if !yield(remaining[:count]) {
				return
			}
			remaining = remaining[count:]
		}
	}
}

// ValidateListGarbage returns an error that names the first invalid field of request. It checks only the
// length of the page token.
func ValidateListGarbage(request *zephyrv1.ListGarbageRequest) error {
	if request.GetMaxEntries() < 0 {
		return fmt.Errorf("max_entries is %d; it must not be negative", request.MaxEntries)
	}
	if minAge := request.GetMinAge(); minAge != nil && (!minAge.IsValid() || minAge.AsDuration() < 0) {
		return errors.New("min_age is negative or not a valid duration")
	}
	var bucketErr error
	if request.GetBucket() != "" {
		bucketErr = ValidateBucket(request.Bucket)
	}
	return cmp.Or(
		bucketErr,
		validateText("account", request.GetAccount(), MaxAccountBytes),
		validateLength("page_token", len(request.GetPageToken()), MaxPageTokenBytes),
	)
}

// ValidateAckGarbage returns an error that names the first invalid field of request.
func ValidateAckGarbage(request *zephyrv1.AckGarbageRequest) error {
	if count := len(request.GetEntries()); count > MaxListKeys {
		return fmt.Errorf("entries has %d elements; the limit is %d", count, MaxListKeys)
	}
	return cmp.Or(ValidateAcknowledgements(request.GetEntries()), validateText("account", request.GetAccount(), MaxAccountBytes))
}

// ValidateAcknowledgements returns an error that names the first invalid one of any number of entries.
func ValidateAcknowledgements(entries []*zephyrv1.ObjectVersion) error {
	for index, entry := range entries {
		if err := cmp.Or(ValidateBucket(entry.GetBucket()), ValidateKey(entry.GetKey())); err != nil {
			return fmt.Errorf("entries[%d].%w", index, err)
		}
		if entry.Version == 0 {
			return fmt.Errorf("entries[%d].version is 0; versions start at 1", index)
		}
	}
	return nil
}
