package cache

import (
	"math"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/admission"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/cache/pagetoken"
	"github.com/zephyrline/zephyr/internal/net/method"
	"github.com/zephyrline/zephyr/internal/store/writeop"
)

// garbageListing implements listing for the garbage queue. One AckGarbage to one cell can hold a whole page.
type garbageListing struct {
	request *zephyrv1.ListGarbageRequest
	records pagetoken.Records
}

func (w *worker) startListGarbage(r request, body *zephyrv1.ListGarbageRequest) {
	body = copyRequest(body)
	l := &garbageListing{body, pagetoken.Records{Keyspace: keys.Garbage, Bucket: body.Bucket}}
	start, end, err := l.records.GetSpan(w.getClusterID(), body.PageToken)
	if err != nil {
		w.rejectInvalid(r, err)
		return
	}
	selection := &wire.GarbageScan{StartKey: start, EndKey: end, MaxReplacedUnixNanoseconds: math.MaxInt64, MaxAckBytes: keys.MaxAckBytes}
	if minAge := body.MinAge.AsDuration(); minAge > 0 {
		selection.MaxReplacedUnixNanoseconds = w.loop.WallTime().UnixNano() - int64(minAge)
		selection.MinAgeNanoseconds = int64(minAge)
	}
	w.startPagedRead(r, method.ListGarbage.Wrap(body), pagePlan{
		listing: l, scan: &wire.Scan{Garbage: selection}, startKey: start, endKey: end, maxItems: body.MaxEntries,
		routingHash: keys.Hash(start), staysInCell: true,
	})
}

// continueScan also continues within a range, whose scan may have left out all that it has read.
func (l *garbageListing) continueScan(r *pagedRead, page *wire.ScanPage) *wire.Scan {
	if r.decodedBytes >= keys.MaxAckBytes {
		return nil
	}
	next := r.scan.CloneVT()
	next.Garbage.StartKey, next.Garbage.MaxAckBytes = page.ResumeKey, keys.MaxAckBytes-r.decodedBytes
	return next
}

func (l *garbageListing) encodeToken(clusterID uint64, resumeKey []byte) string {
	return l.records.Encode(clusterID, resumeKey)
}

func (l *garbageListing) buildRequest(pageToken string, maxItems int32) *wire.Message {
	remainder := l.request.CloneVT()
	remainder.PageToken, remainder.MaxEntries = pageToken, maxItems
	return method.ListGarbage.Wrap(remainder)
}

// startAckGarbage starts a write for each entry. They are routed and retried like any other, and
// those of one range share a log entry.
func (w *worker) startAckGarbage(r request, body *zephyrv1.AckGarbageRequest) {
	if len(body.Entries) == 0 {
		w.answerEmptyWrite(r)
		return
	}
	// The writes share the capped cost of the request, so that a low limit does not admit them a few at a time.
	account, totalCost, totalBytes := w.hashAccount(body.Account, body.Entries[0].Bucket), 0, 0
	for _, entry := range body.Entries {
		totalCost, totalBytes = totalCost+admission.GetWriteCost(len(entry.Key)), totalBytes+operationBytes+len(entry.Key)
	}
	totalCost = w.admitter.capCost(totalCost)
	if !w.acceptRequest(&r, totalBytes-operationBytes) {
		return
	}
	r.client = &replyCombiner{replier: r.client, pendingCount: len(body.Entries)}
	for index, entry := range body.Entries {
		cost := totalCost*(index+1)/len(body.Entries) - totalCost*index/len(body.Entries)
		r.reservedBytes = operationBytes + len(entry.Key)
		ack := w.newWrite(r, body.Account, entry.Bucket, entry.Key, account, cost)
		ack.encoded.Account = w.hashAccount(body.Account, entry.Bucket)
		writeop.EncodeGarbageAck(&ack.encoded, entry)
		ack.start()
	}
}

// answerEmptyWrite succeeds only if the cache would accept any other request.
func (w *worker) answerEmptyWrite(r request) {
	if w.acceptRequest(&r, 0) {
		w.sendReply(r, w.replies.buildWriteReply(&wire.WriteResult{}), 0)
		r.client.Release(r.reservedBytes)
	}
}
