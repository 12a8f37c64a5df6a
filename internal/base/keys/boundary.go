package keys

import (
	"bytes"
	"errors"
	"fmt"
	"strings"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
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
	return EncodeBoundary(bucket, key)
}

// ValidateBoundary returns an error unless ParseBoundary can return storageKey.
func ValidateBoundary(storageKey []byte) error {
	parsed, err := ParseBoundary(FormatBoundary(storageKey))
	if err == nil && !bytes.Equal(parsed, storageKey) {
		return fmt.Errorf("%q is not a boundary in storage encoding", storageKey)
	}
	return err
}

// TruncateBoundary returns the longest prefix of position that passes ValidateBoundary, or nil. A listing
// may start at any bytes, such as the successor of a key of the maximum length.
func TruncateBoundary(position []byte) []byte {
	for length := len(position); length > 0; length-- {
		if ValidateBoundary(position[:length]) == nil {
			return position[:length]
		}
	}
	return nil
}

// GetSplitKey returns the storage key that request names.
func GetSplitKey(request *zephyrv1.SplitRequest) []byte {
	if len(request.GetStartKey()) > 0 {
		return request.GetStartKey()
	}
	return Encode(request.GetBucket(), request.GetKey())
}

// ValidateSplit returns an error unless request names one valid boundary.
func ValidateSplit(request *zephyrv1.SplitRequest) error {
	switch {
	case len(request.StartKey) == 0:
		_, err := EncodeBoundary(request.Bucket, request.Key)
		return err
	case request.Bucket != "" || request.Key != "":
		return errors.New("start_key is set together with bucket or key; set only one of them")
	default:
		return ValidateBoundary(request.StartKey)
	}
}

// EncodeBoundary validates and encodes a position in bucket. An empty key is the start of the bucket.
func EncodeBoundary(bucket, key string) ([]byte, error) {
	return Encode(bucket, key), errors.Join(ValidateBucket(bucket), validateText("key", key, MaxKeyBytes))
}
