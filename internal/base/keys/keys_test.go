package keys_test

import (
	"bytes"
	"cmp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
)

func TestEncodingKeepsOrderAndRoundTrips(t *testing.T) {
	buckets, names := rapid.StringMatching(`[a.\-]{1,3}`), rapid.StringN(1, 4, -1)
	rapid.Check(t, func(t *rapid.T) {
		bucket, key := buckets.Draw(t, "bucket"), names.Draw(t, "key")
		otherBucket, otherKey := buckets.Draw(t, "otherBucket"), names.Draw(t, "otherKey")
		encoded := keys.Encode(bucket, key)
		require.Equal(t, cmp.Or(cmp.Compare(bucket, otherBucket), cmp.Compare(key, otherKey)),
			bytes.Compare(encoded, keys.Encode(otherBucket, otherKey)))
		require.True(t, keys.UserStart < string(encoded) && string(encoded) < keys.UserEnd)
		decodedBucket, decodedKey := keys.Decode(encoded)
		require.Equal(t, []string{bucket, key}, []string{string(decodedBucket), string(decodedKey)})
	})
}

func TestGetPrefixEnd(t *testing.T) {
	prefix := []byte("ab\xff\xff")
	require.Equal(t, "ac", string(keys.GetPrefixEnd(prefix)))
	require.Equal(t, "ab\xff\xff", string(prefix))
	require.Equal(t, "b\x01", string(keys.GetPrefixEnd(keys.Encode("b", ""))))
}

func TestSystemSpansAreAdjacentAndBelowUserKeys(t *testing.T) {
	start, end := keys.GetSystemSpan(255)
	nextStart, _ := keys.GetSystemSpan(256)
	require.Equal(t, end, nextStart)
	require.Less(t, string(end), keys.UserStart)
	require.True(t, keys.IsSystem(start))
	require.EqualValues(t, 255, keys.GetSystemCell(start))
}

func TestHashIsStable(t *testing.T) {
	// The XXH3 value of the empty input. A change of algorithm would break mixed-version clusters.
	require.Equal(t, uint64(0x2d06800538d394c2), keys.Hash(nil))
	require.Equal(t, keys.HashAccount(1, "clips", "other"), keys.HashAccount(1, "", "clips"))
}

func TestFormat(t *testing.T) {
	systemKey, _ := keys.GetSystemSpan(3)
	require.Equal(t, `clips/a\x00b`, keys.Format(keys.Encode("clips", "a\x00b")))
	require.Equal(t, "(system 3)", keys.Format(systemKey))
	require.Equal(t, "(after clips)", keys.Format(keys.GetPrefixEnd(keys.Encode("clips", ""))))
	require.Equal(t, "(garbage) clips/a", keys.Format(keys.AppendGarbageKey(nil, keys.Encode("clips", "a"), 1)))
	require.Equal(t, "(end)", keys.Format([]byte(keys.UserEnd)))
}

func TestValueIsEncodedObject(t *testing.T) {
	body, err := proto.Marshal(&zephyrv1.Object{Size: 7})
	require.NoError(t, err)
	require.Zero(t, keys.GetVersion(nil))
	rapid.Check(t, func(t *rapid.T) {
		version, modifiedAt := rapid.Uint64Min(1).Draw(t, "version"), rapid.Int64().Draw(t, "modifiedAt")
		value := keys.AppendValue(nil, version, modifiedAt, body)
		var object zephyrv1.Object
		require.NoError(t, proto.Unmarshal(value, &object))
		require.Equal(t, []uint64{version, version, 7}, []uint64{keys.GetVersion(value), object.Version, object.Size})
		require.Equal(t, modifiedAt, object.ModifiedAt.AsTime().UnixNano())
		require.LessOrEqual(t, len(value)-len(body), keys.MaxValueOverheadBytes)
	})
}

func TestCollidingAccountsCannotBeChosenWithoutTheClusterID(t *testing.T) {
	namesByHash := map[uint32]string{}
	for index := 0; ; index++ {
		name := strconv.Itoa(index)
		hash := keys.HashAccount(1, name, "")
		if other, collides := namesByHash[hash]; collides {
			require.NotEqual(t, keys.HashAccount(2, name, ""), keys.HashAccount(2, other, ""))
			return
		}
		namesByHash[hash] = name
	}
}
