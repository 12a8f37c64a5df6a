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
}

func (p *put) BuildRequest(accountName, requestID string) *wire.Message {
	var object zephyrv1.Object
	if err := object.UnmarshalVT(p.Body); err != nil {
		panic(fmt.Sprintf("the body that keys.AppendBody encoded for key %s is malformed: %v", keys.Format(p.Key), err))
	}
	bucket, key := keys.Decode(p.Key)
	return method.Put.Wrap(&zephyrv1.PutRequest{
		Bucket: string(bucket), Key: string(key), Account: accountName, RequestId: requestID, FirstSentAt: getFirstSentAt((*wire.Write)(p)),
		Size: object.Size, Checksum: object.Checksum, Location: object.Location, UserMetadata: object.UserMetadata,
		IfVersion: getIfVersion((*wire.Write)(p)), IfAbsent: p.IfAbsent, ReturnPrevious: p.ReturnPrevious, EnqueuePrevious: p.EnqueuePrevious,
	})
}

func (p *put) GetCost() Cost { return getObjectCost((*wire.Write)(p)) }

func (p *put) AppendKeyHashes(hashes []uint64) []uint64 { return append(hashes, keys.Hash(p.Key)) }

func (p *put) Evaluate(e *Evaluation, result *wire.WriteResult) []Mutation {
	result.Code, result.Previous = evaluateConditions((*wire.Write)(p), e.Previous)
	if result.Code != wire.Code_CODE_UNSPECIFIED {
		return nil
	}
	if !keys.IsSystem(p.Key) { // A system range stores the body verbatim.
		result.Version, result.ModifiedUnixNanoseconds = e.takeVersion(), e.UnixNanoseconds
	}
	return e.listMutation(Mutation{
		Keyspace: keys.Objects, Version: result.Version, ModifiedUnixNanoseconds: result.ModifiedUnixNanoseconds, Body: p.Body,
		EnqueuesPrevious: p.EnqueuePrevious,
	})
}

func (p *put) AppendFinalValue(buffer []byte, result *wire.WriteResult) ([]byte, bool) {
	return keys.AppendValue(buffer, result.Version, result.ModifiedUnixNanoseconds, p.Body), true
}

func (p *put) DescribeFailure(*wire.WriteResult) string {
	return describeFailedCondition((*wire.Write)(p))
}

// deletion removes the object at its anchor.
type deletion wire.Write

// EncodeDelete sets the operation of write, which has none.
func EncodeDelete(write *wire.Write, request *zephyrv1.DeleteRequest) {
	write.IsDelete, write.IfVersion = true, request.GetIfVersion()
	write.ReturnPrevious, write.EnqueuePrevious = request.ReturnPrevious, request.EnqueuePrevious
}

func (d *deletion) BuildRequest(accountName, requestID string) *wire.Message {
	bucket, key := keys.Decode(d.Key)
	return method.Delete.Wrap(&zephyrv1.DeleteRequest{
		Bucket: string(bucket), Key: string(key), Account: accountName, RequestId: requestID, FirstSentAt: getFirstSentAt((*wire.Write)(d)),
		IfVersion: getIfVersion((*wire.Write)(d)), ReturnPrevious: d.ReturnPrevious, EnqueuePrevious: d.EnqueuePrevious,
	})
}

func (d *deletion) GetCost() Cost {
	cost := getObjectCost((*wire.Write)(d))
	cost.FreesSpace = true
	return cost
}

func (d *deletion) AppendKeyHashes(hashes []uint64) []uint64 { return append(hashes, keys.Hash(d.Key)) }

func (d *deletion) Evaluate(e *Evaluation, result *wire.WriteResult) []Mutation {
	result.Code, result.Previous = evaluateConditions((*wire.Write)(d), e.Previous)
	if result.Code != wire.Code_CODE_UNSPECIFIED {
		return nil
	}
	return e.listMutation(Mutation{Keyspace: keys.Objects, IsDelete: true, EnqueuesPrevious: d.EnqueuePrevious})
}

func (d *deletion) AppendFinalValue(buffer []byte, _ *wire.WriteResult) ([]byte, bool) {
	return buffer, true
}

func (d *deletion) DescribeFailure(*wire.WriteResult) string {
	return describeFailedCondition((*wire.Write)(d))
}

// The functions below serve all operations on an object.

func getObjectCost(write *wire.Write) Cost {
	copiesPrevious := write.ReturnPrevious || write.EnqueuePrevious
	return Cost{
		ReadsPrevious:  write.IfVersion != 0 || write.IfAbsent || copiesPrevious,
		CopiesPrevious: copiesPrevious, ReturnsPrevious: write.ReturnPrevious,
	}
}

// evaluateConditions returns the code of write on the stored value previous, and a copy of that if write returns it.
func evaluateConditions(write *wire.Write, previous []byte) (code wire.Code, returned []byte) {
	switch {
	case write.IfAbsent && len(previous) > 0, write.IfVersion != 0 && write.IfVersion != keys.GetVersion(previous):
		return wire.Code_CODE_FAILED_PRECONDITION, nil
	case write.ReturnPrevious && len(previous) > 0:
		return wire.Code_CODE_UNSPECIFIED, bytes.Clone(previous)
	default:
		return wire.Code_CODE_UNSPECIFIED, nil
	}
}

func describeFailedCondition(write *wire.Write) string {
	if write.IfAbsent {
		return "if_absent is set and the key exists"
	}
	return "if_version does not match the key's version, or the key does not exist"
}

func getIfVersion(write *wire.Write) *uint64 {
	if write.IfVersion == 0 {
		return nil
	}
	return new(write.IfVersion)
}

func getFirstSentAt(write *wire.Write) *timestamppb.Timestamp {
	return timestamppb.New(time.UnixMilli(write.FirstSentUnixMilliseconds))
}
