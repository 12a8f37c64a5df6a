package importhistory

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
)

// abandonImport opens the span of an import, and then deletes deleteCount random keys of bucketCount buckets.
// lastChangeIndex is the index of the last delete that has changed history.
func abandonImport(bucketCount, deleteCount int) (history *wire.ImportHistory, deletedKeys [][]byte, lastChangeIndex int) {
	history = openSpan(nil, NewRun([]byte("input"), nil), newSpan("a", "z"))
	random := rand.New(rand.NewPCG(1, 2))
	for index := range deleteCount {
		deletedKeys = append(deletedKeys, keys.Encode(fmt.Sprint("bucket-", random.IntN(bucketCount)), fmt.Sprintf("%0400d", index)))
		if next := AddDeletes(history, deletedKeys[index:]); next != history {
			history, lastChangeIndex = next, index
		}
	}
	return history, deletedKeys, lastChangeIndex
}

func TestAbandonedImportStopsRecordingAndForgetsNoDelete(t *testing.T) {
	for _, bucketCount := range []int{1, 10, 1_000_000} {
		history, deletedKeys, lastChangeIndex := abandonImport(bucketCount, 4000)
		require.Less(t, lastChangeIndex, 2000, "bucketCount=%d", bucketCount)
		require.LessOrEqual(t, history.SizeVT(), maxBytes)
		repetition := NewRun([]byte("input"), []*wire.ImportHistory{history})
		excluded := ListSpans(repetition, []*wire.ImportHistory{history}, Deleted, Blocked)
		for _, key := range deletedKeys {
			require.True(t, excluded.Contains(key), "bucketCount=%d, key=%.30q", bucketCount, key)
		}
	}
}

func TestAbandonedImportBlocksNoLaterOne(t *testing.T) {
	formatKey := func(bucket string, index int) []byte { return keys.Encode(bucket, fmt.Sprintf("%0100d", index)) }
	for _, limitsByInput := range []bool{false, true} {
		abandoned := NewRun([]byte("abandoned"), nil)
		history, abandonedKeys := openSpan(nil, abandoned, newSpan("old", "p")), [][]byte{}
		for index := range 510 {
			abandonedKeys = append(abandonedKeys, formatKey(fmt.Sprint("old-", index/3), index))
		}
		history = AddDeletes(history, abandonedKeys)
		require.Empty(t, ListBlocked(abandoned, history))
		run := NewRun([]byte("later"), []*wire.ImportHistory{history})
		run.LimitsDeletesByInput = limitsByInput
		history = openSpan(history, run, newSpan("new", "o"))
		for index := range 200 {
			history = AddDeletes(history, [][]byte{formatKey("new", index)})
			require.True(t, ListSpans(run, []*wire.ImportHistory{history}, Deleted, Blocked).Contains(formatKey("new", index)))
		}
		require.Equal(t, limitsByInput, len(ListBlocked(run, history)) == 0, "the entries of earlier runs replay as before")
		excluded := ListSpans(abandoned, []*wire.ImportHistory{history}, Deleted, Blocked)
		for _, key := range abandonedKeys {
			require.True(t, excluded.Contains(key))
		}
	}
}
