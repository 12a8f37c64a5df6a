package keys

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
)

const (
	startText = "(start)"
	// afterBucket follows the name of a bucket in the lowest boundary above all its keys.
	afterBucket = separator + 1
)

// FormatBoundary returns the start key of a range as text, without escapes: BUCKET/KEY, "(start)",
// or "(after BUCKET)". For a user range, ParseBoundary is its inverse.
func FormatBoundary(storageKey []byte) string {
	if bucket, key, hasSeparator := bytes.Cut(storageKey, []byte{separator}); hasSeparator && !IsSystem(storageKey) {
		return string(bucket) + "/" + string(key)
	}
	if bucket, isAfter := bytes.CutSuffix(storageKey, []byte{afterBucket}); isAfter && !IsSystem(storageKey) {
		return "(after " + string(bucket) + ")"
	}
	return Format(storageKey)
}

// ParseBoundary returns the storage key that text names. An empty KEY is the start of the bucket.
func ParseBoundary(text string) (storageKey []byte, err error) {
	if text == startText {
		return []byte(UserStart), nil
	}
	if bucket, isAfter := strings.CutPrefix(text, "(after "); isAfter && strings.HasSuffix(bucket, ")") {
		bucket = strings.TrimSuffix(bucket, ")")
		return append([]byte(bucket), afterBucket), ValidateBucket(bucket)
	}
	bucket, key, hasSlash := strings.Cut(text, "/")
	if !hasSlash {
		return nil, fmt.Errorf("the boundary is %q, expected BUCKET/KEY", text)
	}
	return Encode(bucket, key), errors.Join(ValidateBucket(bucket), validateText("key", key, MaxKeyBytes))
}

// ValidateBoundary returns an error unless ParseBoundary can return storageKey.
func ValidateBoundary(storageKey []byte) error {
	parsed, err := ParseBoundary(FormatBoundary(storageKey))
	if err == nil && !bytes.Equal(parsed, storageKey) {
		return fmt.Errorf("%q is not a boundary in storage encoding", storageKey)
	}
	return err
}
