package keys

import (
	"bytes"
	"slices"
)

// Keyspace is one kind of replicated record. Each record has an owner: the storage key of an object, which
// need not exist. A record belongs to the range of its owner, so a split never separates them.
//
// An object is its own owner. The key of a record in any other keyspace, a dependent record, is:
//
//	Start, the owner with 1 added to each byte, 0x00, a suffix that the keyspace defines
//
// UTF-8 has no byte 0xff, so the addition frees 0x00 for the terminator without making the key
// longer. Records therefore sort like their owners, and those of a range form one span.
type Keyspace struct {
	// Name appears in messages and in the output of commands.
	Name string
	// Start and End bound all keys. Start is also the prefix of a dependent record's key.
	Start, End string
	// IsBackedUp puts the records into backups and salvage. Their values must then start with a version.
	IsBackedUp bool
	// IsCold keeps newly written files out of the engine's cache, because no foreground request reads them.
	IsCold bool
	// IsShortLived leaves the values uncompressed on disk, because they are deleted before the space repays the CPU.
	IsShortLived bool
}

var (
	// Objects has the current version of each key.
	Objects = &Keyspace{Name: "objects", Start: UserStart, End: UserEnd, IsBackedUp: true}
	// Garbage has the records of the garbage queue.
	Garbage = &Keyspace{Name: "garbage", Start: UserEnd + "g", End: UserEnd + "h", IsBackedUp: true, IsCold: true}
	// History has the noncurrent versions and the delete markers.
	History = &Keyspace{Name: "history", Start: UserEnd + "h", End: UserEnd + "i", IsBackedUp: true}
	// Changes has the records of the change queue. A consumer reads them soon after they are written, so they are not cold.
	Changes = &Keyspace{Name: "changes", Start: UserEnd + "q", End: UserEnd + "r", IsBackedUp: true, IsShortLived: true}
	// Attachments has the named records under each key.
	Attachments = &Keyspace{Name: "attachments", Start: UserEnd + "t", End: UserEnd + "u", IsBackedUp: true}

	// Keyspaces lists all keyspaces in key order, and so Objects first. The bounds of stored backups
	// depend on that order, so a new keyspace goes last.
	Keyspaces = []*Keyspace{Objects, Garbage, History, Changes, Attachments}
	// Queues lists the keyspaces whose records stay until they are acknowledged.
	Queues = []*Keyspace{Garbage, Changes}
)

const ownerTerminator = 0x00

// FindKeyspace returns the keyspace of a record's key, or of a result of GetBound. Every key that is not that of a
// dependent record counts as one of Objects.
func FindKeyspace(storageKey []byte) *Keyspace {
	for _, k := range Keyspaces[1:] {
		if bytes.HasPrefix(storageKey, []byte(k.Start)) {
			return k
		}
	}
	return Objects
}

// GetOwnerKey returns the owner of the record at storageKey.
func GetOwnerKey(storageKey []byte) []byte {
	owner, _ := FindKeyspace(storageKey).DecodeKey(storageKey)
	return owner
}

// GetOwnerSpan returns the smallest span of owners whose records include [start, end), which is in one keyspace.
func GetOwnerSpan(start, end []byte) (ownerStart, ownerEnd []byte) {
	k := FindKeyspace(start)
	ownerStart, _ = k.DecodeKey(start)
	if k != Objects && string(end) >= k.End {
		return ownerStart, []byte(UserEnd)
	}
	ownerEnd, suffix := k.DecodeKey(end)
	if suffix != nil {
		ownerEnd = append(ownerEnd, 0)
	}
	return ownerStart, ownerEnd
}

// GetIndex returns the index of k in Keyspaces.
func (k *Keyspace) GetIndex() int { return slices.Index(Keyspaces, k) }

// GetBound returns a key above the records of all owners below boundary, and not above any other record of k.
// For Objects it is boundary itself.
func (k *Keyspace) GetBound(boundary []byte) []byte {
	if k == Objects {
		return boundary
	}
	return k.appendBound(nil, boundary)
}

func (k *Keyspace) appendBound(buffer, boundary []byte) []byte {
	buffer = append(buffer, k.Start...)
	for _, c := range boundary {
		buffer = append(buffer, min(c, 0xfe)+1)
	}
	return buffer
}

// AppendKeyPrefix appends to buffer what precedes the suffix in the key of each dependent record of owner.
func (k *Keyspace) AppendKeyPrefix(buffer, owner []byte) []byte {
	return append(k.appendBound(buffer, owner), ownerTerminator)
}

// DecodeKey splits the key of a record of k. It also inverts GetBound, with a nil suffix, except that 0xfe, which
// no key contains, becomes 0xff. So a listing never resumes below a range's boundary.
func (k *Keyspace) DecodeKey(storageKey []byte) (owner, suffix []byte) {
	if k == Objects {
		return storageKey, nil
	}
	return k.DecodeKeyInto(nil, storageKey)
}

// DecodeKeyInto is like DecodeKey for a dependent record. The owner overwrites buffer if it fits.
func (k *Keyspace) DecodeKeyInto(buffer, storageKey []byte) (owner, suffix []byte) {
	shifted, suffix, _ := bytes.Cut(storageKey[len(k.Start):], []byte{ownerTerminator})
	owner = slices.Grow(buffer[:0], len(shifted)+1)[:len(shifted)]
	for index, c := range shifted {
		owner[index] = c
		if c != 0xff {
			owner[index]--
		}
	}
	return owner, suffix
}
