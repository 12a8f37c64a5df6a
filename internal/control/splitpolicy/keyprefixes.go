package splitpolicy

import (
	"bytes"
	"unicode/utf8"

	"github.com/zephyrline/zephyr/internal/base/keys"
)

// getSeparator returns the shortest prefix of right that is above left, has the whole bucket and
// ends at a character boundary.
func getSeparator(left, right []byte) []byte {
	length := max(getCommonLength(left, right)+1, len(getBucketPrefix(right)))
	for length < len(right) && !utf8.RuneStart(right[length]) {
		length++
	}
	return right[:length]
}

// getBucketPrefix returns the prefix that all keys of the bucket of key share.
func getBucketPrefix(key []byte) []byte {
	bucket, _ := keys.Decode(key)
	return key[:min(len(bucket)+1, len(key))]
}

func getCommonLength(a, b []byte) int {
	length := 0
	for length < min(len(a), len(b)) && a[length] == b[length] {
		length++
	}
	return length
}

// getCommonDepth counts the bucket and the directories that a and b share.
func getCommonDepth(a, b []byte) int {
	if !bytes.HasPrefix(b, getBucketPrefix(a)) {
		return 0
	}
	return 1 + bytes.Count(a[:getCommonLength(a, b)], []byte("/"))
}

// getConstantPrefix returns the prefix that all keys of a stream are expected to have: the common
// prefix of two of its keys, up to the first digit after the bucket, where a date or counter starts.
func getConstantPrefix(a, b []byte) []byte {
	prefix := a[:getCommonLength(a, b)]
	bucketLength := len(getBucketPrefix(prefix))
	if offset := bytes.IndexAny(prefix[bucketLength:], "0123456789"); offset >= 0 {
		return prefix[:bucketLength+offset]
	}
	return prefix
}
