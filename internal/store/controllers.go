package store

import (
	"errors"
	"slices"
	"strings"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/queue"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/control/member"
	"github.com/zephyrline/zephyr/internal/control/systemrange"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/store/apply"
)

// controllerHost runs a controller for each system range that this store leads.
type controllerHost struct {
	*resources
	link             *member.Link
	proposer         *proposer
	readIndexBatcher *readIndexBatcher
	learnEpochs      func(epochs *wire.SystemEpochs)

	hosted []*hostedController
	// epochs may be nil, and ahead of the identity. No controller of an earlier epoch is hosted.
	epochs *wire.SystemEpochs
	// hasHeardController is set once a controller has answered a heartbeat of this process.
	hasHeardController bool
	// redirectedCaches collects StoreReport.redirected_cache_addresses.
	redirectedCaches queue.Unique[string]
	// searchingAddresses has the last stores that have called the cell's controller while this one had none: those of the cell and of the root range.
	searchingAddresses []string
	// Until rootHeardUntil, the root counts as running because of its last announcement.
	rootHeardUntil time.Duration
}

// hostedController implements systemrange.Range for one leadership.
type hostedController struct {
	host       *controllerHost
	leader     *leadership
	cell       uint32
	bootstrap  *wire.Bootstrap
	controller systemrange.Controller
	// completions is in call order. A callback runs only once those before it have run.
	completions []*completion
}

type completion struct {
	callback   func()
	isComplete bool
}

// damagedRangeRetryDelay separates the reads of a damaged system range whose leader finds no successor.
const damagedRangeRetryDelay = time.Second

// start reads the range's records and starts its controller, if l leads a system range. A replica
// with a damaged file starts none. Its store hands the range off and repairs it like any other.
func (h *controllerHost) start(l *leadership) {
	d := l.replica.GetDescriptor()
	if !routing.IsSystem(d) || h.config.StartController == nil {
		return
	}
	hosted := &hostedController{host: h, leader: l, cell: keys.GetSystemCell(d.StartKey), bootstrap: &wire.Bootstrap{}}
	term := systemrange.Term{
		Cell: hosted.cell, Number: l.GetTerm(), Host: h.self, Range: hosted, JoinAddresses: h.config.JoinAddresses, Bootstrap: hosted.bootstrap,
		IsAfterBoot: !h.hasHeardController, LearnEpochs: h.learnEpochs,
	}
	spansStart := slices.Concat(d.StartKey, []byte(systemrange.SpanPrefix))
	spansEnd := keys.GetPrefixEnd(spansStart)
	term.ReadSpans = func(done func([]systemrange.Record)) {
		hosted.readRecords([]storage.Span{{Start: spansStart, End: spansEnd}}, done)
	}
	hosted.readRecords([]storage.Span{{Start: d.StartKey, End: spansStart}, {Start: spansEnd, End: d.EndKey}}, func(records []systemrange.Record) {
		term.Records = records
		hosted.controller = h.config.StartController(term)
		h.hosted = append(h.hosted, hosted)
	})
}

// readRecords passes the range's records in spans to done, unless the controller must not run any more. It repeats
// a read that meets a damaged file.
func (c *hostedController) readRecords(spans []storage.Span, done func([]systemrange.Record)) {
	h, d := c.host, c.GetDescriptor()
	var records []systemrange.Record
	var damage *storage.SpanError
	h.workers.MustRun("read a system range", func() (err error) {
		if records, err = c.scanRecords(d, spans); errors.As(err, &damage) {
			return nil
		}
		return err
	}, func() {
		switch {
		case c.leader.HasEnded() || routing.IsOfEarlierEpoch(d, h.epochs):
		case damage != nil:
			h.logger.Error("a damaged file keeps the controller from starting", "controller", c.cell, "error", damage)
			h.loop.After(damagedRangeRetryDelay, func() {
				if !c.leader.HasEnded() {
					c.readRecords(spans, done)
				}
			})
		default:
			done(records)
		}
	})
}

// scanRecords returns the records in spans of the range of d, and fills c.bootstrap if spans have it. It runs on a worker.
func (c *hostedController) scanRecords(d *wire.Descriptor, spans []storage.Span) (records []systemrange.Record, err error) {
	source, err := c.host.machine.NewReader(apply.GetSpan(d))
	if err != nil {
		return nil, err
	}
	defer source.Close()
	var decodeErr error
	for _, span := range spans {
		err = errors.Join(err, source.ScanRaw(span.Start, span.End, func(key, value []byte) {
			if len(key) == len(d.StartKey) {
				decodeErr = c.bootstrap.UnmarshalVT(value)
			} else {
				records = append(records, systemrange.Record{Key: string(key[len(d.StartKey):]), Value: slices.Clone(value)})
			}
		}))
	}
	return records, errors.Join(err, decodeErr)
}

func (h *controllerHost) stop(l *leadership) {
	if index := slices.IndexFunc(h.hosted, func(hosted *hostedController) bool { return hosted.leader == l }); index >= 0 {
		controller := h.hosted[index].controller
		h.hosted = slices.Delete(h.hosted, index, index+1)
		controller.Stop()
	}
}

// handleMessage passes a Control message to its controller or else to the cell's own, which
// knows where the other controllers are.
func (h *controllerHost) handleMessage(conn event.Conn, message *wire.Message) {
	candidates := []uint32{message.GetControl().GetCell(), h.config.Node.Cell}
	for _, cell := range candidates {
		for _, hosted := range h.hosted {
			if hosted.cell == cell {
				hosted.controller.HandleMessage(conn, message)
				return
			}
		}
	}
	if heartbeat := message.GetControl().GetHeartbeat(); heartbeat.GetCache().GetIsServing() && heartbeat.Node.GetCell() == h.config.Node.Cell {
		h.redirectedCaches.Push(heartbeat.Node.GetAddress())
	}
	h.recordCallers(message.GetControl())
	failure := &wire.Error{Code: wire.Code_CODE_NOT_LEADER, Message: "the store does not run the controller"}
	failure.ReachesController = candidates[0] == h.config.Node.Cell && h.link.ReachesController()
	for _, cell := range candidates {
		start, _ := keys.GetSystemSpan(cell)
		if r := h.replicas.findByKey(start); r != nil && failure.RedirectAddresses == nil && !routing.IsOfEarlierEpoch(r.GetDescriptor(), h.epochs) {
			failure.RedirectAddresses, failure.Routes = r.getStoreAddresses(), []*wire.Route{r.GetRoute()}
		}
	}
	if failure.RedirectAddresses == nil {
		failure.RedirectAddresses = h.link.GetControllerAddresses()
	}
	rpc.Reply(conn, message, rpc.WrapError(failure))
}

// recordCallers updates searchingAddresses and rootHeardUntil.
func (h *controllerHost) recordCallers(control *wire.Control) {
	const maxAddressCount = 256
	const announcementTimeout = 4 * time.Second // The root repeats it every 3 s.
	if control.GetCell() != h.config.Node.Cell || h.link.ReachesController() {
		return
	}
	addresses := control.GetAnnounceRoot().GetAddresses()
	if len(addresses) > 0 {
		h.rootHeardUntil = h.loop.Now() + announcementTimeout
	}
	if sender := control.GetHeartbeat().GetNode(); sender.GetRole() == wire.NodeRole_NODE_ROLE_STORE {
		addresses = []string{sender.Address}
	}
	for _, address := range addresses {
		if !slices.Contains(h.searchingAddresses, address) {
			h.searchingAddresses = append(h.searchingAddresses[max(0, len(h.searchingAddresses)+1-maxAddressCount):], strings.Clone(address))
		}
	}
}

func (h *controllerHost) handleClose(conn event.Conn, err error) {
	for _, hosted := range h.hosted {
		hosted.controller.HandleClose(conn, err)
	}
}

// getStoreAddresses returns the stores of the range, the leader's first.
func (r *localReplica) getStoreAddresses() (addresses []string) {
	for _, member := range r.GetDescriptor().Replicas {
		if member.Id == r.GetLeaderID() {
			addresses = slices.Insert(addresses, 0, member.Store.Address)
		} else {
			addresses = append(addresses, member.Store.Address)
		}
	}
	return addresses
}

func (c *hostedController) GetDescriptor() *wire.Descriptor { return c.leader.replica.GetDescriptor() }

func (c *hostedController) Commit(records []systemrange.Record, done func()) {
	if c.leader.HasEnded() {
		return
	}
	batch := &writeBatch{results: make([]*wire.WriteResult, len(records)), onApplied: c.expectCompletion(done)}
	for _, record := range records {
		batch.writes = append(batch.writes, &wire.Write{
			Key: slices.Concat(c.GetDescriptor().StartKey, []byte(record.Key)), Body: record.Value, IsDelete: len(record.Value) == 0,
		})
	}
	if len(records) == 0 {
		batch.onApplied()
		return
	}
	c.host.proposer.enqueueWrites(c.leader, batch)
}

func (c *hostedController) ConfirmLeadership(done func()) {
	if c.leader.HasEnded() {
		return
	}
	complete := c.expectCompletion(done)
	c.host.readIndexBatcher.confirm(c.leader, func(result confirmation) {
		if result.isConfirmed() {
			complete()
		}
	})
}

// expectCompletion returns the function that lets callback run in its turn.
func (c *hostedController) expectCompletion(callback func()) (complete func()) {
	entry := &completion{callback: callback}
	c.completions = append(c.completions, entry)
	return func() {
		entry.isComplete = true
		c.host.loop.Defer(c.runCompletions)
	}
}

func (c *hostedController) runCompletions() {
	for len(c.completions) > 0 && c.completions[0].isComplete && !c.leader.HasEnded() {
		next := c.completions[0]
		c.completions = c.completions[1:]
		next.callback()
	}
}
