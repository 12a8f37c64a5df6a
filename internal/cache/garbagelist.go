package cache

import (
	"bytes"
	"cmp"
	"math"
	"strings"

	"google.golang.org/protobuf/types/known/durationpb"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/admission"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/cache/pagetoken"
)

// garbageList builds one page of the garbage queue from consecutive ranges of one cell. Each range is
// read as for a LIST, so the page reflects every write and acknowledgement that finished before it.
type garbageList struct {
	read
	body *zephyrv1.ListGarbageRequest
	// items has the entries before the start of scan.
	items []byte
	// rangeCount counts the scans. A range whose scan ends before the page is full gets another.
	rangeCount int
}

func (w *worker) startListGarbage(r request, body *zephyrv1.ListGarbageRequest) {
	start, end, err := pagetoken.GetGarbageSpan(w.getClusterID(), body)
	if err != nil {
		w.rejectInvalid(r, err)
		return
	}
	maxEntries := min(cmp.Or(int(body.MaxEntries), keys.MaxListKeys), keys.MaxListKeys)
	account, cost := w.hashAccount(body.Account, body.Bucket), admission.GetPageCost(maxEntries)
	if !w.acceptRequest(&r, 2*keys.MaxPageBytes) { // The reply is a second copy.
		return
	}
	selection := &wire.GarbageScan{StartKey: start, EndKey: end, MaxReplacedUnixNanoseconds: math.MaxInt64, MaxAckBytes: keys.MaxAckBytes}
	if minAge := body.MinAge.AsDuration(); minAge > 0 {
		selection.MaxReplacedUnixNanoseconds = w.loop.WallTime().UnixNano() - int64(minAge)
		selection.MinAgeNanoseconds = int64(minAge)
	}
	l := &garbageList{body: copyListGarbageRequest(body)}
	l.initialize(w, l, r, account, cost)
	l.reader = l
	l.setScan(selection, uint32(maxEntries))
	l.start()
}

// copyListGarbageRequest is like copyListRequest.
func copyListGarbageRequest(body *zephyrv1.ListGarbageRequest) *zephyrv1.ListGarbageRequest {
	copied := &zephyrv1.ListGarbageRequest{
		Bucket: strings.Clone(body.Bucket), Account: strings.Clone(body.Account), PageToken: strings.Clone(body.PageToken), MaxEntries: body.MaxEntries,
	}
	if body.MinAge != nil {
		copied.MinAge = &durationpb.Duration{Seconds: body.MinAge.Seconds, Nanos: body.MinAge.Nanos}
	}
	return copied
}

// setScan replaces the scan, to which a hedged fetch may still refer.
func (l *garbageList) setScan(selection *wire.GarbageScan, maxEntries uint32) {
	l.key = keys.GetOwnerKey(selection.StartKey)
	l.scan = &wire.Scan{StartKey: l.key, MaxItems: maxEntries, Garbage: selection}
	l.attempt++
}

// startAttempt implements task.
func (l *garbageList) startAttempt() {
	l.readAttempt = readAttempt{}
	if l.routeKey(l.key, keys.Hash(l.key)) != nil {
		l.startCheck()
	}
}

// handleStaleCandidate implements reader. Pages are not cached.
func (l *garbageList) handleStaleCandidate() {}

// serveCandidate implements reader.
func (l *garbageList) serveCandidate(routing.Position) {
	page, selection := l.candidate.page, l.scan.Garbage
	l.items = append(l.items, page.Items...)
	l.rangeCount++
	isFull := page.ItemCount >= l.scan.MaxItems || page.DecodedBytes >= selection.MaxAckBytes || len(l.items) >= keys.MaxPageBytes
	switch {
	case bytes.Compare(page.ResumeKey, selection.EndKey) >= 0:
		l.finishPage(nil)
	case isFull || l.rangeCount == maxRangesPerPage || l.isPageOverdue():
		l.finishPage(page.ResumeKey)
	default:
		selection = selection.CloneVT()
		selection.StartKey, selection.MaxAckBytes = page.ResumeKey, selection.MaxAckBytes-page.DecodedBytes
		l.setScan(selection, l.scan.MaxItems-page.ItemCount)
		l.startAttempt()
	}
}

// forwardTo implements task. A page that has begun ends at the boundary of the cell.
func (l *garbageList) forwardTo(hop nextHop) {
	if l.rangeCount > 0 {
		l.finishPage(l.scan.Garbage.StartKey)
	} else {
		l.forwardMessage(hop, &wire.Message{Body: &wire.Message_ListGarbage{ListGarbage: l.body}}, l.finish)
	}
}

// finishPage takes a nil resumeKey at the end of the queue.
func (l *garbageList) finishPage(resumeKey []byte) {
	reply := &wire.ListReply{Items: l.items}
	if resumeKey != nil {
		reply.NextPageToken = pagetoken.EncodeGarbage(l.worker.getClusterID(), l.body, resumeKey)
	}
	l.finish(&wire.Message{Body: &wire.Message_ListReply{ListReply: reply}})
}

// recycle implements task.
func (l *garbageList) recycle() {}
