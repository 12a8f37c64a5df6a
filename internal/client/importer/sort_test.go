package importer

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/storage"
)

func TestSpansHaveAllRecordsInOrderAndIgnoreTheInputOrder(t *testing.T) {
	const recordCount, spanCount = 5000, 7
	var divisions [][]storage.Span
	for _, runLength := range []int{recordCount, 101} {
		sorted := &sortedRuns{directory: t.TempDir(), mergeWidth: 3}
		defer sorted.close()
		for numbers := range slices.Chunk(rand.Perm(recordCount), runLength) {
			var records []byte
			for _, number := range numbers {
				r := record{origin: origin{lineNumber: uint64(number)}, key: fmt.Appendf(nil, "b\x00%028d", number), body: make([]byte, 2000)}
				records = r.appendEncoding(records)
			}
			require.NoError(t, sorted.addRun(records))
		}
		spans, visitedCount := sorted.divide(spanCount, sampleIntervalBytes), 0
		require.Len(t, spans, spanCount)
		for _, span := range spans {
			require.NoError(t, sorted.visitSpan(span, func(r *record) error {
				require.EqualValues(t, visitedCount, r.lineNumber)
				visitedCount++
				return nil
			}))
		}
		require.Equal(t, recordCount, visitedCount)
		divisions = append(divisions, spans)
	}
	require.Equal(t, divisions[0], divisions[1])
}
