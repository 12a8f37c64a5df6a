package raftlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/store/raft"
)

// Recovered is the durable state of one group.
type Recovered struct {
	raft.HardState
	// Base is the position before the first entry. It is 0 if the group has only a hard state.
	Base    routing.Position
	Entries []raft.Entry
}

// recoveredGroups is the state of all groups while the log is replayed.
type recoveredGroups struct {
	byID    map[GroupID]*Recovered
	trimmer trimmer
}

// ContainsPosition reports whether position is that of an entry or the base.
func (r *Recovered) ContainsPosition(position routing.Position) bool {
	if position.Index() <= r.Base.Index() {
		return position == r.Base
	}
	offset := position.Index() - r.Base.Index() - 1
	return offset < uint64(len(r.Entries)) && r.Entries[offset].Position == position
}

// decoder reads the fields of records. After an error it returns zero values.
type decoder struct {
	remaining []byte
	err       error
}

func (d *decoder) readField() uint64 {
	value, length := binary.Uvarint(d.remaining)
	if length <= 0 {
		d.setError(errors.New("a record has a truncated field"))
		return 0
	}
	d.remaining = d.remaining[length:]
	return value
}

func (d *decoder) readBytes() []byte {
	length := d.readField()
	if length > uint64(len(d.remaining)) {
		d.setError(fmt.Errorf("an entry has length %d, but %d bytes remain", length, len(d.remaining)))
		return nil
	}
	if length == 0 {
		return nil
	}
	data := bytes.Clone(d.remaining[:length])
	d.remaining = d.remaining[length:]
	return data
}

func (d *decoder) readEntry(index uint64) raft.Entry {
	term, format, data := d.readField(), d.readField(), d.readBytes()
	if !routing.FitsPosition(term, index) {
		d.setError(fmt.Errorf("an entry has term %d and index %d, which is no position", term, index))
		return raft.Entry{}
	}
	if format == wrappedEntryFormat {
		data = d.unwrapData(data)
	}
	return raft.Entry{Position: routing.NewPosition(term, index), Data: data}
}

func (d *decoder) unwrapData(message []byte) []byte {
	for {
		field, fieldType, length := protowire.ConsumeField(message)
		if length < 0 {
			d.setError(fmt.Errorf("a wrapped entry lacks field %d", wrappedDataField))
			return nil
		}
		if field == wrappedDataField && fieldType == protowire.BytesType {
			data, _ := protowire.ConsumeBytes(message[protowire.SizeTag(field):])
			return data
		}
		message = message[length:]
	}
}

func (d *decoder) setError(err error) {
	if d.err == nil {
		d.remaining, d.err = nil, err
	}
}

// replayRecords applies the encoded records to store and groups. groups may be nil if there are
// no group records.
func replayRecords(records []byte, store *storeState, groups *recoveredGroups) error {
	d := &decoder{remaining: records}
	for len(d.remaining) > 0 {
		switch recordType := recordType(d.readField()); recordType {
		case recordPeerPosition:
			storeID := uint32(d.readField())
			store.peerPositions[storeID] = &wire.DurableLogPosition{BootEpoch: d.readField(), Sequence: d.readField()}
		case recordRangeIDEpoch:
			store.rangeIDEpoch = uint32(d.readField())
		case recordStateGeneration:
			store.stateGeneration = d.readField()
		case recordBootEpoch:
			store.addEpoch(bootEpoch{number: d.readField(), firstSequence: d.readField()})
		case recordHardState, recordAppend, recordReset, recordRebase:
			replayGroupRecord(d, recordType, groups)
		default:
			d.setError(fmt.Errorf("unknown record type %d", recordType))
		}
	}
	return d.err
}

func replayGroupRecord(d *decoder, recordType recordType, groups *recoveredGroups) {
	id := GroupID{RangeID: d.readField(), ReplicaID: uint32(d.readField())}
	group := groups.byID[id]
	if group == nil {
		group = &Recovered{}
	}
	switch recordType {
	case recordHardState:
		group.Term, group.Vote, group.Commit = d.readField(), uint32(d.readField()), d.readField()
		groups.byID[id] = group
	case recordReset, recordRebase:
		if base := routing.Position(d.readField()); recordType == recordReset || !group.ContainsPosition(base) {
			group.Base, group.Entries = base, nil
		}
		groups.byID[id] = group
	default:
		replayAppend(d, id, group, &groups.trimmer)
	}
}

func replayAppend(d *decoder, id GroupID, group *Recovered, trimmer *trimmer) {
	firstIndex, entryCount := d.readField(), d.readField()
	baseIndex := group.Base.Index()
	if lastIndex := baseIndex + uint64(len(group.Entries)); group.Base != 0 && firstIndex > lastIndex+1 {
		d.setError(fmt.Errorf("range %d replica %d appends index %d after index %d",
			id.RangeID, id.ReplicaID, firstIndex, lastIndex))
	}
	for offset := uint64(0); offset < entryCount && d.err == nil; offset++ {
		entry := d.readEntry(firstIndex + offset)
		if group.Base != 0 && entry.Position.Index() > baseIndex {
			group.Entries = append(group.Entries[:entry.Position.Index()-baseIndex-1], entry)
			trimmer.addEntry(id, group, entry)
		}
	}
}
