package page

// minPackedLength is the length from which the text of a single row is worth an alphabet.
const minPackedLength = 64

// textEncoder chooses the smallest kind of column for a sequence of texts.
type textEncoder struct {
	rowCount       int
	hasEqualLength bool
	// kind is the choice of the last update.
	kind       columnKind
	fixed      fixedEncoder
	variable   variableEncoder
	dictionary dictionaryEncoder
}

func (e *textEncoder) reset() {
	e.rowCount, e.hasEqualLength = 0, true
	e.fixed.reset()
	e.variable.reset()
	e.dictionary.reset()
}

func (e *textEncoder) update(arena []byte, cells []cell) {
	for _, c := range cells[min(e.rowCount, len(cells)):] {
		e.hasEqualLength = e.hasEqualLength && c.number == cells[0].number
	}
	e.rowCount = len(cells)
	if e.hasEqualLength && (len(cells) > 1 || cells[0].getLength() < minPackedLength) {
		e.kind = kindFixed
		if e.fixed.update(arena, cells); len(e.fixed.spans) == 0 {
			return // The text is constant.
		}
	} else {
		e.kind = kindVariable
		e.variable.update(arena, cells)
	}
	if e.dictionary.update(arena, cells); !e.dictionary.isAbandoned {
		var direct, indexed sizer
		e.measure(&direct)
		if e.dictionary.measure(&indexed); indexed.getTotalBytes() < direct.getTotalBytes() {
			e.kind = kindDictionary
		}
	}
}

func (e *textEncoder) measure(s *sizer) {
	switch e.kind {
	case kindFixed:
		e.fixed.measure(s)
	case kindVariable:
		e.variable.measure(s)
	default:
		e.dictionary.measure(s)
	}
}

func (e *textEncoder) write(o *output, arena []byte, cells []cell) {
	switch e.kind {
	case kindFixed:
		e.fixed.write(o, arena, cells)
	case kindVariable:
		e.variable.write(o, arena, cells)
	default:
		e.dictionary.write(o, arena)
	}
}
