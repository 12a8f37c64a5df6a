package apply

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/zephyrline/zephyr/internal/storage"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/encoding/protowire"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/store/dedup"
)

// maxChunkReadBytes bounds the deduplication records that one chunk reads. After a split or a boot, most may belong to
// other ranges, and the receiver ends a transfer that sends nothing.
const maxChunkReadBytes = 4 << 20

var errLacksKeys = errors.New("the replica has discarded its outdated keys, and waits for a snapshot")

// Snapshot is a consistent view of one replica. It belongs to one goroutine at a time.
type Snapshot struct {
	reader *Reader
	state  *wire.RangeState
	// remainingSpans and remainingBlobs have the keys and the deduplication records that no chunk has returned.
	remainingSpans []storage.Span
	remainingBlobs []dedup.BlobID
	// history is taken after the view and remainingBlobs, so it has every write whose record they lack.
	history    dedup.History
	chunkCount uint64
}

// NewSnapshot returns a view of the replica that includes every batch that has been committed.
func (m *StateMachine) NewSnapshot(rangeID uint64) (*Snapshot, error) {
	reader, state, err := m.openRange(rangeID)
	if err == nil && state.LacksKeys {
		reader.Close()
		err = errLacksKeys
	}
	if err != nil {
		return nil, fmt.Errorf("create snapshot: %w", err)
	}
	s := &Snapshot{reader: reader, state: state, remainingSpans: GetSpans(state.Range)}
	s.remainingBlobs = m.requests.spans.Find(state.Range.StartKey, state.Range.EndKey)
	s.history = m.requests.table.GetHistory()
	return s, nil
}

// openRange returns a view that pins the files of no other range. Only a view tells the range's span,
// so the first one has just the local records, and a split or merge in between causes another.
func (m *StateMachine) openRange(rangeID uint64) (*Reader, *wire.RangeState, error) {
	for spans := []storage.Span{localSpan}; ; {
		reader, err := m.NewReader(spans...)
		if err != nil {
			return nil, nil, err
		}
		state, err := reader.readRangeState(rangeID)
		if err == nil && len(spans) > 1 && bytes.Equal(spans[1].Start, state.Range.StartKey) && bytes.Equal(spans[1].End, state.Range.EndKey) {
			return reader, state, nil
		}
		if reader.Close(); err != nil {
			return nil, nil, err
		}
		spans = append(spans[:1], GetSpans(state.Range)...)
	}
}

// GetState returns the replica's state in this view.
func (s *Snapshot) GetState() *wire.RangeState { return s.state }

// NextChunk returns the next part of the keys, followed by the deduplication records. The last
// chunk has IsLast set. A chunk ends with the page or the blob that reaches targetBytes.
func (s *Snapshot) NextChunk(targetBytes int) (*wire.SnapshotChunk, error) {
	chunk := &wire.SnapshotChunk{Index: s.chunkCount}
	s.chunkCount++
	var err error
	if len(s.remainingSpans) > 0 {
		chunk.Data, err = s.exportRecords(targetBytes)
	}
	if err == nil && len(s.remainingSpans) == 0 {
		chunk.RequestRecords, err = s.readRequestRecords(targetBytes - len(chunk.Data))
	}
	if err != nil {
		return nil, fmt.Errorf("read snapshot of range %d: %w", s.state.Range.RangeId, err)
	}
	chunk.IsLast = len(s.remainingSpans) == 0 && len(s.remainingBlobs) == 0
	return chunk, nil
}

// exportRecords returns the next part of the first remaining span. If that ends the span, it also drops
// the empty ones that follow, which would each cost a chunk.
func (s *Snapshot) exportRecords(targetBytes int) (data []byte, err error) {
	span := &s.remainingSpans[0]
	if data, span.Start, err = s.reader.view.Export(*span, targetBytes); err != nil || span.Start != nil {
		return data, err
	}
	for s.remainingSpans = s.remainingSpans[1:]; len(s.remainingSpans) > 0; s.remainingSpans = s.remainingSpans[1:] {
		if keyCount, err := s.reader.CountKeys(s.remainingSpans[0], 1); err != nil || keyCount > 0 {
			return data, err
		}
	}
	return data, nil
}

// readRequestRecords returns the history, which is empty after the first call, followed by sections
// that overlap the range.
func (s *Snapshot) readRequestRecords(targetBytes int) (records []byte, err error) {
	records = protowire.AppendBytes(nil, s.history.Encode())
	s.history = dedup.History{}
	var span storage.Span
	span.Start, span.End = getLocalSpan(kindRequestBlob)
	iterator := s.reader.view.NewIterator(span, storage.IteratorOptions{})
	var key, blob []byte
	// The first blob is read in any case. The view lacks those that were committed after it, or never.
	for readBytes := 0; len(s.remainingBlobs) > 0 && err == nil && (readBytes == 0 || len(records) < targetBytes && readBytes < maxChunkReadBytes); {
		target := encodeBlobKey(s.remainingBlobs[0])
		s.remainingBlobs = s.remainingBlobs[1:]
		if bytes.Compare(key, target) < 0 {
			key, blob = iterator.Seek(target)
		}
		if key == nil {
			s.remainingBlobs = nil
		} else if bytes.Equal(key, target) {
			readBytes += len(blob)
			records, err = dedup.AppendOverlapping(records, blob, s.state.Range.StartKey, s.state.Range.EndKey)
		}
	}
	return records, errors.Join(iterator.Close(), err)
}

func appendPair(buffer, key, value []byte) []byte {
	return protowire.AppendBytes(protowire.AppendBytes(buffer, key), value)
}

// GetView returns the view, which has all records of the range and stays the snapshot's to close.
func (s *Snapshot) GetView() storage.View { return s.reader.view }

// ComputeChecksum hashes the range state and the records of all keyspaces. Replicas at the same
// position have the same checksum. Deduplication records are excluded, because each store expires its own.
// So are the versioned bounds, of which a replica may have any superset.
func (s *Snapshot) ComputeChecksum() (checksum []byte, keyCount uint64, err error) {
	state := s.state.CloneVT()
	state.VersionedBounds = nil
	buffer, err := state.MarshalVT()
	if err != nil {
		return nil, 0, err
	}
	// Writes to a hasher cannot fail.
	hasher := xxh3.New()
	_, _ = hasher.Write(buffer)
	for index, span := range GetSpans(s.state.Range) {
		err = s.reader.ScanRaw(span.Start, span.End, func(key, value []byte) {
			buffer = appendPair(buffer[:0], key, value)
			_, _ = hasher.Write(buffer)
			if keys.Keyspaces[index] == keys.Objects {
				keyCount++
			}
		})
		if err != nil {
			return nil, 0, fmt.Errorf("compute checksum of range %d: %w", s.state.Range.RangeId, err)
		}
	}
	sum := hasher.Sum128().Bytes()
	return sum[:], keyCount, nil
}

// Close releases the view.
func (s *Snapshot) Close() { s.reader.Close() }
