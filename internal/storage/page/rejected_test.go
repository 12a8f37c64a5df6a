package page_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/storage/page"
)

// buildPage returns a page of keys under "bucket/", to which Add has been offered rejected, unless that is nil.
func buildPage(t *testing.T, rejected *record) []byte {
	var builder page.Builder
	add := func() {
		for index := range 20 {
			value := "\x10\x55\x2a\x08" + []string{"\x80red\xffred", "\x01big\x90big"}[index%2]
			require.True(t, builder.Add(fmt.Appendf(nil, "bucket/%02d", index), []byte(value), false))
		}
	}
	builder.Reset(400)
	if add(); rejected != nil {
		require.False(t, builder.Add(rejected.key, rejected.value, false))
	}
	return builder.Finish(nil)
}

// A listing copies pages to clients, who may not see the record that follows.
func TestPageHasNoTraceOfARejectedRecord(t *testing.T) {
	var suffix strings.Builder
	for index := range 1000 {
		suffix.WriteByte(byte(index * 7))
	}
	value := []byte("\x10\x01\x2a\x08SECRET!!")
	require.Equal(t, buildPage(t, nil), buildPage(t, &record{key: []byte("other/" + suffix.String()), value: value}))
	require.NotContains(t, string(buildPage(t, &record{key: []byte("bucket/9" + suffix.String()), value: value})), "SECRET")
}
