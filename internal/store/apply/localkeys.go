package apply

import (
	"encoding/binary"

	"github.com/zephyrline/zephyr/internal/storage"

	"github.com/zephyrline/zephyr/internal/base/keys"
)

// localKind is the second byte of a local key. FORMAT.md lists the values of each kind.
type localKind byte

const (
	kindApplied          localKind = 'a'
	kindCheckpoint       localKind = 'c'
	kindDescriptor       localKind = 'd'
	kindRequestHistory   localKind = 'e'
	kindFormat           localKind = 'f'
	kindGeneration       localKind = 'g'
	kindHorizon          localKind = 'h'
	kindLogTail          localKind = 'l'
	kindRequestBlob      localKind = 'q'
	kindReceivedRequests localKind = 'r'
	kindTombstone        localKind = 't'
)

const localPrefixBytes = 2

// localSpan has the records of all kinds.
var localSpan = storage.Span{Start: []byte{keys.LocalPrefix}, End: []byte{keys.LocalPrefix + 1}}

// encodeLocalKey returns the key of the given kind that sorts by components.
func encodeLocalKey(kind localKind, components ...uint64) []byte {
	return appendLocalKey(make([]byte, 0, localPrefixBytes+16), kind, components...)
}

func appendLocalKey(key []byte, kind localKind, components ...uint64) []byte {
	key = append(key, keys.LocalPrefix, byte(kind))
	for _, component := range components {
		key = binary.BigEndian.AppendUint64(key, component)
	}
	return key
}

// getKeyComponent returns the component of a local key with the given index.
func getKeyComponent(key []byte, index int) uint64 {
	return binary.BigEndian.Uint64(key[localPrefixBytes+8*index:])
}

// getLocalSpan returns the bounds of all keys of the given kind.
func getLocalSpan(kind localKind) (start, end []byte) {
	return encodeLocalKey(kind), encodeLocalKey(kind + 1)
}
