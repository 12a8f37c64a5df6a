package keyspace

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
)

type placeholderKind uint8

const (
	kindUUID placeholderKind = iota
	kindHex
	// kindIndexedHex is the leading digits of a template's first {hex:W}. They are the high bits
	// of a permutation of the key's number within a block, so the keys that share them can be
	// enumerated by inverting the permutation.
	kindIndexedHex
	// kindQuotient is {div:D:W}, and {seq:W} with D = 1.
	kindQuotient
	kindRemainder
)

const (
	maxWidth         = 256
	maxIndexedDigits = 2
	hexDigitsPerWord = 16
	// blockSlackBits is the log of how many keys of a block share their indexed digits. With
	// 256, directory sizes are close to those of independent draws.
	blockSlackBits = 8
	// uuidOrderShift drops the bits of a UUID's first word from the version digit on.
	uuidOrderShift = 16
)

// powersOfTen ends with the first one above all key numbers.
var powersOfTen = [...]uint64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10}

type placeholder struct {
	// literal is the text before the placeholder.
	literal string
	kind    placeholderKind
	width   int
	// divisor is D or M of a decimal placeholder.
	divisor uint32
	// overflow is the lowest value that needs more than width digits.
	overflow uint64
	// salt separates the random placeholders of a template.
	salt uint64
}

// Template maps an account's seed and a key's creation number to the text of the key.
type Template struct {
	placeholders []placeholder
	// suffix is the text after the last placeholder.
	suffix string
}

// ParseTemplate parses literal text with the placeholders {uuid}, {hex:W}, {seq:W}, {div:D:W}
// and {mod:M:W}.
func ParseTemplate(text string) (*Template, error) {
	template := &Template{}
	for {
		literal, rest, hasPlaceholder := strings.Cut(text, "{")
		if strings.Contains(literal, "}") {
			return nil, errors.New(`"}" has no matching "{"`)
		}
		if !hasPlaceholder {
			template.suffix = literal
			break
		}
		body, rest, isClosed := strings.Cut(rest, "}")
		if !isClosed {
			return nil, errors.New(`"{" has no matching "}"`)
		}
		if err := template.parsePlaceholder(literal, body); err != nil {
			return nil, fmt.Errorf("placeholder {%s}: %w", body, err)
		}
		text = rest
	}
	for i := range template.placeholders {
		if template.placeholders[i].isUnique() {
			return template, nil
		}
	}
	return nil, errors.New("needs {uuid} or {seq:W} to make keys unique")
}

func (t *Template) parsePlaceholder(literal, body string) error {
	fields := strings.Split(body, ":")
	var arguments []uint32
	for _, field := range fields[1:] {
		argument, err := strconv.ParseUint(field, 10, 32)
		if err != nil || argument == 0 {
			return fmt.Errorf("%q is not a positive 32-bit integer", field)
		}
		arguments = append(arguments, uint32(argument))
	}
	p := placeholder{literal: literal, divisor: 1}
	if len(arguments) > 0 {
		p.width = int(arguments[len(arguments)-1])
	}
	if p.width > maxWidth {
		return fmt.Errorf("width %d exceeds %d", p.width, maxWidth)
	}
	switch name := fields[0]; {
	case name == "uuid" && len(arguments) == 0:
		p.kind = kindUUID
	case name == "hex" && len(arguments) == 1:
		t.addHex(literal, p.width)
		return nil
	case name == "seq" && len(arguments) == 1:
		p.kind = kindQuotient
	case name == "div" && len(arguments) == 2:
		p.kind, p.divisor = kindQuotient, arguments[0]
	case name == "mod" && len(arguments) == 2:
		p.kind, p.divisor = kindRemainder, arguments[0]
	default:
		return errors.New("expected {uuid}, {hex:W}, {seq:W}, {div:D:W} or {mod:M:W}")
	}
	t.add(p)
	return nil
}

// addHex adds width hex digits as placeholders of at most one word each.
func (t *Template) addHex(literal string, width int) {
	for width > 0 {
		p := placeholder{literal: literal, kind: kindHex, width: min(width, hexDigitsPerWord)}
		if t.findIndexedHex() == len(t.placeholders) {
			p.kind, p.width = kindIndexedHex, min(width, maxIndexedDigits)
		}
		t.add(p)
		literal, width = "", width-p.width
	}
}

func (t *Template) add(p placeholder) {
	p.salt = hash(0, uint64(len(t.placeholders)))
	p.overflow = math.MaxUint64
	if p.kind == kindQuotient || p.kind == kindRemainder {
		p.overflow = powersOfTen[min(p.width, len(powersOfTen)-1)]
	}
	t.placeholders = append(t.placeholders, p)
}

// findIndexedHex returns the index of the indexed placeholder, or the number of placeholders.
func (t *Template) findIndexedHex() int {
	for i := range t.placeholders {
		if t.placeholders[i].kind == kindIndexedHex {
			return i
		}
	}
	return len(t.placeholders)
}

// GetLongestKey returns a key that no other key of the template exceeds in length.
func (t *Template) GetLongestKey() string {
	return string(t.appendKey(nil, 0, math.MaxUint32))
}

func (t *Template) appendKey(buffer []byte, seed uint64, number uint32) []byte {
	for i := range t.placeholders {
		p := &t.placeholders[i]
		buffer = append(buffer, p.literal...)
		switch p.kind {
		case kindUUID:
			buffer = appendUUID(buffer, hash(seed^p.salt, uint64(number)))
		case kindHex, kindIndexedHex:
			buffer = appendHex(buffer, p.getValue(seed, number), p.width)
		default:
			buffer = appendDecimal(buffer, p.getValue(seed, number), p.width)
		}
	}
	return append(buffer, t.suffix...)
}

func (p *placeholder) isUnique() bool {
	return p.kind == kindUUID || p.kind == kindQuotient && p.divisor == 1
}

// getValue returns a number that sorts like the placeholder's text, provided that it is below
// p.overflow. For a UUID it covers only the first 12 digits.
func (p *placeholder) getValue(seed uint64, number uint32) uint64 {
	switch p.kind {
	case kindUUID:
		return hash(seed^p.salt, uint64(number)) >> uuidOrderShift
	case kindHex:
		return hash(seed^p.salt, uint64(number)) >> (64 - 4*p.width)
	case kindIndexedHex:
		blockBits := p.getBlockBits()
		offset := uint64(number) & (1<<blockBits - 1)
		return p.getPermutation(seed, uint64(number)>>blockBits).apply(offset) >> blockSlackBits
	case kindQuotient:
		return uint64(number / p.divisor)
	default:
		return uint64(number % p.divisor)
	}
}

func (p *placeholder) getBlockBits() uint { return uint(4*p.width + blockSlackBits) }

func (p *placeholder) getPermutation(seed, block uint64) permutation {
	return permutation{key: hash(seed^p.salt, block), halfBits: p.getBlockBits() / 2}
}

// visitIndexed calls visit with each number in [start, end) for which an indexed placeholder has
// value.
func (p *placeholder) visitIndexed(seed, value, start, end uint64, visit func(number uint32)) {
	blockBits := p.getBlockBits()
	for block := start >> blockBits; block<<blockBits < end; block++ {
		blockPermutation := p.getPermutation(seed, block)
		for slack := range uint64(1 << blockSlackBits) {
			number := block<<blockBits | blockPermutation.invert(value<<blockSlackBits|slack)
			if number >= start && number < end {
				visit(uint32(number))
			}
		}
	}
}

// formatHexWord returns the 8 digits of value in big-endian order.
func formatHexWord(value uint32) uint64 {
	digits := uint64(value)
	digits = (digits | digits<<16) & 0x0000ffff0000ffff
	digits = (digits | digits<<8) & 0x00ff00ff00ff00ff
	digits = (digits | digits<<4) & 0x0f0f0f0f0f0f0f0f
	isLetter := (digits + 0x0606060606060606) >> 4 & 0x0101010101010101
	return digits + 0x3030303030303030 + isLetter*('a'-'0'-10)
}

// appendHex appends the lowest width digits of value, of at most hexDigitsPerWord.
func appendHex(buffer []byte, value uint64, width int) []byte {
	var digits [hexDigitsPerWord]byte
	binary.BigEndian.PutUint64(digits[:], formatHexWord(uint32(value>>32)))
	binary.BigEndian.PutUint64(digits[8:], formatHexWord(uint32(value)))
	return append(buffer, digits[len(digits)-width:]...)
}

var zeros = strings.Repeat("0", maxWidth)

func appendDecimal(buffer []byte, value uint64, width int) []byte {
	if value >= powersOfTen[min(width, len(powersOfTen)-1)] {
		return strconv.AppendUint(buffer, value, 10)
	}
	buffer = append(buffer, zeros[:width]...)
	for index := len(buffer) - 1; value > 0; index, value = index-1, value/10 {
		buffer[index] = '0' + byte(value%10)
	}
	return buffer
}

// appendUUID appends a version 4 UUID whose first 12 digits are the high bits of high.
func appendUUID(buffer []byte, high uint64) []byte {
	low := hash(high, 0)
	buffer = append(buffer, "xxxxxxxx-xxxx-xxxx-xxxx-xxxxxxxxxxxx"...)
	text := (*[36]byte)(buffer[len(buffer)-36:])
	middle := formatHexWord(uint32(high)&^0xf000 | 0x4000)
	variant := formatHexWord(uint32(low>>32)&0x3fffffff | 0x80000000)
	binary.BigEndian.PutUint64(text[0:], formatHexWord(uint32(high>>32)))
	binary.BigEndian.PutUint32(text[9:], uint32(middle>>32))
	binary.BigEndian.PutUint32(text[14:], uint32(middle))
	binary.BigEndian.PutUint32(text[19:], uint32(variant>>32))
	binary.BigEndian.PutUint32(text[24:], uint32(variant))
	binary.BigEndian.PutUint64(text[28:], formatHexWord(uint32(low)))
	return buffer
}
