package cache

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/control/member"
)

// foreignRegistrationDuration is how long a registration with another cell lasts. A cache asks that
// cell's witnesses only while the cell has no responsive cache, and registers again if it must.
const foreignRegistrationDuration = time.Minute

// registrar holds the registrations with other cells than the cache's own. It runs on the first
// worker's loop.
type registrar struct {
	loop    event.Loop
	config  *Config
	workers []*worker
	// registrations has at most one per cell. One that is ending stays until it has been released.
	registrations []*registration
	isClosed      bool
	onReleased    func()
}

// register starts a registration with cell, unless there is one.
func (g *registrar) register(cell uint32) {
	if g.isClosed || cell == g.config.Node.Cell || slices.ContainsFunc(g.registrations, func(r *registration) bool { return r.cell == cell }) {
		return
	}
	node := proto.CloneOf(g.config.Node)
	node.Cell = cell
	seeds := slices.Concat(g.workers[0].router.cells.GetCell(cell).GetControllerAddresses(), g.config.JoinAddresses)
	r := newRegistration(g.workers, member.LinkConfig{Node: node, JoinAddresses: seeds, Logger: g.config.Logger}, func() {})
	g.registrations = append(g.registrations, r)
	g.loop.After(foreignRegistrationDuration, func() { g.release(r) })
}

func (g *registrar) release(r *registration) {
	if !r.isEnding {
		r.release(func() {
			r.link.Close()
			g.registrations = slices.DeleteFunc(g.registrations, func(other *registration) bool { return other == r })
			g.reportIfReleased()
		})
	}
}

// releaseAll starts no further registration, and calls done once none is left.
func (g *registrar) releaseAll(done func()) {
	g.isClosed = true
	for _, r := range g.registrations {
		g.release(r)
	}
	g.onReleased = done
	g.reportIfReleased()
}

func (g *registrar) reportIfReleased() {
	if done := g.onReleased; done != nil && len(g.registrations) == 0 {
		g.onReleased = nil
		done()
	}
}

// close leaves the registrations to expire.
func (g *registrar) close() {
	g.isClosed = true
	for _, r := range g.registrations {
		r.link.Close()
	}
}
