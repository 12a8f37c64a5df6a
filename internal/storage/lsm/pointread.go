package lsm

import (
	"sync"

	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/memtable"
	"github.com/zephyrline/zephyr/internal/storage/table"
)

// readBatch is the scratch memory of one call.
type readBatch struct {
	version *version
	// pending has the lookups that no memtable answers, and fileLookups their searches in files.
	pending     []*storage.Lookup
	fileLookups []table.Lookup
	keys        []memtable.HashedKey
	// engine and done are set while the batch is in a readQueue, which calls finishQueued. That is bound once.
	engine             *Engine
	done, finishQueued func(buffer []byte)
}

var readBatchPool = sync.Pool{New: func() any { return new(readBatch) }}

// Get implements storage.Engine.
func (e *Engine) Get(lookups []storage.Lookup, buffer []byte) ([]byte, error) {
	b, buffer := e.startReadBatch(lookups, buffer)
	defer e.finishReadBatch(b)
	buffer = e.files.Get(b.fileLookups, buffer)
	for index := range b.fileLookups {
		if result := &b.fileLookups[index]; result.Err != nil {
			return buffer, e.convertLookupError(b.version.tree, result)
		}
	}
	return buffer, nil
}

// TryGet implements storage.Engine.
func (e *Engine) TryGet(lookups []storage.Lookup, buffer []byte) []byte {
	b, buffer := e.startReadBatch(lookups, buffer)
	defer e.finishReadBatch(b)
	return e.files.TryGet(b.fileLookups, buffer)
}

// startReadBatch completes the lookups that a memtable answers, and pins the files of the others until finishReadBatch.
func (e *Engine) startReadBatch(lookups []storage.Lookup, buffer []byte) (*readBatch, []byte) {
	b := readBatchPool.Get().(*readBatch)
	if b.version = e.versions.pin(); buffer == nil {
		buffer = []byte{} // An empty value is not nil.
	}
	buffer = b.searchMemTables(b.version.memTables, lookups, buffer)
	for _, lookup := range b.pending {
		b.fileLookups = append(b.fileLookups, table.Lookup{Key: lookup.Key, Files: b.version.directory.findFiles(lookup.Key)})
	}
	return b, buffer
}

func (e *Engine) finishReadBatch(b *readBatch) {
	for index, lookup := range b.pending {
		lookup.Value, lookup.IsDone = b.fileLookups[index].Value, b.fileLookups[index].IsDone
	}
	e.versions.unpin(b.version)
	b.release()
}

func (b *readBatch) searchMemTables(tables []*memTable, lookups []storage.Lookup, buffer []byte) []byte {
	for index := range lookups {
		if !lookups[index].IsDone {
			key := memtable.HashKey(lookups[index].Key)
			for _, t := range tables {
				t.PrefetchSlot(key)
			}
			b.pending, b.keys = append(b.pending, &lookups[index]), append(b.keys, key)
		}
	}
	remaining := b.pending[:0]
	for index, lookup := range b.pending {
		var value []byte
		for _, t := range tables {
			if value, lookup.IsDone = t.GetHashed(b.keys[index]); lookup.IsDone {
				break
			}
		}
		if lookup.Value = nil; !lookup.IsDone {
			remaining = append(remaining, lookup)
		} else if value != nil {
			buffer = append(buffer, value...)
			lookup.Value = buffer[len(buffer)-len(value) : len(buffer) : len(buffer)]
		}
	}
	clear(b.pending[len(remaining):])
	b.pending = remaining
	return buffer
}

func (b *readBatch) release() {
	b.version, b.engine, b.done = nil, nil, nil
	clear(b.pending)
	clear(b.fileLookups)
	clear(b.keys)
	b.pending, b.fileLookups, b.keys = b.pending[:0], b.fileLookups[:0], b.keys[:0]
	readBatchPool.Put(b)
}

func (e *Engine) convertLookupError(t tree, failed *table.Lookup) error {
	for _, r := range t {
		if extent := r.findExtent(failed.Key); extent != nil && extent.file.File == failed.Files[0] {
			return e.damage.convertReadError(extent, failed.Err)
		}
	}
	return failed.Err
}
