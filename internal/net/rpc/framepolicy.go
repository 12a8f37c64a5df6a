package rpc

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
)

const (
	// maxRequestFrameBytes is above the largest valid request, a Put with thousands of metadata entries.
	maxRequestFrameBytes = 64 << 10
	// MaxAdminFrameBytes is for the parts of an import, on a store. The HTTP port has the same limit.
	MaxAdminFrameBytes = 256 << 10
	// maxRefusedFrameBytes is for a sender that may send nothing. It lets the refusal name the call.
	maxRefusedFrameBytes = 256
	// A frame of up to maxUncheckedFrameBytes cannot hold maxNestedMessageCount messages.
	maxUncheckedFrameBytes = 2 * maxNestedMessageCount

	clientBodies = 1<<getField | 1<<putField | 1<<deleteField | 1<<listField | 1<<listGarbageField | 1<<ackGarbageField |
		1<<watchRoutingField | 1<<pingField
	adminBodies = clientBodies | 1<<controlField | 1<<storeRequestField
)

// FramePolicy says which frames a sender that is not a node may send. It works on the encoding,
// because a decoded frame can be a hundred times as large. [Serve] applies the finer rules.
type FramePolicy struct {
	// MaxBytes is the limit on the encoded size of a message.
	MaxBytes int
	// bodies has a bit for the field number of each permitted body.
	bodies uint64
}

// GetFramePolicy returns the policy for a sender with role. Only a cache serves clients.
func GetFramePolicy(role event.Role, servesClients bool) *FramePolicy {
	switch {
	case role&event.RoleAdmin != 0 && servesClients:
		return &FramePolicy{maxRequestFrameBytes, adminBodies}
	case role&event.RoleAdmin != 0:
		return &FramePolicy{MaxAdminFrameBytes, adminBodies}
	case servesClients:
		return &FramePolicy{maxRequestFrameBytes, clientBodies}
	default:
		return &FramePolicy{MaxBytes: maxRefusedFrameBytes}
	}
}

// ForbiddenFrameError is the refusal of a frame whose type its sender may not send.
type ForbiddenFrameError struct {
	CallID uint64
	field  protowire.Number
}

func (e *ForbiddenFrameError) Error() string {
	name := fmt.Sprintf("body field %d", e.field)
	if field := (&wire.Message{}).ProtoReflect().Descriptor().Fields().ByNumber(e.field); field != nil {
		name = string(field.Name())
	}
	return "the role in the certificate does not permit " + name + " on this node"
}

// Check returns an error unless payload is well-formed at its top level and each of its bodies is
// permitted. The decoder would decode all of them, and keep the last. A large payload must also pass CheckStructure.
func (p *FramePolicy) Check(payload []byte) error {
	var callID uint64
	if len(payload) > maxUncheckedFrameBytes {
		if err := CheckStructure((*wire.Message)(nil).ProtoReflect().Descriptor(), payload); err != nil {
			return err
		}
	}
	for len(payload) > 0 {
		field, fieldType, length := protowire.ConsumeTag(payload)
		if length > 0 {
			switch payload = payload[length:]; {
			case field == callIDField && fieldType == protowire.VarintType:
				callID, length = protowire.ConsumeVarint(payload)
			case fieldType != protowire.VarintType && p.bodies>>field&1 == 0:
				return &ForbiddenFrameError{callID, field}
			default:
				length = protowire.ConsumeFieldValue(field, fieldType, payload)
			}
		}
		if length < 0 {
			return protowire.ParseError(length)
		}
		payload = payload[length:]
	}
	if p.bodies == 0 {
		return &ForbiddenFrameError{CallID: callID}
	}
	return nil
}
