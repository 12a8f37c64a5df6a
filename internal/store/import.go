package store

import (
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

// handleImport proposes one part of a bulk load. It requires canPropose.
//
// An import has no deduplication records. A delayed attempt could create a key again that has been
// deleted since, so the importer ends the generation of every attempt whose outcome it does not know.
func (l *leadership) handleImport(c call, load *wire.Import) {
	r := l.replica
	d := r.descriptor()
	switch {
	case d.FrozenFor != nil:
		c.Fail(wire.Code_CODE_UNAVAILABLE, "range %d is being merged", d.RangeId)
	case load.GetGeneration() == 0:
		l.proposeChange(c, &wire.Change{Range: l.newDescriptor()})
	case load.Generation != d.Generation:
		replyWithRoute(c, r)
	case !routing.ContainsKey(d, load.LastKey):
		r.store.redirect(c, wire.Code_CODE_RANGE_MISMATCH, d.RangeId, load.LastKey)
	case r.store.disk.isFull:
		c.Shed("the store's disk is full")
	case slices.ContainsFunc(d.Replicas, func(member *wire.Replica) bool {
		return l.hasApplyBacklog(member) && r.store.peers.IsLive(member.Store.Id)
	}):
		c.Shed("a follower has yet to apply earlier entries")
	default:
		command := l.newCommand()
		command.Import = load
		l.change = &proposedChange{index: r.log.GetLastIndex() + 1, call: c}
		l.propose(command)
	}
}
