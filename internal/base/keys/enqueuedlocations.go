package keys

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

const (
	// enqueuedLocationsField is reserved in zephyr.v1.Object.
	enqueuedLocationsField = 17
	locationHashBytes      = 8
	// MaxEnqueuedLocations bounds what an object that is often relocated adds to its value.
	MaxEnqueuedLocations = 16
)

// EnqueuedLocations has the hashes of the last locations that Updates of one version have put into the garbage queue,
// oldest first. It is the last field of that version's body, from version 6 on.
type EnqueuedLocations []byte

// GetEnqueuedLocations returns the field of a stored value, which it aliases.
func GetEnqueuedLocations(value []byte) EnqueuedLocations {
	return findField(value, enqueuedLocationsField)
}

// omitEnqueuedLocations returns value itself unless that has the field.
func omitEnqueuedLocations(value []byte) []byte {
	for fields, start := (FieldReader{Rest: value}), 0; fields.ReadNext(); start = len(value) - len(fields.Rest) {
		if fields.Number == enqueuedLocationsField {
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
	extended := slices.Concat(l, hashLocation(location))
	return extended[max(0, len(extended)-MaxEnqueuedLocations*locationHashBytes):]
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
	return protowire.AppendBytes(protowire.AppendTag(body, enqueuedLocationsField, protowire.BytesType), l)
}
