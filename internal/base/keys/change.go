package keys

import (
	"google.golang.org/protobuf/encoding/protowire"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
)

// A record of [Changes] holds the effect of a write until a consumer acknowledges it. It has the layout of a garbage record:
//
//	suffix of the key: the revision of the change(8)
//	value:             an encoded zephyr.v1.Change with stored values as its objects and without its bucket, key and
//	                   committed_at, and then the time of the write

// Field numbers of zephyr.v1.Change. A stored record starts with its revision, where a stored object has its version.
const (
	ChangeBucketField      = 1
	ChangeRevisionField    = VersionField
	ChangeKeyField         = 3
	ChangeKindField        = 4
	ChangeObjectField      = 5
	ChangePreviousField    = 6
	ChangeLabelField       = 7
	ChangeRemovedNullField = 9
	ChangeCommittedAtField = 10
)

// MaxChangeBytes bounds the value of every record of Changes.
const MaxChangeBytes = 3*MaxValueBytes + MaxChangeLabelBytes + 64

// Change is the decoded value of a record of Changes, without its time.
type Change struct {
	Revision uint64
	Kind     zephyrv1.ChangeKind
	// These are stored values, or empty. RemovedNullVersion needs version 6.
	Object, Previous, RemovedNullVersion []byte
	Label                                []byte
}

// AppendChangeKey appends the key of the record for the given revision of objectKey to buffer.
func AppendChangeKey(buffer, objectKey []byte, revision uint64) []byte {
	return AppendGarbageSuffix(Changes.AppendKeyPrefix(buffer, objectKey), revision)
}

// AppendValue appends the value of the record of c to buffer.
func (c *Change) AppendValue(buffer []byte, committedUnixNanoseconds int64) []byte {
	buffer = protowire.AppendVarint(protowire.AppendTag(buffer, ChangeRevisionField, protowire.VarintType), c.Revision)
	buffer = protowire.AppendVarint(protowire.AppendTag(buffer, ChangeKindField, protowire.VarintType), uint64(c.Kind))
	buffer = protowire.AppendBytes(protowire.AppendTag(buffer, ChangeObjectField, protowire.BytesType), c.Object)
	buffer = protowire.AppendBytes(protowire.AppendTag(buffer, ChangePreviousField, protowire.BytesType), c.Previous)
	buffer = protowire.AppendBytes(protowire.AppendTag(buffer, ChangeLabelField, protowire.BytesType), c.Label)
	if len(c.RemovedNullVersion) > 0 {
		buffer = protowire.AppendBytes(protowire.AppendTag(buffer, ChangeRemovedNullField, protowire.BytesType), c.RemovedNullVersion)
	}
	return appendEnqueuedAt(buffer, committedUnixNanoseconds)
}

// DecodeChange is the inverse of Change.AppendValue. The result aliases value. GetEnqueuedAt returns its time.
func DecodeChange(value []byte) (c Change) {
	for fields := (FieldReader{Rest: value}); fields.ReadNext(); {
		switch fields.Number {
		case ChangeRevisionField:
			c.Revision = fields.Integer
		case ChangeKindField:
			c.Kind = zephyrv1.ChangeKind(fields.Integer)
		case ChangeObjectField:
			c.Object = fields.Data
		case ChangePreviousField:
			c.Previous = fields.Data
		case ChangeRemovedNullField:
			c.RemovedNullVersion = fields.Data
		case ChangeLabelField:
			c.Label = fields.Data
		}
	}
	return c
}

// GetOldestRevision returns the lowest revision among the objects of c.
func (c *Change) GetOldestRevision() uint64 {
	revision := c.Revision
	for _, value := range [...][]byte{c.Previous, c.RemovedNullVersion} {
		if len(value) > 0 {
			revision = min(revision, GetRevision(value))
		}
	}
	return revision
}
