package tableindex

import (
	"bytes"
	"errors"
	"slices"

	"github.com/zephyrline/zephyr/internal/base/prefetch"
)

// maxReadBytes bounds one read of an iterator.
const maxReadBytes = 128 << 10

var errUnreadableRun = errors.New("a run cannot be read or has the wrong checksum")

// tableIterator visits the entries of one table that are below an end key.
type tableIterator struct {
	entryDecoder
	table *table
	end   []byte
	// key is nil at the end.
	key []byte

	// buffer holds the file from bufferOffset up to the run bufferEndRun.
	buffer       []byte
	bufferOffset uint32
	bufferEndRun int
	// readRunCount is the number of runs that the next system call should read.
	readRunCount int
	// remaining is the part of the run before nextRun that follows the current entry.
	remaining []byte
	nextRun   int
	// isGroupBelowEnd means that no key of the current group needs a comparison with end.
	isGroupBelowEnd bool
	// During a seek, the group of the target is in [lowGroup, highGroup).
	lowGroup, highGroup int
}

// reset must be followed by a seek.
func (i *tableIterator) reset(t *table, end []byte) {
	i.table, i.end, i.nextRun = t, end, 0
	prefetch.ForRead(t)
}

// seekForward moves each iterator to the first key at or after target, which is above their current
// keys. A binary search misses the CPU cache twice per step, so the searches run in lockstep.
// The caller expects to visit keyCount keys from there.
func seekForward(iterators []*tableIterator, target []byte, keyCount int) (err error) {
	for _, i := range iterators {
		i.lowGroup, i.highGroup = 0, 0
		if next := (i.nextRun + runsPerGroup - 1) / runsPerGroup; i.table.hasGroupUpTo(next, target) {
			i.highGroup = i.table.getGroupCount()
		}
	}
	for slices.ContainsFunc(iterators, (*tableIterator).isSearching) {
		for _, i := range iterators {
			prefetch.ForRead(&i.table.separatorOffsets[i.getMiddleGroup()])
		}
		for _, i := range iterators {
			if i.isSearching() {
				separator := i.table.getSeparator(i.getMiddleGroup())
				prefetch.BytesForRead(&separator[0], len(separator))
			}
		}
		for _, i := range iterators {
			switch middle := i.getMiddleGroup(); {
			case !i.isSearching():
			case i.table.hasGroupUpTo(middle, target):
				i.lowGroup = middle
			default:
				i.highGroup = middle
			}
		}
	}
	for _, i := range iterators {
		if i.highGroup > 0 {
			i.nextRun, i.bufferEndRun, i.remaining, i.buffer = i.lowGroup*runsPerGroup, 0, nil, i.buffer[:0]
			i.readRunCount = runsPerGroup + keyCount/i.table.keysPerRun
			i.table.prefetchRun(i.nextRun)
		}
	}
	for _, i := range iterators {
		err = errors.Join(err, i.skipTo(target))
	}
	return err
}

func (i *tableIterator) isSearching() bool { return i.highGroup-i.lowGroup > 1 }

func (i *tableIterator) getMiddleGroup() int { return (i.lowGroup + i.highGroup) / 2 }

func (i *tableIterator) skipTo(target []byte) error {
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
	if i.remaining, err = i.decodeEntry(i.remaining); err == nil && (i.isGroupBelowEnd || bytes.Compare(i.getKey(), i.end) < 0) {
		i.key = i.getKey()
	}
	return err
}

// loadRun sets remaining to the next run, unless no further run can have a key below end.
func (i *tableIterator) loadRun() error {
	t := i.table
	if !i.isRunNeeded(i.nextRun) {
		return nil
	}
	if i.nextRun%runsPerGroup == 0 {
		i.isGroupBelowEnd = t.hasGroupUpTo(i.nextRun/runsPerGroup+1, i.end)
	}
	if i.nextRun >= i.bufferEndRun && !i.readRuns() {
		return errUnreadableRun
	}
	r := t.runs[i.nextRun]
	i.remaining, i.nextRun = i.buffer[r.offset-i.bufferOffset:][:r.length], i.nextRun+1
	t.prefetchRun(i.nextRun)
	if computeChecksum(i.remaining) != r.checksum {
		return errUnreadableRun
	}
	return nil
}

// isRunNeeded reports whether a run may have a key below end, given that its predecessor may.
func (i *tableIterator) isRunNeeded(index int) bool {
	return index < len(i.table.runs) && (index%runsPerGroup != 0 || bytes.Compare(i.table.getSeparator(index/runsPerGroup), i.end) < 0)
}

// readRuns copies one run from a mapping. A system call, and even more a disk read, costs more than
// its bytes. So it reads all runs that the caller expects to need, and twice as many the next time.
func (i *tableIterator) readRuns() bool {
	t := i.table
	i.bufferOffset, i.bufferEndRun = t.runs[i.nextRun].offset, i.nextRun+1
	getLength := func() int { return int(t.getRunsEnd(i.bufferEndRun) - i.bufferOffset) }
	if !t.file.isResident.Load() {
		for i.bufferEndRun-i.nextRun < i.readRunCount && getLength() < maxReadBytes && i.isRunNeeded(i.bufferEndRun) {
			i.bufferEndRun++
		}
		i.readRunCount = 2 * (i.bufferEndRun - i.nextRun)
	}
	i.buffer = slices.Grow(i.buffer[:0], getLength())[:getLength()]
	return t.file.readAt(i.buffer, i.bufferOffset, true)
}
