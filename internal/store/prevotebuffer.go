package store

import (
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/store/raft"
)

const (
	maxBufferedPreVotes   = 256
	preVoteRetentionTicks = 2
)

// preVoteBuffer retains pre-vote requests for unknown ranges. The leader of a range that has just
// split campaigns for the new ranges before its followers have applied the split.
type preVoteBuffer struct {
	tickCount int
	requests  []bufferedPreVote
}

type bufferedPreVote struct {
	fromStoreID uint32
	message     *wire.RaftMessage
	expiryTick  int
}

// add ignores any other type of message, and drops a request while the buffer is full.
func (b *preVoteBuffer) add(fromStoreID uint32, message *wire.RaftMessage) {
	if raft.MessageType(message.Type) == raft.MsgPreVote && len(b.requests) < maxBufferedPreVotes {
		b.requests = append(b.requests, bufferedPreVote{fromStoreID, message.CloneVT(), b.tickCount + preVoteRetentionTicks})
	}
}

func (b *preVoteBuffer) deliverTo(r *localReplica, handle func(fromStoreID uint32, message *wire.RaftMessage)) {
	for _, request := range b.requests {
		if request.message.RangeId == r.GetRangeID() && request.message.To == r.GetID() {
			handle(request.fromStoreID, request.message)
		}
	}
}

func (b *preVoteBuffer) tick() {
	b.tickCount++
	b.requests = slices.DeleteFunc(b.requests, func(request bufferedPreVote) bool { return request.expiryTick <= b.tickCount })
}
