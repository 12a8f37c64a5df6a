package keys

import (
	"google.golang.org/protobuf/encoding/protowire"
)

// A key has two kinds of records in [Attachments]. The first byte of the suffix tells them apart:
//
//	0x00        the head, which exists while the key has attachments: their number, in the place of a version, and [EnqueuedLocations]
//	0x01 name   an attachment: an encoded zephyr.v1.Attachment with its revision, modified_at, location and value
const (
	AttachmentHeadKind byte = iota
	AttachmentNameKind
)

// MaxAttachmentsPerKey limits the attachments of one key, which no split can divide.
const MaxAttachmentsPerKey = 1_000_000

// Field numbers of zephyr.v1.Attachment. Its revision, location and modified_at have those of a stored object's
// version, location and modified_at.
const (
	AttachmentBucketField = 1
	AttachmentKeyField    = 3
	AttachmentNameField   = 4
	AttachmentValueField  = 16
)

// AppendAttachmentHeadKey appends the key of the head of owner.
func AppendAttachmentHeadKey(buffer, owner []byte) []byte {
	return append(Attachments.AppendKeyPrefix(buffer, owner), AttachmentHeadKind)
}

// AppendAttachmentKey appends the key of the attachment of owner with name. It also encodes prefixes of names.
func AppendAttachmentKey(buffer, owner, name []byte) []byte {
	return AppendAttachmentSuffix(Attachments.AppendKeyPrefix(buffer, owner), name)
}

// AppendAttachmentSuffix appends the end of that key.
func AppendAttachmentSuffix(buffer, name []byte) []byte {
	return append(append(buffer, AttachmentNameKind), name...)
}

// AppendAttachmentBody appends the fields of an attachment that a writer chooses.
func AppendAttachmentBody(buffer, location, value []byte) []byte {
	if len(location) > 0 {
		buffer = protowire.AppendBytes(protowire.AppendTag(buffer, LocationField, protowire.BytesType), location)
	}
	if len(value) > 0 {
		buffer = protowire.AppendBytes(protowire.AppendTag(buffer, AttachmentValueField, protowire.BytesType), value)
	}
	return buffer
}
