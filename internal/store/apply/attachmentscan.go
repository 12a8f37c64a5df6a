package apply

import (
	"bytes"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/storage"
)

// Field numbers of zephyr.v1.ListAttachmentsResponse.
const attachmentsField, attachmentPrefixesField = 1, 2

type attachmentEncoder struct {
	recordScan
	scan  *wire.Scan
	entry []byte
}

func describeAttachmentScan(scan *wire.Scan) *recordScan {
	e := &attachmentEncoder{scan: scan}
	e.recordScan = recordScan{
		span: storage.Span{Start: scan.Attachments.StartKey, End: scan.Attachments.EndKey}, maxDecodedBytes: maxPageBytes, appendItem: e.appendAttachment,
	}
	return &e.recordScan
}

func (e *attachmentEncoder) appendAttachment(items, recordKey, value []byte) (_ []byte, itemBytes int) {
	selection := e.scan.Attachments
	owner, suffix := keys.Attachments.DecodeKey(recordKey)
	name, isAttachment := bytes.CutPrefix(suffix, []byte{keys.AttachmentNameKind})
	switch {
	case !isAttachment || bytes.Compare(name, selection.NamePrefix) < 0:
		e.skipUntil = keys.AppendAttachmentKey(e.skipUntil[:0], owner, selection.NamePrefix)
		return items, 0
	case !bytes.HasPrefix(name, selection.NamePrefix):
		e.skipUntil = keys.Attachments.GetBound(append(owner, 0))
		return items, 0
	case !isModifiedBefore(value, selection.ModifiedBeforeUnixNanoseconds):
		return items, 0
	}
	if commonPrefix := findCommonPrefix(owner, e.scan); commonPrefix != nil {
		_, prefix := keys.Decode(commonPrefix)
		e.skipUntil = keys.Attachments.GetBound(keys.GetPrefixEnd(commonPrefix))
		return appendBytesField(items, attachmentPrefixesField, prefix), len(prefix)
	}
	bucket, key := keys.Decode(owner)
	e.entry = appendBytesField(appendBytesField(e.entry[:0], keys.AttachmentBucketField, bucket), keys.AttachmentKeyField, key)
	e.entry = append(appendBytesField(e.entry, keys.AttachmentNameField, name), value...)
	return appendBytesField(items, attachmentsField, e.entry), len(e.entry)
}

// isModifiedBefore reports whether the modified_at of a stored value is below limitUnixNanoseconds, or that is nil.
func isModifiedBefore(value []byte, limitUnixNanoseconds *int64) bool {
	if limitUnixNanoseconds == nil {
		return true
	}
	modifiedUnixNanoseconds, _ := keys.SplitValue(value)
	return modifiedUnixNanoseconds < *limitUnixNanoseconds
}
