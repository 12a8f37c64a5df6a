package controller

import (
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/keys"
)

const (
	routesPerUpdate = 512
	// A full synchronization sends one chunk per step, and waits congestionDelay while a
	// connection has more than maxBufferedBytes unsent.
	maxBufferedBytes = 1 << 20
	congestionDelay  = 5 * time.Millisecond
)

// feed keeps the caches' routing tables current. Every subscriber receives each delta at the end
// of the iteration, also during its full synchronization, since updates apply in any order.
type feed struct {
	cell        *cellController
	subscribers []*subscriber
	delta       *wire.RoutingUpdate
	deltaSender *event.Trigger
	// isStepScheduled means that a step of the full synchronizations is due.
	isStepScheduled bool
}

type subscriber struct {
	conn event.Conn
	// nextRouteKey is where the full synchronization continues, or nil once all routes have been sent.
	nextRouteKey   []byte
	isSynchronized bool
}

func newFeed(c *cellController) *feed {
	f := &feed{cell: c, delta: &wire.RoutingUpdate{}}
	f.deltaSender = event.NewTrigger(c.loop, f.sendDelta)
	return f
}

func (f *feed) subscribe(conn event.Conn) {
	if !slices.ContainsFunc(f.subscribers, func(s *subscriber) bool { return s.conn == conn }) {
		s := &subscriber{conn: conn, nextRouteKey: []byte(keys.UserStart)}
		if len(f.cell.settings.GetLimits()) > 0 {
			s.send(&wire.RoutingUpdate{Settings: f.cell.settings})
		}
		f.subscribers = append(f.subscribers, s)
		f.resumeSynchronization()
	}
}

func (f *feed) unsubscribe(conn event.Conn) {
	f.subscribers = slices.DeleteFunc(f.subscribers, func(s *subscriber) bool { return s.conn == conn })
}

// publish adds to the delta of this iteration.
func (f *feed) publish(update *wire.RoutingUpdate) {
	f.delta.Routes = append(f.delta.Routes, update.Routes...)
	f.delta.Spans = append(f.delta.Spans, update.Spans...)
	f.delta.Cells = append(f.delta.Cells, update.Cells...)
	if len(f.delta.Routes)+len(f.delta.Spans) >= routesPerUpdate {
		f.sendDelta()
	} else {
		f.deltaSender.Schedule()
	}
}

func (f *feed) sendDelta() {
	if len(f.delta.Routes)+len(f.delta.Spans)+len(f.delta.Cells) == 0 {
		return
	}
	for _, s := range f.subscribers {
		s.send(f.delta)
	}
	f.delta = &wire.RoutingUpdate{}
}

// isWaitingForReports reports whether the tables may still lack ranges of the cell.
func (f *feed) isWaitingForReports() bool {
	return !f.cell.hasAllReports && !f.cell.coverage.isComplete()
}

func (f *feed) resumeSynchronization() {
	if !f.isStepScheduled && slices.ContainsFunc(f.subscribers, func(s *subscriber) bool { return !s.isSynchronized }) {
		f.scheduleStep(0)
	}
}

func (f *feed) scheduleStep(delay time.Duration) {
	f.isStepScheduled = true
	f.cell.loop.After(delay, func() {
		f.isStepScheduled = false
		f.runStep()
	})
}

// runStep sends one chunk in all, so that the store's loop stays responsive.
func (f *feed) runStep() {
	isCongested := false
	for _, s := range f.subscribers {
		if s.isSynchronized {
			continue
		}
		if s.conn.BufferedBytes() > maxBufferedBytes {
			isCongested = true
		} else if update := f.getNextChunk(s); update != nil {
			s.send(update)
			f.scheduleStep(0)
			return
		}
	}
	if isCongested {
		f.scheduleStep(congestionDelay)
	}
}

// getNextChunk returns nil if the last chunk has to wait for the stores' reports.
func (f *feed) getNextChunk(s *subscriber) *wire.RoutingUpdate {
	c, update := f.cell, &wire.RoutingUpdate{}
	switch {
	case s.nextRouteKey != nil:
		update.Routes, s.nextRouteKey = c.ranges.routes.Export(s.nextRouteKey, routesPerUpdate)
	case f.isWaitingForReports():
		return nil
	default:
		f.sendDelta()
		update.Cells, update.Spans, update.IsComplete = c.directory.Cells(), c.directory.GetSnapshot(), true
		s.isSynchronized = true
	}
	return update
}

func (s *subscriber) send(update *wire.RoutingUpdate) {
	s.conn.Send(&wire.Message{Body: &wire.Message_RoutingUpdate{RoutingUpdate: update}})
}
