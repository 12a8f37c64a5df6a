package raftlog

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/fields"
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
	byID     map[GroupID]*Recovered
	trimmer  trimmer
	unloader unloader
	// intact, unless it is nil, takes the records instead.
	intact *Intact
}

// ContainsPosition reports whether position is that of an entry or the base.
func (r *Recovered) ContainsPosition(position routing.Position) bool {
	if position.Index() <= r.Base.Index() {
		return position == r.Base
	}
	offset := position.Index() - r.Base.Index() - 1
	return offset < uint64(len(r.Entries)) && r.Entries[offset].Position == position
}

func readEntry(d *fields.Reader, index uint64) raft.Entry {
	term, format, data := d.ReadVarint(), d.ReadVarint(), d.CopyBytes()
	if !routing.FitsPosition(term, index) {
		d.SetError(fmt.Errorf("an entry has term %d and index %d, which is no position", term, index))
		return raft.Entry{}
	}
	if format == wrappedEntryFormat {
		data = unwrapData(d, data)
	} else if len(data) == 0 {
		data = nil
	}
	return raft.Entry{Position: routing.NewPosition(term, index), Data: data}
}

func unwrapData(d *fields.Reader, message []byte) []byte {
	for {
		field, fieldType, length := protowire.ConsumeField(message)
		if length < 0 {
			d.SetError(fmt.Errorf("a wrapped entry lacks field %d", wrappedDataField))
			return nil
		}
		if field == wrappedDataField && fieldType == protowire.BytesType {
			data, _ := protowire.ConsumeBytes(message[protowire.SizeTag(field):])
			return data
		}
		message = message[length:]
	}
}

func readPositionHolders(d *fields.Reader) *wire.PositionHolders {
	holders := &wire.PositionHolders{}
	if err := holders.UnmarshalVT(d.CopyBytes()); err != nil {
		d.SetError(fmt.Errorf("decode the position holders: %w", err))
	}
	return holders
}

// replayRecords applies the encoded records to store and groups. groups may be nil if there are
// no group records.
func replayRecords(records []byte, store *storeState, groups *recoveredGroups) error {
	d := &fields.Reader{Remaining: records}
	for len(d.Remaining) > 0 {
		switch recordType := recordType(d.ReadVarint()); recordType {
		case recordPeerPosition:
			storeID := uint32(d.ReadVarint())
			store.peerPositions[storeID] = &wire.DurableLogPosition{BootEpoch: d.ReadVarint(), Sequence: d.ReadVarint()}
		case recordRangeIDEpoch:
			store.rangeIDEpoch = uint32(d.ReadVarint())
		case recordStateGeneration:
			store.stateGeneration = d.ReadVarint()
		case recordPositionHolders:
			store.positionHolders = readPositionHolders(d)
		case recordPadding:
			store.hasPadding, d.Remaining = true, nil
		case recordBootEpoch:
			store.addEpoch(bootEpoch{number: d.ReadVarint(), firstSequence: d.ReadVarint()})
		case recordHardState, recordAppend, recordReset, recordRebase:
			replayGroupRecord(d, recordType, groups)
		default:
			d.SetError(fmt.Errorf("unknown record type %d", recordType))
		}
	}
	return d.Err
}

func replayGroupRecord(d *fields.Reader, recordType recordType, groups *recoveredGroups) {
	id := GroupID{RangeID: d.ReadVarint(), ReplicaID: uint32(d.ReadVarint())}
	if groups.intact != nil {
		groups.intact.replayGroupRecord(d, recordType, id)
		return
	}
	group := groups.byID[id]
	if group == nil {
		group = &Recovered{}
	}
	switch recordType {
	case recordHardState:
		group.Term, group.Vote, group.Commit = d.ReadVarint(), uint32(d.ReadVarint()), d.ReadVarint()
		groups.byID[id] = group
	case recordReset, recordRebase:
		if base := routing.Position(d.ReadVarint()); recordType == recordReset || !group.ContainsPosition(base) {
			group.Base, group.Entries = base, nil
		}
		groups.byID[id] = group
	default:
		replayAppend(d, id, group, groups)
	}
}

func replayAppend(d *fields.Reader, id GroupID, group *Recovered, groups *recoveredGroups) {
	firstIndex, entryCount := d.ReadVarint(), d.ReadVarint()
	baseIndex := group.Base.Index()
	if lastIndex := baseIndex + uint64(len(group.Entries)); group.Base != 0 && firstIndex > lastIndex+1 {
		d.SetError(fmt.Errorf("range %d replica %d appends index %d after index %d",
			id.RangeID, id.ReplicaID, firstIndex, lastIndex))
	}
	for offset := uint64(0); offset < entryCount && d.Err == nil; offset++ {
		remaining := d.Remaining
		entry := readEntry(d, firstIndex+offset)
		if group.Base != 0 && entry.Position.Index() > baseIndex {
			group.Entries = append(group.Entries[:entry.Position.Index()-baseIndex-1], entry)
			groups.trimmer.addEntry(id, group, entry)
			groups.unloader.addEntry(id, group, entry, remaining, len(remaining)-len(d.Remaining))
		}
	}
}
