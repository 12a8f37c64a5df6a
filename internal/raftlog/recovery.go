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
func Open(fs vfs.FS, directory string) (*Log, map[GroupID]*Recovered, error) {
	log := &Log{state: storeState{peerMarks: map[uint32]*wire.Mark{}}}
	groups := map[GroupID]*Recovered{}
	if err := log.recoverSegments(fs, directory, groups); err != nil {
		return nil, nil, fmt.Errorf("open Raft log in %s: %w", directory, err)
	}
	return log, groups, nil
}

func (l *Log) recoverSegments(fs vfs.FS, path string, groups map[GroupID]*Recovered) error {
	directory, segments, err := openDirectory(fs, path)
	if err != nil {
		return err
	}
	l.directory = directory
	var lastFrames []byte
	for index, id := range segments {
		content, err := directory.readSegment(id)
		if err != nil {
			return err
		}
		frames, err := l.replaySegment(id, content, groups)
		if err != nil {
			return fmt.Errorf("segment %s: %w", id.getFileName(), err)
		}
		if len(frames) > 0 {
			l.segments, lastFrames = append(l.segments, id), frames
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
	if len(l.segments) > 0 {
		l.writer, err = directory.openSegment(l.segments[len(l.segments)-1], lastFrames)
	}
	return err
}

// replaySegment applies the frames of content and returns the prefix that they occupy.
func (l *Log) replaySegment(id segmentID, content []byte, groups map[GroupID]*Recovered) ([]byte, error) {
	offset := 0
	for {
		frame, isValid := decodeFrame(content[offset:], id)
		if !isValid {
			break
		}
		if l.state.sequence != 0 && frame.sequence != l.state.sequence+1 {
			return nil, fmt.Errorf("%w: frame %d follows frame %d", ErrCorrupt, frame.sequence, l.state.sequence)
		}
		if err := replayRecords(frame.payload, &l.state, groups); err != nil {
			return nil, fmt.Errorf("frame %d: %w", frame.sequence, err)
		}
		l.state.sequence = frame.sequence
		offset += frameHeaderBytes + len(frame.payload)
	}
	// A frame is written only after its predecessor is durable, so no frame follows a torn one.
	if containsFrame(content[offset:], id) {
		return nil, fmt.Errorf("%w: a valid frame follows the invalid frame at offset %d", ErrCorrupt, offset)
	}
	return content[:offset], nil
}
