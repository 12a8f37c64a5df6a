package apply

import (
	"google.golang.org/protobuf/encoding/protowire"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/storage"
)

// Field numbers of zephyr.v1.ListGarbageResponse and zephyr.v1.GarbageEntry.
const (
	entriesField                              = 1
	bucketField, objectField, replacedAtField = 1, 2, 3
	originalVersionField                      = 4
)

func describeGarbageScan(scan *wire.GarbageScan) *recordScan {
	var entry, object []byte
	appendEntry := func(items, garbageKey, garbageValue []byte) (_ []byte, ackBytes int) {
		value, replacedAt := keys.DecodeGarbageValue(garbageValue)
		if replacedAt.UnixNano() > scan.MaxReplacedUnixNanoseconds {
			return items, 0
		}
		bucket, key := keys.Decode(keys.GetOwnerKey(garbageKey))
		// A collector acknowledges the version of the listed object, so that must be the revision in garbageKey.
		version, revision := keys.GetVersion(value), keys.GetRevision(value)
		object = keys.AppendWithVersion(object[:0], value, revision)
		entry = keys.AppendObject(appendBytesField(entry[:0], bucketField, bucket), objectField, key, object)
		entry = keys.AppendTimestamp(entry, replacedAtField, replacedAt)
		if version != revision {
			entry = protowire.AppendVarint(protowire.AppendTag(entry, originalVersionField, protowire.VarintType), version)
		}
		return appendBytesField(items, entriesField, entry), keys.GetAckBytes(len(bucket) + len(key))
	}
	return &recordScan{span: storage.Span{Start: scan.StartKey, End: scan.EndKey}, maxDecodedBytes: int(scan.MaxAckBytes), appendItem: appendEntry}
}

func appendBytesField(buffer []byte, number protowire.Number, data []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(buffer, number, protowire.BytesType), data)
}
