package cache

import (
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/admission"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/cache/entrytable"
)

// write carries a Put or Delete to its range's leader. Every attempt has the same request hash, so
// the leader applies at most one of them, and resending is always safe.
type write struct {
	operation
	encoded wire.Write
	keyHash uint64
	store   *storeClient // of the current attempt
	// accountName and requestID are needed only to forward the write.
	accountName, requestID []byte

	storage inlineStorage // of the key, accountName, requestID and the body
}

func (w *worker) startPut(r request, body *zephyrv1.PutRequest) {
	if put := w.admitWrite(r, body.Account, body.Bucket, body.Key, keys.GetBodySize(body), body.ReturnPrevious); put != nil {
		e := &put.encoded
		put.identify(body.RequestId, body.FirstSentAt)
		e.Body = keys.AppendBody(pickLastBuffer(put.requestID, e.Body), body)
		e.IsDelete, e.IfVersion, e.IfAbsent, e.ReturnPrevious = false, body.GetIfVersion(), body.IfAbsent, body.ReturnPrevious
		e.EnqueuePrevious, e.AcknowledgesGarbage = body.EnqueuePrevious, false
		hashPayload(e)
		put.start()
	}
}

func (w *worker) startDelete(r request, body *zephyrv1.DeleteRequest) {
	if deletion := w.admitWrite(r, body.Account, body.Bucket, body.Key, 0, body.ReturnPrevious); deletion != nil {
		e := &deletion.encoded
		deletion.identify(body.RequestId, body.FirstSentAt)
		e.IsDelete, e.IfVersion, e.IfAbsent, e.ReturnPrevious = true, body.GetIfVersion(), false, body.ReturnPrevious
		e.EnqueuePrevious, e.AcknowledgesGarbage = body.EnqueuePrevious, false
		hashPayload(e)
		deletion.start()
	}
}

// admitWrite returns a write with its key and account set, or nil if the request was refused.
func (w *worker) admitWrite(r request, accountName, bucket, key string, bodyBytes int, returnsPrevious bool) *write {
	account, cost := w.hashAccount(accountName, bucket), admission.GetWriteCost(len(key)+bodyBytes)
	dataBytes := len(key) + 2*bodyBytes // The connection to the store holds a second copy.
	if returnsPrevious {
		dataBytes += keys.MaxObjectBytes
	}
	if !w.acceptRequest(&r, dataBytes) {
		return nil
	}
	return w.newWrite(r, accountName, bucket, key, account, cost)
}

// newWrite returns the write of an accepted request.
func (w *worker) newWrite(r request, accountName, bucket, key string, account uint32, cost int) *write {
	admitted := w.writePool.take()
	admitted.initialize(w, admitted, r, account, cost)
	admitted.encoded.Key, admitted.encoded.Account = keys.Append(admitted.storage[:0], bucket, key), account
	admitted.accountName = append(getSpareCapacity(admitted.encoded.Key), accountName...)
	admitted.keyHash = keys.Hash(admitted.encoded.Key)
	return admitted
}

// identify sets the fields that identify the write, from defaults if the client left them out.
// Validation has ensured that a client's requestID comes with firstSentAt.
func (w *write) identify(requestID string, firstSentAt *timestamppb.Timestamp) {
	loop := w.worker.loop
	if requestID == "" {
		requestID = generateRequestID(loop.Rand())
	}
	w.requestID = append(getSpareCapacity(w.accountName), requestID...)
	hashRequest(&w.encoded, requestID)
	if firstSentAt == nil {
		w.encoded.FirstSentUnixMilliseconds = loop.WallTime().UnixMilli()
	} else {
		w.encoded.FirstSentUnixMilliseconds = firstSentAt.AsTime().UnixMilli()
	}
}

// forwardTo implements task. An attempt through another cell has the same identity and payload hash.
func (w *write) forwardTo(hop nextHop) {
	w.forwardMessage(hop, decodeWrite(&w.encoded, string(w.accountName), string(w.requestID)), w.finish)
}

// startAttempt implements task.
func (w *write) startAttempt() {
	if w.routeKey(w.encoded.Key, w.keyHash) == nil {
		return
	}
	if w.store = w.target.pickLeader(); w.store == nil {
		w.isWaitingForLeader = true
		w.retryLater("no replica of the range is responsive")
		return
	}
	w.worker.writer.enqueueWrite(w)
}

// pollAttempt implements task. A paused or isolated leader sends no error.
func (w *write) pollAttempt(now time.Duration) {
	if now-w.arrivedAt >= maxPollInterval && w.hasLeaderChanged(w.encoded.Key, w.store) {
		w.recordUncertainAttempt()
		w.isWaitingForLeader = true
		w.retryNow("the leader has changed or is unresponsive")
	}
}

// handleFailure handles an error that concerns the whole batch.
func (w *write) handleFailure(failure *wire.Error) {
	switch failure.Code {
	case wire.Code_CODE_RESOURCE_EXHAUSTED:
		w.handleShed(shedByStore)
		return
	case wire.Code_CODE_INVALID_ARGUMENT, wire.Code_CODE_PERMISSION_DENIED:
		w.fail(wire.Code_CODE_UNAVAILABLE, "the store refused the cache's request: "+failure.Message)
		return
	case wire.Code_CODE_RANGE_MISMATCH:
	case wire.Code_CODE_NOT_LEADER:
		w.isWaitingForLeader = true
	default:
		w.recordUncertainAttempt()
		w.isWaitingForLeader = true
	}
	w.retryNow(failure.Message)
}

// handleShed passes a refusal on to the client, unless only another attempt can tell the outcome.
func (w *write) handleShed(reason shedReason) {
	if w.hasUncertainAttempt {
		w.isWaitingForLeader = false
		w.retryLater(shedReasons[reason].message)
	} else {
		w.shed(reason)
	}
}

// handleResult handles the write's own result. tag and position are those of the response.
func (w *write) handleResult(result *wire.WriteResult, tag routing.Tag, position routing.Position) {
	switch result.Code {
	case wire.Code_CODE_UNSPECIFIED:
		if result.IsFinal {
			w.fillEntry(result, tag, position)
		}
		w.finish(w.worker.replies.buildWriteReply(result))
	case wire.Code_CODE_FAILED_PRECONDITION:
		if w.encoded.IfAbsent {
			w.fail(result.Code, "if_absent is set and the key exists")
		} else {
			w.fail(result.Code, "if_version does not match the key's version, or the key does not exist")
		}
	case wire.Code_CODE_INVALID_ARGUMENT:
		w.fail(result.Code, "request_id was already used on this key with another payload")
	case wire.Code_CODE_DEADLINE_EXCEEDED:
		w.fail(result.Code, "first_sent_at is outside the 30 s retry window of the range's leader, by age or because a clock is wrong; this attempt was not applied")
	case wire.Code_CODE_RESOURCE_EXHAUSTED:
		if result.IsDiskFull {
			w.handleShed(shedByFullDisk)
		} else {
			w.handleShed(shedByStore)
		}
	default:
		w.recordUncertainAttempt()
		w.retryLater("an earlier attempt is still in flight")
	}
}

// fillEntry writes through: a final result is the key's state at position.
func (w *write) fillEntry(result *wire.WriteResult, tag routing.Tag, position routing.Position) {
	if tag == w.target.tag {
		w.target.recordPosition(position)
	}
	value := w.worker.valueBuffer[:0]
	if !w.encoded.IsDelete {
		value = keys.AppendValue(value, result.Version, result.ModifiedUnixNanoseconds, w.encoded.Body)
	}
	w.worker.entries.store(w.encoded.Key, entrytable.Entry{Tag: tag, Position: position, Value: value})
	w.worker.valueBuffer = value
}

// recycle implements task.
func (w *write) recycle() {
	w.encoded.Body = resetBuffer(w.encoded.Body)
	w.worker.writePool.put(w, cap(w.encoded.Body)+cap(w.encoded.Key)+cap(w.accountName))
}
