package store

import (
	"slices"
	"sync"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/storage"
)

// readMemory backs the request and the values of a read.
type readMemory struct {
	request wire.ReadRequest
	data    []byte
	lookups []storage.Lookup
	values  [][]byte
}

var readPool = sync.Pool{New: func() any { return &read{} }}

// newRead copies request apart from its scan, so that the message of a point read can be recycled.
func newRead(c call, request *wire.ReadRequest, r *localReplica) *read {
	item := readPool.Get().(*read)
	memory := &item.memory
	memory.request = wire.ReadRequest{
		RangeId: request.RangeId, WitnessEpoch: request.WitnessEpoch, MinPosition: request.MinPosition, UseReadIndex: request.UseReadIndex,
		Keys: memory.request.Keys[:0], Accounts: append(memory.request.Accounts[:0], request.Accounts...), Scan: request.Scan,
	}
	memory.data, memory.values = memory.data[:0], slices.Grow(memory.values, len(request.Keys))
	memory.lookups = memory.lookups[:0]
	for _, key := range request.Keys {
		key = copyInto(&memory.data, key)
		memory.request.Keys, memory.lookups = append(memory.request.Keys, key), append(memory.lookups, storage.Lookup{Key: key})
	}
	item.readState = readState{call: c, request: &memory.request, replica: r}
	return item
}

// copyValues keeps the values that have been read beyond the life of their batch.
func (i *read) copyValues() {
	for index, lookup := range i.memory.lookups {
		if len(lookup.Value) > 0 {
			i.memory.lookups[index].Value = copyInto(&i.memory.data, lookup.Value)
		}
	}
}

// recycle requires that the read has been answered and that no list has it.
func (i *read) recycle() {
	if cap(i.memory.data) <= maxPooledBytes {
		clear(i.response.Values)
		clear(i.memory.lookups)
		i.readState = readState{}
		readPool.Put(i)
	}
}
