package backup

import (
	"bytes"
	"encoding/binary"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/storage"
)

// A bound separates two parts. Bounds sort as bytes, in an order where each key's garbage records come
// directly before its object. Most are just a key. One with a version lies among that key's garbage
// records, of which there can be more than a part holds.
//
// The version is that of an existing record, and later ones have higher versions. So an object is always
// in the same part, and view, as the record that its replacement creates: a backup never has both or neither.
const escapedZero, versionMarker = "\x00\x01", "\x00\x00"

// allBounds is the span that a backup covers.
var allBounds = storage.Span{Start: EncodeBound([]byte(keys.UserStart)), End: EncodeBound([]byte(keys.UserEnd))}

// EncodeBound returns the bound before the garbage records and the object of storageKey.
func EncodeBound(storageKey []byte) []byte {
	return bytes.ReplaceAll(storageKey, []byte{0}, []byte(escapedZero))
}

// EncodeRecordBound returns the highest bound below the record with the given key in the storage engine.
func EncodeRecordBound(key, value []byte) []byte {
	if !keys.IsGarbage(key) {
		return EncodeBound(key)
	}
	return binary.BigEndian.AppendUint64(append(EncodeBound(keys.DecodeGarbageKey(key)), versionMarker...), keys.GetVersion(value))
}

// DecodeBound returns the storage key of bound, and its version or 0.
func DecodeBound(bound []byte) (storageKey []byte, version uint64) {
	escaped, suffix, _ := bytes.Cut(bound, []byte(versionMarker))
	if len(suffix) == 8 {
		version = binary.BigEndian.Uint64(suffix)
	}
	return bytes.ReplaceAll(escaped, []byte(escapedZero), []byte{0}), version
}

// trimVersion returns the bound before all records of the key of bound.
func trimVersion(bound []byte) []byte {
	escaped, _, _ := bytes.Cut(bound, []byte(versionMarker))
	return escaped
}

// GetEngineSpans returns where the storage engine has the records of part.
func GetEngineSpans(part *zephyrv1.BackupPart) (objects, garbage storage.Span) {
	objects.Start, garbage.Start = getEngineKeys(part.StartBound)
	objects.End, garbage.End = getEngineKeys(part.EndBound)
	return objects, garbage
}

func getEngineKeys(bound []byte) (objectKey, garbageKey []byte) {
	objectKey, version := DecodeBound(bound)
	if version == 0 {
		return objectKey, keys.GetGarbageBound(objectKey)
	}
	return objectKey, keys.AppendGarbageKey(nil, objectKey, version)
}

// FormatBounds returns printable text for the keys between two bounds.
func FormatBounds(bounds storage.Span) string {
	startKey, _ := DecodeBound(bounds.Start)
	endKey, _ := DecodeBound(bounds.End)
	return keys.Format(startKey) + " to " + keys.Format(endKey)
}

// GetBounds returns the bounds of part.
func GetBounds(part *zephyrv1.BackupPart) storage.Span {
	return storage.Span{Start: part.StartBound, End: part.EndBound}
}
