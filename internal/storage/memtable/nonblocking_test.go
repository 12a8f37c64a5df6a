package memtable

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/storage"
)

func TestNonBlockingIteratorEndsAtALockedTable(t *testing.T) {
	table, err := New(1 << 20)
	require.NoError(t, err)
	defer table.Close()
	for index := range 4 * nodeCapacity {
		require.True(t, table.TryApply(storage.Batch{Writes: []storage.Write{{Key: fmt.Appendf(nil, "%04d", index)}}}))
	}
	stepping, seeking := Iterator{View: table.GetView(), IsNonBlocking: true}, Iterator{View: table.GetView(), IsNonBlocking: true}
	stepping.Seek([]byte("0"))
	seeking.Seek([]byte("0"))
	require.False(t, stepping.WouldBlock)

	table.mutex.Lock()
	defer table.mutex.Unlock()
	for stepping.Key != nil {
		stepping.Next()
	}
	require.True(t, stepping.WouldBlock)
	seeking.Seek([]byte("0100"))
	require.True(t, seeking.WouldBlock)
	require.Nil(t, seeking.Key)
}
