package keys

import (
	"time"

	"google.golang.org/protobuf/encoding/protowire"
)

// Field numbers of zephyr.v1.Object.
const (
	KeyField          = 1
	VersionField      = 2
	SizeField         = 3
	ChecksumField     = 4
	LocationField     = 5
	ModifiedAtField   = 6
	UserMetadataField = 7
	RevisionField     = 8
	AttributesField   = 9

	IsVersionedField    = 10
	IsDeleteMarkerField = 11
	SourceVersionField  = 12

	BucketField       = 13
	NoncurrentAtField = 14
)

// Field numbers of zephyr.v1.ListResponse.
const (
	ObjectsField        = 1
	CommonPrefixesField = 2
)

// Field numbers of a map entry and of google.protobuf.Timestamp.
const (
	mapKeyField, mapValueField = 1, 2
	secondsField, nanosField   = 1, 2
)

// FieldReader iterates over the fields of an encoded message without copying or allocating. Listed
// objects pass by the million per second, too many to unmarshal.
type FieldReader struct {
	// Rest is the part of the message that has not been read.
	Rest        []byte
	IsMalformed bool

	// The current field. Integer is set for a varint, Data for a length-delimited field, and neither for others.
	Number  protowire.Number
	Integer uint64
	Data    []byte
}

// ReadNext advances to the next field. It returns false at the end, or if the message is malformed.
func (r *FieldReader) ReadNext() bool {
	if len(r.Rest) == 0 {
		return false
	}
	// Nearly all fields have a tag of one byte, and a length of one byte.
	if tag := r.Rest[0]; tag&0x87 == byte(protowire.BytesType) && tag >= 8 && len(r.Rest) > 1 {
		if end := 2 + int(r.Rest[1]); end < 2+0x80 && end <= len(r.Rest) {
			r.Number, r.Integer, r.Data, r.Rest = protowire.Number(tag>>3), 0, r.Rest[2:end:end], r.Rest[end:]
			return true
		}
	}
	if tag := r.Rest[0]; tag&0x87 == byte(protowire.VarintType) && tag >= 8 {
		if integer, length := protowire.ConsumeVarint(r.Rest[1:]); length > 0 {
			r.Number, r.Integer, r.Data, r.Rest = protowire.Number(tag>>3), integer, nil, r.Rest[1+length:]
			return true
		}
	}
	number, wireType, tagLength := protowire.ConsumeTag(r.Rest)
	r.Number, r.Integer, r.Data = number, 0, nil
	length := -1
	switch {
	case tagLength < 0:
	case wireType == protowire.VarintType:
		r.Integer, length = protowire.ConsumeVarint(r.Rest[tagLength:])
	case wireType == protowire.BytesType:
		r.Data, length = protowire.ConsumeBytes(r.Rest[tagLength:])
		r.Data = r.Data[:len(r.Data):len(r.Data)]
	default:
		length = protowire.ConsumeFieldValue(number, wireType, r.Rest[tagLength:])
	}
	if r.IsMalformed = length < 0; !r.IsMalformed {
		r.Rest = r.Rest[tagLength+length:]
	}
	return !r.IsMalformed
}

// DecodeMapEntry returns the parts of an entry of user_metadata.
func DecodeMapEntry(entry []byte) (name, value []byte, isValid bool) {
	reader := FieldReader{Rest: entry}
	for reader.ReadNext() {
		switch reader.Number {
		case mapKeyField:
			name = reader.Data
		case mapValueField:
			value = reader.Data
		}
	}
	return name, value, !reader.IsMalformed
}

// DecodeTimestamp returns an encoded google.protobuf.Timestamp, in UTC.
func DecodeTimestamp(timestamp []byte) (_ time.Time, isValid bool) {
	var seconds, nanoseconds int64
	reader := FieldReader{Rest: timestamp}
	for reader.ReadNext() {
		switch reader.Number {
		case secondsField:
			seconds = int64(reader.Integer)
		case nanosField:
			nanoseconds = int64(reader.Integer)
		}
	}
	return time.Unix(seconds, nanoseconds).UTC(), !reader.IsMalformed
}
