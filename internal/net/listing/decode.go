package listing

import (
	"bytes"
	"errors"
	"fmt"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/storage/page"
)

var errNotAnObject = errors.New("a record is a deletion or has no bucket")

type decoder struct {
	reader page.Reader
	value  []byte
}

var decoders = sync.Pool{New: func() any { return new(decoder) }}

// AppendResponse appends items to buffer as an encoded zephyr.v1.ListResponse without a token.
func AppendResponse(buffer, items []byte) ([]byte, error) {
	d := decoders.Get().(*decoder)
	defer decoders.Put(d)
	for len(items) > 0 {
		number, wireType, length := protowire.ConsumeField(items)
		if length < 0 {
			return buffer, fmt.Errorf("decode the page: %w", protowire.ParseError(length))
		}
		field := items[:length]
		items = items[length:]
		if number != pagesField || wireType != protowire.BytesType {
			buffer = append(buffer, field...)
			continue
		}
		encodedPage, _ := protowire.ConsumeBytes(field[protowire.SizeTag(pagesField):])
		var err error
		if buffer, err = d.appendObjects(buffer, encodedPage); err != nil {
			return buffer, fmt.Errorf("decode the page: %w", err)
		}
	}
	return buffer, nil
}

func (d *decoder) appendObjects(buffer, encodedPage []byte) ([]byte, error) {
	if err := d.reader.Reset(encodedPage); err != nil {
		return buffer, err
	}
	for d.reader.Next() {
		_, key, hasBucket := bytes.Cut(d.reader.Key(), []byte{0})
		if !hasBucket || d.reader.IsDelete() {
			return buffer, errNotAnObject
		}
		d.value = d.reader.AppendValue(d.value[:0])
		buffer = appendObjectField(buffer, key, d.value)
	}
	return buffer, d.reader.Err()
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
