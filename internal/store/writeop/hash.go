package writeop

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

// A store takes two writes with equal hashes for the same one, and users choose all that is hashed, so
// the hashes are cryptographic. They are part of the wire and disk formats.

// HashRequest sets the identity of write for deduplication, from its key and requestID. It is never all zeros.
func HashRequest(write *wire.Write, requestID string) {
	input := make([]byte, 0, 256)
	input = append(append(append(input, byte(len(requestID))), requestID...), write.Key...)
	digest := sha256.Sum256(input)
	write.RequestHashHigh, write.RequestHashLow = truncateDigest(digest[:])
}

// HashPayload sets the hash of the encoded operation of write: the flat fields in the layout of version 4, the
// arguments if there are any, and the body. That is all that decides its effect and its result, but its key.
func HashPayload(write *wire.Write) {
	encodeFlag := func(isSet bool) byte { return byte(protowire.EncodeBool(isSet)) }
	header := append(binary.LittleEndian.AppendUint64(make([]byte, 0, 16), write.IfVersion), encodeFlag(write.IsDelete), encodeFlag(write.IfAbsent),
		encodeFlag(write.ReturnPrevious)|encodeFlag(write.EnqueuePrevious)<<1|encodeFlag(write.Arguments != nil)<<2)
	if write.Arguments != nil {
		arguments, err := write.Arguments.MarshalVT()
		if err != nil {
			panic(fmt.Sprintf("encode the arguments of a write: %v", err))
		}
		header = protowire.AppendBytes(header, arguments)
	}
	hasher := sha256.New()
	hasher.Write(header)
	hasher.Write(write.Body)
	write.PayloadHashHigh, write.PayloadHash = truncateDigest(hasher.Sum(make([]byte, 0, sha256.Size)))
}

// truncateDigest returns the first 128 bits of digest. Neither half is 0.
func truncateDigest(digest []byte) (high, low uint64) {
	return max(1, binary.BigEndian.Uint64(digest)), max(1, binary.BigEndian.Uint64(digest[8:]))
}
