package page

// span is the positions from start to end, exclusive.
type span struct{ start, end int }

// fixedEncoder encodes texts of equal length. The positions at which all rows agree become
// literals, and each span between them a column. The spans share one alphabet.
type fixedEncoder struct {
	rowCount, length int
	// isVarying has the high bit of a byte set if the rows differ at its position.
	isVarying []uint64
	spans     []span
	symbols   alphabetLearner
}

func (e *fixedEncoder) reset() { e.rowCount = 0 }

func (e *fixedEncoder) update(arena []byte, cells []cell) {
	if e.rowCount == 0 {
		e.length, e.spans = cells[0].getLength(), e.spans[:0]
		e.isVarying = append(e.isVarying[:0], make([]uint64, (e.length+wordBytes-1)/wordBytes)...)
		e.symbols.reset()
	}
	added := cells[min(e.rowCount, len(cells)):]
	e.rowCount = len(cells)
	if e.markVarying(arena, cells[0], added) {
		e.findSpans()
		// At the new positions, all earlier rows equal the first.
		e.observe(arena, cells[:1])
	}
	if len(e.spans) > 0 {
		e.observe(arena, added)
		e.symbols.update()
	}
}

// markVarying marks the positions at which cells differ from first, and reports whether any is new.
func (e *fixedEncoder) markVarying(arena []byte, first cell, cells []cell) (hasChanged bool) {
	for i, isVarying := range e.isVarying {
		if isVarying == highBits {
			continue
		}
		offset := i * wordBytes
		reference, difference := loadWord(arena, first.start+offset), uint64(0)
		for _, c := range cells {
			difference |= loadWord(arena, c.start+offset) ^ reference
		}
		difference &= getMask(8 * (e.length - offset))
		isVarying |= (difference | (difference&^highBits + ^uint64(highBits))) & highBits
		if isVarying != e.isVarying[i] {
			e.isVarying[i], hasChanged = isVarying, true
		}
	}
	return hasChanged
}

func (e *fixedEncoder) findSpans() {
	e.spans = e.spans[:0]
	for i, isVarying := range e.isVarying {
		if isVarying == highBits {
			e.addSpan(span{i * wordBytes, (i + 1) * wordBytes})
			continue
		}
		for position := i * wordBytes; isVarying != 0; position, isVarying = position+1, isVarying>>8 {
			if byte(isVarying) != 0 {
				e.addSpan(span{position, position + 1})
			}
		}
	}
}

func (e *fixedEncoder) addSpan(added span) {
	if last := len(e.spans) - 1; last >= 0 && e.spans[last].end == added.start {
		e.spans[last].end = added.end
	} else {
		e.spans = append(e.spans, added)
	}
}

func (e *fixedEncoder) observe(arena []byte, cells []cell) {
	for i := 0; i < len(cells) && !e.symbols.isBinary; i++ {
		for _, current := range e.spans {
			e.symbols.observe(arena[cells[i].start+current.start : cells[i].start+current.end])
		}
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
		s.addParameter(current.end - current.start)
		s.addPacked(e.rowCount*(current.end-current.start), e.symbols.width)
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
		length := current.end - current.start
		o.addParameter(length)
		data, writer := o.reservePacked(len(cells)*length, e.symbols.width), bitWriter{}
		for _, c := range cells {
			writer = e.symbols.pack(writer, data, arena, c.start+current.start, length)
		}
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
