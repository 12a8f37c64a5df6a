package raftlog

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/fields"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/store/raft"
)

// Intact is the content of all valid frames of a log that may be damaged. It has only what holds whatever
// the lost frames contained.
type Intact struct {
	Groups map[GroupID]*IntactGroup
	// CheckpointIDs are those of the segments from whose start on no frame is missing. See [Log.ListCheckpointIDs].
	CheckpointIDs []uint64
	// HasLostFrames is set if any frame is missing before a valid one.
	HasLostFrames bool

	state storeState
	// changedGroups has a group for each record of the current frame.
	changedGroups []*IntactGroup
}

// IntactGroup is what the valid frames have of one group.
type IntactGroup struct {
	// Entries has every appended entry, including repeated ones and those that an append has replaced.
	Entries []IntactEntry
	// Committed has positions that are known to be committed.
	Committed []routing.Position
	// Acknowledged is the last end of the log that was durable while the replica was in that position's term, or 0.
	Acknowledged routing.Position

	// positions and hardState come from the frames after the last lost one, which may have replaced any entry.
	// positions has consecutive indexes, and ends where the log does.
	positions []routing.Position
	hardState raft.HardState
}

// IntactEntry is an entry with the position before it, which is 0 if it is unknown.
type IntactEntry struct {
	raft.Entry
	Previous routing.Position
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

// IsOlderThanSeenBy reports whether peer has recorded a durable position of storeID that l has not reached.
func (l *Intact) IsOlderThanSeenBy(peer *Intact, storeID uint32) bool {
	return !l.state.hasReached(peer.state.peerPositions[storeID])
}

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
		l.state.sequence = frame.sequence
		if isCheckpoint {
			l.CheckpointIDs = append(l.CheckpointIDs, reader.id.salt)
		}
		if err := replayRecords(frame.payload, &l.state, &recoveredGroups{intact: l}); err != nil {
			return fmt.Errorf("frame %d: %w", frame.sequence, err)
		}
		for _, group := range l.changedGroups {
			group.finishFrame()
		}
		l.changedGroups = l.changedGroups[:0]
	}
}

func (l *Intact) recordLostFrame() {
	l.HasLostFrames, l.CheckpointIDs = true, nil
	for _, group := range l.Groups {
		group.positions, group.hardState = nil, raft.HardState{}
	}
}

func (l *Intact) replayGroupRecord(d *fields.Reader, recordType recordType, id GroupID) {
	if l.Groups[id] == nil {
		l.Groups[id] = &IntactGroup{}
	}
	g := l.Groups[id]
	l.changedGroups = append(l.changedGroups, g)
	switch recordType {
	case recordHardState:
		g.hardState = raft.HardState{Term: d.ReadVarint(), Vote: uint32(d.ReadVarint()), Commit: d.ReadVarint()}
	case recordReset, recordRebase:
		base := routing.Position(d.ReadVarint())
		if recordType == recordReset || g.findPosition(base.Index()) != base {
			g.positions = []routing.Position{base}
		}
		g.addCommitted(base)
	default:
		firstIndex, entryCount := d.ReadVarint(), d.ReadVarint()
		for index := firstIndex; index < firstIndex+entryCount && d.Err == nil; index++ {
			g.appendEntry(readEntry(d, index))
		}
	}
}

func (g *IntactGroup) appendEntry(entry raft.Entry) {
	previous, keptCount := g.findPosition(entry.Position.Index()-1), uint64(0)
	if previous != 0 {
		keptCount = entry.Position.Index() - g.positions[0].Index()
	}
	g.positions, g.Entries = append(g.positions[:keptCount], entry.Position), append(g.Entries, IntactEntry{entry, previous})
}

// finishFrame evaluates hardState, whose record may precede the entries of its frame.
func (g *IntactGroup) finishFrame() {
	g.addCommitted(g.findPosition(g.hardState.Commit))
	if count := len(g.positions); count > 0 && g.positions[count-1].Term() == g.hardState.Term {
		g.Acknowledged = g.positions[count-1]
	}
}

func (g *IntactGroup) addCommitted(position routing.Position) {
	if last := len(g.Committed) - 1; last >= 0 && g.Committed[last].Term() == position.Term() {
		g.Committed[last] = max(g.Committed[last], position)
	} else if position != 0 {
		g.Committed = append(g.Committed, position)
	}
}

// findPosition returns the element of positions with index, or 0.
func (g *IntactGroup) findPosition(index uint64) routing.Position {
	if len(g.positions) == 0 || index-g.positions[0].Index() >= uint64(len(g.positions)) {
		return 0
	}
	return g.positions[index-g.positions[0].Index()]
}
