package cache

import (
	"cmp"
	"math"
	"slices"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/admission"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/cache/pagetoken"
	"github.com/zephyrline/zephyr/internal/net/method"
	"github.com/zephyrline/zephyr/internal/store/writeop"
)

// This file serves the calls of the garbage queue and the change queue.

// queueListing implements listing. One acknowledgement to one cell can hold a whole page.
type queueListing struct {
	records pagetoken.Records
	// buildMessage returns a copy of the request with another page_token and max_entries.
	buildMessage func(pageToken string, maxEntries int32) *wire.Message
}

func (w *worker) startListGarbage(r request, body *zephyrv1.ListGarbageRequest) {
	body = copyRequest(body)
	selection := &wire.GarbageScan{MaxReplacedUnixNanoseconds: math.MaxInt64}
	if minAge := body.MinAge.AsDuration(); minAge > 0 {
		selection.MaxReplacedUnixNanoseconds = w.loop.WallTime().UnixNano() - int64(minAge)
		selection.MinAgeNanoseconds = int64(minAge)
	}
	l := &queueListing{pagetoken.Records{Keyspace: keys.Garbage, Bucket: body.Bucket}, func(pageToken string, maxEntries int32) *wire.Message {
		remainder := body.CloneVT()
		remainder.PageToken, remainder.MaxEntries = pageToken, maxEntries
		return method.ListGarbage.Wrap(remainder)
	}}
	w.startQueueListing(r, l, selection, body.PageToken, body.MaxEntries)
}

func (w *worker) startListChanges(r request, body *zephyrv1.ListChangesRequest) {
	body = copyRequest(body)
	l := &queueListing{pagetoken.Records{Keyspace: keys.Changes, Bucket: body.Bucket, Span: body.Span}, func(pageToken string, maxEntries int32) *wire.Message {
		remainder := body.CloneVT()
		remainder.PageToken, remainder.MaxEntries = pageToken, maxEntries
		return method.ListChanges.Wrap(remainder)
	}}
	w.startQueueListing(r, l, &wire.GarbageScan{}, body.PageToken, body.MaxEntries)
}

func (w *worker) startQueueListing(r request, l *queueListing, selection *wire.GarbageScan, pageToken string, maxEntries int32) {
	start, end, err := l.records.GetSpan(w.getClusterID(), pageToken)
	if err != nil {
		w.rejectInvalid(r, err)
		return
	}
	selection.StartKey, selection.EndKey, selection.MaxAckBytes = start, end, keys.MaxAckBytes
	w.startPagedRead(r, l.buildMessage(pageToken, maxEntries), pagePlan{
		listing: l, scan: &wire.Scan{Queue: selection}, startKey: start, endKey: end, maxItems: maxEntries,
		routingHash: keys.Hash(start), staysInCell: true,
	})
}

// continueScan also continues within a range, whose scan may have left out all that it has read.
func (l *queueListing) continueScan(r *pagedRead, page *wire.ScanPage) *wire.Scan {
	if r.decodedBytes >= keys.MaxAckBytes {
		return nil
	}
	next := r.scan.CloneVT()
	next.Queue.StartKey, next.Queue.MaxAckBytes = page.ResumeKey, keys.MaxAckBytes-r.decodedBytes
	return next
}

func (l *queueListing) encodeToken(clusterID uint64, resumeKey []byte) string {
	return l.records.Encode(clusterID, resumeKey)
}

func (l *queueListing) buildRequest(pageToken string, maxItems int32) *wire.Message {
	return l.buildMessage(pageToken, maxItems)
}

func (w *worker) startAckGarbage(r request, body *zephyrv1.AckGarbageRequest) {
	groups := slices.Collect(slices.Chunk(body.Entries, 1))
	startAcknowledgements(w, r, body.Account, groups, func(write *wire.Write, entries []*zephyrv1.ObjectVersion) {
		writeop.EncodeGarbageAck(write, entries[0])
	})
}

// startAckChanges removes the entries of each key with one write. Otherwise a failure could leave an earlier change
// of a key in the queue without a later one, and a consumer would end with the earlier state.
func (w *worker) startAckChanges(r request, body *zephyrv1.AckChangesRequest) {
	compareKeys := func(a, b *zephyrv1.ObjectRevision) int {
		return cmp.Or(cmp.Compare(a.Bucket, b.Bucket), cmp.Compare(a.Key, b.Key))
	}
	entries := slices.Clone(body.Entries)
	slices.SortFunc(entries, compareKeys)
	groups := make([][]*zephyrv1.ObjectRevision, 0, len(entries))
	for len(entries) > 0 {
		count := 1
		for count < len(entries) && compareKeys(entries[0], entries[count]) == 0 {
			count++
		}
		groups, entries = append(groups, entries[:count]), entries[count:]
	}
	startAcknowledgements(w, r, body.Account, groups, writeop.EncodeChangeAck)
}

// startAcknowledgements starts a write for each of groups, whose entries are of one key. They are routed and retried
// like any other, and those of one range share a log entry.
func startAcknowledgements[Entry keys.Acknowledgement](w *worker, r request, accountName string, groups [][]Entry, encode func(*wire.Write, []Entry)) {
	if len(groups) == 0 {
		w.answerEmptyWrite(r)
		return
	}
	// The writes share the capped cost of the request, so that a low limit does not admit them a few at a time.
	account, totalCost, totalBytes := w.hashAccount(accountName, groups[0][0].GetBucket()), 0, 0
	countBytes := func(group []Entry) int { return len(group[0].GetKey()) + 8*(len(group)-1) }
	for _, group := range groups {
		totalCost, totalBytes = totalCost+admission.GetWriteCost(countBytes(group)), totalBytes+operationBytes+countBytes(group)
	}
	totalCost = w.admitter.capCost(totalCost)
	if !w.acceptRequest(&r, account, totalBytes-operationBytes, 0) {
		return
	}
	r.client = &replyCombiner{replier: r.client, pendingCount: len(groups)}
	memory := r.memory
	for index, group := range groups {
		bucket, cost := group[0].GetBucket(), totalCost*(index+1)/len(groups)-totalCost*index/len(groups)
		r.memory = memory.Split(operationBytes + countBytes(group))
		ack := w.newWrite(r, accountName, bucket, group[0].GetKey(), account, cost)
		ack.encoded.Account = w.hashAccount(accountName, bucket)
		encode(&ack.encoded, group)
		ack.start()
	}
}

// answerEmptyWrite succeeds only if the cache would accept any other request.
func (w *worker) answerEmptyWrite(r request) {
	if w.acceptRequest(&r, 0, 0, 0) {
		w.sendReply(r, w.replies.buildWriteReply(&wire.WriteResult{}), 0)
		w.memory.ReleaseReservation(r.client, r.memory)
	}
}
