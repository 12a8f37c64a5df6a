package dedup

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

func TestSpanIndexFindsEveryBlobWithAKeyOfTheSpan(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	// The common prefix makes some bounds shorter than their keys.
	generateKey := func(rangeID uint64) string {
		key := []byte(string(rune('a'+rangeID)) + "-common-prefix")
		for range random.IntN(14) {
			key = append(key, byte('a'+random.IntN(2)))
		}
		return string(key)
	}
	// The last range is as unknown as that of an imported section.
	ranges := []*wire.Descriptor{{StartKey: []byte("a"), EndKey: []byte("b")}, {StartKey: []byte("b"), EndKey: []byte("c")}, {EndKey: []byte("z")}, nil}
	var index SpanIndex
	keysByBlob := map[BlobID][]string{}
	for number := range uint64(400) {
		blob := Blob{ID: BlobID{Bucket: number / 8, Number: number % 8}}
		var groups []Group
		for range 1 + random.IntN(2) {
			var builder SectionBuilder
			rangeID := random.Uint64N(4)
			for range 1 + random.IntN(3) {
				key := generateKey(rangeID)
				builder.Add(&wire.Write{Key: []byte(key), RequestHashLow: 1, PayloadHashHigh: 1}, &wire.WriteResult{})
				keysByBlob[blob.ID] = append(keysByBlob[blob.ID], key)
			}
			blob.Sections = builder.Finish(blob.Sections)
			groups = append(groups, Group{ranges[rangeID], len(blob.Sections)})
		}
		require.NoError(t, index.Add([]Blob{blob}, groups))
	}
	index.RemoveBucketsBefore(1)
	for id, blobKeys := range keysByBlob {
		for _, key := range blobKeys {
			found := index.Find([]byte(key), []byte(key+"\x00"))
			if id.Bucket == 0 {
				require.NotContains(t, found, id)
				continue
			}
			require.Contains(t, found, id)
			require.Less(t, len(found), len(keysByBlob)/2, "the blobs of other ranges are left out")
		}
	}
}
