package keys

import (
	"bytes"
	"encoding/binary"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
)

// A garbage record holds a replaced object until a collector acknowledges it:
//
//	key:   GarbageStart, the object's storage key with 1 added to each byte, 0x00, version(8)
//	value: the object's stored value, and then the time of its replacement
//
// UTF-8 has no byte 0xff, so the addition frees 0x00 for the terminator without making the key
// longer. Records therefore sort like their objects, and those of a range form one span.
const (
	// GarbageStart and GarbageEnd bound all garbage records.
	GarbageStart = UserEnd + "g"
	GarbageEnd   = UserEnd + "h"

	garbageTerminator = 0x00
	// replacedAtField is a fixed64 of Unix nanoseconds. With its tag it has replacedAtBytes.
	replacedAtField = 15
	replacedAtBytes = 1 + 8
)

// IsGarbage reports whether storageKey is a garbage key or a result of GetGarbageBound.
func IsGarbage(storageKey []byte) bool { return bytes.HasPrefix(storageKey, []byte(GarbageStart)) }

// GetGarbageBound returns a key above the garbage of all objects below boundary, and below that of all others.
func GetGarbageBound(boundary []byte) []byte { return appendGarbageBound(nil, boundary) }

func appendGarbageBound(buffer, boundary []byte) []byte {
	buffer = append(buffer, GarbageStart...)
	for _, c := range boundary {
		buffer = append(buffer, min(c, 0xfe)+1)
	}
	return buffer
}

// AppendGarbageKey appends the key of the record for the given version of objectKey to buffer.
func AppendGarbageKey(buffer, objectKey []byte, version uint64) []byte {
	return binary.BigEndian.AppendUint64(append(appendGarbageBound(buffer, objectKey), garbageTerminator), version)
}

// DecodeGarbageKey returns the storage key of a record's object. It also inverts GetGarbageBound, except
// that 0xfe, which no key contains, becomes 0xff. So a listing never resumes below a range's boundary.
func DecodeGarbageKey(garbageKey []byte) (objectKey []byte) {
	shifted, _, _ := bytes.Cut(garbageKey[len(GarbageStart):], []byte{garbageTerminator})
	objectKey = make([]byte, len(shifted), len(shifted)+1)
	for index, c := range shifted {
		if objectKey[index] = c; c != 0xff {
			objectKey[index]--
		}
	}
	return objectKey
}

// DecodeGarbageSpan returns the smallest span of objects whose garbage includes [start, end).
func DecodeGarbageSpan(start, end []byte) (objectStart, objectEnd []byte) {
	objectStart, objectEnd = DecodeGarbageKey(start), DecodeGarbageKey(end)
	if bytes.IndexByte(end, garbageTerminator) >= 0 {
		objectEnd = append(objectEnd, 0)
	}
	return objectStart, objectEnd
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

// GetLocation returns the location of a stored value or of a body.
func GetLocation(value []byte) []byte {
	for fields := (FieldReader{Rest: value}); fields.ReadNext(); {
		if fields.Number == LocationField {
			return fields.Data
		}
	}
	return nil
}
