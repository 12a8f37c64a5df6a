package keys

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
)

// GetBodySize estimates the length of the body of put.
func GetBodySize(put *zephyrv1.PutRequest) int {
	size := len(put.Checksum) + len(put.Location) + len(put.Attributes) + len(put.SourceVersion)
	return size + GetMetadataSize(put.UserMetadata)
}

// GetMetadataSize estimates the length of the encoding of metadata.
func GetMetadataSize(metadata map[string]string) (size int) {
	for name, value := range metadata {
		size += getMapEntrySize(name, value)
	}
	return size
}

// AppendBody appends the fields of zephyr.v1.Object that a writer chooses. Unlike the generated
// encoder it sorts the map, so a retry has the same payload hash through any cache.
func AppendBody(buffer []byte, put *zephyrv1.PutRequest) []byte {
	if put.Size != 0 {
		buffer = protowire.AppendVarint(protowire.AppendTag(buffer, SizeField, protowire.VarintType), put.Size)
	}
	if len(put.Checksum) > 0 {
		buffer = protowire.AppendBytes(protowire.AppendTag(buffer, ChecksumField, protowire.BytesType), put.Checksum)
	}
	if len(put.Location) > 0 {
		buffer = protowire.AppendBytes(protowire.AppendTag(buffer, LocationField, protowire.BytesType), put.Location)
	}
	names := make([]string, 0, 8)
	for name := range put.UserMetadata {
		names = append(names, name)
	}
	slices.Sort(names)
	for _, name := range names {
		value := put.UserMetadata[name]
		buffer = protowire.AppendTag(buffer, UserMetadataField, protowire.BytesType)
		buffer = protowire.AppendVarint(buffer, uint64(getMapEntrySize(name, value)))
		buffer = protowire.AppendString(protowire.AppendTag(buffer, mapKeyField, protowire.BytesType), name)
		buffer = protowire.AppendString(protowire.AppendTag(buffer, mapValueField, protowire.BytesType), value)
	}
	if len(put.Attributes) > 0 {
		buffer = protowire.AppendBytes(protowire.AppendTag(buffer, AttributesField, protowire.BytesType), put.Attributes)
	}
	if put.Versioning == zephyrv1.Versioning_VERSIONING_ENABLED {
		buffer = AppendTrue(buffer, IsVersionedField)
	}
	if put.SourceVersion != "" {
		buffer = protowire.AppendString(protowire.AppendTag(buffer, SourceVersionField, protowire.BytesType), put.SourceVersion)
	}
	return buffer
}

// AppendMarkerBody appends the body of the delete marker that request adds.
func AppendMarkerBody(buffer []byte, request *zephyrv1.DeleteRequest) []byte {
	return AppendTrue(AppendBody(buffer, &zephyrv1.PutRequest{Versioning: request.Versioning, SourceVersion: request.SourceVersion}), IsDeleteMarkerField)
}

// AppendTrue appends a field of type bool that is set.
func AppendTrue(buffer []byte, number protowire.Number) []byte {
	return append(protowire.AppendTag(buffer, number, protowire.VarintType), 1)
}

func getMapEntrySize(name, value string) int {
	return 2 + protowire.SizeBytes(len(name)) + protowire.SizeBytes(len(value))
}
