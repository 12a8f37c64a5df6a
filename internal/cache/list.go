package cache

import (
	"bytes"
	"cmp"
	"strings"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/admission"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/cache/pagetoken"
)

const (
	// A page ends early once it has crossed maxRangesPerPage ranges, or holds keys.MaxPageBytes or
	// sufficientItemCount at the end of a range. Each further range adds two round trips to its latency.
	maxRangesPerPage    = 16
	sufficientItemCount = 128
	// A page that is maxPageAge old starts no further scan. Otherwise slow scans would add up to maxAge in every attempt.
	maxPageAge = maxAge / 4
)

// list builds one page of a LIST from consecutive ranges, with one read for each. Unlike a Get, it
// scans only after the check: in a range that takes writes, a parallel scan would usually be older
// than max_position, and a scan costs far more than the round trip that it would save.
type list struct {
	read
	body *zephyrv1.ListRequest
	// items has everything before scan.StartKey, in the encoding of package listing.
	items        []byte
	decodedBytes uint32
	itemCount    uint32
	rangeCount   int
}

func (w *worker) startList(r request, body *zephyrv1.ListRequest) {
	startKey, err := pagetoken.GetStartKey(w.getClusterID(), body)
	if err != nil {
		w.rejectInvalid(r, err)
		return
	}
	maxItems := min(cmp.Or(int(body.GetMaxKeys()), keys.MaxListKeys), keys.MaxListKeys)
	account, cost := w.hashAccount(body.Account, body.Bucket), admission.GetPageCost(maxItems)
	if !w.acceptRequest(&r, 2*keys.EstimatePageBytes(body)) { // The reply is a second copy.
		return
	}
	l := &list{body: copyListRequest(body)}
	l.initialize(w, l, r, account, cost)
	l.reader, l.key = l, startKey
	l.scan = &wire.Scan{
		SummaryOnly: body.SummaryOnly,
		StartKey:    startKey,
		Prefix:      keys.Encode(body.Bucket, body.Prefix),
		Delimiter:   []byte(body.Delimiter),
		MaxItems:    uint32(maxItems),
	}
	if startKey == nil {
		l.finishPage("")
	} else {
		l.start()
	}
}

// copyListRequest returns a request that does not retain the frame of body, which unknown fields can make large.
func copyListRequest(body *zephyrv1.ListRequest) *zephyrv1.ListRequest {
	return &zephyrv1.ListRequest{
		Bucket: strings.Clone(body.Bucket), Account: strings.Clone(body.Account), Prefix: strings.Clone(body.Prefix),
		Delimiter: strings.Clone(body.Delimiter), StartAfter: strings.Clone(body.StartAfter), PageToken: strings.Clone(body.PageToken),
		MaxKeys: body.MaxKeys, SummaryOnly: body.SummaryOnly,
	}
}

// startAttempt implements task.
func (l *list) startAttempt() {
	l.readAttempt = readAttempt{}
	if l.rangeCount > 0 && l.hopCount >= maxHopCount && !l.worker.router.isLocal(l.key) {
		// The page crosses more cells than it may be forwarded to.
		l.finishPage(l.encodeToken(l.key))
	} else if l.routeKey(l.key, keys.Hash(l.scan.Prefix)) != nil {
		l.startCheck()
	}
}

// handleStaleCandidate implements reader. Pages are not cached.
func (l *list) handleStaleCandidate() {}

// serveCandidate implements reader.
func (l *list) serveCandidate(routing.Position) {
	page := l.candidate.page
	l.appendItems(page.Items)
	l.rangeCount++
	l.itemCount += page.ItemCount
	l.decodedBytes += page.DecodedBytes
	// A resume key inside the range means that the store has reached its limit on work per page.
	isRangeFinished := bytes.Compare(page.ResumeKey, l.target.route.Range.EndKey) >= 0
	switch {
	case !bytes.HasPrefix(page.ResumeKey, l.scan.Prefix):
		l.finishPage("")
	case !isRangeFinished || page.ItemCount >= l.scan.MaxItems || l.isSufficient():
		l.finishPage(l.encodeToken(page.ResumeKey))
	default:
		// A hedged fetch may still refer to the old scan, so it is replaced and not modified.
		l.key = page.ResumeKey
		l.scan = l.scan.CloneVT()
		l.scan.StartKey, l.scan.MaxItems = l.key, l.scan.MaxItems-page.ItemCount
		l.attempt++
		l.startAttempt()
	}
}

func (l *list) isSufficient() bool {
	return l.rangeCount == maxRangesPerPage || l.itemCount >= sufficientItemCount || l.decodedBytes >= keys.MaxPageBytes || l.isPageOverdue()
}

func (r *read) isPageOverdue() bool { return r.worker.loop.Now()-r.arrivedAt >= maxPageAge }

// forwardTo implements task. The other cell completes the page.
func (l *list) forwardTo(hop nextHop) {
	remainder := l.body.CloneVT()
	remainder.PageToken, remainder.MaxKeys = l.encodeToken(l.key), int32(l.scan.MaxItems)
	l.forwardMessage(hop, &wire.Message{Body: &wire.Message_List{List: remainder}}, func(reply *wire.Message) {
		if page := reply.GetListReply(); page != nil {
			l.appendItems(page.Items)
			l.finishPage(page.NextPageToken)
		} else {
			l.finish(reply)
		}
	})
}

func (l *list) encodeToken(resumeKey []byte) string {
	return pagetoken.Encode(l.worker.getClusterID(), l.body, resumeKey)
}

// appendItems does not copy the first part, which is usually the only one.
func (l *list) appendItems(items []byte) {
	if len(l.items) == 0 {
		l.items = items[:len(items):len(items)]
	} else {
		l.items = append(l.items, items...)
	}
}

func (l *list) finishPage(nextPageToken string) {
	l.finish(&wire.Message{Body: &wire.Message_ListReply{ListReply: &wire.ListReply{Items: l.items, NextPageToken: nextPageToken}}})
	// A page of several ranges is not recycled: a hedged fetch may still use an earlier resume key.
	if l.rangeCount == 1 && l.candidate.page != nil {
		l.worker.loop.RecycleBuffer(l.candidate.page.Items)
	}
}

// recycle implements task. A list is rare enough to be left to the garbage collector.
func (l *list) recycle() {}
