// With the race detector, the compiler allocates the temporary slice of append(s, make(...)...).

//go:build !race

package page_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/storage/page"
)

func TestReusedBuilderAndReaderDoNotAllocate(t *testing.T) {
	records := newGenerator(t).drawMixedRecords()[:30]
	var builder page.Builder
	var reader page.Reader
	var encoded, value []byte
	require.Zero(t, testing.AllocsPerRun(10, func() {
		builder.Reset(targetBytes)
		addRecords(&builder, records)
		encoded = builder.Finish(encoded[:0])
		value, _, _ = reader.Find(encoded, records[7].key, value[:0])
	}))
	require.Equal(t, records[7].value, value)
}
