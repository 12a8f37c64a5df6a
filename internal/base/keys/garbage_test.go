package keys

import (
	"bytes"
	"cmp"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
)

func TestGarbageKeysSortLikeTheirObjects(t *testing.T) {
	var objectKeys [][]byte
	for _, bucket := range []string{"a", "a-", "b"} {
		for _, key := range []string{"\x00", "\x00\x00", "\x01", "k", "k\x00", "k\x00\x00", "k\x01", "k\U0010ffff", "l"} {
			objectKeys = append(objectKeys, Encode(bucket, key))
		}
	}
	versions := []uint64{1, 256, math.MaxUint64}
	boundaries := append([][]byte{[]byte(UserStart), []byte(UserEnd), Encode("a", ""), GetPrefixEnd(Encode("a", ""))}, objectKeys...)
	for _, objectKey := range objectKeys {
		for _, version := range versions {
			garbageKey := AppendGarbageKey(nil, objectKey, version)
			require.Same(t, Garbage, FindKeyspace(garbageKey))
			start, end := GetOwnerSpan(garbageKey, append(bytes.Clone(garbageKey), 0))
			require.Equal(t, objectKey, start)
			require.Equal(t, string(objectKey)+"\x00", string(end))
			for _, boundary := range boundaries {
				require.Equal(t, bytes.Compare(objectKey, boundary) < 0, bytes.Compare(garbageKey, Garbage.GetBound(boundary)) < 0, "%q, %q", objectKey, boundary)
			}
			for _, otherKey := range objectKeys {
				expected := cmp.Or(bytes.Compare(objectKey, otherKey), cmp.Compare(version, 256))
				require.Equal(t, expected, bytes.Compare(garbageKey, AppendGarbageKey(nil, otherKey, 256)))
			}
		}
	}
}

func TestGarbageSpanOfBoundsDecodesExactly(t *testing.T) {
	start, end := GetOwnerSpan(Garbage.GetBound(Encode("a", "k")), Garbage.GetBound(Encode("b", "")))
	require.Equal(t, [][]byte{Encode("a", "k"), Encode("b", "")}, [][]byte{start, end})
}

func TestGarbageValueKeepsObject(t *testing.T) {
	value := AppendValue(nil, 7, 1e18, AppendBody(nil, &zephyrv1.PutRequest{Size: 3, Location: []byte("disk-1")}))
	garbageValue := AppendGarbageValue(nil, value, 2e18)
	decoded, replacedAt := DecodeGarbageValue(garbageValue)
	require.Equal(t, value, decoded)
	require.Equal(t, time.Unix(0, 2e18), replacedAt)
	require.EqualValues(t, 7, GetVersion(garbageValue))
	require.Equal(t, "disk-1", string(GetLocation(value)))
}
