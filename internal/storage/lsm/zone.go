package lsm

import (
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/storage"
)

// localPrefixBytes is the length of the prefix that local records of one kind share.
const localPrefixBytes = 2

// getZone returns the span around key whose records have similar lifetimes: one kind of local
// record, all system records, all user keys, or all garbage records. No file and no merge into the base
// crosses a zone, so the rewriting of applied positions does not rewrite deduplication blobs or objects.
func getZone(key []byte) storage.Span {
	switch {
	case string(key) >= keys.GarbageStart:
		return storage.Span{Start: []byte(keys.GarbageStart), End: storage.AllKeys.End}
	case !isBelowUserKeys(key):
		return storage.Span{Start: []byte(keys.UserStart), End: []byte(keys.GarbageStart)}
	case len(key) == 0 || key[0] == keys.LocalPrefix && len(key) < localPrefixBytes:
		return storage.Span{Start: []byte{keys.LocalPrefix}, End: []byte{keys.LocalPrefix, 0}}
	case key[0] == keys.LocalPrefix:
		prefix := []byte{key[0], key[1]}
		return storage.Span{Start: prefix, End: keys.GetPrefixEnd(prefix)}
	default:
		return storage.Span{Start: []byte{key[0]}, End: []byte(keys.UserStart)}
	}
}

func isBelowUserKeys(key []byte) bool { return string(key) < keys.UserStart }
