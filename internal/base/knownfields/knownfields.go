// Package knownfields supports the generated CheckKnownFields methods. A protobuf decoder accepts what its schema
// lacks, so without that check an older release would ignore a newer one's condition or operation.
package knownfields

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// ErrUnknown is wrapped by every error about content that a later release may have produced.
var ErrUnknown = errors.New("this release does not know it")

// Checker is implemented by every generated message.
type Checker interface {
	// CheckKnownFields returns an error if the message, or one in it, has a field or an enum value that the schema
	// lacks. It ignores reserved field numbers, which an earlier release may set.
	CheckKnownFields() error
}

// CheckTopLevel is CheckKnownFields without the nested messages and the enums.
func CheckTopLevel(message proto.Message) error {
	reflected := message.ProtoReflect()
	for fields := reflected.GetUnknown(); len(fields) > 0; {
		number, _, length := protowire.ConsumeField(fields)
		if descriptor := reflected.Descriptor(); length < 0 || !descriptor.ReservedRanges().Has(number) {
			if field := descriptor.Fields().ByNumber(number); field != nil {
				return fmt.Errorf("field %s has another wire type, so %w", field.FullName(), ErrUnknown)
			}
			return fmt.Errorf("%s has field number %d, and %w", descriptor.FullName(), number, ErrUnknown)
		}
		fields = fields[length:]
	}
	return nil
}

// NewEnumError returns the error for an undefined value of the named field.
func NewEnumError(fieldName string, value int32) error {
	return fmt.Errorf("field %s has the value %d, and %w", fieldName, value, ErrUnknown)
}
