package store

import (
	"math"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/store/apply"
	"github.com/zephyrline/zephyr/internal/store/raft"
)

// Every descriptor change is a compare-and-swap: the leader computes the new descriptors, and each
// replica installs them if the generation is still the one that the leader saw.

// proposedChange is an admin entry that this leader has proposed and not yet applied.
type proposedChange struct {
	index uint64
	call  call
	// onApplied, if set, answers call. The default answer is the range's route.
	onApplied func()
}

// newDescriptor returns the next generation of the range's descriptor, for the caller to modify.
func (l *leadership) newDescriptor() *wire.Descriptor {
	next := l.replica.descriptor().CloneVT()
	next.Generation++
	return next
}

// proposeChange requires canPropose.
func (l *leadership) proposeChange(c call, change *wire.Change) {
	r := l.replica
	change.BaseGeneration = r.descriptor().Generation
	command := l.newCommand()
	command.Change = change
	l.change = &proposedChange{index: r.log.GetLastIndex() + 1, call: c}
	l.propose(command)
}

// finishAdminEntry brings the loop's state in line with an admin entry that has been applied.
func (r *replica) finishAdminEntry(
	entry raft.Entry, command *wire.Command, previous *wire.Descriptor, outcome apply.Outcome, absorbed *replica,
) {
	if command.ComputesChecksum {
		r.computeChecksum()
	} else if command.Change != nil && !outcome.IsRejected {
		r.adoptDescriptor(previous, outcome.Children, absorbed)
	}
	if l := r.leader; l != nil && l.change != nil && l.change.index == entry.Position.Index() {
		change := l.change
		l.change = nil
		if change.onApplied != nil {
			change.onApplied()
		} else {
			replyWithRoute(change.call, r)
		}
	}
}

func (r *replica) adoptDescriptor(previous *wire.Descriptor, children []*wire.RangeState, absorbed *replica) {
	s, d := r.store, r.descriptor()
	s.retainMembers(d)
	s.releaseMembers(previous)
	s.reporter.markChanged(d.RangeId)
	if absorbed != nil {
		s.forgetReplica(absorbed, math.MaxUint32)
		s.metrics.merges.Inc()
	}
	if len(children) > 0 {
		r.startChildren(children)
	}
	if r.leader != nil {
		s.load.markResized(r.leader)
		for _, member := range previous.Replicas {
			if routing.FindReplica(d, member.Id) == nil {
				s.sendRemovalNotice(member.Store.Id, member.Id, d)
			}
		}
	}
	if !hasSameRaftMembers(previous, d) {
		r.unlistedSenders = nil
	}
	r.raft.SetMembers(getRaftMembers(d)) // Also, an absent voter may count again.
	r.handleRaftChanges()
	r.destroyIfRemoved()
}
