package raft

import "github.com/zephyrline/zephyr/internal/base/routing"

// MessageType selects the fields of a [Message] that are meaningful.
type MessageType uint8

// The values are part of the wire format.
const (
	// MsgAppend has the Entries after Position, and Commit.
	MsgAppend MessageType = iota + 1
	// MsgAppendResponse has the Index up to which the sender has synced the leader's log. A rejection has
	// the Index of the append's Position, and the last Position at which the two logs may match.
	// It echoes the ReadRound of the append, which counts the calls of Node.DiscardAcknowledgements.
	MsgAppendResponse
	// MsgHeartbeat has Commit, which its receiver has acknowledged, and ReadRound.
	MsgHeartbeat
	// MsgHeartbeatResponse echoes ReadRound.
	MsgHeartbeatResponse
	// MsgPreVote has the candidate's next Term and its last Position. A grant echoes that term.
	MsgPreVote
	MsgPreVoteResponse
	// MsgVote has the candidate's last Position. A grant to another node echoes it, from version 5 on.
	MsgVote
	MsgVoteResponse
	// MsgTimeoutNow asks its receiver to campaign without a pre-vote. It can win once it has Position.
	MsgTimeoutNow
	// MsgSynced tells a node that its own log is durable up to Index. Term is the log's overwrite count.
	// It never leaves the store.
	MsgSynced
)

// GetResponseType returns the type that answers t, or 0 if t is not a request.
func (t MessageType) GetResponseType() MessageType {
	if t == MsgAppend || t == MsgHeartbeat || t == MsgPreVote || t == MsgVote {
		return t + 1
	}
	return 0
}

// Message passes between two nodes of a range.
type Message struct {
	Type        MessageType
	IsRejection bool
	// IsTransfer marks a MsgVote that the leader has asked for.
	IsTransfer bool
	// IsQuiescing marks the last MsgHeartbeat of an idle leader. It gets no response.
	IsQuiescing bool
	// IsCommitNotice marks a MsgAppend that only carries the commit index. It gets no response unless it is rejected.
	IsCommitNotice bool
	// NeedsProtection marks a MsgAppend whose sender does not expect every voter to acknowledge it, and then
	// its response or MsgSynced. The host delivers those a second time once they are protected.
	NeedsProtection bool
	// IsUnprotected marks a MsgAppendResponse, MsgSynced or MsgVoteResponse that a rollback of the disk could take back unnoticed.
	IsUnprotected bool
	From, To      uint32
	Term          uint64
	Position      routing.Position
	Index         uint64
	Commit        uint64
	ReadRound     uint64
	// Entries is valid only during the call that passes the message. The data of an entry is immutable.
	Entries []Entry
}
