package checker

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/zephyrline/zephyr/internal/bench/keyspace"
)

// Field numbers of zephyr.v1.Object, of a map entry and of zephyr.v1.ListResponse.
const (
	objectKeyField          = 1
	objectVersionField      = 2
	objectSizeField         = 3
	objectChecksumField     = 4
	objectLocationField     = 5
	objectUserMetadataField = 7

	entryNameField  = 1
	entryValueField = 2

	pageObjectField       = 1
	pageCommonPrefixField = 2
)

// fieldReader iterates over the fields of an encoded message without copying or allocating. A
// busy run checks millions of listed objects per second, too many to unmarshal.
type fieldReader struct {
	rest        []byte
	isMalformed bool

	// The current field. Either integer or data is set, depending on its wire type.
	number  protowire.Number
	integer uint64
	data    []byte
}

func (r *fieldReader) readNext() bool {
	if len(r.rest) == 0 {
		return false
	}
	// All fields of these messages have one-byte tags.
	number, wireType := protowire.DecodeTag(uint64(r.rest[0]))
	length := -1
	r.number, r.integer, r.data = number, 0, nil
	switch wireType {
	case protowire.VarintType:
		r.integer, length = protowire.ConsumeVarint(r.rest[1:])
	case protowire.BytesType:
		r.data, length = protowire.ConsumeBytes(r.rest[1:])
	}
	if length < 0 || r.rest[0] >= 0x80 {
		r.isMalformed = true
		return false
	}
	r.rest = r.rest[1+length:]
	return true
}

// decodeObject returns the key field of an encoded object of account, and the put that the
// object's other fields identify. The caller must check that the put was to the expected key.
func decodeObject(account keyspace.Account, encoded []byte) (key []byte, seen observation) {
	var fields keyspace.Fields
	hasUnexpectedEntry := false
	reader := fieldReader{rest: encoded}
	for reader.readNext() {
		switch reader.number {
		case objectKeyField:
			key = reader.data
		case objectVersionField:
			seen.version = reader.integer
		case objectSizeField:
			fields.Size = reader.integer
		case objectChecksumField:
			fields.Checksum = reader.data
		case objectLocationField:
			fields.Location = reader.data
		case objectUserMetadataField:
			name, value := decodeMapEntry(reader.data)
			hasUnexpectedEntry = hasUnexpectedEntry || string(name) != keyspace.MetadataName
			fields.UserMetadata = value
		}
	}
	if !reader.isMalformed && !hasUnexpectedEntry {
		seen.write, seen.isIdentified = account.IdentifyWrite(&fields)
	}
	return key, seen
}

func decodeMapEntry(encoded []byte) (name, value []byte) {
	for reader := (fieldReader{rest: encoded}); reader.readNext(); {
		switch reader.number {
		case entryNameField:
			name = reader.data
		case entryValueField:
			value = reader.data
		}
	}
	return name, value
}
