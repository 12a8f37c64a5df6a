package recovery

import (
	"cmp"

	"github.com/zephyrline/zephyr/internal/base/queue"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

// source is a node that the manager asks, with one call at a time.
type source struct {
	// storeID is the store that the answers should come from, or 0 for any witness. An address has one
	// source per ID, so that an answer which is older than an ID says nothing about that ID.
	storeID uint32
	peer    *rpc.Peer
	// witnessAddress is empty unless peer is a store that forwards the calls to that witness.
	witnessAddress string
	// rangeIDs are the ranges of the next calls. isDue asks for a call even without ranges.
	rangeIDs         queue.Unique[uint64]
	isDue, isCalling bool
	// neededAt is the last tick at which somebody depended on the source.
	neededAt int

	// hasAnswered means that the store's disk has reached the durable position that the source holds.
	hasAnswered bool
	// hasVerifiedDisk means that this position is from before the boot, and from a witness or a verified store.
	hasVerifiedDisk bool
	// positionCallNumber is that of the last answered call with a durable position, or 0.
	positionCallNumber uint64
	// votingRangeIDs are the ranges with a vote that waits for the next such answer.
	votingRangeIDs queue.Unique[uint64]
	// isEmptyWitness means that the last call was refused by a witness that has yet to join.
	isEmptyWitness bool
	// isLost means that the last answer came from another ID than storeID.
	isLost bool
	// bootEpoch is from the last answer of a store.
	bootEpoch uint64
	// isFailing means that the last call failed.
	isFailing bool
	// answeredAt is the tick of the last answer, or before that of the last heartbeat.
	answeredAt int
}

// getAddress returns that of the node whose answers s receives.
func (s *source) getAddress() string { return cmp.Or(s.witnessAddress, s.peer.Address()) }
