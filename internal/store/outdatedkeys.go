package store

import (
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

// copyInquiryDelay lets followers apply the position of a snapshot that their leader has just offered.
const copyInquiryDelay = 200 * time.Millisecond

// discardOutdatedKeys deletes the keys of the replicas that a snapshot with state offered would replace, because
// the disk has no space for both. The replicas keep their IDs, votes and logs, and wait for a snapshot.
//
// It requires what an install does, and that a majority of the voters, without this store, have applied the
// snapshot's position. Their logs would prove nothing: a replica that cannot apply still acknowledges entries. They
// can give up their keys in turn only for a majority at a higher position.
func (i *installer) discardOutdatedKeys(offered *wire.RangeState) {
	if len(i.listDiscardable(offered)) == 0 {
		return
	}
	offered = offered.CloneVT()
	i.loop.After(copyInquiryDelay, func() {
		voters := slices.DeleteFunc(slices.Clone(offered.Range.Replicas), func(member *wire.Replica) bool { return !routing.IsVoter(member) })
		request := &wire.StoreRequest{RangeId: offered.Range.RangeId, Operation: &wire.StoreRequest_InspectReplica{InspectReplica: &wire.InspectReplica{}}}
		copyCount := 0
		for _, voter := range voters {
			if voter.Store.Id == i.self.Id || i.workers.IsHalted() {
				continue
			}
			i.calls.GetMember(voter.Store).Call(wrapStoreRequest(request), busyReplicaTimeout, func(reply *wire.Message) {
				mayBeDamaged := i.peers.IsLive(voter.Store.Id) && i.peers.IsDegraded(voter.Store.Id)
				if state := reply.GetRangeState(); state.GetAppliedPosition() >= offered.AppliedPosition && !state.GetLacksKeys() && !mayBeDamaged {
					if copyCount++; copyCount == len(voters)/2+1 {
						i.discardKeys(offered)
					}
				}
			})
		}
	})
}

// listDiscardable returns the replicas with keys that offered may replace now.
func (i *installer) listDiscardable(offered *wire.RangeState) []*localReplica {
	outdated := slices.DeleteFunc(i.replicas.findOverlapping(offered.Range), func(r *localReplica) bool { return r.lacksKeys })
	if routing.IsSystem(offered.Range) || i.replicas.isReplaying() || slices.ContainsFunc(outdated, (*localReplica).IsStopped) || i.checkInstall(offered) != nil {
		return nil
	}
	return outdated
}

func (i *installer) discardKeys(offered *wire.RangeState) {
	outdated := i.listDiscardable(offered)
	if len(outdated) == 0 {
		return
	}
	i.logger.Warn("discarding outdated keys, because the disk has no space for their snapshot", "range", offered.Range.RangeId)
	for _, r := range outdated {
		r.stop()
	}
	states := make([]*wire.RangeState, len(outdated))
	i.workers.MustRun("discard outdated keys", func() error {
		batch := i.machine.NewBatch()
		for index, r := range outdated {
			states[index] = batch.DiscardKeys(r.GetState())
		}
		return batch.Commit()
	}, func() {
		for index, r := range outdated {
			i.lifecycle.forgetReplica(r, 0)
			i.lifecycle.continueReplica(r, states[index])
			i.compactor.scheduleCompaction(r, 0)
		}
	})
}
