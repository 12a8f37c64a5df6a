package httpapi

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"
	"pgregory.net/rapid"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
)

func drawObject(t *rapid.T) *zephyrv1.Object {
	precision := rapid.SampledFrom([]time.Duration{1, time.Microsecond, time.Millisecond, time.Second}).Draw(t, "precision")
	return &zephyrv1.Object{
		Revision: rapid.Uint64().Draw(t, "revision"), Attributes: rapid.SliceOf(rapid.Byte()).Draw(t, "attributes"),
		IsVersioned: rapid.Bool().Draw(t, "is_versioned"), IsDeleteMarker: rapid.Bool().Draw(t, "is_delete_marker"), SourceVersion: rapid.String().Draw(t, "source_version"),
		Key:          rapid.String().Draw(t, "key"),
		Version:      rapid.Uint64().Draw(t, "version"),
		Size:         rapid.Uint64().Draw(t, "size"),
		Checksum:     rapid.SliceOf(rapid.Byte()).Draw(t, "checksum"),
		Location:     rapid.SliceOf(rapid.Byte()).Draw(t, "location"),
		ModifiedAt:   timestamppb.New(time.Unix(0, rapid.Int64().Draw(t, "modified_at")).Truncate(precision)),
		UserMetadata: rapid.MapOf(rapid.String(), rapid.String()).Draw(t, "user_metadata"),
		Bucket:       rapid.Ptr(rapid.String(), true).Draw(t, "bucket"),
		NoncurrentAt: rapid.SampledFrom([]*timestamppb.Timestamp{nil, {Seconds: -1, Nanos: 1000}}).Draw(t, "noncurrent_at"),
	}
}

func TestPageJSONEqualsTheProtobufMapping(t *testing.T) {
	require.Equal(t, keys.NoncurrentAtField, new(zephyrv1.Object).ProtoReflect().Descriptor().Fields().Len(), "writeObject must write every field")
	rapid.Check(t, func(t *rapid.T) {
		// The items of a real page are interleaved, as are those of concatenated parts.
		var items []byte
		for range rapid.IntRange(0, 3).Draw(t, "part_count") {
			part, err := (&zephyrv1.ListResponse{
				Objects:        rapid.SliceOfN(rapid.Custom(drawObject), 0, 2).Draw(t, "objects"),
				CommonPrefixes: rapid.SliceOfN(rapid.String(), 0, 2).Draw(t, "common_prefixes"),
			}).MarshalVT()
			require.NoError(t, err)
			items = append(items, part...)
		}
		page := &zephyrv1.ListResponse{NextPageToken: rapid.String().Draw(t, "token")}
		require.NoError(t, page.UnmarshalVT(items))
		expected, err := protojson.Marshal(page)
		require.NoError(t, err)
		actual, err := appendResponseJSON(nil, setEncodedFields(&zephyrv1.ListResponse{NextPageToken: page.NextPageToken}, items))
		require.NoError(t, err)
		require.JSONEq(t, string(expected), string(actual))
	})
}

func TestObjectResponsesEqualTheProtobufMapping(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		object, previous := drawObject(t), drawObject(t)
		if rapid.Bool().Draw(t, "is_new") {
			previous = nil
		}
		for _, response := range []proto.Message{
			&zephyrv1.GetResponse{Object: object}, &zephyrv1.UpdateResponse{Object: object},
			&zephyrv1.PutResponse{Object: object, Previous: previous}, &zephyrv1.DeleteResponse{Previous: previous},
		} {
			fields, err := proto.Marshal(response)
			require.NoError(t, err)
			expected, err := protojson.Marshal(response)
			require.NoError(t, err)
			actual, err := appendResponseJSON(nil, setEncodedFields(response.ProtoReflect().New().Interface(), fields))
			require.NoError(t, err)
			require.JSONEq(t, string(expected), string(actual))
		}
	})
}

func TestMalformedPageIsAnError(t *testing.T) {
	for items, expected := range map[string]string{
		"\x0a\x05\x0a":     "malformed protobuf",
		"\x0a\x01\x10":     "malformed protobuf",
		"\x80":             "malformed protobuf",
		"\x12\x02\xff\xfe": "invalid UTF-8",
	} {
		_, err := appendResponseJSON(nil, setEncodedFields(&zephyrv1.ListResponse{}, []byte(items)))
		require.ErrorContains(t, err, expected)
	}
}

func TestEachSpecialCharacterIsEscapedAtEachIndex(t *testing.T) {
	for character := range rune(0x100) {
		for index := range 20 {
			expected := strings.Repeat("a", index) + string(character) + strings.Repeat("b", 19-index)
			var writer jsonWriter
			writer.writeString([]byte(expected))
			var actual string
			require.NoError(t, json.Unmarshal(writer.buffer, &actual))
			require.Equal(t, expected, actual)
		}
	}
}
