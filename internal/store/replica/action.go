package replica

import (
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/store/raft"
)

// Action is an effect that a replica asks of its store. It is one of the types in this file. Those
// that occur with every entry are pointers into reused memory, which is valid until the next call of
// [Actions.Next].
type Action interface{ isAction() }

// Actions for the log.
type (
	// ResetLog records that the log starts anew after Base.
	ResetLog struct{ Base routing.Position }
	// SaveEntries records Entries, which replace those at their indexes and above.
	SaveEntries struct{ Entries []raft.Entry }
	// SaveHardState records State. Unless MustSync is set, only the commit index has changed.
	SaveHardState struct {
		State    raft.HardState
		MustSync bool
	}
	// AwaitSync passes Message on once the saved entries, term and vote are durable: to [Replica.HandleSynced] if
	// they are protected too, and otherwise to [Replica.HandleUnprotectedSync].
	AwaitSync struct{ Message raft.Message }
	// AwaitProtection passes Message to [Replica.HandleSynced] once all that is durable is protected. It may drop Message.
	AwaitProtection struct{ Message raft.Message }
)

// Actions for other nodes.
type (
	// Send sends a Raft message, for which Peers.CanSend has held.
	Send struct {
		StoreID uint32
		Message raft.Message
		// ReplicatedIndex is set by a leader, and UnappliedCount by a follower.
		ReplicatedIndex, UnappliedCount uint64
		// PromisesCommitNotice is set by a leader.
		PromisesCommitNotice bool
	}
	// SendNotice sends a message that is not one of Raft's. It may be lost.
	SendNotice struct {
		StoreID uint32
		Notice  *wire.RaftMessage
	}
	// SendRequest sends a request that needs no reply.
	SendRequest struct {
		Store   *wire.Member
		Request *wire.StoreRequest
	}
	// SendSnapshot copies the applied state to a member, and ends with [Replica.HandleSnapshotSent].
	SendSnapshot struct{ ReplicaID uint32 }
	// Announce appends the entry at Index to the commit gate, which reports to [Leader.HandleWitnessed].
	// Announcement is nil if Witnesses need not know of the entry.
	Announce struct {
		Index        uint64
		Announcement *wire.Announcement
		Witnesses    []*wire.Member
	}
	// ConfirmGeneration calls [Leader.HandleGenerationConfirmed] if Store shows before Deadline that it
	// has applied exactly Generation of the range with RangeID.
	ConfirmGeneration struct {
		Store               *wire.Member
		RangeID, Generation uint64
		Deadline            time.Duration
	}
	// Reply answers Call.
	Reply struct {
		Call    rpc.IncomingCall
		Message *wire.Message
	}
	// Redirect refuses Call with the routes that the store has for Keys.
	Redirect struct {
		Call rpc.IncomingCall
		Keys [][]byte
	}
	// ReportRoute tells the controller that the descriptor or the leader has changed.
	ReportRoute struct{}
)

// Actions for the applied state.
type (
	// Apply applies the entries up to the log's applicable index. It ends with
	// [Replica.HandleWritesApplied] or [Replica.HandleAdminEntryApplied].
	Apply struct{}
	// FindSplitKey passes the key in the middle of the range to [Leader.Split], or fails Call.
	FindSplitKey struct{ Call rpc.IncomingCall }
	// CompareChecksums answers Call with the members' checksums at the applied position.
	CompareChecksums struct{ Call rpc.IncomingCall }
	// Destroy deletes the stopped replica, and bars the replica IDs up to Tombstone.
	Destroy struct{ Tombstone uint32 }
	// DestroyWhenIdle calls [Replica.Destroy] once the replica is idle and no merge needs its keys.
	DestroyWhenIdle struct{ Tombstone uint32 }
)

// Actions for the requests that wait for a leader.
type (
	// StartLeadership opens a commit gate at CommitIndex. IsFailover is false after a split or a transfer.
	StartLeadership struct {
		Leader      *Leader
		CommitIndex uint64
		IsFailover  bool
	}
	// EstablishLeadership starts what needs all entries of earlier terms to be applied.
	EstablishLeadership struct{}
	// ResumeProposals follows a transfer of the leadership that has failed.
	ResumeProposals struct{}
	// SetMergeTimer calls [Leader.HandleMergeTimer] after Delay.
	SetMergeTimer struct{ Delay time.Duration }
	// SetProtectionTimer calls [Leader.HandleProtectionTimer] after at most [ProtectionDelay].
	SetProtectionTimer struct{}
	// FinishReadRound has the result of [Leader.StartReadRound].
	FinishReadRound struct{ Result ReadRound }
	// EndLeadership closes the commit gate, and fails the writes and read rounds in progress.
	EndLeadership struct{}
)

// Actions for the lifecycle.
type (
	// StartTicks calls [Replica.Tick] periodically for as long as [Replica.NeedsTicks].
	StartTicks struct{}
	// StopServing fails what waits for the replica, which has stopped.
	StopServing struct{}
	// HoldVote passes Message to DeliverMessage once no rollback of the disk can hide the vote that it grants.
	HoldVote struct {
		CandidateStoreID uint32
		Message          raft.Message
	}
	// ReportDivergence alerts the operator: the leader of LeaderTerm lacks entries that the replica has committed.
	ReportDivergence struct{ LeaderTerm uint64 }
	// RetireStore gives up the store's ID, because its disk has lost data that it acknowledged.
	RetireStore struct{ Reason string }
)

func (ResetLog) isAction()            {}
func (*SaveEntries) isAction()        {}
func (*SaveHardState) isAction()      {}
func (*AwaitSync) isAction()          {}
func (AwaitProtection) isAction()     {}
func (*Send) isAction()               {}
func (SendNotice) isAction()          {}
func (SendRequest) isAction()         {}
func (SendSnapshot) isAction()        {}
func (*Announce) isAction()           {}
func (ConfirmGeneration) isAction()   {}
func (Reply) isAction()               {}
func (Redirect) isAction()            {}
func (ReportRoute) isAction()         {}
func (Apply) isAction()               {}
func (FindSplitKey) isAction()        {}
func (CompareChecksums) isAction()    {}
func (Destroy) isAction()             {}
func (DestroyWhenIdle) isAction()     {}
func (StartLeadership) isAction()     {}
func (EstablishLeadership) isAction() {}
func (ResumeProposals) isAction()     {}
func (SetMergeTimer) isAction()       {}
func (SetProtectionTimer) isAction()  {}
func (FinishReadRound) isAction()     {}
func (EndLeadership) isAction()       {}
func (StartTicks) isAction()          {}
func (StopServing) isAction()         {}
func (HoldVote) isAction()            {}
func (ReportDivergence) isAction()    {}
func (RetireStore) isAction()         {}
