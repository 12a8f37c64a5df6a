package store

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

// This file derives Raft configurations from descriptors.

const (
	roleVoter    = wire.ReplicaRole_REPLICA_ROLE_VOTER
	roleLearner  = wire.ReplicaRole_REPLICA_ROLE_LEARNER
	roleIncoming = wire.ReplicaRole_REPLICA_ROLE_INCOMING
	roleOutgoing = wire.ReplicaRole_REPLICA_ROLE_OUTGOING
)

func isJoint(d *wire.Descriptor) bool {
	return slices.ContainsFunc(d.Replicas, func(member *wire.Replica) bool {
		return member.Role == roleIncoming || member.Role == roleOutgoing
	})
}

func getConfState(d *wire.Descriptor) *raftpb.ConfState {
	state := &raftpb.ConfState{AutoLeave: new(false)}
	for _, member := range d.Replicas {
		id := uint64(member.Id)
		if member.Role == roleLearner {
			state.Learners = append(state.Learners, id)
		}
		if member.Role == roleVoter || member.Role == roleIncoming {
			state.Voters = append(state.Voters, id)
		}
		if isJoint(d) && (member.Role == roleVoter || member.Role == roleOutgoing) {
			state.VotersOutgoing = append(state.VotersOutgoing, id)
		}
	}
	return state
}

// getConfChange returns the change that leads from the replicas of current to those of next, or
// nil if they are the same. Outside a joint configuration only one learner may differ.
func getConfChange(current, next *wire.Descriptor) *raftpb.ConfChangeV2 {
	change := &raftpb.ConfChangeV2{}
	if isJoint(current) {
		if isJoint(next) {
			return nil
		}
		return change
	}
	add := func(changeType raftpb.ConfChangeType, member *wire.Replica) {
		change.Changes = append(change.Changes, &raftpb.ConfChangeSingle{Type: changeType.Enum(), NodeId: new(uint64(member.Id))})
	}
	for _, member := range next.Replicas {
		switch {
		case member.Role == roleIncoming:
			add(raftpb.ConfChangeAddNode, member)
		case member.Role == roleOutgoing:
			add(raftpb.ConfChangeRemoveNode, member)
		case routing.FindReplica(current, member.Id) == nil:
			add(raftpb.ConfChangeAddLearnerNode, member)
		}
	}
	for _, member := range current.Replicas {
		if routing.FindReplica(next, member.Id) == nil {
			add(raftpb.ConfChangeRemoveNode, member)
		}
	}
	if len(change.Changes) == 0 {
		return nil
	}
	if isJoint(next) {
		change.Transition = raftpb.ConfChangeTransitionJointExplicit.Enum()
	}
	return change
}
