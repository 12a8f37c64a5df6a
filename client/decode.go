package client

import (
	"bytes"
	"errors"
	"sync"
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
	return nil
}

func aliasString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }

var responseBuffers = sync.Pool{New: func() any { return new([]byte) }}

// decodeItems gives each object a buffer of its own, so that a caller who keeps one does not keep the page.
func (p *ListPage) decodeItems(items []byte) (err error) {
	response := responseBuffers.Get().(*[]byte)
	defer responseBuffers.Put(response)
	if *response, err = listing.AppendResponse((*response)[:0], items); err != nil {
		return err
	}
	objectCount, reader := 0, keys.FieldReader{Rest: *response}
	for reader.ReadNext() {
		if reader.Number == keys.ObjectsField {
			objectCount++
		}
	}
	if reader.IsMalformed {
		return errMalformed
	}
	p.Objects = make([]Object, 0, objectCount)
	for reader.Rest = *response; err == nil && reader.ReadNext(); {
		switch reader.Number {
		case keys.ObjectsField:
			p.Objects = append(p.Objects, Object{})
			err = p.Objects[len(p.Objects)-1].decode(bytes.Clone(reader.Data))
		case keys.CommonPrefixesField:
			p.CommonPrefixes = append(p.CommonPrefixes, string(reader.Data))
		}
	}
	return err
}
