package client

import (
	"bytes"
	"errors"
	"time"
	"unsafe"

	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/net/listing"
)

var errMalformed = errors.New("malformed protobuf encoding")

// decodeValue returns nil for an empty value. It takes ownership of value.
func decodeValue(key string, value []byte) (*Object, error) {
	if len(value) == 0 {
		return nil, nil
	}
	object := &Object{Key: key}
	if err := object.decode(value); err != nil {
		return nil, newDecodingError(err)
	}
	return object, nil
}

// decode sets the fields that an encoded zephyr.v1.Object has. They share the memory of encoded, and do
// not overlap, so the strings stay immutable. The generated decoder would allocate once for each field.
func (o *Object) decode(encoded []byte) error {
	o.ModifiedAt = time.Unix(0, 0).UTC()
	reader, isValid := keys.FieldReader{Rest: encoded}, true
	for isValid && reader.ReadNext() {
		switch reader.Number {
		case keys.KeyField:
			o.Key = aliasString(reader.Data)
		case keys.VersionField:
			o.Version = reader.Integer
		case keys.RevisionField:
			o.Revision = reader.Integer
		case keys.AttributesField:
			o.Attributes = reader.Data
		case keys.IsVersionedField:
			o.IsVersioned = true
		case keys.IsDeleteMarkerField:
			o.IsDeleteMarker = true
		case keys.SourceVersionField:
			o.SourceVersion = aliasString(reader.Data)
		case keys.SizeField:
			o.Size = reader.Integer
		case keys.ChecksumField:
			o.Checksum = reader.Data
		case keys.LocationField:
			o.Location = reader.Data
		case keys.ModifiedAtField:
			o.ModifiedAt, isValid = keys.DecodeTimestamp(reader.Data)
		case keys.UserMetadataField:
			if o.UserMetadata == nil {
				o.UserMetadata = map[string]string{}
			}
			var name, value []byte
			name, value, isValid = keys.DecodeMapEntry(reader.Data)
			o.UserMetadata[aliasString(name)] = aliasString(value)
		}
	}
	if !isValid || reader.IsMalformed {
		return errMalformed
	}
	o.Revision = max(o.Revision, o.Version) // A stored value has its revision only if that differs.
	return nil
}

func aliasString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }

// decodeItems gives each object a buffer of its own, so that a caller who keeps one does not keep the page.
func (p *ListPage) decodeItems(items []byte) (err error) {
	p.Objects = make([]Object, 0, min(listing.CountObjects(items), keys.MaxListKeys))
	reader := keys.FieldReader{Rest: items}
	for err == nil && reader.ReadNext() {
		switch reader.Number {
		case listing.PagesField:
			err = listing.VisitObjects(reader.Data, p.addObject)
		case keys.ObjectsField:
			err = p.addObject(nil, reader.Data)
		case keys.CommonPrefixesField:
			p.CommonPrefixes = append(p.CommonPrefixes, string(reader.Data))
		}
	}
	if reader.IsMalformed {
		return errMalformed
	}
	return err
}

// addObject copies its arguments. key is empty if encoded has it.
func (p *ListPage) addObject(key, encoded []byte) error {
	owned := bytes.Join([][]byte{key, encoded}, nil) // It does not clear the memory first.
	p.Objects = append(p.Objects, Object{Key: aliasString(owned[:len(key)])})
	return p.Objects[len(p.Objects)-1].decode(owned[len(key):])
}
