package cache

import (
	"crypto/sha256"
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

// A store takes two writes with equal hashes for the same one, and users choose all that is hashed, so
// the hashes are cryptographic. They are part of the wire and disk formats.

// hashRequest sets the identity of write for deduplication, from its key and requestID. It is never all zeros.
func hashRequest(write *wire.Write, requestID string) {
	input := make([]byte, 0, 256)
	input = append(append(append(input, byte(len(requestID))), requestID...), write.Key...)
	digest := sha256.Sum256(input)
	write.RequestHashHigh, write.RequestHashLow = truncateDigest(digest[:])
}

// hashPayload sets the hash of everything that decides the effect and the result of write, but its key.
func hashPayload(write *wire.Write) {
	var options [11]byte
	binary.LittleEndian.PutUint64(options[:], write.IfVersion)
	for i, flag := range [...]bool{write.IsDelete, write.IfAbsent, write.ReturnPrevious} {
		options[8+i] = byte(protowire.EncodeBool(flag))
	}
	options[10] |= byte(protowire.EncodeBool(write.EnqueuePrevious)) << 1
	hasher := sha256.New()
	hasher.Write(options[:])
	hasher.Write(write.Body)
	write.PayloadHashHigh, write.PayloadHash = truncateDigest(hasher.Sum(make([]byte, 0, sha256.Size)))
}

// truncateDigest returns the first 128 bits of digest. Neither half is 0.
func truncateDigest(digest []byte) (high, low uint64) {
	return max(1, binary.BigEndian.Uint64(digest)), max(1, binary.BigEndian.Uint64(digest[8:]))
}
