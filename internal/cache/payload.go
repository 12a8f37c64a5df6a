package cache

import (
	"fmt"
	"math/rand/v2"
	"time"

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
