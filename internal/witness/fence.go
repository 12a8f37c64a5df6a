package witness

import (
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

// This file enforces a wire.RecoveryFence. The controller's recoverySet describes the protocol.

// adoptFence takes the saved fence, which may be nil.
func (s *server) adoptFence(fence *wire.RecoveryFence) {
	if fence.GetRecoveryCount() != s.fence.GetRecoveryCount() {
		// No log entry ends the tags of a recovered range, and only a store whose announcements are
		// accepted gets to initialize a tag again.
		s.tags.forgetAll()
		s.initializer.stores = nil
	}
	s.fence = fence
}

// checkFence returns a refusal for the announcements of a fenced store or range, or nil.
func (s *server) checkFence(request *wire.AnnounceRequest) *wire.Message {
	if s.fence == nil {
		return nil
	}
	if _, isFenced := slices.BinarySearch(s.fence.StoreIds, request.StoreId); isFenced {
		return rpc.NewError(wire.Code_CODE_FAILED_PRECONDITION, "store %d may have a replica that a recovery has superseded", request.StoreId)
	}
	for _, announcement := range request.Announcements {
		if _, isFenced := slices.BinarySearch(s.fence.RangeIds, announcement.RangeId); isFenced {
			return rpc.NewError(wire.Code_CODE_FAILED_PRECONDITION, "a recovery has superseded range %d", announcement.RangeId)
		}
	}
	return nil
}

// IsFenced reports whether one of witnesses has answered that a recovery has superseded a replica of this
// store, and no quorum of them accepts its announcements.
func (a *Announcer) IsFenced(witnesses []*wire.Member) bool {
	isFenced, acknowledgingCount := false, 0
	for _, s := range a.streams {
		if !s.isRevoked && routing.ContainsMember(witnesses, s.witnessID) {
			isFenced = isFenced || s.isFenced
			if s.isAcknowledging {
				acknowledgingCount++
			}
		}
	}
	return isFenced && acknowledgingCount < routing.WitnessQuorum
}
