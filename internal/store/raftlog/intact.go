package raftlog

import (
	"fmt"
	"sort"

	"github.com/cockroachdb/pebble/v2/vfs"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/fields"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/store/raft"
)

// Intact is the content of all valid frames of a log that may be damaged.
type Intact struct {
	Groups map[GroupID]*IntactGroup
	// CheckpointIDs are those of the segments from whose start on no frame is missing. See [Log.ListCheckpointIDs].
	CheckpointIDs []uint64
	// HasLostFrames is set if any frame is missing before a valid one.
	HasLostFrames bool

	state storeState
}

// IntactGroup is what the valid frames have of one group.
type IntactGroup struct {
	// Base is the last position from which the log has started again.
	Base   routing.Position
	Commit uint64
	// Entries have ascending indexes, which need not be consecutive or above Base.
	Entries []raft.Entry
	// MayLackEnd is set if a frame is missing after that of the last entry.
	MayLackEnd bool
}

// ReadIntact reads the log in path, and continues behind invalid frames and missing segments.
func ReadIntact(fs vfs.FS, path string) (*Intact, error) {
	directory, segments, err := openDirectory(fs, path)
	if err != nil {
		return nil, err
	}
	log := &Intact{Groups: map[GroupID]*IntactGroup{}, state: storeState{peerPositions: map[uint32]*wire.DurableLogPosition{}}}
	for _, id := range segments {
		if err := directory.readSegment(id, log.replaySegment); err != nil {
			return nil, fmt.Errorf("read segment %s: %w", id.getFileName(), err)
		}
	}
	return log, nil
}

// GetStateGeneration is like [Log.GetStateGeneration].
func (l *Intact) GetStateGeneration() uint64 { return l.state.stateGeneration }

func (l *Intact) replaySegment(reader *segmentReader) error {
	for {
		isCheckpoint := reader.offset == 0
		frame, isValid, err := reader.readNextFrame()
		if err != nil {
			return err
		}
		if !isValid {
			if hasLaterFrame, err := reader.seekLaterFrame(); err != nil || !hasLaterFrame {
				return err
			}
			l.recordLostFrame()
			continue
		}
		if l.state.sequence != 0 && frame.sequence != l.state.sequence+1 {
			l.recordLostFrame()
		}
		if l.state.sequence = frame.sequence; isCheckpoint {
			l.CheckpointIDs = append(l.CheckpointIDs, reader.id.salt)
		}
		if err := replayRecords(frame.payload, &l.state, &recoveredGroups{intact: l}); err != nil {
			return fmt.Errorf("frame %d: %w", frame.sequence, err)
		}
	}
}

func (l *Intact) recordLostFrame() {
	l.HasLostFrames, l.CheckpointIDs = true, nil
	for _, group := range l.Groups {
		group.MayLackEnd = true
	}
}

func (l *Intact) replayGroupRecord(d *fields.Reader, recordType recordType, id GroupID) {
	if l.Groups[id] == nil {
		l.Groups[id] = &IntactGroup{}
	}
	switch g := l.Groups[id]; recordType {
	case recordHardState:
		_, _, g.Commit = d.ReadVarint(), d.ReadVarint(), d.ReadVarint()
	case recordReset, recordRebase:
		if base := routing.Position(d.ReadVarint()); recordType == recordReset || g.FindPosition(base.Index()) != base {
			g.Base, g.Entries = base, g.Entries[:g.findOffset(base.Index())]
		}
	default:
		firstIndex, entryCount := d.ReadVarint(), d.ReadVarint()
		for index := firstIndex; index < firstIndex+entryCount && d.Err == nil; index++ {
			g.Entries, g.MayLackEnd = append(g.Entries[:g.findOffset(index)], readEntry(d, index)), false
		}
	}
}

// findOffset returns the number of entries below index.
func (g *IntactGroup) findOffset(index uint64) int {
	return sort.Search(len(g.Entries), func(offset int) bool { return g.Entries[offset].Position.Index() >= index })
}

// FindPosition returns the position of the base or entry with index, or 0.
func (g *IntactGroup) FindPosition(index uint64) routing.Position {
	if g.Base.Index() == index {
		return g.Base
	}
	if entries := g.Entries[g.findOffset(index):]; len(entries) > 0 && entries[0].Position.Index() == index {
		return entries[0].Position
	}
	return 0
}

// GetEntriesAfter returns the entries that may follow applied, which is a committed position.
func (g *IntactGroup) GetEntriesAfter(applied routing.Position) []raft.Entry {
	if logged := g.FindPosition(applied.Index()); logged != 0 && logged != applied {
		if g.Base < applied {
			return nil
		}
		applied = g.Base
	}
	entries := g.Entries[g.findOffset(applied.Index()+1):]
	for len(entries) > 0 && entries[0].Position < applied {
		entries = entries[1:]
	}
	return entries
}
