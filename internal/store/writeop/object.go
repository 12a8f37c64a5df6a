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
	encodeChangeLabel(write, request.ChangeLabel)
	if request.ModifiedAt != nil {
		write.Arguments.ModifiedUnixNanoseconds = new(request.ModifiedAt.AsTime().UnixNano())
	}
}

func (p *put) BuildRequest(accountName, requestID string) *wire.Message {
	object, arguments := decodeBody(p.Key, p.Body), p.Arguments
	var modifiedAt *timestamppb.Timestamp
	if p.hasModifiedAt() {
		modifiedAt = timestamppb.New(time.Unix(0, arguments.GetModifiedUnixNanoseconds()))
	}
	bucket, key := keys.Decode(p.Key)
	return method.Put.Wrap(&zephyrv1.PutRequest{
		Bucket: string(bucket), Key: string(key), Account: accountName, RequestId: requestID, FirstSentAt: getFirstSentAt((*wire.Write)(p)),
		Size: object.Size, Checksum: object.Checksum, Location: object.Location, UserMetadata: object.UserMetadata, Attributes: object.Attributes, ModifiedAt: modifiedAt,
		IfExists: arguments.GetIfExists(), IfRevision: encodeOptional(arguments.GetIfRevision()), IfChecksum: arguments.GetIfChecksum(), IfLocation: arguments.GetIfLocation(),
		IfVersion: encodeOptional(p.IfVersion), IfAbsent: p.IfAbsent, ReturnPrevious: p.ReturnPrevious, EnqueuePrevious: p.EnqueuePrevious,
		ChangeLabel: string(arguments.GetChangeLabel()),
	})
}

func (p *put) hasModifiedAt() bool {
	return p.Arguments != nil && p.Arguments.ModifiedUnixNanoseconds != nil
}

func (p *put) GetCost() Cost { return getObjectCost((*wire.Write)(p)) }

func (p *put) AppendKeyHashes(hashes []uint64) []uint64 { return append(hashes, keys.Hash(p.Key)) }

func (p *put) Evaluate(e *Evaluation, result *wire.WriteResult) []Mutation {
	if !evaluateReplacement((*wire.Write)(p), e, result) {
		return nil
	}
	if !keys.IsSystem(p.Key) { // A system range stores the body verbatim.
		result.Version, result.ModifiedUnixNanoseconds = e.takeVersion(), e.UnixNanoseconds
	}
	if p.hasModifiedAt() {
		result.ModifiedUnixNanoseconds = *p.Arguments.ModifiedUnixNanoseconds
	}
	mutations := e.listMutation(Mutation{
		Keyspace: keys.Objects, Version: result.Version, ModifiedUnixNanoseconds: result.ModifiedUnixNanoseconds, Body: p.Body,
		EnqueuesPrevious: p.EnqueuePrevious,
	})
	return e.recordChange((*wire.Write)(p), zephyrv1.ChangeKind_CHANGE_KIND_PUT, &mutations[0], e.Previous)
}

func (p *put) AppendFinalValue(buffer []byte, result *wire.WriteResult) ([]byte, bool) {
	return keys.AppendValue(buffer, result.Version, result.ModifiedUnixNanoseconds, p.Body), true
}

func (p *put) DescribeFailure(result *wire.WriteResult) string {
	return describeFailedCondition((*wire.Write)(p), result.Reason)
}

// deletion removes the object at its anchor.
type deletion wire.Write

// EncodeDelete sets the operation of write, which has none.
func EncodeDelete(write *wire.Write, request *zephyrv1.DeleteRequest) {
	write.IsDelete, write.IfVersion = true, request.GetIfVersion()
	write.ReturnPrevious, write.EnqueuePrevious = request.ReturnPrevious, request.EnqueuePrevious
	if keys.HasVersion5Condition(request) {
		write.Arguments = encodeConditions(request)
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
	})
}

func (d *deletion) GetCost() Cost {
	cost := getObjectCost((*wire.Write)(d))
	cost.FreesSpace = true
	return cost
}

func (d *deletion) AppendKeyHashes(hashes []uint64) []uint64 { return append(hashes, keys.Hash(d.Key)) }

func (d *deletion) Evaluate(e *Evaluation, result *wire.WriteResult) []Mutation {
	if !evaluateReplacement((*wire.Write)(d), e, result) {
		return nil
	}
	e.listMutation(Mutation{Keyspace: keys.Objects, IsDelete: true, EnqueuesPrevious: d.EnqueuePrevious})
	return e.recordChange((*wire.Write)(d), zephyrv1.ChangeKind_CHANGE_KIND_DELETE, nil, e.Previous)
}

func (d *deletion) AppendFinalValue(buffer []byte, _ *wire.WriteResult) ([]byte, bool) {
	return buffer, true
}

func (d *deletion) DescribeFailure(result *wire.WriteResult) string {
	return describeFailedCondition((*wire.Write)(d), result.Reason)
}

// The functions below serve all operations on an object.

func getObjectCost(write *wire.Write) Cost {
	copiesPrevious := write.ReturnPrevious || write.EnqueuePrevious || HasChangeLabel(write)
	return Cost{
		ReadsPrevious:  requiresObject(write) || write.IfAbsent || copiesPrevious,
		CopiesPrevious: copiesPrevious, ReturnsPrevious: write.ReturnPrevious,
	}
}

// evaluateReplacement sets result for a write that replaces or deletes e.Previous, and reports whether its conditions hold.
func evaluateReplacement(write *wire.Write, e *Evaluation, result *wire.WriteResult) bool {
	if !evaluateConditions(write, e, result) {
		return false
	}
	if write.ReturnPrevious && len(e.Previous) > 0 {
		result.Previous = bytes.Clone(e.Previous)
	}
	return true
}

// decodeBody decodes a body or a stored value, which keys.AppendBody has encoded for key.
func decodeBody(key, body []byte) *zephyrv1.Object {
	object := &zephyrv1.Object{}
	if err := object.UnmarshalVT(body); err != nil {
		panic(fmt.Sprintf("the body that keys.AppendBody encoded for key %s is malformed: %v", keys.Format(key), err))
	}
	return object
}

// encodeOptional returns the optional field of a request for a number that is 0 if unset.
func encodeOptional(number uint64) *uint64 {
	if number == 0 {
		return nil
	}
	return &number
}

func getFirstSentAt(write *wire.Write) *timestamppb.Timestamp {
	return timestamppb.New(time.UnixMilli(write.FirstSentUnixMilliseconds))
}
