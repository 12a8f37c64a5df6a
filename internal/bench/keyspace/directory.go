package keyspace

import (
	"bytes"
	"cmp"
	"strings"
)

// Directory is the set of an account's keys that share their first path segments with one key,
// the anchor. It enumerates them from the template, which lets the checker find keys that a LIST
// left out without storing any.
type Directory struct {
	Anchor Key
	// Prefix is the anchor's first path segments, with the trailing slash.
	Prefix string

	seed uint64
	// fixed are the placeholders inside Prefix, and free the others.
	fixed, free []placeholder
}

// GetDirectory returns the directory named by the first depth path segments of the key. If the
// key has no more segments than that, the prefix is the whole key.
func (k Key) GetDirectory(depth int) Directory {
	text, length := k.GetText(), 0
	for range depth {
		slashIndex := strings.IndexByte(text[length:], '/')
		if slashIndex < 0 {
			length = len(text)
			break
		}
		length += slashIndex + 1
	}
	placeholders := k.Space.Template.placeholders
	fixedCount, slashCount := 0, 0
	for ; fixedCount < len(placeholders); fixedCount++ {
		if slashCount += strings.Count(placeholders[fixedCount].literal, "/"); slashCount >= depth {
			break
		}
	}
	return Directory{
		Anchor: k, Prefix: text[:length], seed: k.getSeed(),
		fixed: placeholders[:fixedCount], free: placeholders[fixedCount:],
	}
}

// Compare orders two keys of the directory like their texts, nearly always without building them.
func (d *Directory) Compare(left, right uint32) int {
	for i := range d.free {
		p := &d.free[i]
		leftValue, rightValue := p.getValue(d.seed, left), p.getValue(d.seed, right)
		if leftValue != rightValue && max(leftValue, rightValue) < p.overflow {
			return cmp.Compare(leftValue, rightValue)
		}
		if leftValue != rightValue || p.kind == kindUUID {
			break
		}
	}
	return bytes.Compare(d.Anchor.GetKey(left).AppendText(nil), d.Anchor.GetKey(right).AppendText(nil))
}

// Bound is a key of a directory that many others are compared with.
type Bound struct {
	directory *Directory
	number    uint32
	// value is that of the directory's first free placeholder, which decides most comparisons.
	value uint64
}

// NewBound returns the bound at the key with number.
func (d *Directory) NewBound(number uint32) Bound {
	bound := Bound{directory: d, number: number}
	if len(d.free) > 0 {
		bound.value = d.free[0].getValue(d.seed, number)
	}
	return bound
}

// IsBelow reports whether the bound sorts before the key with number.
func (b *Bound) IsBelow(number uint32) bool {
	d := b.directory
	if len(d.free) > 0 {
		if value := d.free[0].getValue(d.seed, number); value != b.value && max(value, b.value) < d.free[0].overflow {
			return b.value < value
		}
	}
	return d.Compare(b.number, number) < 0
}

// Grouping tells the keys of a directory that share a common prefix, without building their texts.
type Grouping struct {
	seed uint64
	// placeholders are those between the directory's prefix and a literal with the delimiter.
	placeholders []placeholder
}

// GetGrouping returns the grouping by delimiter. It returns false if each key may be an item of its own.
func (d *Directory) GetGrouping(delimiter []byte) (Grouping, bool) {
	for i := 1; i < len(d.free) && len(delimiter) > 0 && !d.free[i-1].isUnique(); i++ {
		if strings.Contains(d.free[i].literal, string(delimiter)) {
			return Grouping{seed: d.seed, placeholders: d.free[:i]}, true
		}
	}
	return Grouping{}, false
}

// GetGroupID returns a 64-bit hash. Keys with equal IDs have the same common prefix.
func (g Grouping) GetGroupID(number uint32) (id uint64) {
	for i := range g.placeholders {
		id = hash(id, g.placeholders[i].getValue(g.seed, number))
	}
	return id
}

// Visit calls visit with the number of each key of the directory that may have been written, and
// returns true. If that means examining more than about limit numbers, it visits only the keys
// that were created near the anchor, and returns false.
func (d *Directory) Visit(limit uint64, visit func(number uint32)) (isComplete bool) {
	anchor := uint64(d.Anchor.Number)
	start, end, stride := uint64(0), uint64(d.Anchor.GetKeyCount()), uint64(1)
	// enumerated is the placeholder that picks the numbers out of [start, end).
	var enumerated *placeholder
	var filters []*placeholder
	for i := range d.fixed {
		switch p := &d.fixed[i]; {
		case p.isUnique():
			// The prefix may be a whole key that also starts other keys, so this is not complete.
			visit(d.Anchor.Number)
			return false
		case p.kind == kindQuotient:
			first := anchor - anchor%uint64(p.divisor)
			start, end = max(start, first), min(end, first+uint64(p.divisor))
		case p.kind == kindRemainder && enumerated == nil:
			enumerated, stride = p, uint64(p.divisor)
		case p.kind == kindIndexedHex && enumerated == nil:
			enumerated, stride = p, 1<<(4*p.width)
		default:
			filters = append(filters, p)
		}
	}
	isComplete = end <= start+limit*stride
	if !isComplete {
		start = max(start, anchor-min(anchor, limit/2*stride))
		end = min(end, start+limit*stride)
	}

	filterAndVisit := func(number uint32) {
		for _, p := range filters {
			if p.getValue(d.seed, number) != p.getValue(d.seed, d.Anchor.Number) {
				return
			}
		}
		visit(number)
	}
	if enumerated != nil && enumerated.kind == kindIndexedHex {
		enumerated.visitIndexed(d.seed, enumerated.getValue(d.seed, d.Anchor.Number), start, end, filterAndVisit)
		return isComplete
	}
	for number := start + (anchor-start)%stride; number < end; number += stride {
		filterAndVisit(uint32(number))
	}
	return isComplete
}
