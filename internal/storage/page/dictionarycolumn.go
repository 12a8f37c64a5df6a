package page

import (
	"bytes"
	"slices"
)

const (
	maxDictionaryEntries = 16
	// maxExcessEntries is how far the entries may outnumber the repetitions. It ends the search early
	// in a column of unique texts.
	maxExcessEntries = 6
)

// dictionaryEncoder stores each distinct text once, and an index for each row.
type dictionaryEncoder struct {
	entries []cell
	// ends[i] is the total length of the entries up to i.
	ends        []int
	indexes     []int
	isAbandoned bool
}

func (e *dictionaryEncoder) reset() {
	*e = dictionaryEncoder{entries: e.entries[:0], ends: e.ends[:0], indexes: e.indexes[:0]}
}

func (e *dictionaryEncoder) update(arena []byte, cells []cell) {
	if len(cells) < len(e.indexes) { // The text of a removed row must not stay in the page.
		entryCount := slices.Max(e.indexes[:len(cells)]) + 1
		e.indexes, e.entries, e.ends = e.indexes[:len(cells)], e.entries[:entryCount], e.ends[:entryCount]
	}
	for len(e.indexes) < len(cells) && !e.isAbandoned {
		c := cells[len(e.indexes)]
		index := slices.IndexFunc(e.entries, func(entry cell) bool { return bytes.Equal(entry.getText(arena), c.getText(arena)) })
		if index < 0 {
			index = len(e.entries)
			e.entries, e.ends = append(e.entries, c), append(e.ends, e.getEntryBytes()+c.getLength())
		}
		e.indexes = append(e.indexes, index)
		repetitionCount := len(e.indexes) - len(e.entries)
		e.isAbandoned = len(e.entries) > min(maxDictionaryEntries, repetitionCount+maxExcessEntries)
	}
}

func (e *dictionaryEncoder) getEntryBytes() int {
	if len(e.ends) == 0 {
		return 0
	}
	return e.ends[len(e.ends)-1]
}

func (e *dictionaryEncoder) measure(s *sizer) {
	s.startColumn()
	s.addParameter(len(e.entries))
	s.addPacked(len(e.indexes), getCodeWidth(len(e.entries)))
	s.addParameter(e.getEntryBytes())
	s.addPacked(len(e.entries), getWidth(uint64(e.getEntryBytes())))
	s.byteCount += e.getEntryBytes()
}

func (e *dictionaryEncoder) write(o *output, arena []byte) {
	o.startColumn(kindDictionary)
	o.addParameter(len(e.entries))
	o.addPacked(len(e.indexes), getCodeWidth(len(e.entries)), func(row int) int { return e.indexes[row] })
	o.addParameter(e.getEntryBytes())
	o.addPacked(len(e.entries), getWidth(uint64(e.getEntryBytes())), func(index int) int { return e.ends[index] })
	for _, entry := range e.entries {
		o.data = append(o.data, entry.getText(arena)...)
	}
}

type dictionaryDecoder struct {
	entryCount int
	indexes    packedArray
	entries    variableDecoder
}

func (d *dictionaryDecoder) parse(in *input, rowCount int) {
	d.entryCount = in.readParameter(maxDictionaryEntries)
	d.indexes = in.takePacked(rowCount, getCodeWidth(max(d.entryCount, 1)))
	d.entries.parse(in, d.entryCount, binaryWidth)
}

// locate returns the bit offset and the length of the text of row.
func (d *dictionaryDecoder) locate(page []byte, row int) (bitOffset, length int, isValid bool) {
	index := int(d.indexes.get(page, row))
	if index >= d.entryCount {
		return 0, 0, false
	}
	return d.entries.locate(page, index)
}
