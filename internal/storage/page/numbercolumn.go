package page

import (
	"encoding/binary"
	"math"
)

// units are the common divisors that a number column detects. They cover clocks that count whole
// microseconds, milliseconds or seconds.
var units = [1 << unitBits]uint64{1, 1e3, 1e6, 1e9}

const unitBits = 2

// numberEncoder packs varints as their distance from the minimum. A constant becomes a literal.
type numberEncoder struct {
	rowCount         int
	minimum, maximum uint64
	unitIndex, width int
	// minimumBytes is the size of minimum as a varint.
	minimumBytes int
}

func (e *numberEncoder) reset() {
	*e = numberEncoder{minimum: math.MaxUint64, unitIndex: len(units) - 1}
}

func (e *numberEncoder) update(cells []cell) {
	for row := e.rowCount; row < len(cells); row++ {
		if number := cells[row].number; number < e.minimum || number > e.maximum || e.unitIndex > 0 {
			e.widen(cells[row:])
			break
		}
	}
	e.rowCount = len(cells)
}

func (e *numberEncoder) widen(cells []cell) {
	minimum, maximum := e.minimum, e.maximum
	for _, c := range cells {
		minimum, maximum = min(minimum, c.number), max(maximum, c.number)
		for e.unitIndex > 0 && c.number%units[e.unitIndex] != 0 {
			e.unitIndex--
		}
	}
	e.minimum, e.maximum = minimum, maximum
	e.width, e.minimumBytes = getWidth(e.toUnits(maximum-minimum)), getUvarintBytes(minimum)
}

func (e *numberEncoder) toUnits(number uint64) uint64 {
	if e.unitIndex == 0 {
		return number
	}
	return number / units[e.unitIndex]
}

func (e *numberEncoder) measure(s *sizer) {
	if e.width == 0 {
		s.addLiteral(e.minimumBytes)
		return
	}
	s.startColumn()
	s.addParameter(e.width << unitBits)
	s.byteCount += e.minimumBytes
	s.addPacked(e.rowCount, e.width)
}

func (e *numberEncoder) write(o *output, cells []cell) {
	if e.width == 0 {
		o.literal = binary.AppendUvarint(o.literal, e.minimum)
		return
	}
	o.startColumn(kindNumber)
	o.addParameter(e.width<<unitBits | e.unitIndex)
	o.header = binary.AppendUvarint(o.header, e.minimum)
	data, writer := o.reservePacked(len(cells), e.width), bitWriter{}
	for _, c := range cells {
		writer = writer.write(data, e.toUnits(c.number-e.minimum), e.width)
	}
}

type numberDecoder struct {
	distances     packedArray
	minimum, unit uint64
}

func (d *numberDecoder) parse(in *input, rowCount int) {
	parameter := in.readParameter(65<<unitBits - 1)
	d.unit, d.minimum = units[parameter%len(units)], in.readUvarint()
	d.distances = in.takePacked(rowCount, parameter>>unitBits)
}

func (d *numberDecoder) get(page []byte, row int) uint64 {
	return d.minimum + d.distances.get(page, row)*d.unit
}
