package cache

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
)

// Field numbers of zephyr.v1.Object, and of a map entry.
const (
	sizeField         = 3
	checksumField     = 4
	locationField     = 5
	userMetadataField = 7
	mapKeyField       = 1
	mapValueField     = 2
)

// getBodySize estimates the length of the body of put.
func getBodySize(put *zephyrv1.PutRequest) int {
	size := len(put.Checksum) + len(put.Location)
	for name, value := range put.UserMetadata {
		size += getMapEntrySize(name, value)
	}
	return size
}

// appendBody appends the fields of zephyr.v1.Object that a writer chooses. Unlike the generated
// encoder it sorts the map, so a retry has the same payload hash through any cache.
func appendBody(buffer []byte, put *zephyrv1.PutRequest) []byte {
	if put.Size != 0 {
		buffer = protowire.AppendVarint(protowire.AppendTag(buffer, sizeField, protowire.VarintType), put.Size)
	}
	if len(put.Checksum) > 0 {
		buffer = protowire.AppendBytes(protowire.AppendTag(buffer, checksumField, protowire.BytesType), put.Checksum)
	}
	if len(put.Location) > 0 {
		buffer = protowire.AppendBytes(protowire.AppendTag(buffer, locationField, protowire.BytesType), put.Location)
	}
	names := make([]string, 0, 8)
	for name := range put.UserMetadata {
		names = append(names, name)
	}
	slices.Sort(names)
	for _, name := range names {
		value := put.UserMetadata[name]
		buffer = protowire.AppendTag(buffer, userMetadataField, protowire.BytesType)
		buffer = protowire.AppendVarint(buffer, uint64(getMapEntrySize(name, value)))
		buffer = protowire.AppendString(protowire.AppendTag(buffer, mapKeyField, protowire.BytesType), name)
		buffer = protowire.AppendString(protowire.AppendTag(buffer, mapValueField, protowire.BytesType), value)
	}
	return buffer
}

func getMapEntrySize(name, value string) int {
	return 2 + protowire.SizeBytes(len(name)) + protowire.SizeBytes(len(value))
}

// decodeWrite returns a Put or Delete that a cache encodes as write.
func decodeWrite(write *wire.Write, accountName, requestID string) *wire.Message {
	bucket, key := keys.Decode(write.Key)
	firstSentAt := timestamppb.New(time.UnixMilli(write.FirstSentUnixMilliseconds))
	var ifVersion *uint64
	if write.IfVersion != 0 {
		ifVersion = proto.Uint64(write.IfVersion)
	}
	if write.IsDelete {
		return &wire.Message{Body: &wire.Message_Delete{Delete: &zephyrv1.DeleteRequest{
			Bucket: string(bucket), Key: string(key), Account: accountName,
			IfVersion: ifVersion, ReturnPrevious: write.ReturnPrevious, RequestId: requestID, FirstSentAt: firstSentAt,
		}}}
	}
	var object zephyrv1.Object
	if err := object.UnmarshalVT(write.Body); err != nil {
		panic(fmt.Sprintf("the body that appendBody encoded for key %s is malformed: %v", keys.Format(write.Key), err))
	}
	return &wire.Message{Body: &wire.Message_Put{Put: &zephyrv1.PutRequest{
		Bucket: string(bucket), Key: string(key), Account: accountName,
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
	return xxh3.HashSeed(write.Body, xxh3.Hash(options[:]))
}
