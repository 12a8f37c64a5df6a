package httpapi

import (
	"bytes"
	"fmt"
	"sync"

	"github.com/go-json-experiment/json/jsontext"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/zephyrline/zephyr/internal/base/strictbase64"
)

// valueChecker finds the JSON values that protojson accepts but does not keep: a null and an empty
// request_id, which it reads as unset, and base64 whose last bits it drops.
type valueChecker struct {
	input   bytes.Buffer
	decoder jsontext.Decoder
	// text and decoded are reused buffers.
	text, decoded []byte
}

var valueCheckers = sync.Pool{New: func() any { return &valueChecker{} }}

// checkJSONValues returns an error for the first such value in data, at any depth. protojson must
// have accepted data as a message of the given type.
func checkJSONValues(message protoreflect.MessageDescriptor, data []byte) error {
	c := valueCheckers.Get().(*valueChecker)
	defer valueCheckers.Put(c)
	c.input = *bytes.NewBuffer(data)
	c.decoder.Reset(&c.input)
	return c.checkMessage(message)
}

func (c *valueChecker) checkMessage(message protoreflect.MessageDescriptor) error {
	return c.checkElements(func() error {
		if err := c.readText(); err != nil {
			return err
		}
		field := message.Fields().ByJSONName(string(c.text))
		if field == nil {
			field = message.Fields().ByTextName(string(c.text))
		}
		if field == nil {
			return fmt.Errorf("unknown field %q", c.text)
		}
		return c.checkValue(field)
	})
}

func (c *valueChecker) checkValue(field protoreflect.FieldDescriptor) error {
	kind := c.decoder.PeekKind()
	switch {
	case kind == 'n':
		return fmt.Errorf("%s is null; give it a value, or omit the field", field.Name())
	case kind == '[':
		return c.checkElements(func() error { return c.checkValue(field) })
	case kind == '{' && field.IsMap():
		return c.checkElements(func() error {
			if err := c.decoder.SkipValue(); err != nil {
				return err
			}
			return c.checkValue(field.MapValue())
		})
	case kind == '{':
		return c.checkMessage(field.Message())
	case field.Kind() == protoreflect.BytesKind:
		err := c.readText()
		if err == nil {
			c.decoded, err = strictbase64.AppendDecode(c.decoded[:0], c.text, string(field.Name()))
		}
		return err
	}
	value, err := c.decoder.ReadValue()
	if field.Name() == "request_id" && string(value) == `""` {
		return fmt.Errorf("%s is %s; give it a value, or omit the field", field.Name(), value)
	}
	return err
}

// checkElements reads an object or an array, and calls checkElement at the start of each member or element.
func (c *valueChecker) checkElements(checkElement func() error) error {
	_, err := c.decoder.ReadToken()
	for err == nil && c.decoder.PeekKind() != '}' && c.decoder.PeekKind() != ']' {
		err = checkElement()
	}
	if err == nil {
		_, err = c.decoder.ReadToken()
	}
	return err
}

// readText reads a string into c.text.
func (c *valueChecker) readText() error {
	value, err := c.decoder.ReadValue()
	if err == nil {
		c.text, err = jsontext.AppendUnquote(c.text[:0], value)
	}
	return err
}
