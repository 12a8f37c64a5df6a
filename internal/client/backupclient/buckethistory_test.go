package backupclient

import (
	"testing"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
)

func TestHistoryWithoutLatestVersionIsRestoredBelowADeleteMarker(t *testing.T) {
	history := &keyHistory{key: "k", values: [][]byte{keys.AppendValue(nil, 2, 0, nil), keys.AppendValue(nil, 1, 0, nil)}}
	writes, err := history.newWrites("b")
	require.NoError(t, err)
	require.Len(t, writes, 3)
	require.Equal(t, zephyrv1.Versioning_VERSIONING_ENABLED, writes[0].Arguments.Versioning)
	require.True(t, writes[0].IsDelete && !writes[1].IsDelete && !writes[2].IsDelete)
	require.Equal(t, zephyrv1.Versioning_VERSIONING_SUSPENDED, writes[1].Arguments.Versioning)
	require.Equal(t, zephyrv1.Versioning_VERSIONING_ENABLED, writes[2].Arguments.Versioning, "a key has one null version")
}
