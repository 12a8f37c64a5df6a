// Package rpc adds calls, timeouts, reconnection and authorization to the connections of an
// event loop.
package rpc

import (
	"fmt"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/knownfields"
	"github.com/zephyrline/zephyr/internal/net/method"
)

// DefaultTimeout applies to a call that states none.
const DefaultTimeout = 5 * time.Second

// Serve wraps the handler of a node's inbound connections. It answers pings, and refuses the
// messages that the peer's role does not permit, or that have a field which this release would ignore.
func Serve(handler event.Handler) event.Handler { return server{handler} }

type server struct{ event.Handler }

func (s server) HandleMessage(conn event.Conn, message *wire.Message) {
	switch err := checkKnownFields(message); {
	case message.GetPing() != nil:
		conn.Send(&wire.Message{CallId: message.CallId})
	case err != nil:
		Reply(conn, message, NewError(wire.Code_CODE_INVALID_ARGUMENT, "%v", err))
	case conn.Role()&getPermittedRoles(message) == 0:
		Reply(conn, message, NewError(wire.Code_CODE_PERMISSION_DENIED,
			"the role in the certificate does not permit %T", message.Body))
	default:
		s.Handler.HandleMessage(conn, message)
	}
}

// checkKnownFields covers the requests that read or change data, but for those of clients, which
// method.Method.Validate covers. In the other messages, a later release adds only fields that may be ignored.
func checkKnownFields(message *wire.Message) error {
	switch body := message.Body.(type) {
	case nil:
		return knownfields.CheckTopLevel(message)
	case *wire.Message_ReadRequest:
		return body.ReadRequest.CheckKnownFields()
	case *wire.Message_WriteRequest:
		return body.WriteRequest.CheckKnownFields()
	case *wire.Message_StoreRequest:
		return body.StoreRequest.CheckKnownFields()
	case *wire.Message_Control:
		switch body.Control.GetBody().(type) {
		case *wire.Control_Heartbeat, *wire.Control_CellReport, *wire.Control_OfferRange:
		default:
			return body.Control.CheckKnownFields()
		}
	}
	return nil
}

func getPermittedRoles(message *wire.Message) event.Role {
	if method.Find(message) != nil {
		return event.RoleAny
	}
	switch body := message.Body.(type) {
	case *wire.Message_WatchRouting:
		return event.RoleAny
	case *wire.Message_StoreRequest:
		switch body.StoreRequest.GetOperation().(type) {
		case *wire.StoreRequest_Probe, *wire.StoreRequest_Bootstrap, *wire.StoreRequest_PrepareImport, *wire.StoreRequest_UploadChunk, *wire.StoreRequest_Import, *wire.StoreRequest_LoadParts,
			*wire.StoreRequest_ImportWrite, *wire.StoreRequest_Describe, *wire.StoreRequest_DeclareLost, *wire.StoreRequest_EpochFence, *wire.StoreRequest_AssignIdentity, *wire.StoreRequest_CreateSystemRange:
			return event.RoleNode | event.RoleAdmin
		}
	case *wire.Message_Control:
		switch body.Control.GetBody().(type) {
		case *wire.Control_ListCells, *wire.Control_ListRecoveries, *wire.Control_GetSettings:
			return event.RoleNode | event.RoleAdmin
		}
	}
	return event.RoleNode
}

// IsPermittedToOutdatedPeer reports whether a node whose binary is older than the cluster's version may send message.
// These are the calls by which its controller can learn that its cell has been replaced. None has an effect.
func IsPermittedToOutdatedPeer(message *wire.Message) bool {
	control := message.GetControl()
	return message.GetPing() != nil || control.GetListCells() != nil || control.GetCellReport() != nil
}

// Reply sends reply as the answer to request, unless request expects none.
func Reply(conn event.Conn, request, reply *wire.Message) {
	if request.CallId != 0 {
		reply.CallId = request.CallId
		conn.Send(reply)
	}
}

// NewError returns a message that holds an error.
func NewError(code wire.Code, format string, arguments ...any) *wire.Message {
	return WrapError(&wire.Error{Code: code, Message: fmt.Sprintf(format, arguments...)})
}

// NewWrongRoleError answers a request that a node of role does not serve. The request may be valid, and meant
// for a node that had the address before. Only a probe asks about the address itself, so it is refused for good.
func NewWrongRoleError(role string, request *wire.Message) *wire.Message {
	code := wire.Code_CODE_UNAVAILABLE
	if request.Body == nil || request.GetStoreRequest().GetProbe() != nil {
		code = wire.Code_CODE_INVALID_ARGUMENT
	}
	return NewError(code, "a %s does not serve %T", role, request.Body)
}

// WrapError returns a message that holds failure.
func WrapError(failure *wire.Error) *wire.Message {
	return &wire.Message{Body: &wire.Message_Error{Error: failure}}
}

// GetTimeout returns how long the sender of request waits for a reply.
func GetTimeout(request *wire.Message) time.Duration {
	if request.TimeoutMilliseconds == 0 {
		return DefaultTimeout
	}
	return time.Duration(request.TimeoutMilliseconds) * time.Millisecond
}
