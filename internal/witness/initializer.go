package witness

import (
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

const (
	// At most initBurst tags are requested per initWindow, because each costs its leader a
	// ReadIndex round and may wake an idle range.
	initBurst  = 512
	initWindow = 25 * time.Millisecond
	// A request is repeated with exponential backoff, unless the tag has not been checked for
	// initAbandonDelay. The next check starts over. The first delay is short because after a split the
	// first request usually finds the new range still electing, and its reads wait meanwhile.
	minInitRetryDelay = 5 * time.Millisecond
	maxInitRetryDelay = 100 * time.Millisecond
	initAbandonDelay  = time.Second
	// A larger batch follows a restart. Early retries would only add to the leaders' work.
	maxEarlyRetryTags = 64
	// maxBufferedInitBytes is the backlog at which a store that does not read is skipped.
	maxBufferedInitBytes = 1 << 20
)

// initializer asks the leaders for the positions that initialize tags. A witness knows no routing,
// so it asks every store that announces to it, and only the leader of a range answers.
type initializer struct {
	loop    event.Loop
	tags    *tagSet
	metrics *metrics
	sender  *event.Trigger
	stores  []event.Conn
	// queue holds the tags to request, each at most once and at most tags.maxTagCount in all.
	queue []*tagState

	windowEndsAt time.Duration
	// tokenCount is how many more tags may be requested before windowEndsAt.
	tokenCount int
}

func newInitializer(loop event.Loop, tags *tagSet, metrics *metrics) *initializer {
	i := &initializer{loop: loop, tags: tags, metrics: metrics}
	i.sender = event.NewTrigger(loop, i.sendRequests)
	return i
}

func (i *initializer) addStore(conn event.Conn) {
	if !slices.Contains(i.stores, conn) {
		i.stores = append(i.stores, conn)
	}
}

func (i *initializer) removeStore(conn event.Conn) {
	i.stores = slices.DeleteFunc(i.stores, func(other event.Conn) bool { return other == conn })
}

// request initializes or renews a tag. Its state exists, so the recording has started before any request.
func (i *initializer) request(state *tagState) {
	if !state.isAwaitingLeader {
		state.isAwaitingLeader, state.initRetryDelay = true, 0
		state.requestedAt, _ = i.loop.ReadClocks()
		state.nonce++
	}
	if !state.isInitRequested && len(i.queue) < i.tags.maxTagCount {
		state.isInitRequested = true
		i.queue = append(i.queue, state)
		i.sender.Schedule()
	}
}

func (i *initializer) handleResponse(response *wire.InitResponse) {
	for _, answer := range response.Tags {
		state := i.tags.find(routing.Tag{RangeID: answer.RangeId, WitnessEpoch: answer.WitnessEpoch})
		if state != nil && state.isAwaitingLeader && state.nonce == answer.Nonce && answer.Position != 0 {
			state.raiseFloor(routing.InitialPosition)
			i.tags.record(&wire.Announcement{
				RangeId: answer.RangeId, WitnessEpoch: answer.WitnessEpoch, Position: answer.Position,
				KeyHashes: answer.KeyHashes, RaisesFloor: !answer.HasHistory,
			})
			if !state.isInitialized {
				i.metrics.initializations.Inc()
			}
			state.isInitialized, state.isAwaitingLeader, state.renewedAt = true, false, state.requestedAt
		}
	}
}

func (i *initializer) sendRequests() {
	now := i.loop.Now()
	if now >= i.windowEndsAt {
		i.windowEndsAt, i.tokenCount = now+initWindow, initBurst
	}
	var batch []*tagState
	for ; len(i.queue) > 0 && len(batch) < i.tokenCount; i.queue = i.queue[1:] {
		if state := i.queue[0]; state.isAwaitingLeader && !state.isEvicted {
			batch = append(batch, state)
		} else {
			state.isInitRequested = false
		}
	}
	if len(i.queue) > 0 {
		i.sender.ScheduleAfter(i.windowEndsAt - now)
	}
	if len(batch) > 0 {
		i.tokenCount -= len(batch)
		i.broadcastBatch(batch)
		delay := maxInitRetryDelay
		for _, state := range batch {
			state.initRetryDelay = min(max(2*state.initRetryDelay, minInitRetryDelay), maxInitRetryDelay)
			if len(batch) <= maxEarlyRetryTags {
				delay = min(delay, state.initRetryDelay)
			}
		}
		i.loop.After(delay, func() { i.retryBatch(batch) })
	}
}

func (i *initializer) broadcastBatch(batch []*tagState) {
	request := &wire.InitRequest{}
	for _, state := range batch {
		request.Tags = append(request.Tags,
			&wire.TagInit{RangeId: state.tag.RangeID, WitnessEpoch: state.tag.WitnessEpoch, Nonce: state.nonce, IsRenewal: state.isInitialized})
	}
	message := &wire.Message{Body: &wire.Message_InitRequest{InitRequest: request}}
	for _, conn := range i.stores {
		if conn.BufferedBytes() < maxBufferedInitBytes {
			conn.Send(message)
		}
	}
}

func (i *initializer) retryBatch(batch []*tagState) {
	for _, state := range batch {
		state.isInitRequested = false
		if state.isAwaitingLeader && i.loop.Now()-state.lastCheckedAt < initAbandonDelay {
			i.request(state)
		}
	}
}
