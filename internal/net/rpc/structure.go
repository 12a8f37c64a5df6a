package rpc

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/zephyrline/zephyr/internal/base/keys"
)

// maxNestedMessageCount is above that of any valid request. Map entries do not count.
const maxNestedMessageCount = 4 * keys.MaxListKeys

// ErrGroup refuses a wire type that no schema has. The decoder skips nested groups by recursion, so
// 20 KB of them would take a stack of over 1 MB.
var ErrGroup = errors.New("the request has a protobuf group")

// CheckStructure returns an error if decoding payload as a message of the given type would take far more
// memory than any valid request. It leaves malformed input to the decoder.
func CheckStructure(descriptor protoreflect.MessageDescriptor, payload []byte) error {
	var messageCount int
	return checkFields(descriptor, payload, &messageCount)
}

func checkFields(descriptor protoreflect.MessageDescriptor, payload []byte, messageCount *int) error {
	for {
		number, fieldType, tagBytes := protowire.ConsumeTag(payload)
		if tagBytes < 0 {
			return nil
		} else if fieldType == protowire.StartGroupType {
			return ErrGroup
		}
		value := payload[tagBytes:]
		valueBytes := protowire.ConsumeFieldValue(number, fieldType, value)
		if valueBytes < 0 {
			return nil
		}
		payload = value[valueBytes:]
		field := descriptor.Fields().ByNumber(number)
		if field == nil || field.Message() == nil || fieldType != protowire.BytesType {
			continue
		}
		if !field.IsMap() {
			if *messageCount++; *messageCount > maxNestedMessageCount {
				return fmt.Errorf("the request has over %d nested messages and list elements", maxNestedMessageCount)
			}
		}
		nested, _ := protowire.ConsumeBytes(value)
		if err := checkFields(field.Message(), nested, messageCount); err != nil {
			return err
		}
	}
}
