package page

const (
	// maxMessageShapes bounds the work of a lookup, which parses every shape. Further messages are opaque.
	maxMessageShapes = 8
	maxShapes        = maxMessageShapes + 2
)

type valueCell struct {
	cell
	isDelete bool
	// The value is a row of shapes[shapeIndex].
	shapeIndex, row int
}

// valueEncoder groups values by shape, or concatenates them if that is smaller.
type valueEncoder struct {
	values     []valueCell
	valueBytes int
	shapes     []shape
	isPlain    bool
	// isAlwaysPlain outlasts reset.
	isAlwaysPlain bool
}

func (e *valueEncoder) reset() { e.values, e.valueBytes, e.shapes = e.values[:0], 0, e.shapes[:0] }

// add adds a value, which is empty for a deletion.
func (e *valueEncoder) add(arena []byte, value cell, isDelete bool) {
	var index int
	if isDelete {
		index = e.addWhole(shapeDeletion, value)
	} else if e.isAlwaysPlain {
		index = e.addWhole(shapeOpaque, value)
	} else if index = e.tryAddMessage(arena, value); index < 0 {
		index = e.addWhole(shapeOpaque, value)
	}
	e.values = append(e.values, valueCell{value, isDelete, index, e.shapes[index].rowCount - 1})
	e.valueBytes += value.getLength()
}

// tryAddMessage adds value to a shape of messages and returns its index, or returns -1.
func (e *valueEncoder) tryAddMessage(arena []byte, value cell) int {
	for i := range e.shapes {
		if s := &e.shapes[i]; s.kind == shapeMessage && s.tryAddMessage(arena, value) {
			return i
		}
	}
	if index := len(e.shapes); index < maxMessageShapes {
		s := e.addShape(shapeMessage)
		if s.learnFields(arena, value.start, value.start+value.getLength(), 0) && s.tryAddMessage(arena, value) {
			return index
		}
		e.shapes = e.shapes[:index]
	}
	return -1
}

// addWhole adds value to the one shape of its kind and returns the index of that shape.
func (e *valueEncoder) addWhole(kind shapeKind, value cell) int {
	index := 0
	for index < len(e.shapes) && e.shapes[index].kind != kind {
		index++
	}
	if index == len(e.shapes) {
		e.addShape(kind)
	}
	e.shapes[index].addWhole(value)
	return index
}

func (e *valueEncoder) addShape(kind shapeKind) *shape {
	e.shapes = extend(e.shapes)
	s := &e.shapes[len(e.shapes)-1]
	s.reset(kind)
	return s
}

func (e *valueEncoder) removeLast() {
	last := e.values[len(e.values)-1]
	e.values, e.valueBytes = e.values[:len(e.values)-1], e.valueBytes-last.getLength()
	if e.shapes[last.shapeIndex].rowCount = last.row; last.row == 0 {
		e.shapes = e.shapes[:last.shapeIndex]
	}
}

// getPlainBytes returns the size of the plain encoding, which needs no update.
func (e *valueEncoder) getPlainBytes() int {
	var s sizer
	s.addParameter(0)
	s.addPacked(len(e.values), 1)
	s.addParameter(e.valueBytes)
	s.addPacked(len(e.values), getWidth(uint64(e.valueBytes)))
	return s.byteCount + e.valueBytes
}

// getOrdinalWidth returns the size in bits of a record's index among the rows of all shapes.
func getOrdinalWidth(shapeCount, recordCount int) int {
	if shapeCount == 1 {
		return 0
	}
	return getCodeWidth(recordCount)
}

// update chooses the encoding and returns its size.
func (e *valueEncoder) update(arena []byte) int {
	if e.isAlwaysPlain {
		e.isPlain = true
		return e.getPlainBytes()
	}
	var s sizer
	s.addParameter(len(e.shapes))
	s.addPacked(len(e.values), getOrdinalWidth(len(e.shapes), len(e.values)))
	for i := range e.shapes {
		s.byteCount += e.shapes[i].update(arena)
	}
	plainBytes := e.getPlainBytes()
	e.isPlain = plainBytes <= s.byteCount
	return min(plainBytes, s.byteCount)
}

func (e *valueEncoder) write(o *output, arena []byte) {
	if e.isPlain {
		e.writePlain(o, arena)
		return
	}
	o.addParameter(len(e.shapes))
	if len(e.shapes) > 1 {
		var firstOrdinals [maxShapes + 1]int
		for i := range e.shapes {
			firstOrdinals[i+1] = firstOrdinals[i] + e.shapes[i].rowCount
		}
		o.addPacked(len(e.values), getOrdinalWidth(len(e.shapes), len(e.values)), func(index int) int {
			return firstOrdinals[e.values[index].shapeIndex] + e.values[index].row
		})
	}
	for i := range e.shapes {
		e.shapes[i].write(o, arena)
	}
}

func (e *valueEncoder) writePlain(o *output, arena []byte) {
	o.addParameter(0)
	o.addPacked(len(e.values), 1, func(index int) int {
		if e.values[index].isDelete {
			return 1
		}
		return 0
	})
	o.addParameter(e.valueBytes)
	end := 0
	o.addPacked(len(e.values), getWidth(uint64(e.valueBytes)), func(index int) int {
		end += e.values[index].getLength()
		return end
	})
	for _, value := range e.values {
		o.data = append(o.data, value.getText(arena)...)
	}
}

type valueDecoder struct {
	// shapes is empty in the plain encoding.
	shapes   []shapeDecoder
	ordinals packedArray

	isDeleteFlags packedArray
	plain         variableDecoder
}

func (d *valueDecoder) parse(in *input, recordCount int) {
	shapeCount := in.readParameter(maxShapes)
	d.shapes = d.shapes[:0]
	if shapeCount == 0 {
		d.isDeleteFlags = in.takePacked(recordCount, 1)
		d.plain.parse(in, recordCount, binaryWidth)
		return
	}
	d.ordinals = in.takePacked(recordCount, getOrdinalWidth(shapeCount, recordCount))
	for i := range shapeCount {
		d.shapes = extend(d.shapes)
		d.shapes[i].parse(in)
	}
}

// findRow returns the shape and the row of a record, or nil if the page is corrupt.
func (d *valueDecoder) findRow(page []byte, index int) (_ *shapeDecoder, row int) {
	if row = index; len(d.shapes) > 1 {
		row = int(d.ordinals.get(page, index))
	}
	for i := range d.shapes {
		if row < d.shapes[i].rowCount {
			return &d.shapes[i], row
		}
		row -= d.shapes[i].rowCount
	}
	return nil, 0
}

// isDelete returns false for a corrupt record, which appendValue then reports.
func (d *valueDecoder) isDelete(page []byte, index int) bool {
	if len(d.shapes) == 0 {
		return d.isDeleteFlags.get(page, index) != 0
	}
	s, _ := d.findRow(page, index)
	return s != nil && s.isDelete
}

func (d *valueDecoder) appendValue(buffer, page []byte, index int) (_ []byte, isValid bool) {
	if len(d.shapes) == 0 {
		bitOffset, length, isValid := d.plain.locate(page, index)
		if !isValid {
			return buffer, false
		}
		return append(buffer, page[bitOffset>>3:][:length]...), true
	}
	s, row := d.findRow(page, index)
	if s == nil {
		return buffer, false
	}
	return s.template.appendRow(buffer, page, row)
}
