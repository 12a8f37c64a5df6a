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
	recordPositionHolders
	// recordPadding extends to the end of its frame.
	recordPadding
)

// An entry's format is part of its record. Only disk format 1 has wrapped entries, whose data is the
// field wrappedDataField of a Protobuf message.
const (
	plainEntryFormat   = 0
	wrappedEntryFormat = 2
	wrappedDataField   = 3
)

// The first batch of a segment has all unapplied entries, and can be many times larger than the others.
const (
	maxCopiedBytes = 2 << 20
	// maxRetainedBytes is the largest buffer that is reused.
	maxRetainedBytes = 2 * maxCopiedBytes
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

// Batch is a list of changes that become durable atomically. It copies its arguments, except that the
// data of entries must stay unchanged until Clear. The zero value is an empty batch.
type Batch struct {
	// earlierParts precede groupRecords, and have earlierBytes. A batch beyond maxCopiedBytes refers to the data of
	// its further entries, because a growing copy would allocate five times their size.
	earlierParts [][]byte
	earlierBytes int
	groupRecords []byte
	// storeRecords are kept apart because Log.Write applies them to its own storeState.
	storeRecords []byte
	// EndsBlock pads the frame to the end of a block, so that no later write includes a byte of it. It needs disk format 6.
	EndsBlock bool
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
		if b.Len()+len(entry.Data) <= maxCopiedBytes {
			b.groupRecords = append(b.groupRecords, entry.Data...)
			continue
		}
		b.earlierParts, b.earlierBytes = append(b.earlierParts, b.groupRecords, entry.Data), b.earlierBytes+len(b.groupRecords)+len(entry.Data)
		b.groupRecords = b.groupRecords[len(b.groupRecords):]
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

// SetPositionHolders sets the result of Log.GetPositionHolders. It requires disk format 5.
func (b *Batch) SetPositionHolders(holders *wire.PositionHolders) {
	encoded, _ := holders.MarshalVT() // It cannot fail.
	b.storeRecords = append(appendRecord(b.storeRecords, recordPositionHolders, uint64(len(encoded))), encoded...)
}

// Len returns the encoded size in bytes.
func (b *Batch) Len() int { return b.earlierBytes + len(b.groupRecords) + len(b.storeRecords) }

// GetLogBytes returns about how much the batch adds to the log.
func (b *Batch) GetLogBytes() int {
	if b.EndsBlock {
		return int(roundUpToBlock(int64(frameHeaderBytes + b.Len())))
	}
	return b.Len()
}

// Clear empties the batch and keeps its memory, up to maxRetainedBytes.
func (b *Batch) Clear() {
	if len(b.earlierParts) > 0 {
		b.groupRecords = b.earlierParts[0]
	}
	*b = Batch{groupRecords: resetBuffer(b.groupRecords), storeRecords: b.storeRecords[:0]}
}

// resetBuffer returns buffer emptied, or nil if it is too large to keep.
func resetBuffer(buffer []byte) []byte {
	if cap(buffer) > maxRetainedBytes {
		return nil
	}
	return buffer[:0]
}

func (b *Batch) addGroupRecord(recordType recordType, id GroupID, fields ...uint64) {
	b.groupRecords = appendFields(appendRecord(b.groupRecords, recordType, id.RangeID, uint64(id.ReplicaID)), fields...)
}
