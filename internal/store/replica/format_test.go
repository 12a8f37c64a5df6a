package replica

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"strings"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/store/raft"
)

var messageNames = map[raft.MessageType]string{
	raft.MsgAppend: "Append", raft.MsgAppendResponse: "AppendResponse",
	raft.MsgHeartbeat: "Heartbeat", raft.MsgHeartbeatResponse: "HeartbeatResponse",
	raft.MsgPreVote: "PreVote", raft.MsgPreVoteResponse: "PreVoteResponse",
	raft.MsgVote: "Vote", raft.MsgVoteResponse: "VoteResponse",
	raft.MsgTimeoutNow: "TimeoutNow", raft.MsgSynced: "Synced",
}

// formatFields takes alternating names and values. It omits zero values, and prints only the name of a true one.
func formatFields(fields ...any) (text string) {
	for field := range slices.Chunk(fields, 2) {
		if field[1] == true {
			text += fmt.Sprint(" ", field[0])
		} else if !reflect.ValueOf(field[1]).IsZero() {
			text += fmt.Sprintf(" %s=%v", field...)
		}
	}
	return text
}

func formatAction(action Action) string {
	return reflect.Indirect(reflect.ValueOf(action)).Type().Name() + formatActionFields(action)
}

func formatActionFields(action Action) string {
	switch a := action.(type) {
	case *SaveEntries:
		text := ""
		for _, entry := range a.Entries {
			text += fmt.Sprint(" ", entry.Position, formatCommand(MustDecodeCommand(entry)))
		}
		return text
	case *SaveHardState:
		return formatFields("term", a.State.Term, "vote", a.State.Vote, "commit", a.State.Commit, "must-sync", a.MustSync)
	case *AwaitSync:
		return fmt.Sprintf(" for %d: %s", a.Message.To, messageNames[a.Message.Type])
	case *Send:
		return fmt.Sprintf(" to %d: %s", a.StoreID, formatMessage(encodeMessage(a)))
	case SendNotice:
		return fmt.Sprintf(" to %d: %s", a.StoreID, formatMessage(a.Notice))
	case SendRequest:
		return fmt.Sprintf(" to %d: %T range=%d", a.Store.Id, a.Request.Operation, a.Request.RangeId)
	case *Announce:
		return formatFields("index", a.Index, "keys", len(a.Announcement.GetKeyHashes()), "epoch", a.Announcement.GetWitnessEpoch(),
			"raises-floor", a.Announcement.GetRaisesFloor(), "witnesses", getIDs(a.Witnesses))
	case ConfirmGeneration:
		return formatFields("store", a.Store.Id, "range", a.RangeID, "generation", a.Generation)
	case Reply:
		if failure := a.Message.GetError(); failure != nil {
			return fmt.Sprintf(" %s: %s", failure.Code, failure.Message)
		}
		return formatFields("generation", a.Message.GetRoute().Range.Generation)
	case Redirect:
		return fmt.Sprintf(" keys=%s", a.Keys)
	case StartLeadership:
		return formatFields("commit", a.CommitIndex, "failover", a.IsFailover)
	case FindSplitKey, CompareChecksums:
		return ""
	default:
		return strings.TrimSuffix(fmt.Sprintf(" %+v", action), " {}")
	}
}

func formatMessage(m *wire.RaftMessage) string {
	if m.RemovedBy != nil {
		return fmt.Sprint("removed in generation ", m.RemovedBy.Generation)
	}
	return cmp.Or(messageNames[raft.MessageType(m.Type)], "notice") + formatFields(
		"term", m.Term, "position", routing.Position(m.Position), "entries", len(m.Entries), "index", m.Index, "commit", m.Commit,
		"read-round", m.ReadRound, "awaited-index", m.AwaitedIndex,
		"quiescing", m.IsQuiescing, "rejection", m.IsRejection, "transfer", m.IsTransfer, "missing", m.IsMissing,
		"commit-notice", m.IsCommitNotice, "promises-commit-notice", m.PromisesCommitNotice)
}

func formatCommand(command *wire.Command) (text string) {
	for _, write := range command.GetWrites() {
		text += fmt.Sprintf(" put(%s)", write.Key)
	}
	if change := command.GetChange(); change != nil {
		for _, d := range append([]*wire.Descriptor{change.Range}, change.Children...) {
			text += " " + formatDescriptor(d)
		}
	}
	return text + formatFields("checksum", command.GetComputesChecksum())
}

func formatDescriptor(d *wire.Descriptor) string {
	roleNames := map[wire.ReplicaRole]string{roleLearner: ":learner", roleIncoming: ":incoming", roleOutgoing: ":outgoing"}
	var members []string
	for _, member := range d.Replicas {
		text := fmt.Sprint(member.Id, roleNames[member.Role])
		if member.IsAbsent {
			text += ":absent"
		}
		members = append(members, text)
	}
	return fmt.Sprintf("{r%d %s-%s%s}", d.RangeId, d.StartKey, d.EndKey,
		formatFields("generation", d.Generation, "epoch", d.WitnessEpoch, "members", members, "frozen", d.FrozenFor != nil))
}

func formatStatus(r *Replica) string {
	return [...]string{Recovering: "recovering", Awake: "awake", Quiescent: "quiescent", Stopped: "stopped"}[r.lifecycle] + formatFields(
		"term", r.log.Term, "leader", r.leaderID, "last", r.log.GetLastPosition(), "commit", r.log.Commit, "applied", r.applied,
		"can-propose", r.leader != nil && r.leader.CanPropose())
}

func getIDs(members []*wire.Member) (ids []uint32) {
	for _, member := range members {
		ids = append(ids, member.Id)
	}
	return ids
}
