package store

import (
	"slices"
	"sync"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/admission"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/prefetch"
	"github.com/zephyrline/zephyr/internal/store/writeop"
)

// maxPooledBytes bounds the keys and bodies for which a pooled request keeps memory.
const maxPooledBytes = 16 << 10

// writeBatch is the writes of one request.
type writeBatch struct {
	call   call
	writes []*wire.Write
	// results has one element per write. Those still nil after the proposal are in the entry.
	results   []*wire.WriteResult
	rangeID   uint64
	arrivedAt time.Duration
	// account is that under which the batch waits for admission. shedCount writes have been refused meanwhile.
	account   uint32
	shedCount int
	// cost is that of the other writes.
	cost int
	// admitted is the writes that hold passage.Cost in the proposer and in their range since admittedAt.
	admitted              []*wire.Write
	passage, storePassage admission.Passage
	admittedAt            time.Duration
	// copyCount counts the admitted writes with writeop.Cost.CopiesPrevious.
	copyCount int
	// reservedIndex is the log index for which the witnesses have recorded the writes in advance, or 0.
	reservedIndex uint64
	// onApplied takes the place of call for a controller's writes, which never expire.
	onApplied func()

	// values backs writes, and data their keys and bodies.
	values []wire.Write
	data   []byte
	// These back the slices of a batch with one small write, so that it is contiguous in memory.
	writeStorage  [1]*wire.Write
	resultStorage [1]*wire.WriteResult
	valueStorage  [1]wire.Write
	dataStorage   [256]byte
}

var writeBatchPool = sync.Pool{New: func() any {
	b := &writeBatch{}
	b.writes, b.results, b.values, b.data = b.writeStorage[:0], b.resultStorage[:0], b.valueStorage[:0], b.dataStorage[:0]
	return b
}}

// takeWriteBatch returns an empty batch, which is on its way into the CPU's cache.
func takeWriteBatch() *writeBatch {
	b := writeBatchPool.Get().(*writeBatch)
	prefetch.ForWrite(b)
	return b
}

// fill copies writes, so that their message can be recycled.
func (b *writeBatch) fill(c call, writes []*wire.Write) {
	b.call, b.values, b.data = c, slices.Grow(b.values, len(writes))[:len(writes)], slices.Grow(b.data, countWriteBytes(writes))
	for index, write := range writes {
		b.values[index] = wire.Write{
			Key: copyInto(&b.data, write.Key), Body: copyInto(&b.data, write.Body), IsDelete: write.IsDelete,
			IfVersion: write.IfVersion, IfAbsent: write.IfAbsent, ReturnPrevious: write.ReturnPrevious,
			EnqueuePrevious: write.EnqueuePrevious, AcknowledgesGarbage: write.AcknowledgesGarbage, Arguments: write.Arguments.CloneVT(),
			RequestHashHigh: write.RequestHashHigh, RequestHashLow: write.RequestHashLow,
			PayloadHashHigh: write.PayloadHashHigh, PayloadHash: write.PayloadHash,
			FirstSentUnixMilliseconds: write.FirstSentUnixMilliseconds, Account: write.Account,
		}
		b.writes, b.results = append(b.writes, &b.values[index]), append(b.results, nil)
	}
}

// findMajorityAccount returns the account under which b waits. Once writes are shed, that is one of the remaining ones.
func (b *writeBatch) findMajorityAccount() uint32 {
	if b.shedCount > 0 {
		return b.account
	}
	return admission.FindMajorityAccount(len(b.writes), func(index int) uint32 { return b.writes[index].Account })
}

// dropRefusedBodies frees memory that holds no capacity, and would stay until the admitted writes are applied.
func (b *writeBatch) dropRefusedBodies() {
	if cap(b.data) <= maxPooledBytes {
		return
	}
	for index, write := range b.writes {
		if b.results[index] != nil {
			write.Body = nil
		}
	}
	b.data = make([]byte, 0, countWriteBytes(b.writes))
	for _, write := range b.writes {
		write.Key, write.Body = copyInto(&b.data, write.Key), copyInto(&b.data, write.Body)
	}
}

func countWriteBytes(writes []*wire.Write) (byteCount int) {
	for _, write := range writes {
		byteCount += len(write.Key) + len(write.Body)
	}
	return byteCount
}

// copyInto appends data to buffer and returns the copy.
func copyInto(buffer *[]byte, data []byte) []byte {
	*buffer = append(*buffer, data...)
	return slices.Clip((*buffer)[len(*buffer)-len(data):])
}

// recycle requires that no proposal and no worker has the writes.
func (b *writeBatch) recycle() {
	if b.onApplied != nil || cap(b.data) > maxPooledBytes {
		return
	}
	clear(b.results)
	b.call, b.admitted, b.passage, b.shedCount, b.copyCount, b.reservedIndex = call{}, nil, admission.Passage{}, 0, 0, 0
	b.writes, b.results, b.values, b.data = b.writes[:0], b.results[:0], b.values[:0], b.data[:0]
	writeBatchPool.Put(b)
}

// proposal is an entry with writes, from when it is proposed until it is applied.
type proposal struct {
	command wire.Command
	batches []*writeBatch
	// These back the slices, if they are large enough.
	writeStorage [2]*wire.Write
	batchStorage [2]*writeBatch
}

var proposalPool = sync.Pool{New: func() any {
	p := &proposal{}
	p.command.Writes, p.batches = p.writeStorage[:0], p.batchStorage[:0]
	return p
}}

// recycle also recycles the batches. It requires that no worker has the command.
func (p *proposal) recycle() {
	for _, batch := range p.batches {
		batch.recycle()
	}
	clear(p.command.Writes)
	clear(p.batches)
	p.command.Writes, p.batches = p.command.Writes[:0], p.batches[:0]
	proposalPool.Put(p)
}

func getWriteCost(write *wire.Write) int {
	return admission.GetWriteCost(writeop.CountBytes(write))
}

// getRunningCost returns the cost of an admitted write, with the memory of its result.
func getRunningCost(write *wire.Write) int {
	cost := getWriteCost(write)
	if writeop.Decode(write).GetCost().ReturnsPrevious {
		cost += keys.MaxObjectBytes / admission.BytesPerCost
	}
	return cost
}

func getWriteKeys(writes []*wire.Write) [][]byte {
	storageKeys := make([][]byte, len(writes))
	for index, write := range writes {
		storageKeys[index] = write.Key
	}
	return storageKeys
}
