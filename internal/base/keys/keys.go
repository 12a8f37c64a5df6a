// Package keys defines the storage encoding of keys and values, and the limits of requests.
//
// The key space, in byte order:
//
//	0x00 ...              records local to one store, in no range
//	0x01 cell(4) ...      the system range of a cell; cell 0 is the root range
//	bucket 0x00 key       user keys
//	0xff ...              dependent records, each in the range of its owner; see [Keyspace]
//
// No bucket contains a zero byte, so a bucket's keys are contiguous and in UTF-8 byte order.
package keys

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strconv"

	"github.com/dchest/siphash"
	"github.com/zeebo/xxh3"
)

const (
	// LocalPrefix is the first byte of a store's local records.
	LocalPrefix = 0x00
	// UserStart and UserEnd bound all user keys.
	UserStart = "\x02"
	UserEnd   = "\xff"

	systemPrefix = 0x01
	separator    = 0x00
)

// Encode returns the storage key of key in bucket. It also encodes key prefixes.
func Encode(bucket, key string) []byte {
	return Append(make([]byte, 0, len(bucket)+1+len(key)), bucket, key)
}

// Append appends the storage key of key in bucket to buffer.
func Append(buffer []byte, bucket, key string) []byte {
	return append(append(append(buffer, bucket...), separator), key...)
}

// Decode splits a user key, or a range boundary between user keys.
func Decode(storageKey []byte) (bucket, key []byte) {
	bucket, key, _ = bytes.Cut(storageKey, []byte{separator})
	return bucket, key
}

// Hash returns the hash under which witnesses track storageKey. It is never 0. It is part of the
// wire format: all nodes must agree on it.
func Hash(storageKey []byte) uint64 { return max(1, xxh3.Hash(storageKey)) }

// HashAccount returns the fair-queueing identity of a request. account defaults to bucket.
// Accounts with one hash are shed together, so its key is clusterID, which all caches share and the
// customers behind a front end do not know.
func HashAccount(clusterID uint64, account, bucket string) uint32 {
	if account == "" {
		account = bucket
	}
	return uint32(siphash.Hash(clusterID, 0, []byte(account)))
}

// GetPrefixEnd returns the lowest key above all keys that start with prefix. prefix must contain
// a byte other than 0xff, as every storage key does.
func GetPrefixEnd(prefix []byte) []byte {
	length := len(prefix)
	for prefix[length-1] == 0xff {
		length--
	}
	end := bytes.Clone(prefix[:length])
	end[length-1]++
	return end
}

// GetSystemSpan returns the bounds of the system range of cell. Cell 0 names the root range.
func GetSystemSpan(cell uint32) (start, end []byte) {
	return binary.BigEndian.AppendUint32([]byte{systemPrefix}, cell),
		binary.BigEndian.AppendUint32([]byte{systemPrefix}, cell+1)
}

// IsSystem reports whether storageKey belongs to a system range.
func IsSystem(storageKey []byte) bool { return len(storageKey) > 0 && storageKey[0] == systemPrefix }

// GetSystemCell returns the cell whose system range contains storageKey.
func GetSystemCell(storageKey []byte) uint32 { return binary.BigEndian.Uint32(storageKey[1:]) }

// Format returns storageKey as printable text, BUCKET/KEY for a user key.
func Format(storageKey []byte) string {
	switch {
	case string(storageKey) == UserStart:
		return startText
	case string(storageKey) == UserEnd:
		return "(end)"
	case FindKeyspace(storageKey) != Objects:
		return "(" + FindKeyspace(storageKey).Name + ") " + Format(GetOwnerKey(storageKey))
	case IsSystem(storageKey) && len(storageKey) >= 5:
		return "(system " + strconv.Itoa(int(GetSystemCell(storageKey))) + ")"
	case !bytes.Contains(storageKey, []byte{separator}) && bytes.HasSuffix(storageKey, []byte{afterBucket}):
		return "(after " + Format(storageKey[:len(storageKey)-1]) + ")"
	}
	text := bytes.Replace(storageKey, []byte{separator}, []byte("/"), 1)
	// The Go client formats each key that it has not found, and strconv.Quote is slow.
	if !slices.ContainsFunc(text, func(c byte) bool { return c < ' ' || c > '~' || c == '"' || c == '\\' }) {
		return string(text)
	}
	quoted := strconv.Quote(string(text))
	return quoted[1 : len(quoted)-1]
}
