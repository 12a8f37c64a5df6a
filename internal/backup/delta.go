package backup

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/storage"
)

const (
	fingerprintBytes = 8
	// A part gets a new base file once the added records take 1/maxDeltaDivisor of the size of the old
	// one, or that share of its records is gone.
	maxDeltaDivisor = 4
)

var errNeedsBase = errors.New("the part needs a new base file")

// recordHasher has the memory for the input of a hash.
type recordHasher struct{ buffer []byte }

// computeFingerprint uses a cryptographic hash, because users choose the bytes, and a record whose new
// value had the old fingerprint would count as unchanged.
func (h *recordHasher) computeFingerprint(key, value []byte) uint64 {
	h.buffer = append(protowire.AppendBytes(h.buffer[:0], key), value...)
	digest := sha256.Sum256(h.buffer)
	return binary.LittleEndian.Uint64(digest[:])
}

// matcher finds ascending records in a base file by their fingerprints.
//
// A new record whose fingerprint collides with that of a base record breaks the order of the matches,
// unless that record has been removed from between the same two neighbours. So a change goes unnoticed
// with a probability of about 2^-64, however large the part is.
type matcher struct {
	fingerprints []byte
	// indexes is built at the first difference, because an unchanged part needs none.
	indexes map[uint64]uint32
	// nextIndex follows the last match.
	nextIndex int
	// removals has a varint for each base record without a match: the number of matches since the last one.
	removals               []byte
	removedCount, runCount int
}

func (m *matcher) countRecords() int { return len(m.fingerprints) / fingerprintBytes }

func (m *matcher) getFingerprint(index int) uint64 {
	return binary.LittleEndian.Uint64(m.fingerprints[index*fingerprintBytes:])
}

func (m *matcher) findIndex(fingerprint uint64) (index int, isFound bool) {
	if m.nextIndex < m.countRecords() && m.getFingerprint(m.nextIndex) == fingerprint {
		return m.nextIndex, true
	}
	if m.indexes == nil {
		m.indexes = make(map[uint64]uint32, m.countRecords())
		for index := range m.countRecords() {
			m.indexes[m.getFingerprint(index)] = uint32(index)
		}
	}
	found, isFound := m.indexes[fingerprint]
	return int(found), isFound
}

// addMatch records a match at index, and the removal of the records between it and the last one.
func (m *matcher) addMatch(index int) {
	for ; m.nextIndex < index; m.nextIndex++ {
		m.removals, m.runCount = binary.AppendUvarint(m.removals, uint64(m.runCount)), 0
		m.removedCount++
	}
	m.nextIndex++
	m.runCount++
}

// readDelta encodes the differences from the previous base file: the pages of the added records, the
// removals, and their length.
func (e *Export) readDelta(view storage.View) error {
	base, matches := e.Request.Previous.Base, matcher{fingerprints: e.fingerprints}
	added, maxBytes := newPageWriter(e.Buffer), min(int(base.Size)/maxDeltaDivisor, e.PartBytes)
	// A new part has about half of this in a keyspace at most. It can grow by records that add almost nothing to the delta.
	maxDecodedBytes := 2 * maxDecodedRatio * e.PartBytes
	isUsable := true
	var hasher recordHasher
	for _, keyspace := range keys.Keyspaces {
		recordCount := getRecordCount(e.part, keyspace)
		*recordCount = 0
		decodedBytes := 0
		err := storage.VisitSpan(view, GetEngineSpan(e.part, keyspace), func(key, value []byte) bool {
			*recordCount++
			if index, isFound := matches.findIndex(hasher.computeFingerprint(key, value)); isFound {
				isUsable = index >= matches.nextIndex
				matches.addMatch(index)
			} else {
				added.addRecord(key, value)
				isUsable = len(added.content) <= maxBytes
			}
			decodedBytes += len(key) + len(value)
			isUsable = isUsable && decodedBytes <= maxDecodedBytes
			return isUsable
		})
		if err != nil || !isUsable {
			return cmp.Or(err, errNeedsBase)
		}
	}
	if matches.addMatch(matches.countRecords()); matches.removedCount > matches.countRecords()/maxDeltaDivisor {
		return errNeedsBase
	}
	e.part.Base = base
	if added.finishPage(); len(added.content) > 0 || matches.removedCount > 0 {
		content := binary.LittleEndian.AppendUint32(append(added.content, matches.removals...), uint32(len(matches.removals)))
		if e.part.Delta = e.Request.Previous.Delta; !bytes.Equal(content, e.previousDelta) {
			e.part.Delta = e.setContent(content)
		}
	}
	return nil
}

// decodeDelta returns the pages of a delta file, and the ascending indexes of the base records that it removes.
func decodeDelta(content []byte) (pages []byte, removedIndexes []uint64, err error) {
	end := len(content) - 4
	if end < 0 || int(binary.LittleEndian.Uint32(content[end:])) > end {
		return nil, nil, errTruncated
	}
	start := end - int(binary.LittleEndian.Uint32(content[end:]))
	var nextIndex uint64
	for removals := content[start:end]; len(removals) > 0; {
		runCount, length := binary.Uvarint(removals)
		if length <= 0 {
			return nil, nil, errTruncated
		}
		removedIndexes, removals = append(removedIndexes, nextIndex+runCount), removals[length:]
		nextIndex += runCount + 1
	}
	return content[:start], removedIndexes, nil
}
