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
const (
	// replacedAtField is a fixed64 of Unix nanoseconds. With its tag it has replacedAtBytes.
	replacedAtField = 15
	replacedAtBytes = 1 + 8
)

// AppendGarbageKey appends the key of the record for the given revision of objectKey to buffer.
func AppendGarbageKey(buffer, objectKey []byte, revision uint64) []byte {
	return AppendGarbageSuffix(Garbage.AppendKeyPrefix(buffer, objectKey), revision)
}

// AppendGarbageSuffix appends the end of that key to buffer.
func AppendGarbageSuffix(buffer []byte, revision uint64) []byte {
	return binary.BigEndian.AppendUint64(buffer, revision)
}

// AppendGarbageValue appends the value of the record for the stored value of an object to buffer.
func AppendGarbageValue(buffer, value []byte, replacedUnixNanoseconds int64) []byte {
	buffer = protowire.AppendTag(append(buffer, value...), replacedAtField, protowire.Fixed64Type)
	return protowire.AppendFixed64(buffer, uint64(replacedUnixNanoseconds))
}

// DecodeGarbageValue is the inverse of AppendGarbageValue. value aliases garbageValue.
func DecodeGarbageValue(garbageValue []byte) (value []byte, replacedAt time.Time) {
	valueBytes := len(garbageValue) - replacedAtBytes
	return garbageValue[:valueBytes], time.Unix(0, int64(binary.LittleEndian.Uint64(garbageValue[valueBytes+1:])))
}
