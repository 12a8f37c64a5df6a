package keys

import (
	"time"

	"google.golang.org/protobuf/encoding/protowire"
)

// MaxValueOverheadBytes is the most that AppendValue adds to a body.
const MaxValueOverheadBytes = 32

// MaxValueBytes bounds every stored value. Metadata with the shortest possible names has 4,161 entries,
// whose encoding adds 6 bytes to each.
const MaxValueBytes = MaxObjectBytes + 3*MaxUserMetadataBytes

// AppendValue appends a stored value to buffer: an encoded zephyr.v1.Object without its key.
// body holds the encoded fields that the writer chose. The version comes first, so that
// GetVersion decodes nothing else.
func AppendValue(buffer []byte, version uint64, modifiedUnixNanoseconds int64, body []byte) []byte {
	buffer = protowire.AppendTag(buffer, VersionField, protowire.VarintType)
	buffer = protowire.AppendVarint(buffer, version)
	return append(AppendTimestamp(buffer, ModifiedAtField, time.Unix(0, modifiedUnixNanoseconds)), body...)
}

// AppendTimestamp appends a field of type google.protobuf.Timestamp to buffer.
func AppendTimestamp(buffer []byte, number protowire.Number, t time.Time) []byte {
	seconds, nanos := uint64(t.Unix()), uint64(t.Nanosecond())
	buffer = protowire.AppendTag(buffer, number, protowire.BytesType)
	buffer = append(buffer, byte(2+protowire.SizeVarint(seconds)+protowire.SizeVarint(nanos)))
	buffer = protowire.AppendVarint(protowire.AppendTag(buffer, secondsField, protowire.VarintType), seconds)
	return protowire.AppendVarint(protowire.AppendTag(buffer, nanosField, protowire.VarintType), nanos)
}

// AppendWithVersion appends a stored value to buffer, with another version.
func AppendWithVersion(buffer, value []byte, version uint64) []byte {
	_, versionBytes := protowire.ConsumeVarint(value[1:])
	return append(protowire.AppendVarint(append(buffer, value[0]), version), value[1+versionBytes:]...)
}

// GetVersion returns the version of a stored value, or 0 for the empty value of a missing key.
func GetVersion(value []byte) uint64 {
	if len(value) == 0 {
		return 0
	}
	version, _ := protowire.ConsumeVarint(value[1:])
	return version
}
