package replica

import (
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/store/raft"
)

// This file converts between raft.Message and wire.RaftMessage.

// IsBulk reports whether the message belongs on the connection for appends.
func (s *Send) IsBulk() bool { return s.Message.Type == raft.MsgAppend }

// EncodeHeader sets all fields of encoded but its entries.
func (s *Send) EncodeHeader(encoded *wire.RaftMessage, rangeID uint64) {
	message := &s.Message
	encoded.RangeId, encoded.Type, encoded.From, encoded.To = rangeID, uint32(message.Type), message.From, message.To
	encoded.Term, encoded.Position, encoded.Index = message.Term, uint64(message.Position), message.Index
	encoded.Commit, encoded.ReadRound = message.Commit, message.ReadRound
	encoded.IsQuiescing, encoded.IsRejection, encoded.IsTransfer = message.IsQuiescing, message.IsRejection, message.IsTransfer
	encoded.NeedsProtection, encoded.IsUnprotected = message.NeedsProtection && s.IsBulk(), message.IsUnprotected
	encoded.IsCommitNotice, encoded.PromisesCommitNotice = message.IsCommitNotice, s.PromisesCommitNotice
	encoded.ReplicatedIndex, encoded.UnappliedCount = s.ReplicatedIndex, s.UnappliedCount
}

// decodeMessage appends the entries to buffer. It copies their data, so message can be recycled.
func decodeMessage(message *wire.RaftMessage, buffer []raft.Entry, pool *EntryPool) raft.Message {
	for _, entry := range message.Entries {
		buffer = append(buffer, raft.Entry{Position: routing.Position(entry.Position), Data: append(pool.take(len(entry.Data))[:0], entry.Data...)})
	}
	return raft.Message{
		Type: raft.MessageType(message.Type), From: message.From, To: message.To, Term: message.Term,
		Position: routing.Position(message.Position), Index: message.Index, Commit: message.Commit, ReadRound: message.ReadRound,
		IsQuiescing: message.IsQuiescing, IsRejection: message.IsRejection, IsTransfer: message.IsTransfer, Entries: buffer,
		NeedsProtection: message.NeedsProtection, IsUnprotected: message.IsUnprotected, IsCommitNotice: message.IsCommitNotice,
	}
}

// NewNoReplicaNotice returns what a store sends in place of the response to request, if its addressee
// is destroyed or else does not exist yet. It returns nil if request expects no response.
func NewNoReplicaNotice(request *wire.RaftMessage, isDestroyed bool) *wire.RaftMessage {
	responseType := raft.MessageType(request.Type).GetResponseType()
	if responseType == 0 {
		return nil
	}
	return &wire.RaftMessage{
		RangeId: request.RangeId, From: request.To, To: request.From, IsMissing: !isDestroyed, IsDestroyed: isDestroyed,
		Type: uint32(responseType), Term: request.Term, ReadRound: request.ReadRound,
		Index: routing.Position(request.Position).Index() + uint64(len(request.Entries)),
	}
}
