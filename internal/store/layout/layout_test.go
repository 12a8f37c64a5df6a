package layout

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/storage"
)

func TestZonesTileTheKeys(t *testing.T) {
	zoneCount := 0
	for key := storage.AllKeys.Start; storage.AllKeys.Contains(key); zoneCount++ {
		span := Zones.GetSpan(key)
		require.Equal(t, key, span.Start)
		require.Equal(t, span, Zones.GetSpan(slices.Concat(key, []byte("suffix"))[:max(len(key), 1+min(zoneCount, 1))]))
		key = span.End
	}
	require.Equal(t, 1+256+1+len(keys.Keyspaces), zoneCount)
	require.Equal(t, storage.AllKeys, storage.Zones(nil).GetSpan(keys.Encode("b", "k")))
}
