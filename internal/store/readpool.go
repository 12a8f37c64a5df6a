package store

import (
	"slices"
	"sync"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

// readMemory backs the request and the values of a read.
type readMemory struct {
	request wire.ReadRequest
	keyData []byte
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
	memory.keyData, memory.values = memory.keyData[:0], slices.Grow(memory.values, len(request.Keys))
	for _, key := range request.Keys {
		memory.request.Keys = append(memory.request.Keys, copyInto(&memory.keyData, key))
	}
	item.readState = readState{call: c, request: &memory.request, replica: r}
	return item
}

// recycle requires that the read has been answered and that no list has it.
func (i *read) recycle() {
	if cap(i.memory.keyData) <= maxPooledBytes {
		clear(i.response.Values)
		i.readState = readState{}
		readPool.Put(i)
	}
}
