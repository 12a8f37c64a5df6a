package prefetch

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPrefetchNeitherFaultsNorWrites(t *testing.T) {
	value := [3]uint64{1, 2, 3}
	ForRead(&value)
	ForWrite(&value)
	BytesForWrite(&value, 1<<20)
	BytesForWrite(&value, 0)
	ForRead[[1000]byte](nil)
	require.Equal(t, [3]uint64{1, 2, 3}, value)
}
