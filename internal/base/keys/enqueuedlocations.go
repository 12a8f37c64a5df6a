package keys

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

const (
	// EnqueuedLocationsField is reserved in zephyr.v1.Object.
	EnqueuedLocationsField = 17
	locationHashBytes      = 8
	// MaxEnqueuedLocations bounds what an object that is often relocated adds to its value.
	MaxEnqueuedLocations = 16
	// MaxInheritedLocations bounds what a key that is often overwritten adds to each of its objects.
	MaxInheritedLocations = 4
)

// EnqueuedLocations has the hashes of the last locations that the Put of one version, the writes before it and its Updates
// have put into the garbage queue, oldest first. It is the last field of that version's body, from version 6 on. The heads
// of a key's history and of its attachments have the same field, for all versions and for all attachments.
type EnqueuedLocations []byte

// GetEnqueuedLocations returns the field of a stored value, which it aliases.
func GetEnqueuedLocations(value []byte) EnqueuedLocations {
	return findField(value, EnqueuedLocationsField)
}

// mayHaveInheritedLocations reports whether value ends like one with the field and at most MaxInheritedLocations. It
// spares most objects of a response the decoding of their fields.
func mayHaveInheritedLocations(value []byte) bool {
	const tagBytes, firstTagByte = 2, 0x80 | EnqueuedLocationsField<<3&0x7f | byte(protowire.BytesType)
	for size := locationHashBytes; size <= MaxInheritedLocations*locationHashBytes; size += locationHashBytes {
		if start := len(value) - size - 1 - tagBytes; start >= 0 && value[start] == firstTagByte && int(value[start+tagBytes]) == size {
			return true
		}
	}
	return false
}

// OmitEnqueuedLocations returns a stored value without the field. That is value itself if it has none.
func OmitEnqueuedLocations(value []byte) []byte {
	if _, hasRevision := decodeRevision(value); !hasRevision && !mayHaveInheritedLocations(value) {
		return value
	}
	for fields, start := (FieldReader{Rest: value}), 0; fields.ReadNext(); start = len(value) - len(fields.Rest) {
		if fields.Number == EnqueuedLocationsField {
			return slices.Concat(value[:start], fields.Rest)
		}
	}
	return value
}

// hashLocation is cryptographic, because users may choose a part of location.
func hashLocation(location []byte) []byte {
	digest := sha256.Sum256(location)
	return digest[:locationHashBytes]
}

// AddLocation returns a copy of l with location. If l is full, the copy lacks the oldest one.
func (l EnqueuedLocations) AddLocation(location []byte) EnqueuedLocations {
	return slices.Concat(l, hashLocation(location)).GetNewest(MaxEnqueuedLocations)
}

// GetNewest returns the last count locations of l, or all if it has fewer.
func (l EnqueuedLocations) GetNewest(count int) EnqueuedLocations {
	return l[max(0, len(l)-count*locationHashBytes):]
}

// Contains reports whether l has location.
func (l EnqueuedLocations) Contains(location []byte) bool {
	hash := hashLocation(location)
	for element := range slices.Chunk(l, locationHashBytes) {
		if bytes.Equal(element, hash) {
			return true
		}
	}
	return false
}

// IsFull reports whether l may lack earlier locations.
func (l EnqueuedLocations) IsFull() bool { return len(l) >= MaxEnqueuedLocations*locationHashBytes }

// AppendField appends l to a body, unless l is empty.
func (l EnqueuedLocations) AppendField(body []byte) []byte {
	if len(l) == 0 {
		return body
	}
	return protowire.AppendBytes(protowire.AppendTag(body, EnqueuedLocationsField, protowire.BytesType), l)
}
