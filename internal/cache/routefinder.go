package cache

import (
	"bytes"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/control/member"
)

const (
	// maxLookupsPerCell bounds the calls that one loop has in flight at one cell's controller.
	maxLookupsPerCell = 4
	lookupTimeout     = time.Second
	// A lookup that brings no new route counts against that bound for emptyLookupBackoff longer.
	emptyLookupBackoff = 100 * time.Millisecond
)

// routeFinder asks other cells' controllers for routes. A cache receives only its own cell's, and
// needs another cell's while that has no responsive cache.
type routeFinder struct {
	loop         event.Loop
	routes       *routing.Table
	caller       *member.Caller
	lookupCounts map[uint32]int // by cell
}

// lookUpRoute later adds the route of key to the table, unless too many lookups are in flight.
// Operations do not wait for it: they find the route when they retry.
func (f *routeFinder) lookUpRoute(cell uint32, key []byte) {
	if f.lookupCounts[cell] >= maxLookupsPerCell {
		return
	}
	f.lookupCounts[cell]++
	control := &wire.Control{Cell: cell, Body: &wire.Control_LookupRange{LookupRange: &wire.LookupRange{Key: bytes.Clone(key)}}}
	f.caller.Call(control, lookupTimeout, func(reply *wire.Message) {
		delay := emptyLookupBackoff
		if f.routes.Update(reply.GetControlResponse().GetLookupRange()) {
			delay = 0
		}
		f.loop.After(delay, func() { f.lookupCounts[cell]-- })
	})
}
