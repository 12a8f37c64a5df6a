package page

import "bytes"

// MayKeysContain reports whether any key may have symbol at or after offset. It reads only the
// page's header, which can exclude that if all keys have the same length.
func (r *Reader) MayKeysContain(symbol byte, offset int) bool {
	if r.recordCount == 0 || r.input.isCorrupt || len(r.keys.heads.entries) > 0 {
		return true
	}
	page, position := r.input.page, 0
	for index := range r.keys.tail.segments {
		s := &r.keys.tail.segments[index]
		literal := page[s.literalOffset:][:s.literalLength]
		if found := bytes.LastIndexByte(literal, symbol); found >= 0 && position+found >= offset {
			return true
		}
		position += s.literalLength
		switch s.kind {
		case kindEnd:
			return false
		case kindFixed:
			position += s.fixed.length
		case kindScattered:
			if found := s.scattered.findLastConstant(page, symbol); found >= 0 && position+found >= offset {
				return true
			}
			position += s.scattered.extent
		default:
			return true
		}
		if position > offset && s.symbols.contains(symbol) {
			return true
		}
	}
	return true
}
