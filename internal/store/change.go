package store

import (
	"math"

	"go.etcd.io/raft/v3/raftpb"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/store/apply"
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
	l.change = &proposedChange{index: r.log.getLastIndex() + 1, call: c}
	if confChange := getConfChange(r.descriptor(), change.Range); confChange != nil {
		confChange.Context = encodeCommand(command)
		l.finishProposal(r.raft.ProposeConfChange(confChange))
	} else {
		l.finishProposal(r.raft.Propose(encodeCommand(command)))
	}
}

// finishAdminEntry brings the loop's state in line with an admin entry that has been applied.
func (r *replica) finishAdminEntry(
	entry *raftpb.Entry, command *wire.Command, previous *wire.Descriptor, outcome apply.Outcome, absorbed *replica,
) {
	if command.ComputesChecksum {
		r.computeChecksum()
	} else if command.Change != nil && !outcome.IsRejected {
		r.adoptDescriptor(previous, outcome.Children, absorbed)
	}
	if l := r.leader; l != nil && l.change != nil && l.change.index == entry.GetIndex() {
		change := l.change
		l.change = nil
		if change.onApplied != nil {
			change.onApplied()
		} else {
			change.call.replyWithRoute(r)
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
		r.leader.repeatAcknowledgements() // An absent voter may count again.
		for _, member := range previous.Replicas {
			if routing.FindReplica(d, member.Id) == nil {
				s.sendRemovalNotice(member.Store.Id, member.Id, d)
			}
		}
	}
	if confChange := getConfChange(previous, d); confChange != nil {
		r.raft.ApplyConfChange(confChange)
		r.unlistedSenders = nil
	}
	r.destroyIfRemoved()
}
