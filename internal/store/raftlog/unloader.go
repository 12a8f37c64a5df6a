package raftlog

import (
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/zephyrline/zephyr/internal/base/fields"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/store/raft"
)

// locationPrefix starts the data of an unloaded entry, so that it is no valid command.
const locationPrefix = "\x00\x00"

// unloader replaces the data of the oldest unapplied entries by its location during recovery. The memory of
// the process that wrote them bounds their size, and that of this process may be smaller.
type unloader struct {
	Retention
	// segmentNumber and frameEnd locate the frame that is being replayed.
	segmentNumber uint64
	frameEnd      int64

	loaded      []loadedEntry
	loadedBytes int
}

type loadedEntry struct {
	group     *Recovered
	position  routing.Position
	byteCount int
	location  []byte
}

// addEntry takes an entry that is encoded in the first recordBytes of frameTail, which ends at frameEnd.
func (u *unloader) addEntry(id GroupID, group *Recovered, entry raft.Entry, frameTail []byte, recordBytes int) {
	if u.IsPinned == nil || len(entry.Data) == 0 || entry.Position.Index() <= u.AppliedIndexes[id] || u.IsPinned(entry) {
		return
	}
	offset, checksum := u.frameEnd-int64(len(frameTail)), crc32.Checksum(frameTail[:recordBytes], castagnoliTable)
	location := appendFields([]byte(locationPrefix), u.segmentNumber, uint64(offset), uint64(recordBytes), uint64(checksum))
	u.loaded = append(u.loaded, loadedEntry{group, entry.Position, len(entry.Data), location})
	for u.loadedBytes += len(entry.Data); u.loadedBytes > u.MaxBytes; u.loaded = u.loaded[1:] {
		oldest := u.loaded[0]
		u.loadedBytes -= oldest.byteCount
		if index, baseIndex := oldest.position.Index(), oldest.group.Base.Index(); index > baseIndex && oldest.group.ContainsPosition(oldest.position) {
			oldest.group.Entries[index-baseIndex-1] = raft.Entry{Position: oldest.position, Data: oldest.location, UnloadedBytes: oldest.byteCount}
		}
	}
}

// loadUncommittedEntries loads the entries that a leader may have to send before it can apply them.
func (l *Log) loadUncommittedEntries(groups map[GroupID]*Recovered) error {
	var entries []*raft.Entry
	for _, group := range groups {
		for index := range group.Entries {
			if entry := &group.Entries[index]; entry.IsUnloaded() && entry.Position.Index() > group.Commit {
				entries = append(entries, entry)
			}
		}
	}
	slices.SortFunc(entries, func(a, b *raft.Entry) int { return slices.Compare(a.Data, b.Data) }) // for a deterministic order of reads
	for _, entry := range entries {
		if err := l.LoadEntry(entry); err != nil {
			return err
		}
	}
	return nil
}

// LoadEntry reads the data of a recovered entry, if it is unloaded. No segment may have been released since Open.
func (l *Log) LoadEntry(entry *raft.Entry) error {
	if !entry.IsUnloaded() {
		return nil
	}
	location := fields.Reader{Remaining: entry.Data[len(locationPrefix):]}
	number, offset, record, checksum := location.ReadVarint(), location.ReadVarint(), make([]byte, location.ReadVarint()), location.ReadVarint()
	l.mutex.Lock()
	id := l.segments[slices.IndexFunc(l.segments, func(id segmentID) bool { return id.number == number })]
	l.mutex.Unlock()
	err := l.directory.readSegment(id, func(reader *segmentReader) error {
		if int64(offset)+int64(len(record)) > reader.fileBytes {
			return fmt.Errorf("%w: the segment has only %d bytes", ErrCorrupt, reader.fileBytes)
		}
		if count, err := reader.file.ReadAt(record, int64(offset)); count < len(record) {
			return err
		}
		if uint64(crc32.Checksum(record, castagnoliTable)) != checksum {
			return fmt.Errorf("%w: the bytes at offset %d have changed since the boot", ErrCorrupt, offset)
		}
		return nil
	})
	if err != nil {
		return fmt.Errorf("load entry %s from segment %s: %w", entry.Position, id.getFileName(), markMissingFile(err))
	}
	*entry = readEntry(&fields.Reader{Remaining: record}, entry.Position.Index())
	return nil
}
