package readpath

import (
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/storage"
)

// PointRead is one key for Reader.ReadFromMemory.
type PointRead struct {
	Replica      *Replica
	WitnessEpoch uint32
	Key          []byte

	// Position is the applied position from before the read, or 0 if there is no result.
	Position routing.Position
	// Value is valid until the PointBuffer is used again.
	Value []byte
}

// PointBuffer is the memory of ReadFromMemory.
type PointBuffer struct{ batch lookupBatch }

// ReadFromMemory completes the reads whose keys a readable replica has in memory. The others are for Start,
// which can wait and says why a read fails.
func (r *Reader) ReadFromMemory(reads []PointRead, buffer *PointBuffer) {
	batch := &buffer.batch
	batch.reset()
	for index := range reads {
		read := &reads[index]
		read.Position = read.Replica.GetPosition(read.WitnessEpoch)
		// A descriptor of a later epoch would fail the second check.
		if r.isClosed || !read.Replica.state.Load().servesKey(read.Key) {
			read.Position = 0
		}
		batch.lookups = append(batch.lookups, storage.Lookup{Key: read.Key, IsDone: read.Position == 0})
	}
	batch.readCached(r.source.config.Engine)
	resultCount := 0
	for index, lookup := range batch.lookups {
		read := &reads[index]
		if read.Position == 0 || !lookup.IsDone || read.Replica.GetPosition(read.WitnessEpoch) == 0 { // The second check.
			read.Position = 0
			continue
		}
		read.Value = lookup.Value
		resultCount++
		r.recordLoad(read.Replica.rangeID, read.Key, 1, false)
	}
	r.source.config.Reads.Add(float64(resultCount))
}
