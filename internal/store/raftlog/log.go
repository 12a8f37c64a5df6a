// Package raftlog is the write-ahead log that all Raft groups of a store share.
//
// The log is read only at boot; the store keeps live entries in memory. It is a sequence of
// segments, and each starts with a checkpoint: a batch from which every group can be recovered
// without the older segments, once the state machine has been flushed. Truncation therefore
// writes no deletions. It renames whole files, which later segments overwrite.
//
// FORMAT.md describes the files.
package raftlog

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/storage/diskerror"
)

// ErrFailed means that the content of the current segment is unknown, so that the log takes no more
// writes until it is opened again.
var ErrFailed = errors.New("the Raft log has failed")

var errClosed = errors.New("the Raft log is closed")

// Log is an open log. Write, BeginEpoch and Close must not overlap, and neither must two calls of
// ReleaseOldSegments. All other calls may be concurrent.
type Log struct {
	directory *segmentDirectory
	// writer is nil until the first segment exists.
	writer *segmentWriter
	// nextSegment is the segment whose first frame is being written. A repeated Write must reuse
	// its file, or two files would have one number.
	nextSegment *segmentID
	// writeError is permanent: after an I/O error the file's content is unknown.
	writeError error

	// mutex guards the fields below and is never held during I/O.
	mutex sync.Mutex
	// state reflects durable frames only. The writing goroutine reads it without the mutex.
	state storeState
	// segments lists, in ascending order, the unreleased segments whose checkpoint is durable.
	segments []segmentID
}

// Write makes batch durable, atomically and with one fdatasync, and returns the durable position that covers
// it. If startsSegment is set, batch must be a checkpoint: it holds the hard state, a Rebase and
// the entries after the base for every group. A group that it omits disappears with the older
// segments. An error without ErrFailed is a lack of disk space or file descriptors, after which the
// next Write must repeat the same arguments.
func (l *Log) Write(batch *Batch, startsSegment bool) (*wire.DurableLogPosition, error) {
	if l.writeError != nil {
		return nil, l.writeError
	}
	startsSegment = startsSegment || l.writer == nil || l.nextSegment != nil
	err := l.writeFrame(batch, startsSegment)
	if diskerror.IsExhaustion(err) {
		return nil, err
	}
	if err == nil {
		err = l.writer.file.SyncData() // never repeated: a failure may have discarded dirty pages
	}
	if err != nil {
		l.writeError = fmt.Errorf("%w in %s: %w", ErrFailed, l.directory.path, markMissingFile(err))
		return nil, l.writeError
	}
	l.nextSegment = nil

	l.mutex.Lock()
	defer l.mutex.Unlock()
	if startsSegment {
		l.segments = append(l.segments, l.writer.id)
	}
	l.state.sequence++
	if err := replayRecords(batch.storeRecords, &l.state, nil); err != nil {
		return nil, err
	}
	return l.state.getDurablePosition(), nil
}

// markMissingFile adds ErrCorrupt to err if a segment or the directory of an open log is gone.
func markMissingFile(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return err
}

func (l *Log) writeFrame(batch *Batch, startsSegment bool) error {
	var checkpointRecords []byte
	if startsSegment {
		if err := l.closeWriter(); err != nil {
			return err
		}
		if l.nextSegment == nil {
			id, err := l.directory.allocateSegment(l.getNextSegmentNumber())
			if err != nil {
				return err
			}
			l.nextSegment = &id
		}
		writer, err := l.directory.createSegment(*l.nextSegment)
		if err != nil {
			return err
		}
		l.writer, checkpointRecords = writer, l.state.encodeRecords()
	}
	parts := slices.Concat([][]byte{checkpointRecords, batch.storeRecords}, batch.earlierParts, [][]byte{batch.groupRecords})
	if batch.EndsBlock {
		parts = append(parts, l.writer.getPadding(len(checkpointRecords)+batch.Len()))
	}
	return l.writer.writeFrame(l.state.sequence+1, parts...)
}

func (l *Log) getNextSegmentNumber() uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.segments) == 0 {
		return 1
	}
	return l.segments[len(l.segments)-1].number + 1
}

// ListCheckpointIDs returns a random ID for the checkpoint of each unreleased segment, oldest first.
func (l *Log) ListCheckpointIDs() (ids []uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, segment := range l.segments {
		ids = append(ids, segment.salt)
	}
	return ids
}

// ReleaseOldSegments discards everything before the newest durable checkpoint. The caller must
// have flushed the state machine up to the bases of that checkpoint, and must not write another
// checkpoint between that flush and this call.
func (l *Log) ReleaseOldSegments() error {
	l.mutex.Lock()
	oldSegments := slices.Clone(l.segments[:max(len(l.segments)-1, 0)])
	l.mutex.Unlock()
	// Each release is durable before the next one starts, so that a crash leaves no gap.
	for _, id := range oldSegments {
		if err := l.directory.releaseSegment(id); err != nil {
			return fmt.Errorf("release Raft log segment %s: %w", l.directory.getPath(id), markMissingFile(err))
		}
		l.mutex.Lock()
		l.segments = l.segments[1:]
		l.mutex.Unlock()
	}
	return nil
}

// BeginEpoch durably starts the boot epoch of this process. The number rises by a step that is
// taken from the nanoseconds of wallTime, so that a store on a restored disk does not repeat a number
// that it lost. It is at least wallTime, so that under a right clock a boot outranks an earlier one from
// another image of the disk.
func (l *Log) BeginEpoch(wallTime time.Time) (*wire.DurableLogPosition, error) {
	const maxStep = 1 << 24
	durablePosition, nanoseconds := l.state.getDurablePosition(), wallTime.UnixNano()
	batch := Batch{EndsBlock: l.state.hasPadding}
	batch.addBootEpoch(bootEpoch{
		number:        max(uint64(max(0, nanoseconds)), durablePosition.BootEpoch+1+uint64(nanoseconds)%maxStep),
		firstSequence: durablePosition.Sequence + 1,
	})
	return l.Write(&batch, false)
}

// HasReached reports whether this log contains everything up to durablePosition, which may be nil. If the
// store once advertised durablePosition, false means that its disk is old or damaged.
func (l *Log) HasReached(durablePosition *wire.DurableLogPosition) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.state.hasReached(durablePosition)
}

// GetPeerDurablePositions returns a new map with the durable position of each peer, by store ID.
func (l *Log) GetPeerDurablePositions() map[uint32]*wire.DurableLogPosition {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return maps.Clone(l.state.peerPositions)
}

// GetPeerDurablePosition returns the last durable value of Batch.SetPeerDurablePosition for storeID, or nil.
func (l *Log) GetPeerDurablePosition(storeID uint32) *wire.DurableLogPosition {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.state.peerPositions[storeID]
}

// GetPositionHolders returns the last durable value of Batch.SetPositionHolders, or nil.
func (l *Log) GetPositionHolders() *wire.PositionHolders {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.state.positionHolders
}

// GetRangeIDEpoch returns the last durable value of Batch.SetRangeIDEpoch, or 0.
func (l *Log) GetRangeIDEpoch() uint32 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.state.rangeIDEpoch
}

// GetStateGeneration returns the last durable value of Batch.SetStateGeneration, or 0.
func (l *Log) GetStateGeneration() uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.state.stateGeneration
}

// Close closes the current segment. Later writes fail.
func (l *Log) Close() error {
	l.writeError = errClosed
	return l.closeWriter()
}

func (l *Log) closeWriter() error {
	if l.writer == nil {
		return nil
	}
	file := l.writer.file
	l.writer = nil
	return file.Close()
}
