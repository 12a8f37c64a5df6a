package page

// fixedColumn is one span of varying positions, or several that are close together.
type fixedColumn struct {
	span
	symbolCount int
	// isVarying counts from start. It is valid if isScattered.
	isVarying positionMask
}

func (c *fixedColumn) isScattered() bool { return c.symbolCount < c.getLength() }

// fixedEncoder encodes texts of equal length. The positions at which all rows agree are stored once,
// and the others in columns that share one alphabet.
type fixedEncoder struct {
	rowCount, length int
	// isVarying is 1 at the positions at which the rows differ. It is padded to at least one whole vector.
	isVarying []byte
	spans     []span
	columns   []fixedColumn
	symbols   alphabetLearner
}

func (e *fixedEncoder) reset() { e.rowCount = 0 }

func (e *fixedEncoder) update(arena []byte, cells []cell) {
	if e.rowCount == 0 {
		e.length, e.spans, e.columns = cells[0].getLength(), e.spans[:0], e.columns[:0]
		e.isVarying = append(e.isVarying[:0], make([]byte, e.length&^(vectorBytes-1)+vectorBytes)...)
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
			e.findColumns()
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

func (e *fixedEncoder) findColumns() {
	e.spans, e.columns = appendSpans(e.spans[:0], e.isVarying), e.columns[:0]
	for i, current := range e.spans {
		if i == 0 || current.end-e.columns[len(e.columns)-1].start > maxScatteredLength {
			e.columns = append(e.columns, fixedColumn{span: current})
		}
		column := &e.columns[len(e.columns)-1]
		column.end, column.symbolCount = current.end, column.symbolCount+current.getLength()
		column.isVarying |= getPositionMask(span{current.start - column.start, current.end - column.start})
	}
}

func (e *fixedEncoder) observe(arena []byte, c cell) {
	for _, current := range e.spans {
		e.symbols.observe(arena[c.start+current.start : c.start+current.end])
	}
}

func (e *fixedEncoder) measure(s *sizer) {
	position := 0
	for i := range e.columns {
		column := &e.columns[i]
		s.addLiteral(column.start - position)
		s.startColumn()
		if i == 0 {
			e.symbols.measure(s)
		} else {
			s.addParameter(previousAlphabet)
		}
		if column.isScattered() {
			measureScattered(s, column.isVarying, column.getLength()-column.symbolCount)
		} else {
			s.addParameter(column.symbolCount)
		}
		s.addPacked(e.rowCount*column.symbolCount, e.symbols.width)
		position = column.end
	}
	s.addLiteral(e.length - position)
}

func (e *fixedEncoder) write(o *output, arena []byte, cells []cell) {
	first, position := cells[0].getText(arena), 0
	for i, column := range e.columns {
		o.addLiteral(first[position:column.start])
		if column.isScattered() {
			e.startColumn(o, kindScattered, i)
			writeScattered(o, &e.symbols.alphabet, arena, cells, column.start, column.isVarying)
		} else {
			e.startColumn(o, kindFixed, i)
			o.addParameter(column.symbolCount)
			o.text = concatenateTrimmed(o.text, arena, cells, column.start, e.length-column.end, len(cells)*column.symbolCount)
			o.addSymbols(&e.symbols.alphabet, o.text)
		}
		position = column.end
	}
	o.addLiteral(first[position:])
}

func (e *fixedEncoder) startColumn(o *output, kind columnKind, index int) {
	if o.startColumn(kind); index == 0 {
		e.symbols.write(o)
	} else {
		o.addParameter(previousAlphabet)
	}
}

// fixedDecoder locates length symbols for each row.
type fixedDecoder struct {
	length, bitOffset, rowBits int
}

func (d *fixedDecoder) parse(in *input, rowCount, length, width int) {
	d.length, d.rowBits = length, length*width
	d.bitOffset = in.takePacked(rowCount, d.rowBits).bitOffset
}
