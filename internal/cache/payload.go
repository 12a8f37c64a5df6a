package cache

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
)

// decodeWrite returns a request that a cache encodes as write.
func decodeWrite(write *wire.Write, accountName, requestID string) *wire.Message {
	bucket, key := keys.Decode(write.Key)
	if write.AcknowledgesGarbage {
		entries := []*zephyrv1.ObjectVersion{{Bucket: string(bucket), Key: string(key), Version: write.IfVersion}}
		return &wire.Message{Body: &wire.Message_AckGarbage{AckGarbage: &zephyrv1.AckGarbageRequest{Entries: entries, Account: accountName}}}
	}
	firstSentAt := timestamppb.New(time.UnixMilli(write.FirstSentUnixMilliseconds))
	var ifVersion *uint64
	if write.IfVersion != 0 {
		ifVersion = proto.Uint64(write.IfVersion)
	}
	if write.IsDelete {
		return &wire.Message{Body: &wire.Message_Delete{Delete: &zephyrv1.DeleteRequest{
			Bucket: string(bucket), Key: string(key), Account: accountName, EnqueuePrevious: write.EnqueuePrevious,
			IfVersion: ifVersion, ReturnPrevious: write.ReturnPrevious, RequestId: requestID, FirstSentAt: firstSentAt,
		}}}
	}
	var object zephyrv1.Object
	if err := object.UnmarshalVT(write.Body); err != nil {
		panic(fmt.Sprintf("the body that appendBody encoded for key %s is malformed: %v", keys.Format(write.Key), err))
	}
	return &wire.Message{Body: &wire.Message_Put{Put: &zephyrv1.PutRequest{
		Bucket: string(bucket), Key: string(key), Account: accountName, EnqueuePrevious: write.EnqueuePrevious,
		Size: object.Size, Checksum: object.Checksum, Location: object.Location, UserMetadata: object.UserMetadata,
		IfVersion: ifVersion, IfAbsent: write.IfAbsent, ReturnPrevious: write.ReturnPrevious, RequestId: requestID, FirstSentAt: firstSentAt,
	}}}
}

func generateRequestID(random *rand.Rand) string {
	return fmt.Sprintf("%016x%016x", random.Uint64(), random.Uint64())
}

// hashRequest returns the identity of a write for deduplication. It is never all zeros. Like
// hashPayload, it is part of the wire format: all caches must agree on it.
func hashRequest(key []byte, requestID string) (high, low uint64) {
	input := make([]byte, 0, 256)
	input = append(append(append(input, byte(len(requestID))), requestID...), key...)
	hash := xxh3.Hash128(input)
	return hash.Hi, max(1, hash.Lo)
}

// hashPayload covers everything that decides the effect and the result of a write, but its key.
func hashPayload(write *wire.Write) uint64 {
	var options [11]byte
	binary.LittleEndian.PutUint64(options[:], write.IfVersion)
	for i, flag := range [...]bool{write.IsDelete, write.IfAbsent, write.ReturnPrevious} {
		options[8+i] = byte(protowire.EncodeBool(flag))
	}
	options[10] |= byte(protowire.EncodeBool(write.EnqueuePrevious)) << 1
	return xxh3.HashSeed(write.Body, xxh3.Hash(options[:]))
}
