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
