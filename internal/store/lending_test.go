package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/storage"
)

type lendingEngine struct {
	storage.Engine
	lentBytes int64
}

func (e *lendingEngine) SetLentMemory(byteCount int64) { e.lentBytes = byteCount }

func TestBorrowingLeavesASmallEngineItsFilters(t *testing.T) {
	var engine lendingEngine
	var heapBytes int64
	c := Config{MemoryBytes: 128 << 20, EngineBytes: 16 << 20, MemTableBytes: 2 << 20, OnBorrow: func(byteCount int64) { heapBytes = byteCount }}
	c.borrowMemory(&engine, 3<<20)
	require.Equal(t, heapBytes, engine.lentBytes)

	c.borrowMemory(&engine, 12<<20)
	require.EqualValues(t, 5<<20, engine.lentBytes)
	require.Greater(t, heapBytes, int64(12<<20))
}
