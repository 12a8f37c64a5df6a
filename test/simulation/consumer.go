package simulation

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"time"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/net/method"
)

// isChangeSeed selects three seeds in eleven for the change queue, independently of the other features of a seed.
func isChangeSeed(seed uint64) bool { return seed%11%3 == 2 }

// consumer makes passes over the change queue, and acknowledges the first changes of some keys.
type consumer struct {
	*Client
	changes *changeHistory
	// ackPercent is low in some runs, so that changes stay queued through many faults.
	ackPercent int
	isStopped  bool
}

// consumers is empty in a run without the change queue.
type consumers []*consumer

// enableChanges gives labels to most or all writes. It must precede the first.
func (c *Cluster) enableChanges(random *rand.Rand) {
	changes := &changeHistory{random: random, labelPercent: pick(random, 70, 100), byLabel: map[string]*trackedChange{}}
	if c.History.changes = changes; c.options.InitialVersion < clusterversion.V5 {
		changes.labelPercent, changes.acceptsLabels = 70, c.hasFinalizedCache
	}
}

func startConsumers(c *Cluster) (started consumers) {
	changes := c.History.changes
	if changes == nil {
		return nil
	}
	ackPercent := pick(changes.random, 5, 50, 100)
	for _, client := range []*Client{c.NewClient(), c.NewPinnedClient(pick(changes.random, c.GetNodes(0, RoleCache)...))} {
		next := &consumer{Client: client, changes: changes, ackPercent: ackPercent}
		next.schedulePass(nil)
		started = append(started, next)
	}
	return started
}

// stopAndCheck follows the last write. The spans with has_changes must lead to every change, and then vanish.
func (all consumers) stopAndCheck() error {
	if len(all) == 0 {
		return nil
	}
	for _, c := range all {
		c.isStopped, c.ackPercent = true, 100
	}
	c, seenVersions := all[0], maps.Clone(all[0].cluster.History.versions)
	err := c.cluster.WaitUntil("the consumption of the reported spans", func() error {
		hinted, complete := c.newPass(true), c.newPass(false)
		complete.ackPercent = 0
		err := cmp.Or(c.waitForSuccess("a pass over the reported spans", hinted.start), c.waitForSuccess("a pass over the changes", complete.start))
		if err == nil && len(hinted.spans)+len(complete.isListed) > 0 {
			c.cluster.RunFor(retryDelay)
			return fmt.Errorf("%d spans are reported, and %d changes remain", len(hinted.spans), len(complete.isListed))
		}
		return err
	})
	return errors.Join(err, c.changes.finish(c.cluster.History, seenVersions))
}

func (c *consumer) schedulePass(*wire.Error) {
	c.Process.After(time.Duration(c.changes.random.Int64N(int64(300*time.Millisecond))), func() {
		if !c.isStopped {
			c.newPass(isChosen(c.changes.random, 30)).start(c.schedulePass)
		}
	})
}

// consumerPass lists the spans of the bucket, and then the changes of each.
type consumerPass struct {
	*consumer
	isHinted   bool
	ackPercent int

	spans []*zephyrv1.KeySpan
	changePass
	last *zephyrv1.Change
	// isBlocked has the keys with a listed change that is not acknowledged, so that no later one may be.
	isBlocked map[string]bool
}

func (c *consumer) newPass(isHinted bool) *consumerPass {
	return &consumerPass{consumer: c, isHinted: isHinted, ackPercent: c.ackPercent}
}

func (p *consumerPass) start(done func(*wire.Error)) {
	p.changePass, p.last, p.isBlocked = changePass{start: p.newInstant().sequence, isListed: map[*trackedChange]bool{}}, nil, map[string]bool{}
	if p.spans = nil; !p.isHinted && isChosen(p.changes.random, 50) {
		p.listSpan([]*zephyrv1.KeySpan{nil}, "", done)
		return
	}
	request := &zephyrv1.ListSpansRequest{Bucket: Bucket, HasChanges: p.isHinted, TargetBytes: pick[uint64](p.changes.random, 0, 0, 1<<10)}
	p.call(method.ListSpans.Wrap(request), func(reply *wire.Message) {
		if failure := reply.GetError(); failure != nil {
			done(failure)
			return
		}
		page := &zephyrv1.ListSpansResponse{}
		if err := page.UnmarshalVT(reply.GetListReply().GetItems()); err != nil || reply.GetListReply().GetNextPageToken() != "" || !areSpansValid(page.Spans, p.isHinted) {
			p.cluster.Failf("the spans for %v are %v, with the decoding error %v", request, page, err)
		}
		p.spans = page.Spans
		p.listSpan(p.spans, "", done)
	})
}

// areSpansValid reports whether spans ascend within the bucket, and tile it unless mayHaveGaps is set.
func areSpansValid(spans []*zephyrv1.KeySpan, mayHaveGaps bool) bool {
	position, end := keys.SelectKeys(Bucket, "", nil)
	isNext := func(bound []byte) bool {
		return bytes.Equal(position, bound) || mayHaveGaps && bytes.Compare(position, bound) < 0
	}
	for _, span := range spans {
		if !isNext(span.Start) || bytes.Compare(span.Start, span.End) >= 0 {
			return false
		}
		position = span.End
	}
	return isNext(end)
}

// listSpan continues with the first of spans.
func (p *consumerPass) listSpan(spans []*zephyrv1.KeySpan, pageToken string, done func(*wire.Error)) {
	if len(spans) == 0 {
		if p.end = p.newInstant().sequence; !p.isHinted {
			p.changes.passes = append(p.changes.passes, p.changePass)
		}
		done(nil)
		return
	}
	request := &zephyrv1.ListChangesRequest{Bucket: Bucket, Span: spans[0], PageToken: pageToken, MaxEntries: pick[int32](p.changes.random, 3, 20, 1000)}
	pageStart := p.newInstant().sequence
	p.call(method.ListChanges.Wrap(request), func(reply *wire.Message) {
		if failure := reply.GetError(); failure != nil {
			done(failure)
			return
		}
		nextPageToken := reply.GetListReply().GetNextPageToken()
		listed, err := p.recordPage(reply.GetListReply().GetItems(), int(request.MaxEntries), pageStart)
		if err != nil {
			p.cluster.Failf("%w", err)
			return
		}
		p.changes.pages = append(p.changes.pages, changePage{pageStart, listed, nextPageToken == ""})
		if nextPageToken == "" {
			spans = spans[1:]
		}
		p.acknowledge(listed, func() { p.listSpan(spans, nextPageToken, done) })
	})
}

func (p *consumerPass) recordPage(items []byte, maxCount int, pageStart int64) (listed []*trackedChange, _ error) {
	page, pageEnd := &zephyrv1.ListChangesResponse{}, p.newInstant()
	if err := page.UnmarshalVT(items); err != nil || len(page.Changes) > maxCount {
		return nil, fmt.Errorf("a page for max_entries %d has %d changes and decoding error %w", maxCount, len(page.Changes), err)
	}
	for _, change := range page.Changes {
		if cmp.Or(cmp.Compare(p.last.GetKey(), change.Key), cmp.Compare(p.last.GetRevision(), change.Revision)) >= 0 {
			return nil, fmt.Errorf("the change queue lists %v after %v", change, p.last)
		}
		tracked, err := p.changes.recordChange(change, pageStart, pageEnd)
		if err != nil {
			return nil, err
		}
		for _, object := range []*zephyrv1.Object{change.Object, change.Previous} {
			if object != nil {
				p.recordObject(object)
			}
		}
		p.last, p.isListed[tracked], listed = change, true, append(listed, tracked)
	}
	return listed, nil
}

// acknowledge removes the first changes of some keys of a page, with their entries in random order.
func (p *consumerPass) acknowledge(listed []*trackedChange, done func()) {
	var chosen []*trackedChange
	for _, tracked := range listed {
		if key := tracked.write.Key; p.isBlocked[key] || !isChosen(p.changes.random, p.ackPercent) {
			p.isBlocked[key] = true
		} else {
			chosen = append(chosen, tracked)
		}
	}
	if len(chosen) == 0 {
		done()
		return
	}
	request := &zephyrv1.AckChangesRequest{}
	for _, tracked := range sample(p.changes.random, chosen, len(chosen)) {
		tracked.ackStartedAt = cmp.Or(tracked.ackStartedAt, p.newInstant().sequence)
		request.Entries = append(request.Entries, &zephyrv1.ObjectRevision{Bucket: Bucket, Key: tracked.write.Key, Revision: tracked.listed.Revision})
	}
	p.call(method.AckChanges.Wrap(request), func(reply *wire.Message) {
		for _, tracked := range chosen {
			if reply.GetError() != nil {
				p.isBlocked[tracked.write.Key] = true
			} else if tracked.ackEndedAt == 0 {
				tracked.ackEndedAt = p.newInstant().sequence
			}
		}
		done()
	})
}
