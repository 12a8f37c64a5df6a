package rpc

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/net/method"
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
)

var (
	messageFields = (*wire.Message)(nil).ProtoReflect().Descriptor().Fields()
	callIDField   = messageFields.ByName("call_id").Number()

	// bodyRoles has, by field number, the roles other than RoleNode that may send a body.
	bodyRoles = func() (roles [fieldLimit]event.Role) {
		for _, m := range method.All {
			roles[m.Field] = event.RoleClient | event.RoleAdmin
		}
		for name, role := range map[protoreflect.Name]event.Role{
			"watch_routing": event.RoleClient | event.RoleAdmin,
			"ping":          event.RoleClient | event.RoleAdmin,
			"control":       event.RoleAdmin,
			"store_request": event.RoleAdmin,
		} {
			roles[messageFields.ByName(name).Number()] = role
		}
		return roles
	}()
)

// FramePolicy says which frames a sender that is not a node may send. It works on the encoding,
// because a decoded frame can be a hundred times as large. [Serve] applies the finer rules.
type FramePolicy struct {
	// MaxBytes is the limit on the encoded size of a message.
	MaxBytes int
	// role selects the permitted bodies in bodyRoles. It is 0 for a sender that may send nothing.
	role event.Role
}

// GetFramePolicy returns the policy for a sender with role. Only a cache serves clients.
func GetFramePolicy(role event.Role, servesClients bool) *FramePolicy {
	switch {
	case role&event.RoleAdmin != 0 && servesClients:
		return &FramePolicy{maxRequestFrameBytes, event.RoleAdmin}
	case role&event.RoleAdmin != 0:
		return &FramePolicy{MaxAdminFrameBytes, event.RoleAdmin}
	case servesClients:
		return &FramePolicy{maxRequestFrameBytes, event.RoleClient}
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
	if field := messageFields.ByNumber(e.field); field != nil {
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
			case fieldType != protowire.VarintType && (field >= fieldLimit || bodyRoles[field]&p.role == 0) && !isUnknownCall(field, fieldType):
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
	if p.role == 0 {
		return &ForbiddenFrameError{CallID: callID}
	}
	return nil
}

// isUnknownCall reports whether a field may be a call of a later release. The decoder only copies it, and
// [Serve] refuses it without failing the connection's other calls.
func isUnknownCall(field protowire.Number, fieldType protowire.Type) bool {
	return fieldType == protowire.BytesType && messageFields.ByNumber(field) == nil
}
