package apply

import (
	"encoding/binary"
	"sync"
	"sync/atomic"

	"github.com/zephyrline/zephyr/internal/storage"
)

// RecoveryPoint ties the durable state to its Raft log. It is stored like any other record, so a state
// that is older, for whatever reason, has an older recovery point.
type RecoveryPoint struct {
	// CheckpointID is the last flushed argument of SetCheckpoint, or 0.
	CheckpointID uint64
	// Generation counts the durable changes that a replay of the log would not repeat: installed
	// snapshots, and calls of FlushGeneration.
	Generation uint64
}

// generationCounter is RecoveryPoint.Generation. Each generation is a key of its own, so that the file of
// an installed snapshot does not overlap that of the previous one.
type generationCounter struct {
	// mutex makes the generations durable in ascending order.
	mutex   sync.Mutex
	durable atomic.Uint64
}

// advance calls persist, which must make the given key durable, or else fail.
func (c *generationCounter) advance(persist func(key []byte) error) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	err := persist(encodeLocalKey(kindGeneration, c.durable.Load()+1))
	if err == nil {
		c.durable.Add(1)
	}
	return err
}

// SetCheckpoint commits a batch that sets RecoveryPoint.CheckpointID.
func (m *StateMachine) SetCheckpoint(id uint64) error {
	return m.commitRecord(encodeLocalKey(kindCheckpoint), binary.BigEndian.AppendUint64(nil, id))
}

// FlushGeneration flushes the engine, and increments RecoveryPoint.Generation.
func (m *StateMachine) FlushGeneration() error {
	return m.generation.advance(func(key []byte) error {
		if err := m.commitRecord(key, nil); err != nil {
			return err
		}
		return m.engine.Flush(storage.Urgent)
	})
}

// GetGeneration returns the durable RecoveryPoint.Generation. It does not block.
func (m *StateMachine) GetGeneration() uint64 { return m.generation.durable.Load() }

func (r *Reader) readRecoveryPoint() (point RecoveryPoint, err error) {
	checkpointID, err := r.Get(encodeLocalKey(kindCheckpoint))
	if err != nil {
		return point, err
	}
	if checkpointID != nil {
		point.CheckpointID = binary.BigEndian.Uint64(checkpointID)
	}
	start, end := getLocalSpan(kindGeneration)
	err = r.ScanRaw(start, end, func(key, _ []byte) { point.Generation = getKeyComponent(key, 0) })
	return point, err
}
