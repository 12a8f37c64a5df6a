package simulation

import (
	"cmp"
	"math/rand/v2"
	"time"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

const (
	// One seed in garbageSeedInterval uses the garbage queue.
	garbageSeedInterval = 3
	// A final pass continues with largePageEntries after maxSmallPageCount full pages. The injected delays of
	// datagrams never end, and limit a pass to about 400 pages within recoveryTimeout.
	maxSmallPageCount = 100
	largePageEntries  = 1000
)

// collector pages through the garbage queue and acknowledges some of its entries.
type collector struct {
	*Client
	garbage *garbageHistory
	// ackPercent is low in some runs, so that entries stay queued through many faults.
	ackPercent int
	isStopped  bool
}

// collectors is empty in a run without the garbage queue.
type collectors []*collector

// enableGarbage sets enqueue_previous on all writes. It must precede the first.
func (h *History) enableGarbage(random *rand.Rand) {
	h.garbage = &garbageHistory{random: random, objects: map[Value]*trackedObject{}}
}

func startCollectors(c *Cluster) (started collectors) {
	garbage := c.History.garbage
	if garbage == nil {
		return nil
	}
	ackPercent := pick(garbage.random, 2, 20, 100)
	for _, client := range []*Client{c.NewClient(), c.NewPinnedClient(pick(garbage.random, c.GetNodes(0, RoleCache)...))} {
		next := &collector{Client: client, garbage: garbage, ackPercent: ackPercent}
		next.schedulePass(nil)
		started = append(started, next)
	}
	return started
}

// stopAndCheck follows the last write. Its passes reveal every object that no client has read.
func (all collectors) stopAndCheck() error {
	for _, c := range all {
		c.isStopped = true
	}
	for _, c := range all {
		if err := c.waitForSuccess("a pass over the garbage", c.startPass); err != nil {
			return err
		}
		if err := c.garbage.check(c.cluster.History); err != nil {
			return err
		}
	}
	return nil
}

func (c *collector) schedulePass(*wire.Error) {
	c.Process.After(time.Duration(c.garbage.random.Int64N(int64(300*time.Millisecond))), func() {
		if !c.isStopped {
			c.startPass(c.schedulePass)
		}
	})
}

func (c *collector) startPass(done func(*wire.Error)) {
	request := &zephyrv1.ListGarbageRequest{Bucket: pick(c.garbage.random, "", Bucket), MaxEntries: pick[int32](c.garbage.random, 3, 20, largePageEntries)}
	c.listGarbage(request, garbagePass{start: c.newInstant().sequence, values: map[Value]bool{}}, &zephyrv1.Object{}, done)
}

// listGarbage continues pass, whose last object so far is previous.
func (c *collector) listGarbage(request *zephyrv1.ListGarbageRequest, pass garbagePass, previous *zephyrv1.Object, done func(*wire.Error)) {
	pageStart := c.newInstant().sequence
	c.call(&wire.Message{Body: &wire.Message_ListGarbage{ListGarbage: request}}, func(reply *wire.Message) {
		if failure := reply.GetError(); failure != nil {
			done(failure)
			return
		}
		page := &zephyrv1.ListGarbageResponse{}
		if err := page.UnmarshalVT(reply.GetListReply().GetItems()); err != nil || len(page.Entries) > int(request.MaxEntries) {
			c.cluster.Failf("a garbage page for max_entries %d has %d entries and decoding error %v", request.MaxEntries, len(page.Entries), err)
		}
		pass.end = c.newInstant().sequence
		var collected []Value
		for _, entry := range page.Entries {
			if cmp.Or(cmp.Compare(previous.Key, entry.Object.Key), cmp.Compare(previous.Version, entry.Object.Version)) >= 0 {
				c.cluster.Failf("the garbage queue lists %v after %v", entry.Object, previous)
			}
			if err := c.garbage.recordEntry(entry, pageStart, pass.end); err != nil {
				c.cluster.Failf("%w", err)
				return
			}
			replaced := entry.Object.CloneVT()
			replaced.Version, replaced.Revision = cmp.Or(entry.OriginalVersion, replaced.Version), replaced.Version
			value := c.recordObject(replaced)
			if previous, pass.values[value] = entry.Object, true; isChosen(c.garbage.random, c.ackPercent) {
				collected = append(collected, value)
			}
		}
		c.acknowledgeValues(collected)
		if request.PageToken = reply.GetListReply().GetNextPageToken(); request.PageToken != "" {
			if c.isStopped && len(pass.values) >= maxSmallPageCount*int(request.MaxEntries) {
				request.MaxEntries = largePageEntries
			}
			c.listGarbage(request, pass, previous, done)
			return
		}
		c.garbage.passes = append(c.garbage.passes, pass)
		done(nil)
	})
}

func (c *collector) acknowledgeValues(listed []Value) {
	history, request := c.cluster.History, &zephyrv1.AckGarbageRequest{}
	addEntry := func(value Value) {
		object := c.garbage.objects[value]
		object.ackStartedAt = cmp.Or(object.ackStartedAt, c.newInstant().sequence)
		request.Entries = append(request.Entries, &zephyrv1.ObjectVersion{Bucket: Bucket, Key: object.put.Key, Version: history.versions[value]})
	}
	for _, value := range listed {
		addEntry(value)
	}
	// The newest object is usually live, and must survive a mistaken acknowledgement.
	if history.versions[history.lastValue] != 0 && isChosen(c.garbage.random, 2) {
		addEntry(history.lastValue)
	}
	c.call(&wire.Message{Body: &wire.Message_AckGarbage{AckGarbage: request}}, func(reply *wire.Message) {
		for _, value := range listed {
			if object := c.garbage.objects[value]; reply.GetError() == nil && object.ackEndedAt == 0 {
				object.ackEndedAt = c.newInstant().sequence
			}
		}
	})
}
