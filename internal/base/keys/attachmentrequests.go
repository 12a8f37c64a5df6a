package keys

import (
	"cmp"
	"errors"
	"fmt"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
)

// The limits of the attachments in a request.
const (
	MaxAttachmentNameBytes  = 128
	MaxAttachmentValueBytes = 16 << 10
	// These limit the attachments of a WriteAttachments, and the sum of their GetAttachmentWriteBytes.
	MaxAttachmentWrites     = 256
	MaxAttachmentWriteBytes = 32 << 10
	// These are the limits of a Put or Delete, with which the largest Put still fits a native frame.
	MaxObjectAttachmentWrites     = 8
	MaxObjectAttachmentWriteBytes = 24 << 10
	// MaxAttachmentBytes bounds a listed attachment.
	MaxAttachmentBytes = MaxBucketBytes + MaxKeyBytes + MaxAttachmentNameBytes + MaxLocationBytes + MaxAttachmentValueBytes + 64
)

// GetAttachmentWriteBytes returns the size of the fields of write whose length varies.
func GetAttachmentWriteBytes(write *zephyrv1.AttachmentWrite) int {
	return len(write.GetName()) + len(write.GetValue()) + len(write.GetLocation())
}

// ValidateWriteAttachments returns an error that names the first invalid field of request.
func ValidateWriteAttachments(request *zephyrv1.WriteAttachmentsRequest) error {
	if err := validateObjectName(request.GetBucket(), request.GetKey(), request.GetAccount()); err != nil {
		return err
	}
	if len(request.Attachments) == 0 {
		return fmt.Errorf("attachments is empty; it must have 1 to %d elements", MaxAttachmentWrites)
	}
	return cmp.Or(validateAttachmentWrites(request.Attachments, MaxAttachmentWrites, MaxAttachmentWriteBytes), validateWriteOptions(nil, request.RequestId, request.FirstSentAt))
}

func validateAttachmentWrites(writes []*zephyrv1.AttachmentWrite, maxCount, maxBytes int) error {
	if len(writes) == 0 {
		return nil
	} else if len(writes) > maxCount {
		return fmt.Errorf("attachments has %d elements; the limit is %d", len(writes), maxCount)
	}
	indexes, byteCount := make(map[string]int, len(writes)), 0
	for index, write := range writes {
		if err := validateAttachmentWrite(write); err != nil {
			return fmt.Errorf("attachments[%d].%w", index, err)
		}
		if earlier, isRepeated := indexes[write.Name]; isRepeated {
			return fmt.Errorf("attachments[%d] and attachments[%d] have the same name", earlier, index)
		}
		indexes[write.Name], byteCount = index, byteCount+GetAttachmentWriteBytes(write)
	}
	return validateLength("attachments", byteCount, maxBytes)
}

func validateAttachmentWrite(write *zephyrv1.AttachmentWrite) error {
	const put, check = zephyrv1.AttachmentAction_ATTACHMENT_ACTION_PUT, zephyrv1.AttachmentAction_ATTACHMENT_ACTION_CHECK
	switch {
	case write.GetName() == "":
		return fmt.Errorf("name is empty; it must have 1 to %d bytes", MaxAttachmentNameBytes)
	case write.Action < put || write.Action > check:
		return fmt.Errorf("action is %d; expected ATTACHMENT_ACTION_PUT, ATTACHMENT_ACTION_DELETE or ATTACHMENT_ACTION_CHECK", write.Action)
	case write.Action != put && len(write.Value)+len(write.Location) > 0:
		return errors.New("value and location require ATTACHMENT_ACTION_PUT")
	case write.IfAbsent && (write.IfExists || write.IfRevision != nil):
		return errors.New("if_absent excludes if_exists and if_revision")
	case write.Action == check && !write.IfAbsent && !write.IfExists && write.IfRevision == nil:
		return errors.New("action is ATTACHMENT_ACTION_CHECK, which requires if_absent, if_exists or if_revision")
	case write.Action == check && write.EnqueuePrevious:
		return errors.New("enqueue_previous is set, but ATTACHMENT_ACTION_CHECK removes nothing")
	}
	return cmp.Or(
		validateText("name", write.Name, MaxAttachmentNameBytes),
		validateLength("value", len(write.Value), MaxAttachmentValueBytes),
		validateLength("location", len(write.Location), MaxLocationBytes),
		validateConditions(write.IfRevision, nil, nil),
	)
}

// ValidateListAttachments returns an error that names the first invalid field of request. It checks only the
// length of the page token.
func ValidateListAttachments(request *zephyrv1.ListAttachmentsRequest) error {
	switch selectsKeys := request.GetPrefix() != "" || request.GetDelimiter() != "" || request.GetStartAfter() != ""; {
	case request.GetBucket() == "" && (selectsKeys || request.GetKey() != ""):
		return errors.New("key, prefix, delimiter and start_after require bucket")
	case request.GetKey() != "" && selectsKeys:
		return errors.New("key excludes prefix, delimiter and start_after")
	case request.GetStartAfterName() != "" && request.Key == "" && request.StartAfter == "":
		return errors.New("start_after_name requires key or start_after")
	}
	return cmp.Or(
		validateMaxEntries(request.GetMaxEntries()),
		validateSelectedKeys(request),
		validateText("key", request.GetKey(), MaxKeyBytes),
		validateText("delimiter", request.GetDelimiter(), MaxKeyBytes),
		validateText("start_after", request.GetStartAfter(), MaxKeyBytes),
		validateText("start_after_name", request.GetStartAfterName(), MaxAttachmentNameBytes),
		validateText("name_prefix", request.GetNamePrefix(), MaxAttachmentNameBytes),
		validateTime("modified_before", request.GetModifiedBefore()),
	)
}
