package page

import "encoding/binary"

// restartInterval is the distance between the heads that depend only on the first one.
const restartInterval = 16

// headEncoder front-codes the heads of keys: all but their last tailLength bytes. A head is stored
// as the length of the prefix that it shares with its reference, and the rest. The reference of a
// restart is the first head, and that of any other head is its predecessor.
type headEncoder struct {
	tailLength int
	// ends[row] is the size of the entries up to row.
	ends []int
}

func (e *headEncoder) reset(tailLength int) { e.tailLength, e.ends = tailLength, e.ends[:0] }

func getReferenceRow(row int) int {
	if row%restartInterval == 0 {
		return 0
	}
	return row - 1
}

// splitHead returns the lengths of the shared prefix and of the rest of a head.
func (e *headEncoder) splitHead(keys []keyCell, row int) (sharedLength, restLength int) {
	length := keys[row].getLength() - e.tailLength
	sharedLength = min(keys[row].sharedLength, length, keys[getReferenceRow(row)].getLength()-e.tailLength)
	return sharedLength, length - sharedLength
}

func (e *headEncoder) update(keys []keyCell) {
	e.ends = e.ends[:min(len(e.ends), len(keys))]
	for row := len(e.ends); row < len(keys); row++ {
		sharedLength, restLength := e.splitHead(keys, row)
		entryBytes := getUvarintBytes(uint64(sharedLength)) + getUvarintBytes(uint64(restLength)) + restLength
		e.ends = append(e.ends, e.getEntryBytes()+entryBytes)
	}
}

func (e *headEncoder) getEntryBytes() int {
	if len(e.ends) == 0 {
		return 0
	}
	return e.ends[len(e.ends)-1]
}

// countLaterRestarts returns the number of restarts after the first of rowCount rows.
func countLaterRestarts(rowCount int) int { return (rowCount - 1) / restartInterval }

func (e *headEncoder) measure(s *sizer) {
	s.addParameter(e.getEntryBytes())
	s.addPacked(countLaterRestarts(len(e.ends)), getWidth(uint64(e.getEntryBytes())))
	s.byteCount += e.getEntryBytes()
}

func (e *headEncoder) write(o *output, arena []byte, keys []keyCell) {
	o.addParameter(e.getEntryBytes())
	o.addPacked(countLaterRestarts(len(keys)), getWidth(uint64(e.getEntryBytes())), func(index int) int {
		return e.ends[(index+1)*restartInterval-1]
	})
	for row := range keys {
		sharedLength, restLength := e.splitHead(keys, row)
		o.data = binary.AppendUvarint(binary.AppendUvarint(o.data, uint64(sharedLength)), uint64(restLength))
		o.data = append(o.data, arena[keys[row].start+sharedLength:][:restLength]...)
	}
}

type headDecoder struct {
	// entries is empty if the keys have no heads.
	entries        []byte
	restartOffsets packedArray
	first          []byte
	// offset is that of the entry after the last decoded one.
	offset int
}

func (d *headDecoder) parse(in *input, rowCount int) {
	entryBytes := in.readParameter(len(in.page))
	d.restartOffsets = in.takePacked(countLaterRestarts(rowCount), getWidth(uint64(entryBytes)))
	d.entries, d.offset = in.takeBytes(entryBytes), 0
	if entryBytes > 0 {
		var isValid bool
		_, d.first, isValid = d.readEntry()
		in.require(isValid)
	}
}

// decode replaces key with the head of row. Unless row is a restart, key must hold the key before it.
func (d *headDecoder) decode(key, page []byte, row int) (_ []byte, isValid bool) {
	reference := key
	if row%restartInterval == 0 {
		reference, d.offset = d.first, 0
		if row > 0 {
			d.offset = min(int(d.restartOffsets.get(page, row/restartInterval-1)), len(d.entries))
		}
	}
	sharedLength, rest, isValid := d.readEntry()
	if !isValid || sharedLength > uint64(len(reference)) {
		return key, false
	}
	if row%restartInterval == 0 {
		key = append(key[:0], reference[:sharedLength]...)
	}
	return append(key[:sharedLength], rest...), true
}

func (d *headDecoder) readEntry() (sharedLength uint64, rest []byte, isValid bool) {
	sharedLength, sharedBytes := binary.Uvarint(d.entries[d.offset:])
	if sharedBytes <= 0 {
		return 0, nil, false
	}
	restLength, restBytes := binary.Uvarint(d.entries[d.offset+sharedBytes:])
	start := d.offset + sharedBytes + restBytes
	if restBytes <= 0 || restLength > uint64(len(d.entries)-start) {
		return 0, nil, false
	}
	d.offset = start + int(restLength)
	return sharedLength, d.entries[start:d.offset], true
}
