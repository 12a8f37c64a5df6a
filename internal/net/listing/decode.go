package listing

import (
	"bytes"
	"errors"
	"fmt"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/storage/page"
)

var errNotAnObject = errors.New("decode the page: a record is a deletion or has no bucket")

type decoder struct {
	reader page.Reader
	value  []byte
}

var decoders = sync.Pool{New: func() any { return new(decoder) }}

// AppendResponse appends items to buffer as an encoded zephyr.v1.ListResponse without a token.
func AppendResponse(buffer, items []byte) ([]byte, error) {
	for len(items) > 0 {
		number, wireType, length := protowire.ConsumeField(items)
		if length < 0 {
			return buffer, fmt.Errorf("decode the page: %w", protowire.ParseError(length))
		}
		field := items[:length]
		items = items[length:]
		if number != PagesField && number != objectsField || wireType != protowire.BytesType {
			buffer = append(buffer, field...)
			continue
		}
		content, _ := protowire.ConsumeBytes(field[protowire.SizeTag(number):])
		if number == objectsField {
			object := keys.FieldReader{Rest: content}
			if !object.ReadNext() || object.Number != keyField {
				return buffer, errors.New("decode the page: an object does not start with its key")
			}
			buffer = keys.AppendObject(buffer, objectsField, object.Data, object.Rest)
			continue
		}
		err := VisitObjects(content, func(key, value []byte) error {
			buffer = keys.AppendObject(buffer, objectsField, key, value)
			return nil
		})
		if err != nil {
			return buffer, err
		}
	}
	return buffer, nil
}

// CountObjects returns the number of objects that items claims to have, without decoding them.
func CountObjects(items []byte) (count int) {
	for reader := (keys.FieldReader{Rest: items}); reader.ReadNext(); {
		switch reader.Number {
		case PagesField:
			count += page.CountRecords(reader.Data)
		case objectsField:
			count++
		}
	}
	return count
}

// VisitObjects calls visit with each object of encodedPage, the content of a [PagesField], until that fails.
// value is an encoded zephyr.v1.Object without its key. Both arguments are valid until visit returns.
func VisitObjects(encodedPage []byte, visit func(key, value []byte) error) error {
	d := decoders.Get().(*decoder)
	defer decoders.Put(d)
	_ = d.reader.Reset(encodedPage) // The error stays.
	for d.reader.Next() {
		keyOffset := bytes.IndexByte(d.reader.Key(), 0) + 1
		if keyOffset == 0 || d.reader.IsDelete() {
			return errNotAnObject
		}
		if d.value = d.reader.AppendValue(d.value[:0]); d.reader.Err() != nil {
			break
		}
		if err := visit(d.reader.Key()[keyOffset:], d.value); err != nil {
			return err
		}
	}
	if err := d.reader.Err(); err != nil {
		return fmt.Errorf("decode the page: %w", err)
	}
	return nil
}

var responseBuffers = sync.Pool{New: func() any { return new([]byte) }}

// Unmarshal appends items to the objects and common prefixes of response, which does not alias them.
func Unmarshal(items []byte, response *zephyrv1.ListResponse) (err error) {
	buffer := responseBuffers.Get().(*[]byte)
	defer responseBuffers.Put(buffer)
	if *buffer, err = AppendResponse((*buffer)[:0], items); err != nil {
		return err
	}
	return response.UnmarshalVT(*buffer)
}
