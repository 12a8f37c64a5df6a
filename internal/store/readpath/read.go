package readpath

import (
	"errors"
	"slices"
	"sync"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/admission"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/storage"
)

// maxPooledBytes bounds the keys and values for which a pooled read keeps memory.
const maxPooledBytes = 16 << 10

// The failures of a read, besides those of the engine.
var (
	// ErrMismatch means that no readable replica has the request's tag and keys.
	ErrMismatch = errors.New("no replica matches the request")
	// ErrLagging means that the replica had not applied the request's position at Read.WaitDeadline, or in time to start the read.
	ErrLagging = errors.New("the replica has not applied the position")
	// ErrShed means that the read was refused, or expired in the queue, because of load.
	ErrShed = errors.New("the store's read queue is full")
)

// Read is one ReadRequest on its way through a Reader.
type Read struct {
	readState
	memory readMemory
}

type readState struct {
	Request *wire.ReadRequest
	// Call has the deadline. Its connection, unless it is nil, delays the read while it has a backlog.
	Call rpc.IncomingCall
	// MinIndex is the result of the ReadIndex round, if the request asked for one.
	MinIndex uint64
	// WaitDeadline ends the wait for a position. It starts as the deadline of Call.
	WaitDeadline time.Duration
	// NeedsDisk means that the caller has just missed the keys in memory.
	NeedsDisk bool
	// Context belongs to the caller.
	Context any

	// Response is valid if Err is nil. Its position is the applied position from before the read. The data may be
	// newer, which is safe: it is committed, and a lower position only makes a cache reject it sooner.
	Response wire.ReadResponse
	Err      error

	replica  *Replica
	onDone   func(*Read)
	rangeEnd []byte
	// rangeVersion is set for a scan.
	rangeVersion clusterversion.Version
	// pageBuffer is memory for the items of a scan.
	pageBuffer []byte
	// hasAwaitedPosition is set if the read has entered the waitSet.
	hasAwaitedPosition bool
	// work is set if the read has entered the jobQueue.
	work admission.Work
}

// readMemory backs the request and the values of a read.
type readMemory struct {
	request wire.ReadRequest
	data    []byte
	lookups []storage.Lookup
	values  [][]byte
}

// readPools has the reads of one key, and those of several. A backlog of the former would otherwise hold the buffers of the latter.
var readPools [2]sync.Pool

func getReadPool(keyCount int) *sync.Pool { return &readPools[min(keyCount/2, 1)] }

// NewRead copies request apart from its scan, so that the message of a point read can be recycled. replica is that
// of the request's range. The Reader calls onDone once, and then reuses the read and its values. A page stays valid.
func NewRead(replica *Replica, request *wire.ReadRequest, call rpc.IncomingCall, onDone func(*Read)) *Read {
	item, isReused := getReadPool(len(request.Keys)).Get().(*Read)
	if !isReused {
		item = &Read{}
	}
	memory := &item.memory
	memory.request = wire.ReadRequest{
		RangeId: request.RangeId, WitnessEpoch: request.WitnessEpoch, MinPosition: request.MinPosition, UseReadIndex: request.UseReadIndex,
		Keys: memory.request.Keys[:0], Accounts: append(memory.request.Accounts[:0], request.Accounts...), Scan: request.Scan,
	}
	memory.data, memory.values = memory.data[:0], slices.Grow(memory.values, len(request.Keys))
	memory.lookups = memory.lookups[:0]
	for _, key := range request.Keys {
		key = memory.copyData(key)
		memory.request.Keys, memory.lookups = append(memory.request.Keys, key), append(memory.lookups, storage.Lookup{Key: key})
	}
	item.readState = readState{Request: &memory.request, Call: call, WaitDeadline: call.Deadline, replica: replica, onDone: onDone}
	return item
}

func (m *readMemory) copyData(data []byte) []byte {
	m.data = append(m.data, data...)
	return slices.Clip(m.data[len(m.data)-len(data):])
}

// GetKeys returns the keys of request, or the start of its scan.
func GetKeys(request *wire.ReadRequest) [][]byte {
	if request.Scan != nil {
		return [][]byte{request.Scan.StartKey}
	}
	return request.Keys
}

// HasNeededJob reports whether the read has needed the disk or a worker.
func (i *Read) HasNeededJob() bool { return i.work.Cost > 0 }

func (i *Read) shedKey(index int) {
	i.Response.ShedIndexes = append(i.Response.ShedIndexes, uint32(index))
	if i.Request.Scan == nil {
		i.memory.lookups[index].IsDone = true
	}
}

func (i *Read) hasReplyBacklog() bool {
	return i.Call.Conn != nil && i.Call.Conn.BufferedBytes() >= maxLookupBacklogBytes
}

// copyValues keeps the values that have been read beyond the life of their batch. A value that exceeds
// what a queued key is charged for is read again instead.
func (i *Read) copyValues() {
	for index, lookup := range i.memory.lookups {
		if len(lookup.Value) > admission.BytesPerCost {
			i.memory.lookups[index] = storage.Lookup{Key: lookup.Key}
		} else if len(lookup.Value) > 0 {
			i.memory.lookups[index].Value = i.memory.copyData(lookup.Value)
		}
	}
}

// recycle requires that the read has been answered and that no list has it.
func (i *Read) recycle() {
	if cap(i.memory.data) <= maxPooledBytes {
		clear(i.Response.Values)
		clear(i.memory.lookups)
		i.readState = readState{}
		getReadPool(len(i.memory.request.Keys)).Put(i)
	}
}
