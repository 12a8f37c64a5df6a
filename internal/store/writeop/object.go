package writeop

import (
	"bytes"
	"fmt"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/net/method"
)

// put creates or replaces the object at its anchor.
type put wire.Write

// EncodePut sets the operation of write, which has none. It appends the body to write.Body.
func EncodePut(write *wire.Write, request *zephyrv1.PutRequest) {
	write.Body = keys.AppendBody(write.Body, request)
	write.IfVersion, write.IfAbsent = request.GetIfVersion(), request.IfAbsent
	write.ReturnPrevious, write.EnqueuePrevious = request.ReturnPrevious, request.EnqueuePrevious
	if !method.HasVersion5PutField(request) {
		return
	}
	write.Arguments = encodeConditions(request)
	write.Arguments.IfLatestVersion = cloneOptional(request.IfLatestVersion)
	write.Arguments.Attachments = encodeAttachments(request.Attachments)
	encodeChangeLabel(write, request.ChangeLabel)
	write.Arguments.Versioning, write.Arguments.ModifiedUnixNanoseconds = request.Versioning, keys.EncodeOptionalTime(request.ModifiedAt)
}

func (p *put) BuildRequest(accountName, requestID string) *wire.Message {
	object, arguments := decodeBody(p.Key, p.Body), p.Arguments
	bucket, key := keys.Decode(p.Key)
	return method.Put.Wrap(&zephyrv1.PutRequest{
		Bucket: string(bucket), Key: string(key), Account: accountName, RequestId: requestID, FirstSentAt: getFirstSentAt((*wire.Write)(p)),
		Size: object.Size, Checksum: object.Checksum, Location: object.Location, UserMetadata: object.UserMetadata, Attributes: object.Attributes,
		ModifiedAt: decodeModifiedAt(arguments), Versioning: arguments.GetVersioning(), SourceVersion: object.SourceVersion,
		IfExists: arguments.GetIfExists(), IfRevision: encodeOptional(arguments.GetIfRevision()), IfChecksum: arguments.GetIfChecksum(), IfLocation: arguments.GetIfLocation(),
		IfVersion: encodeOptional(p.IfVersion), IfAbsent: p.IfAbsent, ReturnPrevious: p.ReturnPrevious, EnqueuePrevious: p.EnqueuePrevious,
		ChangeLabel: string(arguments.GetChangeLabel()), Attachments: decodeAttachments(arguments), IfLatestVersion: getLatestCondition((*wire.Write)(p)),
	})
}

func (p *put) GetCost() Cost { return getObjectCost((*wire.Write)(p)) }

func (p *put) AppendKeyHashes(hashes []uint64) []uint64 { return append(hashes, keys.Hash(p.Key)) }

func (p *put) Evaluate(e *Evaluation, result *wire.WriteResult) []Mutation {
	if !evaluateReplacement((*wire.Write)(p), e, result) {
		return nil
	}
	if keys.IsSystem(p.Key) { // A system range stores the body verbatim.
		return e.addMutation(Mutation{Keyspace: keys.Objects, Body: p.Body})
	}
	object := createVersion((*wire.Write)(p), e, result)
	object.Body = e.inheritEnqueuedLocations((*wire.Write)(p))
	e.addMutation(object)
	e.changeAttachments((*wire.Write)(p), object.Version)
	return e.recordChange((*wire.Write)(p), zephyrv1.ChangeKind_CHANGE_KIND_PUT, &object, e.Previous)
}

func (p *put) AppendFinalValue(buffer []byte, result *wire.WriteResult) ([]byte, bool) {
	return keys.AppendRevisedValue(buffer, result.Version, getStoredRevision((*wire.Write)(p), result.Version), result.ModifiedUnixNanoseconds, p.Body), true
}

func (p *put) DescribeFailure(result *wire.WriteResult) string {
	return describeFailedCondition((*wire.Write)(p), result)
}

// deletion removes the object at its anchor.
type deletion wire.Write

// EncodeDelete sets the operation of write, which has none. It appends the body of a delete marker to write.Body.
func EncodeDelete(write *wire.Write, request *zephyrv1.DeleteRequest) {
	write.IsDelete, write.IfVersion = true, request.GetIfVersion()
	write.ReturnPrevious, write.EnqueuePrevious = request.ReturnPrevious, request.EnqueuePrevious
	if !method.HasVersion5DeleteField(request) {
		return
	}
	write.Arguments = encodeConditions(request)
	write.Arguments.IfLatestVersion = cloneOptional(request.IfLatestVersion)
	write.Arguments.Attachments = encodeAttachments(request.Attachments)
	write.Arguments.Versioning, write.Arguments.ModifiedUnixNanoseconds = request.Versioning, keys.EncodeOptionalTime(request.ModifiedAt)
	if hasVersioning(write) {
		write.Body = keys.AppendMarkerBody(write.Body, request)
	}
	encodeChangeLabel(write, request.ChangeLabel)
}

func (d *deletion) BuildRequest(accountName, requestID string) *wire.Message {
	bucket, key := keys.Decode(d.Key)
	arguments := d.Arguments
	return method.Delete.Wrap(&zephyrv1.DeleteRequest{
		Bucket: string(bucket), Key: string(key), Account: accountName, RequestId: requestID, FirstSentAt: getFirstSentAt((*wire.Write)(d)),
		IfExists: arguments.GetIfExists(), IfRevision: encodeOptional(arguments.GetIfRevision()), IfChecksum: arguments.GetIfChecksum(), IfLocation: arguments.GetIfLocation(),
		IfVersion: encodeOptional(d.IfVersion), ReturnPrevious: d.ReturnPrevious, EnqueuePrevious: d.EnqueuePrevious, ChangeLabel: string(arguments.GetChangeLabel()),
		ModifiedAt: decodeModifiedAt(arguments), Versioning: arguments.GetVersioning(), SourceVersion: decodeBody(d.Key, d.Body).SourceVersion,
		Attachments: decodeAttachments(arguments), IfLatestVersion: getLatestCondition((*wire.Write)(d)),
	})
}

func (d *deletion) GetCost() Cost {
	cost := getObjectCost((*wire.Write)(d))
	cost.FreesSpace = !hasVersioning((*wire.Write)(d)) && !putsAttachment(d.Arguments)
	return cost
}

func (d *deletion) AppendKeyHashes(hashes []uint64) []uint64 { return append(hashes, keys.Hash(d.Key)) }

func (d *deletion) Evaluate(e *Evaluation, result *wire.WriteResult) []Mutation {
	if !evaluateReplacement((*wire.Write)(d), e, result) {
		return nil
	}
	e.addMutation(Mutation{Keyspace: keys.Objects, IsDelete: true})
	if !hasVersioning((*wire.Write)(d)) {
		e.changeAttachments((*wire.Write)(d), 0)
		return e.recordChange((*wire.Write)(d), zephyrv1.ChangeKind_CHANGE_KIND_DELETE, nil, e.Previous)
	}
	marker := moveToHistory(e, createVersion((*wire.Write)(d), e, result))
	e.addMutation(marker)
	e.changeAttachments((*wire.Write)(d), marker.Version)
	return e.recordChange((*wire.Write)(d), zephyrv1.ChangeKind_CHANGE_KIND_DELETE_MARKER, &marker, e.Previous)
}

func (d *deletion) AppendFinalValue(buffer []byte, _ *wire.WriteResult) ([]byte, bool) {
	return buffer, true
}

func (d *deletion) DescribeFailure(result *wire.WriteResult) string {
	return describeFailedCondition((*wire.Write)(d), result)
}

// The functions below serve all operations on an object.

func getObjectCost(write *wire.Write) Cost {
	copiesPrevious := write.ReturnPrevious || write.EnqueuePrevious || HasChangeLabel(write) || hasVersioning(write)
	readsHistory := hasVersioning(write) || hasLatestCondition(write)
	return Cost{
		ReadsPrevious: requiresObject(write) || write.IfAbsent || copiesPrevious || readsHistory, ReadsHistory: readsHistory, RequiresNoHistory: !hasVersioning(write),
		ReadsAttachments: len(write.Arguments.GetAttachments()) > 0, CopiesPrevious: copiesPrevious || enqueuesAttachment(write.Arguments), ReturnsPrevious: write.ReturnPrevious,
	}
}

// evaluateReplacement sets result for a write that replaces or deletes e.Previous, and reports whether it succeeds.
// If so, it has added all mutations but those of the new version, of the anchor's object and of its attachments.
func evaluateReplacement(write *wire.Write, e *Evaluation, result *wire.WriteResult) bool {
	if !e.checkAttachments(write.Arguments, result) {
		return false
	}
	var isAccepted bool
	removed := e.Previous
	if hasVersioning(write) {
		removed, isAccepted = extendHistory(write, e, result)
	} else {
		isAccepted = evaluateConditions(write, e.Previous, e, result) && e.checkNoHistory(result)
	}
	if !isAccepted {
		return false
	}
	// A write that needs no read has e.Previous only in a bucket with versions, which must not change its result.
	if len(e.Previous) > 0 && getObjectCost(write).ReadsPrevious && !e.checkLocations(write, e.Previous, write.Body, result) {
		e.Reset()
		return false
	}
	if write.EnqueuePrevious && !attachesLocation(write, keys.GetLocation(removed)) {
		e.enqueueGarbage(removed, write.Body)
	}
	if write.ReturnPrevious && len(e.Previous) > 0 {
		result.Previous = bytes.Clone(e.Previous)
	}
	return true
}

// createVersion returns the body of write as the anchor's object, under a new version, and adds that to result.
func createVersion(write *wire.Write, e *Evaluation, result *wire.WriteResult) Mutation {
	result.Version, result.ModifiedUnixNanoseconds = e.takeVersion(), e.UnixNanoseconds
	if hasModifiedAt(write.Arguments) {
		result.ModifiedUnixNanoseconds = *write.Arguments.ModifiedUnixNanoseconds
	}
	return Mutation{
		Keyspace: keys.Objects, Version: result.Version, Revision: getStoredRevision(write, result.Version),
		ModifiedUnixNanoseconds: result.ModifiedUnixNanoseconds, Body: write.Body,
	}
}

// getStoredRevision returns the argument of keys.AppendRevisedValue for the version that write creates.
func getStoredRevision(write *wire.Write, version uint64) uint64 {
	if hasModifiedAt(write.Arguments) {
		return version
	}
	return 0
}

func hasModifiedAt(arguments *wire.WriteArguments) bool {
	return arguments != nil && arguments.ModifiedUnixNanoseconds != nil
}

func decodeModifiedAt(arguments *wire.WriteArguments) *timestamppb.Timestamp {
	if !hasModifiedAt(arguments) {
		return nil
	}
	return timestamppb.New(time.Unix(0, *arguments.ModifiedUnixNanoseconds))
}

// decodeBody decodes a body or a stored value, which keys.AppendBody has encoded for key.
func decodeBody(key, body []byte) *zephyrv1.Object {
	object := &zephyrv1.Object{}
	if err := object.UnmarshalVT(body); err != nil {
		panic(fmt.Sprintf("the body that keys.AppendBody encoded for key %s is malformed: %v", keys.Format(key), err))
	}
	return object
}

// encodeOptional returns the optional field of a request for a value that is zero if unset.
func encodeOptional[Value comparable](value Value) *Value {
	if value == *new(Value) {
		return nil
	}
	return &value
}

func getFirstSentAt(write *wire.Write) *timestamppb.Timestamp {
	return timestamppb.New(time.UnixMilli(write.FirstSentUnixMilliseconds))
}
