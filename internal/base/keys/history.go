package keys

import (
	"crypto/sha256"
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"
)

// A key has three kinds of records in [History]. The first byte of the suffix tells them apart:
//
//	0x00               the head: a [HistoryHead], which exists while the key has a record of the next kind. It may
//	                   end with [EnqueuedLocations], and then stays until the key has no version.
//	0x01 ^version(8)   a noncurrent version or a delete marker: its stored value. The newest sorts first.
//	0x02 digest(16)    the version that has a source_version with this SHA-256, be it current or not
//
// The version of the current object is above all those in the history of its key.
const (
	HistoryHeadKind byte = iota
	HistoryVersionKind
	HistorySourceKind
)

// MaxHistoryLength limits the noncurrent versions and delete markers of one key, which no split can divide.
const MaxHistoryLength = 1_000_000

// Field numbers in the value of a head, which no object has.
const headLengthField, headNullField, headMarkerField = 20, 21, 22

// HistoryHead lets a write find what it needs of a history with point lookups.
type HistoryHead struct {
	// Length counts the records of HistoryVersionKind.
	Length uint64
	// NullVersion is the version of the null version if that is among those records, and otherwise 0.
	NullVersion uint64
	// LatestMarker is the version of the delete marker that is the latest unless the key has an object, or 0.
	LatestMarker uint64
}

// AppendHistoryHead appends the value of head. It starts with a version, as each value in a backup does.
func AppendHistoryHead(buffer []byte, head HistoryHead) []byte {
	buffer = AppendVersionValue(buffer, 1)
	for index, number := range [...]uint64{head.Length, head.NullVersion, head.LatestMarker} {
		if number != 0 {
			buffer = protowire.AppendVarint(protowire.AppendTag(buffer, protowire.Number(headLengthField+index), protowire.VarintType), number)
		}
	}
	return buffer
}

// DecodeHistoryHead returns the zero value for the empty value of a key without a history.
func DecodeHistoryHead(value []byte) (head HistoryHead) {
	for fields := (FieldReader{Rest: value}); fields.ReadNext(); {
		switch fields.Number {
		case headLengthField:
			head.Length = fields.Integer
		case headNullField:
			head.NullVersion = fields.Integer
		case headMarkerField:
			head.LatestMarker = fields.Integer
		}
	}
	return head
}

// AppendVersionValue appends a value that has only a version.
func AppendVersionValue(buffer []byte, version uint64) []byte {
	return protowire.AppendVarint(protowire.AppendTag(buffer, VersionField, protowire.VarintType), version)
}

// AppendHistoryHeadKey appends the key of the head of owner.
func AppendHistoryHeadKey(buffer, owner []byte) []byte {
	return append(History.AppendKeyPrefix(buffer, owner), HistoryHeadKind)
}

// AppendVersionKey appends the key of the record for a version of owner.
func AppendVersionKey(buffer, owner []byte, version uint64) []byte {
	return AppendVersionSuffix(History.AppendKeyPrefix(buffer, owner), version)
}

// AppendVersionSuffix appends the end of that key.
func AppendVersionSuffix(buffer []byte, version uint64) []byte {
	return binary.BigEndian.AppendUint64(append(buffer, HistoryVersionKind), ^version)
}

// AppendSourceSuffix appends the end of the key of the record for sourceVersion. The digest keeps the key within the
// engine's limit. It is cryptographic, because users choose sourceVersion.
func AppendSourceSuffix(buffer, sourceVersion []byte) []byte {
	digest := sha256.Sum256(sourceVersion)
	return append(append(buffer, HistorySourceKind), digest[:16]...)
}

// VersionFields are the fields of an object that concern its key's history.
type VersionFields struct {
	IsVersioned, IsDeleteMarker bool
	SourceVersion               []byte
}

// DecodeVersionFields returns the fields of a stored value or of a body, which they alias.
func DecodeVersionFields(value []byte) (decoded VersionFields) {
	for fields := (FieldReader{Rest: value}); fields.ReadNext(); {
		switch fields.Number {
		case IsVersionedField:
			decoded.IsVersioned = true
		case IsDeleteMarkerField:
			decoded.IsDeleteMarker = true
		case SourceVersionField:
			decoded.SourceVersion = fields.Data
		}
	}
	return decoded
}
