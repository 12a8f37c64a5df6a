package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"
	"pgregory.net/rapid"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
)

func TestDecodedObjectEqualsTheEncodedOne(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		expected := Object{
			Key: rapid.String().Draw(t, "key"), Version: rapid.Uint64().Draw(t, "version"), Size: rapid.Uint64().Draw(t, "size"),
			Checksum: rapid.SliceOfN(rapid.Byte(), 1, 64).Draw(t, "checksum"), Location: make([]byte, rapid.IntRange(1, 300).Draw(t, "location_bytes")),
			ModifiedAt:   time.Unix(0, rapid.Int64().Draw(t, "modified_at")).UTC(),
			UserMetadata: rapid.MapOfN(rapid.String(), rapid.String(), 1, 10).Draw(t, "user_metadata"),
		}
		encoded, err := (&zephyrv1.Object{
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
