package page

// fixedEncoder encodes texts of equal length. The positions at which all rows agree become
// literals, and each span between them a column. The spans share one alphabet.
type fixedEncoder struct {
	rowCount, length int
	// isVarying is 1 at the positions at which the rows differ. It is padded to whole words.
	isVarying []byte
	spans     []span
	symbols   alphabetLearner
}

func (e *fixedEncoder) reset() { e.rowCount = 0 }

func (e *fixedEncoder) update(arena []byte, cells []cell) {
	if e.rowCount == 0 {
		e.length, e.spans = cells[0].getLength(), e.spans[:0]
		e.isVarying = append(e.isVarying[:0], make([]byte, (e.length+wordBytes-1)&^(wordBytes-1))...)
		e.symbols.reset()
	}
	first, added := cells[0], cells[min(e.rowCount, len(cells)):]
	e.rowCount = len(cells)
	hasChanged := false
	for len(added) > 0 {
		if added = added[countConformingRows(e, arena, first, added):]; len(added) == 0 {
			break
		}
		if e.markVarying(arena, first, added[0]) {
			e.spans = appendSpans(e.spans[:0], e.isVarying)
			// At the new positions, all earlier rows equal the first.
			e.observe(arena, first)
		}
		e.observe(arena, added[0])
		added, hasChanged = added[1:], true
	}
	if hasChanged {
		e.symbols.update()
	}
}

// markVarying marks the positions at which c differs from first, and reports whether any is new.
func (e *fixedEncoder) markVarying(arena []byte, first, c cell) (hasChanged bool) {
	var added uint64
	for offset := 0; offset < e.length; offset += wordBytes {
		difference := (loadWord(arena, first.start+offset) ^ loadWord(arena, c.start+offset)) & getMask(8*(e.length-offset))
		isDifferent := (difference | (difference&^highBits + ^uint64(highBits))) >> 7 & lowBits
		wasVarying := loadWord(e.isVarying, offset)
		storeWord(e.isVarying, offset, wasVarying|isDifferent)
		added |= isDifferent &^ wasVarying
	}
	return added != 0
}

func (e *fixedEncoder) observe(arena []byte, c cell) {
	for _, current := range e.spans {
		e.symbols.observe(arena[c.start+current.start : c.start+current.end])
	}
}

func (e *fixedEncoder) measure(s *sizer) {
	position := 0
	for i, current := range e.spans {
		s.addLiteral(current.start - position)
		s.startColumn()
		if i == 0 {
			e.symbols.measure(s)
		}
		s.addParameter(current.getLength())
		s.addPacked(e.rowCount*current.getLength(), e.symbols.width)
		position = current.end
	}
	s.addLiteral(e.length - position)
}

func (e *fixedEncoder) write(o *output, arena []byte, cells []cell) {
	first, position := cells[0].getText(arena), 0
	for i, current := range e.spans {
		o.addLiteral(first[position:current.start])
		if i == 0 {
			o.startColumn(kindFixed)
			e.symbols.write(o)
		} else {
			o.startColumn(kindFixedContinued)
		}
		length := current.getLength()
		o.addParameter(length)
		o.addSymbols(&e.symbols.alphabet, arena, cells, current.start, e.length-current.end, len(cells)*length)
		position = current.end
	}
	o.addLiteral(first[position:])
}

type fixedDecoder struct {
	length, bitOffset, rowBits int
}

func (d *fixedDecoder) parse(in *input, rowCount int, symbols *alphabet) {
	d.length = in.readParameter(8 * len(in.page))
	d.rowBits = d.length * symbols.width
	d.bitOffset = in.takePacked(rowCount, d.rowBits).bitOffset
}
