package store

import (
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

// handleImport proposes one part of a bulk load. It requires l.CanPropose.
//
// An import has no deduplication records. A delayed attempt could create a key again that has been
// deleted since, so the importer ends the generation of every attempt whose outcome it does not know.
func (s *Store) handleImport(c call, l *leadership, load *wire.Import) {
	r := l.replica
	d := r.GetDescriptor()
	switch {
	case d.FrozenFor != nil:
		c.Fail(wire.Code_CODE_UNAVAILABLE, "range %d is being merged", d.RangeId)
	case load.GetGeneration() == 0:
		l.execute(l.IncrementGeneration(c))
	case load.Generation != d.Generation:
		replyWithRoute(c, r)
	case !routing.ContainsKey(d, load.LastKey):
		s.redirect(c, wire.Code_CODE_RANGE_MISMATCH, d.RangeId, load.LastKey)
	case s.disk.isFull:
		c.Shed("the store's disk is full")
	case l.HasBackloggedFollower():
		c.Shed("a follower has yet to apply earlier entries")
	default:
		l.execute(l.ProposeAdminCommand(c, &wire.Command{Import: load}))
	}
}
