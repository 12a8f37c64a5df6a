package importer

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/store/importhistory"
)

func TestLongTasksHoldBackNoFinishedKey(t *testing.T) {
	for seed := range uint64(20) {
		random, keyBytes := rand.New(rand.NewPCG(seed, 0)), []int{8, 1000}[seed%2]
		var taskKeys [][]byte
		for keyIndex := 0; len(taskKeys) < 300; keyIndex += min(1, random.IntN(4)) { // Some keys have several tasks.
			taskKeys = append(taskKeys, fmt.Appendf(nil, "%0*d", keyBytes, keyIndex))
		}
		tracker, unfinished := newTaskTracker(taskKeys[0]), map[int]func(){}
		var marked importhistory.SpanSet
		markSpans := func(startedCount int) {
			marked = importhistory.NewSpanSet(append(marked, tracker.takeFinishedSpans()...))
			for index, key := range taskKeys {
				require.False(t, (unfinished[index] != nil || index >= startedCount) && marked.Contains(key), "seed %d, task %d", seed, index)
			}
			require.LessOrEqual(t, len(marked), maxGapBytes/(2*keyBytes)+2)
		}
		for index, key := range taskKeys {
			unfinished[index] = tracker.startTask(key)
			if finished := index - random.IntN(8); unfinished[finished] != nil {
				unfinished[finished]()
				delete(unfinished, finished)
			}
			if random.IntN(10) == 0 {
				markSpans(index + 1)
			}
		}
		markSpans(len(taskKeys))
		markSpans(len(taskKeys))
		if keyBytes > 8 {
			continue
		}
		openKeys := []string{string(taskKeys[len(taskKeys)-1])}
		for index := range unfinished {
			openKeys = append(openKeys, string(taskKeys[index]))
		}
		for _, key := range taskKeys {
			require.Equal(t, !slices.Contains(openKeys, string(key)), marked.Contains(key), "seed %d, key %s", seed, key)
		}
	}
}
