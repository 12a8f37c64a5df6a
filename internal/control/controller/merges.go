package controller

import (
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/control/placement"
)

// mergeRetryDelay is short because a frozen range serves nothing.
const mergeRetryDelay = 50 * time.Millisecond

// startMerge freezes the right neighbour of left, and holds both until it is absorbed or unfrozen.
func (o *operator) startMerge(left *rangeRecord) {
	c := o.cell
	right := c.ranges.find(c.ranges.routes.Find(left.route.Range.EndKey).GetRange().GetRangeId())
	if right == nil || right.operation != nil || c.pins.contains(right.route.Range.StartKey) ||
		!routing.CanMerge(left.route.Range, right.route.Range) {
		return
	}
	o.beginOperation(left, getPlacement(left.route), false, placement.ForMerge)
	o.beginOperation(right, getPlacement(right.route), false, placement.ForMerge)
	end := func(failure *wire.Error) {
		o.endOperation(left, "merge", failure, repairCooldown)
		o.endOperation(right, "freeze", nil, repairCooldown)
	}
	freeze := &wire.Freeze{Generation: right.route.Range.Generation, Left: left.route.Range}
	request := &wire.StoreRequest{RangeId: right.id, Operation: &wire.StoreRequest_Freeze{Freeze: freeze}}
	handleReply := func(reply *wire.Message) {
		if failure := reply.GetError(); failure != nil {
			end(failure) // If the freeze applies after all, the cleaner finds it.
			return
		}
		o.finishMerge(right.id, func() {
			if right.index >= 0 {
				end(&wire.Error{Message: "the merge was aborted or has not finished"})
			} else {
				end(nil)
			}
		})
	}
	c.recoveries.recordMergedGeneration(max(freeze.Generation, freeze.Left.Generation))
	c.storage.runAfterCommits(func() { c.stores.callLeader(request, operationTimeout, handleReply) })
}

// finishMerge sends the requests that end the freeze of a range, for up to operationTimeout, and
// then calls done. It needs only descriptors, so it also finishes an earlier controller's merge.
func (o *operator) finishMerge(rightID uint64, done func()) {
	c := o.cell
	if o.finishingMerges[rightID] {
		done()
		return
	}
	o.finishingMerges[rightID] = true
	deadline := c.loop.Now() + operationTimeout
	var step func()
	step = func() {
		var request *wire.StoreRequest
		if right := c.ranges.find(rightID); right != nil && c.loop.Now() < deadline {
			request = o.getMergeRequest(right.route.Range)
		}
		if request == nil {
			delete(o.finishingMerges, rightID)
			done()
			return
		}
		c.stores.callLeader(request, operationTimeout, func(reply *wire.Message) {
			if reply.GetError() != nil {
				c.loop.After(mergeRetryDelay, step)
				return
			}
			if c.ranges.find(rightID) == nil {
				c.events.add("merge", request.RangeId, "absorbed range %d", rightID)
			}
			step()
		})
	}
	step()
}

// getMergeRequest returns the next step for right, or nil if it is not frozen or the table does
// not show the outcome of its merge yet.
func (o *operator) getMergeRequest(right *wire.Descriptor) *wire.StoreRequest {
	c, intent := o.cell, right.FrozenFor
	if intent == nil {
		return nil
	}
	left := c.ranges.routes.FindBefore(right.StartKey).GetRange()
	if left != nil && routing.IsMergeAborted(right, left) {
		return &wire.StoreRequest{RangeId: right.RangeId, Operation: &wire.StoreRequest_Unfreeze{Unfreeze: &wire.Unfreeze{Evidence: left}}}
	}
	// left may be what remains of an outdated descriptor, so the range's newest one decides.
	if record := c.ranges.find(intent.LeftRangeId); record != nil && record.route.Range.Generation == intent.LeftGeneration {
		return &wire.StoreRequest{
			RangeId: record.id, Operation: &wire.StoreRequest_CommitMerge{CommitMerge: &wire.CommitMerge{Right: right}},
		}
	}
	// The left range may have left the cell before a delayed freeze applied.
	c.rootClient.lookUpRange(c.directory.FindCellIDBefore(right.StartKey), &wire.LookupRange{Key: right.StartKey, IsBefore: true})
	return nil
}
