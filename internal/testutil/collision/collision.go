// Package collision builds inputs that XXH3 cannot tell apart, as any user could.
package collision

import "encoding/binary"

// BuildInput returns a different input for each number. All have the same 64-bit and 128-bit XXH3.
//
// For each word of a long input, XXH3 adds to its state the word and the product of its halves, each
// after an XOR with a constant. A low half that equals its constant makes the product 0, so only the sum
// of two such words in one lane counts.
func BuildInput(number uint32) []byte {
	const stripeBytes = 64
	input := make([]byte, 40*stripeBytes)
	binary.LittleEndian.PutUint64(input, uint64(number)<<32|0x396cfeb8)
	binary.LittleEndian.PutUint64(input[stripeBytes:], uint64(^number)<<32|0x2c81017c)
	return input
}
