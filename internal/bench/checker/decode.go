package checker

import (
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/bench/keyspace"
)

// decodeObject returns the key field of an encoded object of account, and the put that the
// object's other fields identify. The caller must check that the put was to the expected key.
func decodeObject(account keyspace.Account, encoded []byte) (key []byte, seen observation) {
	var fields keyspace.Fields
	hasUnexpectedField, hasEnqueuedLocations := false, false
	reader := keys.FieldReader{Rest: encoded}
	for reader.ReadNext() {
		switch reader.Number {
		case keys.KeyField:
			key = reader.Data
		case keys.VersionField:
			seen.version = reader.Integer
		case keys.RevisionField: // gRPC and JSON send it after the version, from which only an Update makes it differ.
			hasUnexpectedField = hasUnexpectedField || reader.Integer != seen.version
		case keys.SizeField:
			fields.Size = reader.Integer
		case keys.ChecksumField:
			fields.Checksum = reader.Data
		case keys.LocationField:
			fields.Location = reader.Data
		case keys.UserMetadataField:
			name, value, isValid := keys.DecodeMapEntry(reader.Data)
			hasUnexpectedField = hasUnexpectedField || !isValid || string(name) != keyspace.MetadataName
			fields.UserMetadata = value
		case keys.EnqueuedLocationsField:
			hasEnqueuedLocations = true
		case keys.ModifiedAtField:
		default:
			hasUnexpectedField = true
		}
	}
	// Only a stored value, which has no key, may have them. In a public object they would have leaked.
	hasUnexpectedField = hasUnexpectedField || hasEnqueuedLocations && key != nil
	if !reader.IsMalformed && !hasUnexpectedField {
		seen.write, seen.isIdentified = account.IdentifyWrite(&fields)
	}
	return key, seen
}
