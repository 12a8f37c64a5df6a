package lsm

import (
	"sync"
	"sync/atomic"

	"github.com/zephyrline/zephyr/internal/storage/memtable"
)

// memTable is one use of a memtable.Table, from its first write to its last reader.
type memTable struct {
	*memtable.Table
	// number counts the engine's earlier memtables.
	number uint64
	// references counts the versions and views that have the table.
	references atomic.Int32
	// flushed is closed once the content is durable, and the current version lacks the table.
	flushed chan struct{}
	// startSequence is the engine's sequence when the table became the newest, and lastSequence that of
	// its last batch. They are written under commitMutex.
	startSequence, lastSequence uint64
}

// memTablePool allocates memtables, and takes their memory from the cache's share of the budget. It
// keeps one unused table, because new memory costs page faults.
type memTablePool struct {
	capacity int
	// runInBackground empties and unmaps tables, which takes milliseconds. That is too long for the
	// event loop that reads a table last, and for the commit that takes it next.
	runInBackground func(func())
	// unused has functions that return a table once it is empty.
	unused chan func() *memtable.Table
	// usedCount counts the tables that have references.
	usedCount atomic.Int32

	// mutex guards allocatedBytes, and orders the calls of onResize, which get that value.
	mutex          sync.Mutex
	allocatedBytes int64
	onResize       func(allocatedBytes int64)
}

// take returns an empty table without references.
func (p *memTablePool) take(minCapacity int) (*memTable, error) {
	memory, err := p.reuseOrAllocate(max(minCapacity, p.capacity))
	if err != nil {
		return nil, err
	}
	p.usedCount.Add(1)
	return &memTable{Table: memory, flushed: make(chan struct{})}, nil
}

func (p *memTablePool) reuseOrAllocate(capacity int) (*memtable.Table, error) {
	if capacity == p.capacity {
		select {
		case getTable := <-p.unused:
			return getTable(), nil
		default:
		}
	}
	return p.allocate(capacity)
}

func (p *memTablePool) allocate(capacity int) (*memtable.Table, error) {
	p.addAllocatedBytes(memtable.GetMemoryBytes(capacity))
	memory, err := memtable.New(capacity)
	if err != nil {
		p.addAllocatedBytes(-memtable.GetMemoryBytes(capacity))
	}
	return memory, err
}

// addUnused allocates a table ahead, so that it faults its first pages in while no commit waits for it.
func (p *memTablePool) addUnused() error {
	memory, err := p.allocate(p.capacity)
	if err == nil {
		p.unused <- func() *memtable.Table { return memory }
	}
	return err
}

// release drops a reference. It does not block.
func (p *memTablePool) release(t *memTable) {
	if t.references.Add(-1) > 0 {
		return
	}
	p.usedCount.Add(-1)
	if t.GetCapacity() == p.capacity {
		getTable := sync.OnceValue(func() *memtable.Table {
			t.Reset()
			return t.Table
		})
		select {
		case p.unused <- getTable:
			p.runInBackground(func() { getTable() })
			return
		default:
		}
	}
	p.runInBackground(func() {
		t.Close()
		p.addAllocatedBytes(-memtable.GetMemoryBytes(t.GetCapacity()))
	})
}

func (p *memTablePool) addAllocatedBytes(byteCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.allocatedBytes += int64(byteCount)
	p.onResize(p.allocatedBytes)
}

func (p *memTablePool) getAllocatedBytes() int64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.allocatedBytes
}

// close frees the unused table.
func (p *memTablePool) close() {
	for len(p.unused) > 0 {
		(<-p.unused)().Close()
	}
}
