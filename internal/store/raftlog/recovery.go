package raftlog

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

// ErrCorrupt means that frames which were once durable are damaged or missing. Damage to the last
// frame cannot be distinguished from a torn write; Log.HasReached detects that loss.
var ErrCorrupt = errors.New("corrupt Raft log")

// Open creates or recovers the log in directory, and returns the state of its groups.
func Open(fs vfs.FS, directory string, retention Retention) (*Log, map[GroupID]*Recovered, error) {
	log := &Log{state: storeState{peerPositions: map[uint32]*wire.DurableLogPosition{}}}
	groups := &recoveredGroups{byID: map[GroupID]*Recovered{}, trimmer: trimmer{Retention: retention, trimmedIndexes: map[GroupID]uint64{}}}
	groups.unloader.Retention = retention
	err := log.recoverSegments(fs, directory, groups)
	if err == nil {
		if err = log.loadUncommittedEntries(groups.byID); err != nil {
			err = errors.Join(err, log.Close())
		}
	}
	if err != nil {
		return nil, nil, fmt.Errorf("open Raft log in %s: %w", directory, err)
	}
	groups.trimmer.removeTrimmedEntries(groups.byID)
	return log, groups.byID, nil
}

func (l *Log) recoverSegments(fs vfs.FS, path string, groups *recoveredGroups) error {
	directory, segments, err := openDirectory(fs, path)
	if err != nil {
		return err
	}
	l.directory = directory
	var lastEnd segmentEnd
	for index, id := range segments {
		var end segmentEnd
		err := directory.readSegment(id, func(reader *segmentReader) (err error) {
			end, err = l.replaySegment(reader, groups)
			return err
		})
		if err != nil {
			return fmt.Errorf("segment %s: %w", id.getFileName(), err)
		}
		if end.offset > 0 {
			l.segments, lastEnd = append(l.segments, id), end
			continue
		}
		// A crash during the first write to a segment leaves it empty. Its predecessor cannot have
		// been released then.
		if index < len(segments)-1 || id.number != l.getNextSegmentNumber() {
			return fmt.Errorf("%w: segment %s has no valid frame", ErrCorrupt, id.getFileName())
		}
		if err := directory.releaseSegment(id); err != nil {
			return err
		}
	}
	if len(l.segments) == 0 {
		return nil
	}
	if l.writer, err = directory.openSegment(l.segments[len(l.segments)-1], lastEnd); err != nil {
		return err
	}
	if err := l.writer.rewriteTail(); err != nil {
		return errors.Join(err, l.closeWriter())
	}
	return nil
}

// replaySegment applies the frames of a segment.
func (l *Log) replaySegment(reader *segmentReader, groups *recoveredGroups) (end segmentEnd, err error) {
	for {
		frame, isValid, err := reader.readNextFrame()
		if err != nil {
			return end, err
		}
		if !isValid {
			break
		}
		if l.state.sequence != 0 && frame.sequence != l.state.sequence+1 {
			return end, fmt.Errorf("%w: frame %d follows frame %d", ErrCorrupt, frame.sequence, l.state.sequence)
		}
		groups.unloader.segmentNumber, groups.unloader.frameEnd = reader.id.number, reader.offset
		if err := replayRecords(frame.payload, &l.state, groups); err != nil {
			return end, fmt.Errorf("frame %d: %w", frame.sequence, err)
		}
		l.state.sequence = frame.sequence
	}
	// A frame is written only after its predecessor is durable, so no frame follows a torn one.
	hasLaterFrame, err := reader.containsLaterFrame()
	if err != nil {
		return end, err
	}
	if hasLaterFrame {
		return end, fmt.Errorf("%w: a valid frame follows the invalid frame at offset %d", ErrCorrupt, reader.offset)
	}
	tail, err := reader.readTail()
	return segmentEnd{offset: reader.offset, tail: tail}, err
}
