package client

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"
	"pgregory.net/rapid"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/net/listing"
)

func TestDecodedObjectEqualsTheEncodedOne(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		expected := Object{
			Key: rapid.String().Draw(t, "key"), Version: rapid.Uint64().Draw(t, "version"), Size: rapid.Uint64().Draw(t, "size"),
			Checksum: rapid.SliceOfN(rapid.Byte(), 1, 64).Draw(t, "checksum"), Location: make([]byte, rapid.IntRange(1, 300).Draw(t, "location_bytes")),
			ModifiedAt:   time.Unix(0, rapid.Int64().Draw(t, "modified_at")).UTC(),
			UserMetadata: rapid.MapOfN(rapid.String(), rapid.String(), 1, 10).Draw(t, "user_metadata"),
		}
		expected.Revision, expected.Attributes = rapid.Uint64Min(expected.Version).Draw(t, "revision"), rapid.SliceOfN(rapid.Byte(), 1, 256).Draw(t, "attributes")
		encoded, err := (&zephyrv1.Object{
			Revision: expected.Revision, Attributes: expected.Attributes,
			Key: expected.Key, Version: expected.Version, Size: expected.Size, Checksum: expected.Checksum, Location: expected.Location,
			ModifiedAt: timestamppb.New(expected.ModifiedAt), UserMetadata: expected.UserMetadata,
		}).MarshalVT()
		require.NoError(t, err)
		require.ErrorIs(t, new(Object).decode(encoded[:len(encoded)-1]), errMalformed)

		const unknownFixed32Field = "\xa5\x06abcd"
		var actual Object
		require.NoError(t, actual.decode(append(encoded, unknownFixed32Field...)))
		_, _ = append(actual.Checksum, "overflow"...), append(actual.Location, "overflow"...)
		require.Equal(t, expected, actual)
	})
}

func encodeItems(objectCount, metadataBytes int) (items []byte, expected []Object) {
	var writer listing.Writer
	writer.Reset(nil)
	for index := range objectCount {
		object := Object{
			Key: fmt.Sprintf("warehouse/db/events/dt=000042/part-%09d.parquet", index), Version: uint64(1e6 + index), Size: uint64(1 + index*7919),
			Checksum: fmt.Appendf(nil, "%016x", index), Location: fmt.Appendf(nil, "%032x", index), ModifiedAt: time.Unix(18e8, int64(index)*999_983).UTC(),
			UserMetadata: map[string]string{"tag": fmt.Sprintf("%0*d", metadataBytes, index)},
		}
		body := keys.AppendBody(nil, &zephyrv1.PutRequest{Size: object.Size, Checksum: object.Checksum, Location: object.Location, UserMetadata: object.UserMetadata})
		writer.AddObject(keys.Encode("bucket", object.Key), keys.AppendValue(nil, object.Version, object.ModifiedAt.UnixNano(), body))
		object.Revision = object.Version
		expected = append(expected, object)
	}
	return writer.Finish(), expected
}

func TestDecodedPageSharesNoMemoryWithItsItems(t *testing.T) {
	for _, metadataBytes := range []int{32, 8000} {
		items, expected := encodeItems(300, metadataBytes)
		require.Error(t, new(ListPage).decodeItems(items[:len(items)-1]))
		var page ListPage
		require.NoError(t, page.decodeItems(items))
		clear(items)
		require.Equal(t, expected, page.Objects)
	}
}

func BenchmarkDecodePage(b *testing.B) {
	for _, shape := range [][2]int{{10, 32}, {1000, 32}, {30, 8000}} {
		b.Run(fmt.Sprintf("objects=%d/metadata=%d", shape[0], shape[1]), func(b *testing.B) {
			items, _ := encodeItems(shape[0], shape[1])
			for b.Loop() {
				require.NoError(b, new(ListPage).decodeItems(items))
			}
		})
	}
}
