package replica

import (
	"fmt"
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/knownfields"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/store/raft"
	"github.com/zephyrline/zephyr/internal/store/writeop"
)

// An entry's data is a kind byte and a wire.Command. The byte lets the loop find the commands
// that it must look at without decoding writes.
const (
	writeEntryKind byte = 1
	adminEntryKind byte = 2
)

func encodeCommand(command *wire.Command, pool *EntryPool) []byte {
	data := pool.take(1 + command.SizeVT())
	data[0] = writeEntryKind
	if hasAdminOperation(command) || len(command.Writes) == 0 {
		data[0] = adminEntryKind
	}
	if _, err := command.MarshalToSizedBufferVT(data[1:]); err != nil {
		panic(fmt.Sprintf("encode a command: %v", err))
	}
	return data
}

// IsAdminEntry reports whether entry has a command other than writes, which is applied alone.
func IsAdminEntry(entry raft.Entry) bool {
	return len(entry.Data) > 0 && entry.Data[0] == adminEntryKind
}

// IsAdminEntry is the function of that name for an entry of the log. It rarely reads the data, which has left the CPU's cache.
func (r *Replica) IsAdminEntry(entry raft.Entry) bool {
	return entry.Position.Index() <= r.log.maxAdminIndex && IsAdminEntry(entry)
}

func hasUnknownKind(entry raft.Entry) bool {
	return len(entry.Data) > 0 && entry.Data[0] != writeEntryKind && entry.Data[0] != adminEntryKind
}

// IsEmptyAdminEntry reports whether entry is that of [Leader.ReservePosition], or another admin entry without effect.
func IsEmptyAdminEntry(entry raft.Entry) bool {
	return IsAdminEntry(entry) && !hasAdminOperation(MustDecodeCommand(entry))
}

func hasAdminOperation(command *wire.Command) bool {
	return command.Change != nil || command.ComputesChecksum || command.Import != nil
}

// GetEncodedCommand returns the data of entry without its kind byte.
func GetEncodedCommand(entry raft.Entry) []byte { return entry.Data[min(1, len(entry.Data)):] }

// MustDecodeCommand is DecodeCommand for the loop. A checksum has covered entry since a leader encoded it.
// That leader may have run a later release, so the caller must have checked the kind of entry.
func MustDecodeCommand(entry raft.Entry) *wire.Command {
	command, err := DecodeCommand(&wire.Command{}, entry)
	if err != nil {
		panic(fmt.Sprintf("decode entry %s: %v", entry.Position, err))
	}
	return command
}

// DecodeCommand fills and returns the empty command, or returns nil for an entry without data. Writes
// share the entry's memory. A descriptor outlives the entry, so it is copied.
func DecodeCommand(command *wire.Command, entry raft.Entry) (*wire.Command, error) {
	data := entry.Data
	if len(data) == 0 {
		return nil, nil
	}
	switch data[0] {
	case adminEntryKind:
		return command, command.UnmarshalVT(data[1:])
	case writeEntryKind:
		return command, command.UnmarshalVTUnsafe(data[1:])
	}
	return nil, fmt.Errorf("the entry has kind %d, and %w", data[0], knownfields.ErrUnknown)
}

// newAnnouncement returns what the witnesses must know about command, or nil if it changes
// neither a key nor the tag.
func newAnnouncement(rangeID uint64, position routing.Position, command *wire.Command) *wire.Announcement {
	raisesFloor := command.GetImport() != nil || command.GetChange() != nil && command.Change.Range.WitnessEpoch != command.WitnessEpoch
	// A new leader may find an entry of a later release in its log, which may write any key.
	raisesFloor = raisesFloor || command.CheckKnownFields() != nil
	if !raisesFloor && len(command.GetWrites()) == 0 {
		return nil
	}
	// With many ranges most entries have few writes, whose hashes then need no allocation of their own.
	memory := &struct {
		announcement wire.Announcement
		keyHashes    [2]uint64
	}{}
	announcement := &memory.announcement
	announcement.RangeId, announcement.WitnessEpoch, announcement.Position = rangeID, command.WitnessEpoch, uint64(position)
	announcement.RaisesFloor, announcement.IsSplit = raisesFloor, len(command.GetChange().GetChildren()) > 0
	announcement.KeyHashes = slices.Grow(memory.keyHashes[:0], len(command.Writes))
	for _, write := range command.Writes {
		announcement.KeyHashes = writeop.Decode(write).AppendKeyHashes(announcement.KeyHashes)
	}
	return announcement
}
