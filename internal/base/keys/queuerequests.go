package keys

import (
	"cmp"
	"errors"
	"fmt"
	"iter"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
)

// MaxAckBytes ends a page of a queue, or a batch of acknowledgements, with the entry that reaches it.
// The request that acknowledges them then fits a native frame, and in JSON an HTTP request.
const MaxAckBytes = 40 << 10

// GetAckBytes returns the most that an entry adds to an acknowledging request, if its bucket and key have nameBytes.
func GetAckBytes(nameBytes int) int { return nameBytes + 20 }

// Acknowledgement is an entry of AckGarbage or AckChanges.
type Acknowledgement interface {
	*zephyrv1.ObjectVersion | *zephyrv1.ObjectRevision
	GetBucket() string
	GetKey() string
}

// BatchAcknowledgements divides entries into the fewest parts that each fit one request.
func BatchAcknowledgements[Entry Acknowledgement](entries []Entry) iter.Seq[[]Entry] {
	return func(yield func([]Entry) bool) {
		for remaining := entries; len(remaining) > 0; {
			count := 0
			for byteCount := 0; count < min(len(remaining), MaxListKeys) && byteCount < MaxAckBytes; count++ {
				byteCount += GetAckBytes(len(remaining[count].GetBucket()) + len(remaining[count].GetKey()))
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
	if minAge := request.GetMinAge(); minAge != nil && (!minAge.IsValid() || minAge.AsDuration() < 0) {
		return errors.New("min_age is negative or not a valid duration")
	}
	return cmp.Or(validateMaxEntries(request.GetMaxEntries()), validatePagedRequest(request))
}

// ValidateListChanges is like ValidateListGarbage.
func ValidateListChanges(request *zephyrv1.ListChangesRequest) error {
	return cmp.Or(validateMaxEntries(request.GetMaxEntries()), validatePagedRequest(request), validateSpan(request.GetSpan()))
}

func validateMaxEntries(maxEntries int32) error {
	if maxEntries < 0 {
		return fmt.Errorf("max_entries is %d; it must not be negative", maxEntries)
	}
	return nil
}

// pagedRequest lists one bucket, or all.
type pagedRequest interface {
	GetBucket() string
	GetAccount() string
	GetPageToken() string
}

func validatePagedRequest(request pagedRequest) error {
	var bucketErr error
	if request.GetBucket() != "" {
		bucketErr = ValidateBucket(request.GetBucket())
	}
	return cmp.Or(
		bucketErr,
		validateText("account", request.GetAccount(), MaxAccountBytes),
		validateLength("page_token", len(request.GetPageToken()), MaxPageTokenBytes),
	)
}

// ValidateAckGarbage returns an error that names the first invalid field of request.
func ValidateAckGarbage(request *zephyrv1.AckGarbageRequest) error {
	return validateAckRequest(request.GetEntries(), request.GetAccount())
}

// ValidateAckChanges returns an error that names the first invalid field of request.
func ValidateAckChanges(request *zephyrv1.AckChangesRequest) error {
	return validateAckRequest(request.GetEntries(), request.GetAccount())
}

func validateAckRequest[Entry Acknowledgement](entries []Entry, account string) error {
	if len(entries) > MaxListKeys {
		return fmt.Errorf("entries has %d elements; the limit is %d", len(entries), MaxListKeys)
	}
	return cmp.Or(ValidateAcknowledgements(entries), validateText("account", account, MaxAccountBytes))
}

// ValidateAcknowledgements returns an error that names the first invalid one of any number of entries.
func ValidateAcknowledgements[Entry Acknowledgement](entries []Entry) error {
	for index, entry := range entries {
		if err := cmp.Or(ValidateBucket(entry.GetBucket()), ValidateKey(entry.GetKey())); err != nil {
			return fmt.Errorf("entries[%d].%w", index, err)
		}
		if field, number := getAcknowledgedNumber(entry); number == 0 {
			return fmt.Errorf("entries[%d].%s is 0; %[2]ss start at 1", index, field)
		}
	}
	return nil
}

func getAcknowledgedNumber(entry any) (field string, number uint64) {
	if garbage, isGarbage := entry.(*zephyrv1.ObjectVersion); isGarbage {
		return "version", garbage.Version
	}
	return "revision", entry.(*zephyrv1.ObjectRevision).Revision
}
