package cache

import (
	"bytes"
	"cmp"
	"fmt"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/admission"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/net/method"
)

const (
	// A page ends early after maxScansPerPage scans, each of which adds two round trips to its latency.
	maxScansPerPage = 16
	// A page that is maxPageAge old starts no further scan. Otherwise slow scans would add up to maxAge in every attempt.
	maxPageAge = maxAge / 4
	// A page that may pass many records without an item ends once the stores have done maxFilteredPageCost of work, in point
	// lookups. That keeps the work of one admitted request close to that of a List, and lets it cross many small ranges.
	maxFilteredPageCost = 512
)

// listing is the part of a paged read that depends on its call.
type listing interface {
	// continueScan returns a new scan for what follows page, the result of r.scan, or nil to end the reply there.
	// The caller sets its StartKey and MaxItems.
	continueScan(r *pagedRead, page *wire.ScanPage) *wire.Scan
	// encodeToken returns the page token that continues the listing at resumeKey.
	encodeToken(clusterID uint64, resumeKey []byte) string
	// buildRequest returns the request for the rest of a page, for the cache of another cell.
	buildRequest(pageToken string, maxItems int32) *wire.Message
}

// pagePlan says what the first scan of a page is, and where the listing ends.
type pagePlan struct {
	listing listing
	// scan lacks StartKey and MaxItems.
	scan *wire.Scan
	// startKey and endKey bound the remaining records, in one keyspace. startKey is nil if there are none.
	startKey, endKey []byte
	// maxItems is 0 for keys.MaxListKeys, which is also the cap.
	maxItems int32
	// isFiltered makes the page cost as much as a full one, because its work does not depend on maxItems.
	isFiltered bool
	// routingHash selects the cache of another cell.
	routingHash uint64
	// staysInCell ends a page that has begun at the boundary of its cell.
	staysInCell bool
}

// pagedRead builds one page of a listing from consecutive ranges, with one read for each, so it reflects every write
// that finished before it. Unlike a Get, it scans only after the check: in a range that takes writes, a parallel scan
// would usually be older than max_position, and a scan costs far more than the round trip that it would save.
type pagedRead struct {
	read
	pageProgress
}

type pageProgress struct {
	plan pagePlan
	// resumeKey is the lowest record that items does not cover.
	resumeKey []byte
	// items owns the buffer of the first scan, if there was one.
	items                   []byte
	decodedBytes, itemCount uint32
	scanCount               int
	storeCost               uint32
	// hasReleasedMemory is set once the page has tried to stall. It then ends with its first items.
	hasReleasedMemory bool
}

// pageReply is the memory of finishPage. It is no part of pagedRead, which an abandoned attempt keeps until its timeout.
type pageReply struct {
	message wire.Message
	body    wire.Message_ListReply
	page    wire.ListReply
	replier pageReplier
}

// startPagedRead answers r, whose request is message, with the page of plan.
func (w *worker) startPagedRead(r request, message *wire.Message, plan pagePlan) {
	w.startPage(r, r.method.GetTarget(message), r.method.EstimateReplyBytes(message), plan)
}

// startPage is startPagedRead without a message.
func (w *worker) startPage(r request, target method.Target, replyBytes int, plan pagePlan) {
	account := w.hashAccount(target.Account, target.Bucket)
	if !w.acceptRequest(&r, account, 0, 2*replyBytes) { // The reply is a second copy.
		return
	}
	maxItems := min(cmp.Or(int(plan.maxItems), keys.MaxListKeys), keys.MaxListKeys)
	p := w.pagePool.take()
	p.plan = plan
	cost := admission.GetPageCost(maxItems)
	if plan.isFiltered {
		cost = admission.GetPageCost(keys.MaxListKeys)
	}
	p.initialize(w, p, r, account, cost)
	p.reader = p
	if plan.startKey == nil {
		p.finishPage("")
		return
	}
	p.setScan(plan.scan, plan.startKey, uint32(maxItems))
	p.start()
}

// copyRequest returns a request that does not retain the frame of request, which repeated fields can make large.
func copyRequest[Request any, Pointer interface {
	*Request
	MarshalVT() ([]byte, error)
	UnmarshalVTUnsafe([]byte) error
}](request Pointer) Pointer {
	copied := Pointer(new(Request))
	encoded, err := request.MarshalVT()
	if err = cmp.Or(err, copied.UnmarshalVTUnsafe(encoded)); err != nil {
		panic(fmt.Sprintf("copy a valid %T: %v", request, err))
	}
	return copied
}

// setScan replaces the scan instead of modifying it, because a hedged fetch may still refer to it.
func (p *pagedRead) setScan(scan *wire.Scan, resumeKey []byte, maxItems uint32) {
	p.resumeKey, p.key = resumeKey, keys.GetOwnerKey(resumeKey)
	p.scan, scan.StartKey, scan.MaxItems = scan, p.key, maxItems
}

// startAttempt implements task.
func (p *pagedRead) startAttempt() {
	p.readAttempt = readAttempt{}
	if p.scanCount > 0 && p.hopCount >= maxHopCount && !p.worker.router.isLocal(p.key) {
		// The page crosses more cells than it may be forwarded to.
		p.finishPage(p.encodeToken())
	} else if p.routeKey(p.key, p.plan.routingHash) != nil {
		p.startCheck()
	}
}

// handleStaleCandidate implements reader. Pages are not cached.
func (p *pagedRead) handleStaleCandidate() {}

// serveCandidate implements reader.
func (p *pagedRead) serveCandidate(routing.Position) {
	page := p.candidate.page
	page.ResumeKey = bytes.Clone(page.ResumeKey) // It may follow the items in their buffer, and a hedged fetch may outlive that.
	if p.appendItems(page.Items); p.scanCount > 0 {
		p.worker.loop.RecycleBuffer(page.Items)
	}
	p.scanCount++
	p.storeCost += page.Cost
	p.itemCount, p.decodedBytes, p.resumeKey = p.itemCount+page.ItemCount, p.decodedBytes+page.DecodedBytes, page.ResumeKey
	if len(page.ResumeKey) == 0 || bytes.Compare(page.ResumeKey, p.plan.endKey) >= 0 {
		p.finishPage("")
		return
	}
	var next *wire.Scan
	if page.ItemCount < p.scan.MaxItems && !p.hasReachedLimit() {
		next = p.plan.listing.continueScan(p, page)
	}
	if next == nil {
		p.finishPage(p.encodeToken())
		return
	}
	p.setScan(next, page.ResumeKey, p.scan.MaxItems-page.ItemCount)
	p.attempt++
	p.startAttempt()
}

func (p *pagedRead) hasReachedLimit() bool {
	return p.scanCount == maxScansPerPage || p.hasReleasedMemory && len(p.items) > 0 ||
		max(int(p.decodedBytes), len(p.items)) >= keys.MaxPageBytes || p.worker.loop.Now()-p.arrivedAt >= maxPageAge
}

// forwardTo implements task. The other cell completes the page.
func (p *pagedRead) forwardTo(hop nextHop) {
	if p.plan.staysInCell && p.scanCount > 0 {
		p.finishPage(p.encodeToken())
		return
	}
	p.forwardMessage(hop, p.plan.listing.buildRequest(p.encodeToken(), int32(p.scan.MaxItems)), func(reply *wire.Message) {
		if page := reply.GetListReply(); page == nil {
			p.finish(reply)
		} else if p.reserveValue(len(page.Items)) {
			p.appendItems(page.Items)
			p.finishPage(page.NextPageToken)
		}
	})
}

func (p *pagedRead) encodeToken() string {
	return p.plan.listing.encodeToken(p.worker.getClusterID(), p.resumeKey)
}

// appendItems does not copy the first part, which is usually the only one.
func (p *pagedRead) appendItems(items []byte) {
	if p.scanCount == 0 {
		p.items = items
	} else {
		p.items = append(p.items, items...)
	}
}

func (p *pagedRead) finishPage(nextPageToken string) {
	reply := &pageReply{}
	if p.scanCount > 0 {
		reply.replier = pageReplier{p.client, p.worker.loop, p.items}
		p.client = &reply.replier
	}
	reply.page.Items, reply.page.NextPageToken, reply.body.ListReply, reply.message.Body = p.items, nextPageToken, &reply.page, &reply.body
	p.finish(&reply.message)
}

// pageReplier sends a reply that it may keep, and recycles buffer, which backs it.
type pageReplier struct {
	replier
	loop   event.Loop
	buffer []byte
}

// SendWithin implements replier.
func (r *pageReplier) SendWithin(reply *wire.Message, delay time.Duration) {
	if sender, isNative := r.replier.(event.PageSender); !isNative || !sender.TrySendPage(reply, r.buffer) {
		r.replier.SendWithin(reply, delay)
		r.loop.RecycleBuffer(r.buffer)
	}
}

// recycle implements task.
func (p *pagedRead) recycle() {
	p.pageProgress, p.readAttempt = pageProgress{}, readAttempt{}
	p.key, p.scan, p.lastInheritedTag = nil, nil, routing.Tag{}
	p.worker.pagePool.put(p, 0)
}
