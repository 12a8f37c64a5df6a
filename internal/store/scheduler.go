package store

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/zephyrline/zephyr/internal/base/event"
)

// maxCampaignsPerTick spreads the elections after a peer's death over several iterations.
const maxCampaignsPerTick = 1000

// scheduler drives the Raft groups. It visits only replicas that have had an event, and ticks
// only those that are awake, so an idle range costs nothing.
type scheduler struct {
	store   *Store
	trigger *event.Trigger
	queue   []*replica
	ticking []*replica
	// campaignBudget is what is left of maxCampaignsPerTick.
	campaignBudget int
}

func newScheduler(s *Store) *scheduler {
	scheduler := &scheduler{store: s, campaignBudget: maxCampaignsPerTick}
	scheduler.trigger = event.NewTrigger(s.loop, scheduler.run)
	return scheduler
}

// schedule processes the output of r at the end of this iteration.
func (s *scheduler) schedule(r *replica) {
	if !r.isScheduled {
		r.isScheduled = true
		s.queue = append(s.queue, r)
		s.trigger.Schedule()
	}
}

func (s *scheduler) run() {
	for index := 0; index < len(s.queue); index++ { //nolint:intrange // The body can append.
		r := s.queue[index]
		r.drainReady()
		if r.leader != nil {
			r.leader.startReadRound()
			r.drainReady()
		}
		r.isScheduled = false
	}
	clear(s.queue)
	s.queue = s.queue[:0]
}

// wake makes r receive ticks until it quiesces again.
func (r *replica) wake() {
	if r.leader != nil {
		r.leader.idleTicks = 0
	}
	r.isAwake = true
	if !r.isTicking {
		r.isTicking = true
		r.store.scheduler.ticking = append(r.store.scheduler.ticking, r)
	}
}

func (s *scheduler) tick() {
	s.campaignBudget = maxCampaignsPerTick
	for _, r := range s.ticking {
		if !r.isAwake || r.isStopped {
			continue
		}
		r.drainReady()
		if r.leader != nil {
			r.leader.tick()
		} else {
			r.tickElection()
		}
		s.store.reader.retryWaitingReads(r)
		s.schedule(r)
	}
	s.ticking = slices.DeleteFunc(s.ticking, func(r *replica) bool {
		r.isTicking = r.isAwake && !r.isStopped
		return !r.isTicking
	})
	s.store.metrics.awakeReplicas.Set(float64(len(s.ticking)))
}

// drainReady carries out everything that Raft has decided. Afterwards r.leader and r.log are
// current, which a proposal and a ReadIndex round rely on.
func (r *replica) drainReady() {
	for !r.isStopped && r.raft.HasReady() {
		r.handleReady(r.raft.Ready())
	}
}

func (r *replica) handleReady(ready raft.Ready) {
	var storageAppend, storageApply *raftpb.Message
	var afterSync []*raftpb.Message
	for _, message := range ready.Messages {
		switch message.GetType() {
		case raftpb.MsgStorageAppend:
			storageAppend = message
		case raftpb.MsgStorageApply:
			storageApply = message
		case raftpb.MsgVote:
			// The library emits this before the candidate's term is durable. A candidate that
			// won, lost power and won the same term again would put two entries at one position.
			afterSync = append(afterSync, message)
		case raftpb.MsgSnap:
			r.store.sender.request(r, uint32(message.GetTo()))
		case raftpb.MsgApp:
			if r.leader == nil || r.leader.shouldSendAppend(message) {
				r.send(message)
			}
		default:
			r.send(message)
		}
	}

	previousTerm := r.log.term
	if storageAppend != nil {
		r.store.log.save(r, storageAppend)
		afterSync = append(afterSync, storageAppend.Responses...)
	}
	if ready.SoftState != nil || r.log.term != previousTerm {
		r.updateRole()
	}
	if r.leader != nil {
		r.leader.mayBeProbing = false
		r.leader.announceNewEntries()
		r.leader.sendCommitNotices()
		r.leader.finishReadRound(ready.ReadStates)
	}
	if storageApply != nil {
		r.store.applier.enqueue(r, storageApply)
	}
	if len(afterSync) > 0 {
		r.store.log.runAfterSync(r.lastWrite, func() { r.deliverAfterSync(afterSync) })
	}
}

func (r *replica) deliverAfterSync(messages []*raftpb.Message) {
	for _, message := range messages {
		if message.GetTo() == uint64(r.id) {
			r.step(message)
		} else if !r.isStopped {
			r.send(message)
		}
	}
}

// step passes a message to Raft. Every message goes through here, the leader's own
// acknowledgements too, so none passes the commit gate or counts for an absent voter.
func (r *replica) step(message *raftpb.Message) {
	if r.isStopped {
		return
	}
	isVote := message.GetType() == raftpb.MsgVoteResp || message.GetType() == raftpb.MsgPreVoteResp
	if isVote && !message.GetReject() && r.isIgnored(uint32(message.GetFrom())) {
		return
	}
	if message.GetType() == raftpb.MsgAppResp && !message.GetReject() {
		index := uint64(0)
		if r.leader != nil && r.leader.term == message.GetTerm() {
			index = r.leader.gate.Clamp(message.GetFrom(), message.GetIndex())
		}
		if r.isIgnored(uint32(message.GetFrom())) {
			index = min(index, r.log.commit)
		}
		message.Index = &index
	}
	if r.leader != nil && (message.GetType() == raftpb.MsgHeartbeatResp || message.GetReject()) {
		r.leader.mayBeProbing = true
	}
	_ = r.raft.Step(message) // fails only for a response from a replica that was removed
	r.store.scheduler.schedule(r)
}

// updateRole starts or ends the leadership to match Raft's state.
func (r *replica) updateRole() {
	status := r.raft.BasicStatus()
	isLeader, previousLeaderID := status.RaftState == raft.StateLeader, r.leaderID
	r.leaderID = uint32(status.Lead)
	if r.leader != nil && (!isLeader || r.leader.term != r.log.term) {
		r.leader.end()
	}
	if isLeader && r.leader == nil {
		r.startLeadership()
	}
	if r.leaderID == previousLeaderID && !isLeader {
		return
	}
	r.store.reporter.markChanged(r.getRangeID())
	if r.leaderID == 0 {
		r.expectElection()
		return
	}
	r.election = electionTimer{}
	r.resetLeaderTimeout()
	r.wake()
}
