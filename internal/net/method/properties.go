package method

import (
	"google.golang.org/protobuf/reflect/protoreflect"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/admission"
)

// FindProperties returns those of the method whose request has the given type. A call that consists of others, such as a
// Batch, has those of a write.
func FindProperties(request protoreflect.MessageDescriptor) Properties {
	fields := (*wire.Message)(nil).ProtoReflect().Descriptor().Fields()
	for _, m := range All {
		if fields.ByNumber(m.Field).Message() == request {
			return m.Properties
		}
	}
	return Properties{Kind: KindWrite, Class: admission.ClassForeground}
}
