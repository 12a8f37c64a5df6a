package keys

import (
	"time"

	"google.golang.org/protobuf/encoding/protowire"
)

// MaxValueOverheadBytes is the most that AppendValue adds to a body.
const MaxValueOverheadBytes = 32

// AppendValue appends a stored value to buffer: an encoded zephyr.v1.Object without its key.
// body holds the encoded fields that the writer chose. The version comes first, so that
// GetVersion decodes nothing else.
func AppendValue(buffer []byte, version uint64, modifiedUnixNanoseconds int64, body []byte) []byte {
	buffer = protowire.AppendTag(buffer, VersionField, protowire.VarintType)
	buffer = protowire.AppendVarint(buffer, version)

	modifiedAt := time.Unix(0, modifiedUnixNanoseconds)
	seconds, nanos := uint64(modifiedAt.Unix()), uint64(modifiedAt.Nanosecond())
	buffer = protowire.AppendTag(buffer, ModifiedAtField, protowire.BytesType)
	buffer = append(buffer, byte(2+protowire.SizeVarint(seconds)+protowire.SizeVarint(nanos)))
	buffer = protowire.AppendVarint(protowire.AppendTag(buffer, secondsField, protowire.VarintType), seconds)
	buffer = protowire.AppendVarint(protowire.AppendTag(buffer, nanosField, protowire.VarintType), nanos)
	return append(buffer, body...)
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
