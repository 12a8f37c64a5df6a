package keys

// These have only callers that are about to be replaced.

// GarbageStart and GarbageEnd are the bounds of Garbage.
const (
	GarbageStart = UserEnd + "g"
	GarbageEnd   = UserEnd + "h"
)

// IsGarbage reports whether storageKey is in Garbage.
func IsGarbage(storageKey []byte) bool { return FindKeyspace(storageKey) == Garbage }

// DecodeGarbageKey is GetOwnerKey.
func DecodeGarbageKey(garbageKey []byte) []byte { return GetOwnerKey(garbageKey) }
