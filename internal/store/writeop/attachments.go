package writeop

import (
	"bytes"
	"fmt"
	"slices"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/net/method"
)

// attachmentOverheadBytes stands for the lookup and the mutation of one attachment, in the size of its write.
const attachmentOverheadBytes = 256

// attachmentWrite changes or checks attachments of its anchor, and leaves the object alone.
type attachmentWrite wire.Write

// EncodeWriteAttachments sets the operation of write, which has none.
func EncodeWriteAttachments(write *wire.Write, request *zephyrv1.WriteAttachmentsRequest) {
	write.Arguments = &wire.WriteArguments{Attachments: encodeAttachments(request.Attachments), WritesOnlyAttachments: true, IfLatestVersion: cloneOptional(request.IfLatestVersion)}
}

func (a *attachmentWrite) BuildRequest(accountName, requestID string) *wire.Message {
	bucket, key := keys.Decode(a.Key)
	return method.WriteAttachments.Wrap(&zephyrv1.WriteAttachmentsRequest{
		Bucket: string(bucket), Key: string(key), Account: accountName, RequestId: requestID, FirstSentAt: getFirstSentAt((*wire.Write)(a)),
		Attachments: decodeAttachments(a.Arguments), IfLatestVersion: a.Arguments.IfLatestVersion,
	})
}

func (a *attachmentWrite) GetCost() Cost {
	readsLatest := hasLatestCondition((*wire.Write)(a))
	storesLocation := slices.ContainsFunc(a.Arguments.Attachments, func(a *wire.AttachmentArguments) bool { return len(a.Location) > 0 })
	return Cost{
		ReadsPrevious: readsLatest || storesLocation, ReadsHistory: readsLatest, UsesEnqueuedLocations: storesLocation, ReadsAttachments: true,
		CopiesPrevious: enqueuesAttachment(a.Arguments), FreesSpace: !putsAttachment(a.Arguments),
	}
}

// AppendKeyHashes leaves the cached copies of the object valid.
func (a *attachmentWrite) AppendKeyHashes(hashes []uint64) []uint64 {
	return append(hashes, dependentRecordHash)
}

func (a *attachmentWrite) Evaluate(e *Evaluation, result *wire.WriteResult) []Mutation {
	if !e.checkAttachments(a.Arguments, result) || !evaluateConditions((*wire.Write)(a), e.Previous, e, result) {
		return nil
	}
	if putsAttachment(a.Arguments) {
		result.Version, result.ModifiedUnixNanoseconds = e.takeVersion(), e.UnixNanoseconds
	}
	e.changeAttachments((*wire.Write)(a), result.Version)
	return e.mutations
}

func (a *attachmentWrite) AppendFinalValue([]byte, *wire.WriteResult) ([]byte, bool) {
	return nil, false
}

func (a *attachmentWrite) DescribeFailure(result *wire.WriteResult) string {
	return describeFailedCondition((*wire.Write)(a), result)
}

// The functions below serve all operations with attachments.

// EstimateAttachmentBytes returns about what attachments of a key with keyBytes add to CountBytes.
func EstimateAttachmentBytes(keyBytes int, attachments []*zephyrv1.AttachmentWrite) (byteCount int) {
	for _, attachment := range attachments {
		byteCount += keyBytes + attachmentOverheadBytes + keys.GetAttachmentWriteBytes(attachment)
	}
	return byteCount
}

func encodeAttachments(attachments []*zephyrv1.AttachmentWrite) (encoded []*wire.AttachmentArguments) {
	for _, a := range attachments {
		encoded = append(encoded, &wire.AttachmentArguments{
			Name: []byte(a.Name), Action: a.Action, Value: bytes.Clone(a.Value), Location: bytes.Clone(a.Location),
			IfAbsent: a.IfAbsent, IfExists: a.IfExists, IfRevision: a.GetIfRevision(), EnqueuePrevious: a.EnqueuePrevious,
		})
	}
	return encoded
}

func decodeAttachments(arguments *wire.WriteArguments) (attachments []*zephyrv1.AttachmentWrite) {
	for _, a := range arguments.GetAttachments() {
		attachments = append(attachments, &zephyrv1.AttachmentWrite{
			Name: string(a.Name), Action: a.Action, Value: a.Value, Location: a.Location,
			IfAbsent: a.IfAbsent, IfExists: a.IfExists, IfRevision: encodeOptional(a.IfRevision), EnqueuePrevious: a.EnqueuePrevious,
		})
	}
	return attachments
}

func isAttachmentPut(a *wire.AttachmentArguments) bool {
	return a.Action == zephyrv1.AttachmentAction_ATTACHMENT_ACTION_PUT
}

func isAttachmentDeletion(a *wire.AttachmentArguments) bool {
	return a.Action == zephyrv1.AttachmentAction_ATTACHMENT_ACTION_DELETE
}

func putsAttachment(arguments *wire.WriteArguments) bool {
	return slices.ContainsFunc(arguments.GetAttachments(), isAttachmentPut)
}

func enqueuesAttachment(arguments *wire.WriteArguments) bool {
	return slices.ContainsFunc(arguments.GetAttachments(), (*wire.AttachmentArguments).GetEnqueuePrevious)
}

// checkAttachments reports whether the attachments of arguments, which may be nil, can be applied. If not, it sets result.
func (e *Evaluation) checkAttachments(arguments *wire.WriteArguments, result *wire.WriteResult) bool {
	if len(arguments.GetAttachments()) == 0 {
		return true
	}
	for index, a := range arguments.Attachments {
		if reason := findAttachmentFailure(a, e.Attachments[index]); reason != wire.Reason_REASON_UNSPECIFIED {
			result.Code, result.Reason, result.Version = wire.Code_CODE_FAILED_PRECONDITION, reason, uint64(index+1)
			return false
		}
	}
	if e.countNextAttachments(arguments) > keys.MaxAttachmentsPerKey {
		result.Code, result.Reason = wire.Code_CODE_INVALID_ARGUMENT, wire.Reason_REASON_ATTACHMENT_LIMIT
		return false
	}
	return true
}

// findAttachmentFailure returns REASON_UNSPECIFIED if the conditions of a hold for the stored value previous.
func findAttachmentFailure(a *wire.AttachmentArguments, previous []byte) wire.Reason {
	switch {
	case a.IfAbsent && len(previous) > 0:
		return wire.Reason_REASON_ATTACHMENT_EXISTS
	case (a.IfExists || a.IfRevision != 0) && len(previous) == 0:
		return wire.Reason_REASON_ATTACHMENT_ABSENT
	case a.IfRevision != 0 && a.IfRevision != keys.GetVersion(previous):
		return wire.Reason_REASON_ATTACHMENT_MISMATCH
	default:
		return wire.Reason_REASON_UNSPECIFIED
	}
}

// countNextAttachments returns the number of the anchor's attachments after those of arguments have been applied.
func (e *Evaluation) countNextAttachments(arguments *wire.WriteArguments) uint64 {
	count := int64(keys.GetVersion(e.AttachmentHead))
	for index, a := range arguments.Attachments {
		if exists := len(e.Attachments[index]) > 0; !exists && isAttachmentPut(a) {
			count++
		} else if exists && isAttachmentDeletion(a) {
			count--
		}
	}
	return uint64(max(count, 0)) // A partial backup may have lacked the head.
}

var attachmentHeadSuffix = []byte{keys.AttachmentHeadKind}

// changeAttachments adds the mutations of the attachments of write, which checkAttachments has accepted. Those that it
// puts share revision, or a new one if that is 0.
func (e *Evaluation) changeAttachments(write *wire.Write, revision uint64) {
	if len(write.Arguments.GetAttachments()) == 0 {
		return
	}
	if revision == 0 && putsAttachment(write.Arguments) {
		revision = e.takeVersion()
	}
	enqueued := keys.GetEnqueuedLocations(e.AttachmentHead)
	for index, a := range write.Arguments.Attachments {
		previous := e.Attachments[index]
		next := Mutation{Keyspace: keys.Attachments, Suffix: e.retainAppended(keys.AppendAttachmentSuffix(e.arena, a.Name))}
		switch {
		case isAttachmentPut(a):
			next.Version, next.ModifiedUnixNanoseconds = revision, e.UnixNanoseconds
			next.Body = e.retainAppended(keys.AppendAttachmentBody(e.arena, a.Location, a.Value))
		case isAttachmentDeletion(a) && len(previous) > 0:
			next.IsDelete = true
		default:
			continue
		}
		if e.addMutation(next); a.EnqueuePrevious && e.enqueueAttachment(write, previous) && e.RecordsLocationsInHeads {
			enqueued = enqueued.AddLocation(keys.GetLocation(previous))
		}
	}
	var head []byte
	if count := e.countNextAttachments(write.Arguments); count > 0 {
		head = e.retainAppended(enqueued.AppendField(keys.AppendVersionValue(e.arena, count)))
	}
	if !bytes.Equal(head, e.AttachmentHead) {
		e.addMutation(Mutation{Keyspace: keys.Attachments, Suffix: attachmentHeadSuffix, Body: head, IsDelete: head == nil})
	}
}

// enqueueAttachment adds the location of the stored attachment removed to the garbage queue, unless write stores it again.
// The entry takes a version of its own, because the attachments of one write share their revision.
func (e *Evaluation) enqueueAttachment(write *wire.Write, removed []byte) (isEnqueued bool) {
	location := keys.GetLocation(removed)
	if len(location) == 0 || bytes.Equal(location, keys.GetLocation(write.Body)) || attachesLocation(write, location) {
		return false
	}
	modifiedUnixNanoseconds, _ := keys.SplitValue(removed)
	object := keys.AppendAttachmentBody(keys.AppendValue(e.arena, e.takeVersion(), modifiedUnixNanoseconds, nil), location, nil)
	e.addGarbageRecord(e.retainAppended(object))
	return true
}

// attachesLocation reports whether write gives location to an attachment. It is false for an empty one.
func attachesLocation(write *wire.Write, location []byte) bool {
	hasLocation := func(a *wire.AttachmentArguments) bool { return bytes.Equal(a.Location, location) }
	return len(location) > 0 && slices.ContainsFunc(write.Arguments.GetAttachments(), hasLocation)
}

// describeAttachmentFailure returns "" unless an attachment of write has caused result.
func describeAttachmentFailure(write *wire.Write, result *wire.WriteResult) string {
	var text string
	switch result.Reason {
	case wire.Reason_REASON_ATTACHMENT_LIMIT:
		return fmt.Sprintf("the key would have more than %d attachments, which is the limit", keys.MaxAttachmentsPerKey)
	case wire.Reason_REASON_ATTACHMENT_EXISTS:
		text = "has if_absent, and exists"
	case wire.Reason_REASON_ATTACHMENT_ABSENT:
		text = "has if_exists or if_revision, and does not exist"
	case wire.Reason_REASON_ATTACHMENT_MISMATCH:
		text = "has another revision than if_revision"
	default:
		return ""
	}
	if attachments, index := write.Arguments.GetAttachments(), result.Version-1; index < uint64(len(attachments)) {
		return fmt.Sprintf("attachments[%d], named %q, %s", index, attachments[index].Name, text)
	}
	return "an attachment " + text
}
