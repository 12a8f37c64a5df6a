package backup

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/storage"
)

// A bound separates two parts. Bounds sort as bytes, in an order where each key's dependent records come
// directly before its object, keyspace by keyspace. Most are just a key. One with a position lies among that
// key's dependent records, of which there can be more than a part holds. All parts of such a key come from one view.
//
// A position is the suffix of a record's key. Except in the first dependent keyspace, where that is a
// version, keyspaceMarker and the index of the keyspace precede it.
const (
	escapedZero, positionMarker = "\x00\x01", "\x00\x00"
	// keyspaceMarker is above the first byte of every version.
	keyspaceMarker = 0xff
)

// allBounds is the span that a backup covers.
var allBounds = storage.Span{Start: EncodeBound([]byte(keys.UserStart)), End: EncodeBound([]byte(keys.UserEnd))}

// EncodeBound returns the bound before the dependent records and the object of storageKey.
func EncodeBound(storageKey []byte) []byte {
	return bytes.ReplaceAll(storageKey, []byte{0}, []byte(escapedZero))
}

// EncodeRecordBound returns the highest bound below the record with the given key in the storage engine.
func EncodeRecordBound(key []byte) []byte {
	keyspace := keys.FindKeyspace(key)
	owner, suffix := keyspace.DecodeKey(key)
	switch index := keyspace.GetIndex(); index {
	case 0:
		return EncodeBound(owner)
	case 1:
		return slices.Concat(EncodeBound(owner), []byte(positionMarker), suffix)
	default:
		return slices.Concat(EncodeBound(owner), []byte(positionMarker), []byte{keyspaceMarker, byte(index)}, suffix)
	}
}

// DecodeBound returns the storage key of bound, and its position or nil.
func DecodeBound(bound []byte) (storageKey, position []byte) {
	escaped, position, _ := bytes.Cut(bound, []byte(positionMarker))
	return bytes.ReplaceAll(escaped, []byte(escapedZero), []byte{0}), position
}

// trimPosition returns the bound before all records of the key of bound.
func trimPosition(bound []byte) []byte {
	escaped, _, _ := bytes.Cut(bound, []byte(positionMarker))
	return escaped
}

// GetEngineSpan returns where the storage engine has the records of part in keyspace.
func GetEngineSpan(part *zephyrv1.BackupPart, keyspace *keys.Keyspace) storage.Span {
	if !keyspace.IsBackedUp {
		return storage.Span{}
	}
	return storage.Span{Start: getEngineKey(part.StartBound, keyspace), End: getEngineKey(part.EndBound, keyspace)}
}

func getEngineKey(bound []byte, keyspace *keys.Keyspace) []byte {
	owner, suffix := DecodeBound(bound)
	dividedIndex := 1
	if len(suffix) >= 2 && suffix[0] == keyspaceMarker {
		dividedIndex, suffix = int(suffix[1]), suffix[2:]
	}
	switch index := keyspace.GetIndex(); {
	case suffix == nil || keyspace == keys.Objects || index > dividedIndex:
		return keyspace.GetBound(owner)
	case index == dividedIndex:
		return append(keyspace.AppendKeyPrefix(nil, owner), suffix...)
	default:
		return keyspace.GetBound(append(owner, 0))
	}
}

// getRecordCount returns the field of part that counts its records in keyspace.
func getRecordCount(part *zephyrv1.BackupPart, keyspace *keys.Keyspace) *uint64 {
	return [...]*uint64{&part.ObjectCount, &part.GarbageCount, &part.HistoryCount, &part.ChangeCount, &part.AttachmentRecordCount}[keyspace.GetIndex()]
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

// NarrowPart returns a copy of part without the records outside bounds. Its counts still include them.
func NarrowPart(part *zephyrv1.BackupPart, bounds storage.Span) *zephyrv1.BackupPart {
	part, bounds = proto.CloneOf(part), GetBounds(part).Intersect(bounds)
	part.StartBound, part.EndBound = bounds.Start, bounds.End
	return part
}
