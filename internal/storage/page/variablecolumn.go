package page

// variableEncoder encodes texts of any length. Their common prefix and suffix become literals, and
// the rest is concatenated.
type variableEncoder struct {
	// ends[row] is the total length of the rows up to row, with their prefixes and suffixes.
	ends                       []int
	minimumLength              int
	sharedPrefix, sharedSuffix int
	// prefixLength and suffixLength are the shared lengths, reduced so that they overlap in no row.
	prefixLength, suffixLength int
	symbols                    alphabetLearner
}

func (e *variableEncoder) reset() { e.ends = e.ends[:0] }

func (e *variableEncoder) update(arena []byte, cells []cell) {
	first, observedCount := cells[0].getText(arena), min(len(e.ends), len(cells))
	if observedCount == 0 {
		e.minimumLength, e.sharedPrefix, e.sharedSuffix = len(first), len(first), len(first)
		e.ends = append(e.ends, len(first))
	}
	e.ends = e.ends[:min(len(e.ends), len(cells))]
	for _, c := range cells[len(e.ends):] {
		text := c.getText(arena)
		e.ends = append(e.ends, e.ends[len(e.ends)-1]+len(text))
		e.minimumLength = min(e.minimumLength, len(text))
		e.sharedPrefix = countSharedPrefix(first[:e.sharedPrefix], text)
		e.sharedSuffix = countSharedSuffix(first[len(first)-e.sharedSuffix:], text)
	}
	prefixLength, suffixLength := e.sharedPrefix, min(e.sharedSuffix, e.minimumLength-e.sharedPrefix)
	if len(cells) == 1 {
		prefixLength, suffixLength = 0, 0 // A literal would not use the alphabet.
	}
	if observedCount == 0 || prefixLength != e.prefixLength || suffixLength != e.suffixLength {
		e.prefixLength, e.suffixLength, observedCount = prefixLength, suffixLength, 0
		e.symbols.reset()
	}
	for _, c := range cells[observedCount:] {
		e.symbols.observe(c.getText(arena)[prefixLength : c.getLength()-suffixLength])
	}
	e.symbols.update()
}

// getEnd returns the number of symbols stored for the rows up to row.
func (e *variableEncoder) getEnd(row int) int {
	return e.ends[row] - (row+1)*(e.prefixLength+e.suffixLength)
}

func (e *variableEncoder) measure(s *sizer) {
	symbolCount := e.getEnd(len(e.ends) - 1)
	s.addLiteral(e.prefixLength)
	s.startColumn()
	e.symbols.measure(s)
	s.addParameter(symbolCount)
	s.addPacked(len(e.ends), getWidth(uint64(symbolCount)))
	s.addPacked(symbolCount, e.symbols.width)
	s.addLiteral(e.suffixLength)
}

func (e *variableEncoder) write(o *output, arena []byte, cells []cell) {
	first, symbolCount := cells[0].getText(arena), e.getEnd(len(cells)-1)
	o.addLiteral(first[:e.prefixLength])
	o.startColumn(kindVariable)
	e.symbols.write(o)
	o.addParameter(symbolCount)
	o.addPacked(len(cells), getWidth(uint64(symbolCount)), e.getEnd)
	o.text = concatenateTrimmed(o.text, arena, cells, e.prefixLength, e.suffixLength, symbolCount)
	o.addSymbols(&e.symbols.alphabet, o.text)
	o.addLiteral(first[len(first)-e.suffixLength:])
}

// variableDecoder locates concatenated texts by their ends.
type variableDecoder struct {
	ends                          packedArray
	symbolCount, bitOffset, width int
}

func (d *variableDecoder) parse(in *input, rowCount, width int) {
	d.symbolCount, d.width = in.readParameter(8*len(in.page)), width
	d.ends = in.takePacked(rowCount, getWidth(uint64(d.symbolCount)))
	d.bitOffset = in.takePacked(d.symbolCount, width).bitOffset
}

// locate returns the bit offset and the number of the symbols of row.
func (d *variableDecoder) locate(page []byte, row int) (bitOffset, length int, isValid bool) {
	start, end := 0, int(d.ends.get(page, row))
	if row > 0 {
		start = int(d.ends.get(page, row-1))
	}
	return d.bitOffset + start*d.width, end - start, start <= end && end <= d.symbolCount
}
