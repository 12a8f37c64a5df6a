package backupclient

import (
	"testing"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

func TestOnlyAnInterruptedRestoreMayHaveKeys(t *testing.T) {
	const marker = 1 << 40
	checkVersions := func(lastVersions ...uint64) error {
		var ranges []*wire.ImportTarget
		for _, lastVersion := range lastVersions {
			ranges = append(ranges, &wire.ImportTarget{LastVersion: lastVersion, GapEnd: []byte("bucket\x00key"), SpanEnd: userEnd})
		}
		return checkEmptiness(ranges, marker)
	}
	require.NoError(t, checkVersions(marker, marker), "interrupted while loading")
	require.NoError(t, checkVersions(marker+1, marker), "interrupted in the last step")
	require.ErrorContains(t, checkVersions(marker+1, marker+1), "it has bucket/key", "complete")
	require.Error(t, checkVersions(marker+2, marker), "in use")
	require.Error(t, checkVersions(7), "never restored")
}
