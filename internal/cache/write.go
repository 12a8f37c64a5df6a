package cache

import (
	"fmt"
	"math/rand/v2"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/admission"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/cache/entrytable"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/store/writeop"
)

// write carries an operation of package writeop to its range's leader. Every attempt has the same request hash, so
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
	bodyBytes := keys.GetBodySize(body) + len(body.IfLocation) + len(body.ChangeLabel) + writeop.EstimateAttachmentBytes(len(body.Key), body.Attachments)
	if put := w.admitWrite(r, body.Account, body.Bucket, body.Key, bodyBytes, body.ReturnPrevious); put != nil {
		put.identify(body.RequestId, body.FirstSentAt)
		writeop.EncodePut(&put.encoded, body)
		put.startEncoded()
	}
}

func (w *worker) startDelete(r request, body *zephyrv1.DeleteRequest) {
	bodyBytes := len(body.IfLocation) + len(body.ChangeLabel) + len(body.SourceVersion) + writeop.EstimateAttachmentBytes(len(body.Key), body.Attachments)
	if deletion := w.admitWrite(r, body.Account, body.Bucket, body.Key, bodyBytes, body.ReturnPrevious); deletion != nil {
		deletion.identify(body.RequestId, body.FirstSentAt)
		writeop.EncodeDelete(&deletion.encoded, body)
		deletion.startEncoded()
	}
}

func (w *worker) startUpdate(r request, body *zephyrv1.UpdateRequest) {
	if update := w.admitWrite(r, body.Account, body.Bucket, body.Key, body.SizeVT(), true); update != nil {
		update.identify(body.RequestId, body.FirstSentAt)
		writeop.EncodeUpdate(&update.encoded, body)
		update.startEncoded()
	}
}

// startEncoded starts a write that has its identity and its operation, unless the cluster's version is too low for that.
func (w *write) startEncoded() {
	if version := writeop.GetMinVersion(&w.encoded); version > clusterversion.Oldest {
		if refusal := clusterversion.Require(w.worker.loop.GetIdentity().ClusterVersion, version, "a field of the call "+w.method.Name); refusal != nil {
			w.finish(rpc.WrapError(refusal))
			return
		}
	}
	writeop.HashPayload(&w.encoded)
	w.start()
}

// admitWrite returns a write with its key and account set, or nil if the request was refused.
func (w *worker) admitWrite(r request, accountName, bucket, key string, bodyBytes int, returnsPrevious bool) *write {
	account, cost := w.hashAccount(accountName, bucket), admission.GetWriteCost(len(key)+bodyBytes)
	dataBytes, replyBytes := len(key)+2*bodyBytes, 0 // The connection to the store holds a second copy.
	if returnsPrevious {
		replyBytes = keys.MaxObjectBytes
	}
	if !w.acceptRequest(&r, account, dataBytes, replyBytes) {
		return nil
	}
	return w.newWrite(r, accountName, bucket, key, account, cost)
}

// newWrite returns the write of an accepted request.
func (w *worker) newWrite(r request, accountName, bucket, key string, account uint32, cost int) *write {
	admitted := w.writePool.take()
	admitted.initialize(w, admitted, r, account, cost)
	admitted.encoded = wire.Write{Key: keys.Append(admitted.storage[:0], bucket, key), Account: account, Body: admitted.encoded.Body}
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
	w.encoded.Body = pickLastBuffer(w.requestID, w.encoded.Body)
	writeop.HashRequest(&w.encoded, requestID)
	if firstSentAt == nil {
		w.encoded.FirstSentUnixMilliseconds = loop.WallTime().UnixMilli()
	} else {
		w.encoded.FirstSentUnixMilliseconds = firstSentAt.AsTime().UnixMilli()
	}
}

func generateRequestID(random *rand.Rand) string {
	return fmt.Sprintf("%016x%016x", random.Uint64(), random.Uint64())
}

// forwardTo implements task. An attempt through another cell has the same identity and payload hash.
func (w *write) forwardTo(hop nextHop) {
	w.forwardMessage(hop, writeop.Decode(&w.encoded).BuildRequest(string(w.accountName), string(w.requestID)), w.finish)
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
	case wire.Code_CODE_FAILED_PRECONDITION, wire.Code_CODE_NOT_FOUND:
		w.failEvaluation(result)
	case wire.Code_CODE_INVALID_ARGUMENT:
		if result.Reason != wire.Reason_REASON_UNSPECIFIED {
			w.failEvaluation(result)
		} else {
			w.fail(result.Code, "request_id was already used on this key with another payload")
		}
	case wire.Code_CODE_DEADLINE_EXCEEDED:
		w.fail(result.Code, "first_sent_at is outside the 30 s retry window of the range's leader, by age or because a clock is wrong, or a full disk has not kept the first result; this attempt was not applied")
	case wire.Code_CODE_RESOURCE_EXHAUSTED:
		switch {
		case result.IsDiskFull:
			w.handleShed(shedByFullDisk)
		case result.IsChangeQueueFull:
			w.handleShed(shedByFullChangeQueue)
		default:
			w.handleShed(shedByStore)
		}
	default:
		w.recordUncertainAttempt()
		if result.Reason == wire.Reason_REASON_RESTORE_INCOMPLETE {
			w.retryLater(`the range takes no such write until "zephyr restore" has succeeded`)
		} else {
			w.retryLater("an earlier attempt is still in flight, or the range is being upgraded")
		}
	}
}

// failEvaluation passes on a refusal by writeop.Operation.Evaluate.
func (w *write) failEvaluation(result *wire.WriteResult) {
	reply := w.worker.replies.buildError(result.Code, writeop.Decode(&w.encoded).DescribeFailure(result))
	reply.GetError().Reason = result.Reason
	w.finish(reply)
}

// fillEntry writes through: a final result is the key's state at position.
func (w *write) fillEntry(result *wire.WriteResult, tag routing.Tag, position routing.Position) {
	if tag == w.target.tag {
		w.target.recordPosition(position)
	}
	if value, isKnown := writeop.Decode(&w.encoded).AppendFinalValue(w.worker.valueBuffer[:0], result); isKnown {
		w.worker.entries.store(w.encoded.Key, entrytable.Entry{Tag: tag, Position: position, Value: value})
		w.worker.valueBuffer = value
	}
}

// recycle implements task.
func (w *write) recycle() {
	w.encoded.Body = resetBuffer(w.encoded.Body)
	w.worker.writePool.put(w, cap(w.encoded.Body)+cap(w.encoded.Key)+cap(w.accountName))
}
