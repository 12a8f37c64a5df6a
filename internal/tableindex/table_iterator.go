package tableindex

import (
	"bytes"
	"errors"
	"slices"
	"sort"
)

// maxReadBytes ends the growth of an iterator's reads, so that its buffer stays in the CPU cache.
const maxReadBytes = 32 << 10

var errUnreadableRun = errors.New("a run cannot be read or has the wrong checksum")

// tableIterator visits the entries of one table that are below an end key.
type tableIterator struct {
	entryDecoder
	table *table
	end   []byte
	// key is nil at the end.
	key []byte

	// buffer holds the file from bufferOffset up to the group nextGroup.
	buffer       []byte
	bufferOffset uint32
	nextGroup    int
	// remaining is the part of the run before nextRun that follows the current entry.
	remaining []byte
	nextRun   int
}

// start moves to the first key of t in [target, end).
func (i *tableIterator) start(t *table, target, end []byte) error {
	i.table, i.end, i.nextGroup = t, end, 0
	return i.seekForward(target)
}

// seekForward moves to the first key at or after target, which is above the current key.
func (i *tableIterator) seekForward(target []byte) error {
	t := i.table
	if i.nextGroup < t.getGroupCount() && bytes.Compare(t.getSeparator(i.nextGroup), target) <= 0 {
		i.nextGroup = sort.Search(t.getGroupCount(), func(group int) bool { return bytes.Compare(t.getSeparator(group), target) > 0 }) - 1
		i.nextRun, i.remaining, i.buffer = i.nextGroup*runsPerGroup, nil, i.buffer[:0]
	}
	for {
		if err := i.moveToNext(); err != nil || i.key == nil || bytes.Compare(i.key, target) >= 0 {
			return err
		}
	}
}

func (i *tableIterator) moveToNext() (err error) {
	i.key = nil
	if len(i.remaining) == 0 {
		if err := i.loadRun(); err != nil || len(i.remaining) == 0 {
			return err
		}
	}
	if i.remaining, err = i.decodeEntry(i.remaining); err == nil && bytes.Compare(i.getKey(), i.end) < 0 {
		i.key = i.getKey()
	}
	return err
}

// loadRun sets remaining to the next run, unless no further run can have a key below end.
func (i *tableIterator) loadRun() error {
	if i.nextRun == len(i.table.runs) {
		return nil
	}
	if i.nextRun == i.nextGroup*runsPerGroup {
		if !i.hasNextGroup() {
			return nil
		}
		if !i.readGroups() {
			return errUnreadableRun
		}
	}
	r := i.table.runs[i.nextRun]
	i.remaining, i.nextRun = i.buffer[r.offset-i.bufferOffset:][:r.length], i.nextRun+1
	if computeChecksum(i.remaining) != r.checksum {
		return errUnreadableRun
	}
	return nil
}

func (i *tableIterator) hasNextGroup() bool {
	return i.nextGroup < i.table.getGroupCount() && bytes.Compare(i.table.getSeparator(i.nextGroup), i.end) < 0
}

// readGroups reads one group after a seek, and then about twice as much each time.
func (i *tableIterator) readGroups() bool {
	runs, targetBytes, length := i.table.runs, min(2*len(i.buffer), maxReadBytes), 0
	for i.bufferOffset = runs[i.nextRun].offset; length == 0 || length < targetBytes && i.hasNextGroup(); {
		i.nextGroup++
		last := runs[min(i.nextGroup*runsPerGroup, len(runs))-1]
		length = int(last.offset + last.length - i.bufferOffset)
	}
	i.buffer = slices.Grow(i.buffer[:0], length)[:length]
	return i.table.readAt(i.buffer, i.bufferOffset, true)
}
