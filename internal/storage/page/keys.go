package page

import "math"

type keyCell struct {
	cell
	// sharedLength is the length of the prefix shared with the key in getReferenceRow.
	sharedLength int
}

// keyEncoder splits each key into a front-coded head and a tail of fixed length, which a template
// encodes. Keys of equal length are all tail. Otherwise the tail starts at the first position,
// counted from the end, at which all keys agree, such as the slash before a UUID. If it is smaller,
// the keys are all head.
type keyEncoder struct {
	keys                         []keyCell
	minimumLength, maximumLength int
	// plain encodes whole keys as heads.
	plain headEncoder

	heads   headEncoder
	tails   []cell
	tail    fixedEncoder
	isPlain bool
}

func (e *keyEncoder) reset() {
	e.keys, e.minimumLength, e.maximumLength = e.keys[:0], math.MaxInt, 0
	e.plain.reset(0)
	e.setTailLength(math.MaxInt)
}

func (e *keyEncoder) setTailLength(length int) {
	e.heads.reset(length)
	e.tails = e.tails[:0]
	e.tail.reset()
}

func (e *keyEncoder) add(arena []byte, key cell) {
	sharedLength := 0
	if row := len(e.keys); row > 0 {
		sharedLength = countSharedPrefix(e.keys[getReferenceRow(row)].getText(arena), key.getText(arena))
	}
	e.keys = append(e.keys, keyCell{key, sharedLength})
	e.minimumLength, e.maximumLength = min(e.minimumLength, key.getLength()), max(e.maximumLength, key.getLength())
	e.plain.update(e.keys)
}

func (e *keyEncoder) removeLast() {
	e.keys = e.keys[:len(e.keys)-1]
	e.plain.update(e.keys)
}

// getPlainBytes returns the size of the plain encoding, which needs no update.
func (e *keyEncoder) getPlainBytes() int {
	var s sizer
	e.plain.measure(&s)
	s.startColumn()
	return s.byteCount
}

func (e *keyEncoder) hasHeads() bool { return e.minimumLength != e.maximumLength }

// update chooses the encoding and returns its size.
func (e *keyEncoder) update(arena []byte) int {
	if e.minimumLength < e.heads.tailLength {
		e.setTailLength(e.minimumLength)
	}
	e.updateTails(arena)
	if spans := e.tail.spans; e.hasHeads() && len(spans) > 0 && spans[0].start == 0 {
		e.setTailLength(e.heads.tailLength - spans[0].end)
		e.updateTails(arena)
	}
	var s sizer
	if e.hasHeads() {
		e.heads.update(e.keys)
		e.heads.measure(&s)
	} else {
		s.addParameter(0)
	}
	e.tail.measure(&s)
	s.startColumn()
	plainBytes := e.getPlainBytes()
	e.isPlain = plainBytes <= s.byteCount
	return min(plainBytes, s.byteCount)
}

func (e *keyEncoder) updateTails(arena []byte) {
	e.tails = e.tails[:min(len(e.tails), len(e.keys))]
	for _, key := range e.keys[len(e.tails):] {
		e.tails = append(e.tails, newTextCell(key.start+key.getLength()-e.heads.tailLength, e.heads.tailLength))
	}
	e.tail.update(arena, e.tails)
}

func (e *keyEncoder) write(o *output, arena []byte) {
	switch {
	case e.isPlain:
		e.plain.write(o, arena, e.keys)
	case e.hasHeads():
		e.heads.write(o, arena, e.keys)
		e.tail.write(o, arena, e.tails)
	default:
		o.addParameter(0)
		e.tail.write(o, arena, e.tails)
	}
	o.startColumn(kindEnd)
}

type keyDecoder struct {
	heads headDecoder
	tail  template
}

func (d *keyDecoder) parse(in *input, rowCount int) {
	d.heads.parse(in, rowCount)
	d.tail.parse(in, rowCount)
}

// getRestartInterval returns the distance between the rows that decode without their predecessors.
func (d *keyDecoder) getRestartInterval() int {
	if len(d.heads.entries) == 0 {
		return 1
	}
	return restartInterval
}

// decode replaces key with that of row. Unless row is a restart, key must hold the key before it.
func (d *keyDecoder) decode(key, page []byte, row int) (_ []byte, isValid bool) {
	if len(d.heads.entries) == 0 {
		key = key[:0]
	} else if key, isValid = d.heads.decode(key, page, row); !isValid {
		return key, false
	}
	return d.tail.appendRow(key, page, row)
}
