package rpc

import wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"

// NewNoClusterError has a code that no other reply of a witness has. It tells a store that the witness at
// this address has an empty directory, and so knows nothing.
func NewNoClusterError() *wire.Message {
	return NewError(wire.Code_CODE_NOT_FOUND, "the witness belongs to no cluster")
}

// IsNoClusterError reports whether the reply of a witness is from [NewNoClusterError].
func IsNoClusterError(reply *wire.Message) bool {
	return reply.GetError().GetCode() == wire.Code_CODE_NOT_FOUND
}
