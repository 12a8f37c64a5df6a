package replica

import (
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

// proposedAdminEntry is an admin entry that the leader has proposed and not yet applied.
type proposedAdminEntry struct {
	index uint64
	call  rpc.IncomingCall
	// onApplied, if set, answers call. The default answer is the range's route.
	onApplied Action
}

// ProposeAdminCommand is Propose for a command that is applied alone. It answers call with the
// range's route once that has happened.
func (l *Leader) ProposeAdminCommand(call rpc.IncomingCall, command *wire.Command) Actions {
	l.adminEntry = &proposedAdminEntry{index: l.replica.log.GetLastIndex() + 1, call: call}
	return l.Propose(command)
}

// Verify makes every replica compute a checksum at one log position. It requires CanPropose.
func (l *Leader) Verify(call rpc.IncomingCall) Actions {
	l.ProposeAdminCommand(call, &wire.Command{ComputesChecksum: true})
	l.adminEntry.onApplied = CompareChecksums{call}
	return l.replica.getActions()
}

// IncrementGeneration invalidates all requests that name the current generation. It requires CanPropose.
func (l *Leader) IncrementGeneration(call rpc.IncomingCall) Actions {
	l.proposeChange(call, &wire.Change{Range: l.newDescriptor()})
	return l.replica.getActions()
}

// newDescriptor returns the next generation of the range's descriptor, for the caller to modify.
func (l *Leader) newDescriptor() *wire.Descriptor {
	next := l.replica.GetDescriptor().CloneVT()
	next.Generation++
	l.replica.updateLastCopyEvidence(next)
	return next
}

// proposeChange proposes a compare-and-swap: each replica installs the descriptors of change if the
// generation is still the one that the leader saw.
func (l *Leader) proposeChange(call rpc.IncomingCall, change *wire.Change) {
	change.BaseGeneration = l.replica.GetDescriptor().Generation
	l.ProposeAdminCommand(call, &wire.Command{Change: change})
}

// finishAdminEntry answers the leader's admin entry, if that is the one that has just been applied.
func (l *Leader) finishAdminEntry() {
	r, entry := l.replica, l.adminEntry
	if entry == nil || entry.index != r.applied.Index() {
		return
	}
	l.adminEntry = nil
	if entry.onApplied != nil {
		r.outbox.add(entry.onApplied)
	} else {
		r.outbox.addRouteReply(entry.call, r.GetRoute())
	}
}
