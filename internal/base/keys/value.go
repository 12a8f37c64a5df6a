package keys

import (
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
)

// MaxValueOverheadBytes is the most that AppendRevisedValue adds to a body.
const MaxValueOverheadBytes = 48

// MaxValueBytes bounds every stored value. Metadata with the shortest possible names has 4,161 entries,
// whose encoding adds 6 bytes to each.
const MaxValueBytes = MaxObjectBytes + 3*MaxUserMetadataBytes

// revisionTag is the encoded tag of RevisionField.
const revisionTag = RevisionField<<3 | byte(protowire.VarintType)

// AppendValue appends a stored value whose revision is its version, as that of a Put is.
func AppendValue(buffer []byte, version uint64, modifiedUnixNanoseconds int64, body []byte) []byte {
	return AppendRevisedValue(buffer, version, 0, modifiedUnixNanoseconds, body)
}

// AppendRevisedValue appends a stored value to buffer: an encoded zephyr.v1.Object without its key.
// body holds the encoded fields that the writer chose. revision may be 0 if it equals version, and then takes
// no bytes. Those two come first, so that GetVersion and GetRevision decode nothing else.
//
// Every write whose modified_at is not its own time stores its revision, which tells a salvage not to order by that time.
func AppendRevisedValue(buffer []byte, version, revision uint64, modifiedUnixNanoseconds int64, body []byte) []byte {
	buffer = protowire.AppendTag(buffer, VersionField, protowire.VarintType)
	buffer = protowire.AppendVarint(buffer, version)
	if revision != 0 {
		buffer = protowire.AppendVarint(append(buffer, revisionTag), revision)
	}
	return append(AppendTimestamp(buffer, ModifiedAtField, time.Unix(0, modifiedUnixNanoseconds)), body...)
}

// AppendTimestamp appends a field of type google.protobuf.Timestamp to buffer.
func AppendTimestamp(buffer []byte, number protowire.Number, t time.Time) []byte {
	seconds, nanos := uint64(t.Unix()), uint64(t.Nanosecond())
	buffer = protowire.AppendTag(buffer, number, protowire.BytesType)
	buffer = append(buffer, byte(2+protowire.SizeVarint(seconds)+protowire.SizeVarint(nanos)))
	buffer = protowire.AppendVarint(protowire.AppendTag(buffer, secondsField, protowire.VarintType), seconds)
	return protowire.AppendVarint(protowire.AppendTag(buffer, nanosField, protowire.VarintType), nanos)
}

// AppendWithVersion appends a stored value to buffer, with another version.
func AppendWithVersion(buffer, value []byte, version uint64) []byte {
	_, versionBytes := protowire.ConsumeVarint(value[1:])
	return append(protowire.AppendVarint(append(buffer, value[0]), version), value[1+versionBytes:]...)
}

// SplitValue returns the parts of a stored value that AppendRevisedValue has taken. body aliases value.
func SplitValue(value []byte) (modifiedUnixNanoseconds int64, body []byte) {
	for fields := (FieldReader{Rest: value}); fields.ReadNext(); {
		if fields.Number == ModifiedAtField {
			modifiedAt, _ := DecodeTimestamp(fields.Data)
			return modifiedAt.UnixNano(), fields.Rest
		}
	}
	return 0, nil
}

// GetVersion returns the version of a stored value, or 0 for the empty value of a missing key.
func GetVersion(value []byte) uint64 {
	if len(value) == 0 {
		return 0
	}
	version, _ := protowire.ConsumeVarint(value[1:])
	return version
}

// GetRevision returns the revision of a stored value, or 0 for the empty value of a missing key.
func GetRevision(value []byte) uint64 {
	revision, _ := decodeRevision(value)
	return revision
}

func decodeRevision(value []byte) (revision uint64, isStored bool) {
	if len(value) == 0 {
		return 0, false
	}
	version, versionBytes := protowire.ConsumeVarint(value[1:])
	if rest := value[1+max(0, versionBytes):]; len(rest) > 0 && rest[0] == revisionTag {
		revision, _ = protowire.ConsumeVarint(rest[1:])
		return revision, true
	}
	return version, false
}

// AppendObject appends a field with the zephyr.v1.Object of key and its stored value. Unlike a stored
// value, the object always has its revision, and never EnqueuedLocations.
func AppendObject[Key string | []byte](buffer []byte, number protowire.Number, key Key, value []byte) []byte {
	revision, isStored := decodeRevision(value)
	value = OmitEnqueuedLocations(value)
	size := protowire.SizeTag(KeyField) + protowire.SizeBytes(len(key)) + len(value)
	if !isStored {
		size += 1 + protowire.SizeVarint(revision)
	}
	buffer = slices.Grow(buffer, protowire.SizeTag(number)+protowire.SizeBytes(size))
	buffer = protowire.AppendVarint(protowire.AppendTag(buffer, number, protowire.BytesType), uint64(size))
	buffer = protowire.AppendVarint(protowire.AppendTag(buffer, KeyField, protowire.BytesType), uint64(len(key)))
	if buffer = append(append(buffer, key...), value...); !isStored {
		buffer = protowire.AppendVarint(append(buffer, revisionTag), revision)
	}
	return buffer
}

// GetLocation returns the location of a stored value or of a body.
func GetLocation(value []byte) []byte { return findField(value, LocationField) }

// GetChecksum returns the checksum of a stored value or of a body.
func GetChecksum(value []byte) []byte { return findField(value, ChecksumField) }

// HasVersion5Fields reports whether a stored value has a field that version 4 lacks.
func HasVersion5Fields(value []byte) bool {
	_, hasRevision := decodeRevision(value)
	return hasRevision || findField(value, AttributesField) != nil || DecodeVersionFields(value).IsVersioned
}

func findField(value []byte, number protowire.Number) []byte {
	for fields := (FieldReader{Rest: value}); fields.ReadNext(); {
		if fields.Number == number {
			return fields.Data
		}
	}
	return nil
}
