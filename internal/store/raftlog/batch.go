package raftlog

import (
	"encoding/binary"
	"fmt"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/store/raft"
)

// recordType is the first field of a record. The values are part of the disk format.
type recordType uint64

const (
	recordHardState recordType = iota + 1
	recordAppend
	recordReset
	recordRebase
	recordPeerPosition
	recordRangeIDEpoch
	recordBootEpoch
	recordStateGeneration
)

// An entry's format is part of its record. Only disk format 1 has wrapped entries, whose data is the
// field wrappedDataField of a Protobuf message.
const (
	plainEntryFormat   = 0
	wrappedEntryFormat = 2
	wrappedDataField   = 3
)

// appendRecord appends recordType and fields as varints.
func appendRecord(buffer []byte, recordType recordType, fields ...uint64) []byte {
	return appendFields(binary.AppendUvarint(buffer, uint64(recordType)), fields...)
}

func appendFields(buffer []byte, fields ...uint64) []byte {
	for _, field := range fields {
		buffer = binary.AppendUvarint(buffer, field)
	}
	return buffer
}

// GroupID names the log of one replica.
type GroupID struct {
	RangeID   uint64
	ReplicaID uint32
}

// GetGroupID returns the group of the replica that d has on storeID. Its ReplicaID is 0 if d has none.
func GetGroupID(d *wire.Descriptor, storeID uint32) GroupID {
	return GroupID{RangeID: d.RangeId, ReplicaID: routing.FindReplicaOnStore(d, storeID).GetId()}
}

// Batch is a list of changes that become durable atomically. It copies its arguments. The zero
// value is an empty batch.
type Batch struct {
	groupRecords []byte
	// storeRecords are kept apart because Log.Write applies them to its own storeState.
	storeRecords []byte
}

// SetHardState records the Raft hard state of the group.
func (b *Batch) SetHardState(id GroupID, state raft.HardState) {
	b.addGroupRecord(recordHardState, id, state.Term, uint64(state.Vote), state.Commit)
}

// Append adds entries, which have consecutive indexes, and discards every earlier entry at or
// above the first index. It has no effect on a group that Reset or Rebase has not created.
func (b *Batch) Append(id GroupID, entries []raft.Entry) {
	if len(entries) == 0 {
		return
	}
	b.addGroupRecord(recordAppend, id, entries[0].Position.Index(), uint64(len(entries)))
	for _, entry := range entries {
		if entry.IsUnloaded() {
			panic(fmt.Sprintf("range %d would save the location of entry %s as its data", id.RangeID, entry.Position))
		}
		b.groupRecords = appendFields(b.groupRecords, entry.Position.Term(), plainEntryFormat, uint64(len(entry.Data)))
		b.groupRecords = append(b.groupRecords, entry.Data...)
	}
}

// Reset discards all entries of the group and continues its log after base. It keeps the hard
// state, and creates the group if necessary.
func (b *Batch) Reset(id GroupID, base routing.Position) {
	b.addGroupRecord(recordReset, id, uint64(base))
}

// Rebase lets the log of the group start after base once the older segments are released. Until
// then recovery still returns the entries up to base, because their effects may not be flushed.
// If the log does not contain base, Rebase is equivalent to Reset.
func (b *Batch) Rebase(id GroupID, base routing.Position) {
	b.addGroupRecord(recordRebase, id, uint64(base))
}

// SetPeerDurablePosition records the newest durable position that the given store has advertised.
func (b *Batch) SetPeerDurablePosition(storeID uint32, durablePosition *wire.DurableLogPosition) {
	b.storeRecords = appendRecord(b.storeRecords, recordPeerPosition, uint64(storeID), durablePosition.GetBootEpoch(), durablePosition.GetSequence())
}

// SetRangeIDEpoch sets the counter that Log.GetRangeIDEpoch returns.
func (b *Batch) SetRangeIDEpoch(epoch uint32) {
	b.storeRecords = appendRecord(b.storeRecords, recordRangeIDEpoch, uint64(epoch))
}

// SetStateGeneration sets the counter that Log.GetStateGeneration returns.
func (b *Batch) SetStateGeneration(generation uint64) {
	b.storeRecords = appendRecord(b.storeRecords, recordStateGeneration, generation)
}

// Len returns the encoded size in bytes.
func (b *Batch) Len() int { return len(b.groupRecords) + len(b.storeRecords) }

// Clear empties the batch and keeps its memory.
func (b *Batch) Clear() { b.groupRecords, b.storeRecords = b.groupRecords[:0], b.storeRecords[:0] }

func (b *Batch) addGroupRecord(recordType recordType, id GroupID, fields ...uint64) {
	b.groupRecords = appendFields(appendRecord(b.groupRecords, recordType, id.RangeID, uint64(id.ReplicaID)), fields...)
}
