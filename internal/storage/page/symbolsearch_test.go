package page_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/storage/page"
)

func TestHeaderExcludesSymbolsOfKeysOfEqualLength(t *testing.T) {
	const prefix = "bucket\x00media/"
	var builder page.Builder
	builder.Reset(targetBytes)
	for number := range 64 {
		require.True(t, builder.Add(fmt.Appendf(nil, "%s%04x-%04x.jpg", prefix, number*1021, number*509), nil, false))
	}
	var reader page.Reader
	require.NoError(t, reader.ResetLazily(builder.Finish(nil)))

	require.True(t, reader.MayKeysContain('/', len(prefix)-1))
	require.False(t, reader.MayKeysContain('/', len(prefix)))
	require.True(t, reader.MayKeysContain('-', len(prefix)+4))
	require.False(t, reader.MayKeysContain('-', len(prefix)+5))
	require.False(t, reader.MayKeysContain('_', 0), "a symbol between the digits and the letters")
}
