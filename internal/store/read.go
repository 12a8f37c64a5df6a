package store

import (
	"slices"
	"sync"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/admission"
	"github.com/zephyrline/zephyr/internal/storage"
)

// read is one ReadRequest on its way through the store.
type read struct {
	readState
	memory readMemory
}

type readState struct {
	call    call
	request *wire.ReadRequest
	replica *localReplica
	// minIndex is the result of the ReadIndex round, if the request asked for one.
	minIndex uint64

	// response.Position is the applied position from before the read. The data may be newer, which
	// is safe: it is committed, and a lower position only makes a cache reject it sooner.
	response wire.ReadResponse
	rangeEnd []byte
	// pageBuffer is memory for the items of a scan.
	pageBuffer []byte
	// unitCost is that of one key or of the scan, and cost the sum for what was admitted.
	unitCost, cost int
	admittedAt     time.Duration
	err            error
}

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

func (i *read) getKeys() [][]byte {
	if i.request.Scan != nil {
		return [][]byte{i.request.Scan.StartKey}
	}
	return i.request.Keys
}

// forEachAdmitted calls visit with the index of each key, or of the scan, that was not shed.
func (i *read) forEachAdmitted(visit func(index int)) {
	shed := i.response.ShedIndexes
	for index := range i.request.Accounts {
		if len(shed) > 0 && int(shed[0]) == index {
			shed = shed[1:]
		} else {
			visit(index)
		}
	}
}

func (i *read) shedKey(index int) {
	if i.response.ShedIndexes = append(i.response.ShedIndexes, uint32(index)); i.request.Scan == nil {
		i.memory.lookups[index].IsDone = true
	}
}

func (i *read) hasReplyBacklog() bool { return i.call.Conn.BufferedBytes() >= maxLookupBacklogBytes }

// copyValues keeps the values that have been read beyond the life of their batch. A value that exceeds
// what a queued key is charged for is read again instead.
func (i *read) copyValues() {
	for index, lookup := range i.memory.lookups {
		if len(lookup.Value) > admission.BytesPerCost {
			i.memory.lookups[index] = storage.Lookup{Key: lookup.Key}
		} else if len(lookup.Value) > 0 {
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
