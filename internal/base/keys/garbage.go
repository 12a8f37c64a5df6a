package keys

import (
	"encoding/binary"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
)

// A record of [Garbage] holds a replaced object until a collector acknowledges it:
//
//	suffix of the key: the object's revision(8), which no other state of its key has
//	value:             the object's stored value, and then the time of its replacement

// The value of a record of either queue ends with the time at which it was enqueued.
const (
	// enqueuedAtField is a fixed64 of Unix nanoseconds. With its tag it has enqueuedAtBytes.
	enqueuedAtField = 15
	enqueuedAtBytes = 1 + 8
)

// AppendGarbageKey appends the key of the record for the given revision of objectKey to buffer.
func AppendGarbageKey(buffer, objectKey []byte, revision uint64) []byte {
	return AppendGarbageSuffix(Garbage.AppendKeyPrefix(buffer, objectKey), revision)
}

// AppendGarbageSuffix appends the end of that key, or of the key of a change, to buffer.
func AppendGarbageSuffix(buffer []byte, revision uint64) []byte {
	return binary.BigEndian.AppendUint64(buffer, revision)
}

// AppendGarbageValue appends the value of the record for the stored value of an object to buffer.
func AppendGarbageValue(buffer, value []byte, replacedUnixNanoseconds int64) []byte {
	return appendEnqueuedAt(append(buffer, value...), replacedUnixNanoseconds)
}

// DecodeGarbageValue is the inverse of AppendGarbageValue. value aliases garbageValue.
func DecodeGarbageValue(garbageValue []byte) (value []byte, replacedAt time.Time) {
	return garbageValue[:len(garbageValue)-enqueuedAtBytes], GetEnqueuedAt(garbageValue)
}

func appendEnqueuedAt(buffer []byte, unixNanoseconds int64) []byte {
	return protowire.AppendFixed64(protowire.AppendTag(buffer, enqueuedAtField, protowire.Fixed64Type), uint64(unixNanoseconds))
}

// GetEnqueuedAt returns the time in the value of a record of Garbage or Changes.
func GetEnqueuedAt(value []byte) time.Time {
	return time.Unix(0, int64(binary.LittleEndian.Uint64(value[len(value)-8:])))
}
