package listing

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"
	"pgregory.net/rapid"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/storage/page"
)

func encodePage(key, value []byte, isDelete bool) []byte {
	var builder page.Builder
	builder.Reset(4096)
	builder.Add(key, value, isDelete)
	return builder.Finish(nil)
}

func TestLargeObjectIsNotPutInAPage(t *testing.T) {
	object := &zephyrv1.Object{Location: make([]byte, minPlainValueBytes)}
	value, err := object.MarshalVT()
	require.NoError(t, err)
	var writer Writer
	writer.Reset(nil)
	writer.AddObject(keys.Encode("bucket", "key"), value)

	object.Key = "key"
	expected, err := (&zephyrv1.ListResponse{Objects: []*zephyrv1.Object{object}}).MarshalVT()
	require.NoError(t, err)
	require.Equal(t, expected, writer.Finish())
}

func TestConcatenatedItemsDecodeToTheirObjectsAndPrefixes(t *testing.T) {
	var writer Writer
	rapid.Check(t, func(t *rapid.T) {
		var items []byte
		expected := &zephyrv1.ListResponse{}
		writer.Reset(nil)
		for index := range rapid.IntRange(0, 100).Draw(t, "item_count") {
			key := fmt.Sprintf("%03d\x00%s", index, rapid.String().Draw(t, "suffix"))
			object := &zephyrv1.Object{Version: rapid.Uint64Min(1).Draw(t, "version"), Location: make([]byte, rapid.IntRange(0, 2*targetPageBytes).Draw(t, "bytes"))}
			value, err := object.MarshalVT()
			require.NoError(t, err)
			switch rapid.IntRange(0, 9).Draw(t, "operation") {
			case 7:
				writer.AddCommonPrefix([]byte(key))
				expected.CommonPrefixes = append(expected.CommonPrefixes, key)
				continue
			case 8:
				items = append(items, writer.Finish()...)
				writer.Reset(nil)
				continue
			case 9:
				writer.AddPage(encodePage(keys.Encode("bucket", key), value, false))
			default:
				writer.AddObject(keys.Encode("bucket", key), value)
			}
			object.Key, object.Revision = key, object.Version
			expected.Objects = append(expected.Objects, object)
		}
		actual := &zephyrv1.ListResponse{}
		require.NoError(t, Unmarshal(append(items, writer.Finish()...), actual))
		require.True(t, proto.Equal(expected, actual))
	})
}

func TestMalformedItemsAreAnError(t *testing.T) {
	for name, items := range map[string][]byte{
		"truncated field": {0x0a, 0x05, 0x0a},
		"empty page":      appendBytesField(nil, PagesField, nil),
		"deletion":        appendBytesField(nil, PagesField, encodePage(keys.Encode("bucket", "a"), nil, true)),
		"no bucket":       appendBytesField(nil, PagesField, encodePage([]byte("a"), nil, false)),
	} {
		require.ErrorContains(t, Unmarshal(items, &zephyrv1.ListResponse{}), "decode the page", name)
	}
}

func TestSummaryOmitsLocationAndUserMetadata(t *testing.T) {
	object := &zephyrv1.Object{
		Version: 7, Size: 9, Checksum: []byte("sum"), ModifiedAt: timestamppb.Now(),
		Location: []byte("disk"), UserMetadata: map[string]string{"a": "1", "b": "2"},
	}
	value, err := object.MarshalVT()
	require.NoError(t, err)
	summary := &zephyrv1.Object{}
	require.NoError(t, summary.UnmarshalVT(AppendSummary(nil, value)))
	object.Location, object.UserMetadata = nil, nil
	require.True(t, proto.Equal(object, summary))
}
