package keys

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
)

func TestInvalidAttachmentsAreNamed(t *testing.T) {
	const put, remove, check = 1, 2, 3
	for expected, write := range map[string]*zephyrv1.AttachmentWrite{
		"name is empty":               nil,
		"name has 129 bytes":          {Name: strings.Repeat("n", 129), Action: put},
		"name is not valid UTF-8":     {Name: "\xff", Action: put},
		"action is 0":                 {Name: "n"},
		"action is 4":                 {Name: "n", Action: 4},
		"value and location require":  {Name: "n", Action: remove, Location: []byte{1}},
		"value has 16385 bytes":       {Name: "n", Action: put, Value: make([]byte, 16385)},
		"location has 1025 bytes":     {Name: "n", Action: put, Location: make([]byte, 1025)},
		"if_absent excludes":          {Name: "n", Action: put, IfAbsent: true, IfExists: true},
		"if_revision is 0":            {Name: "n", Action: put, IfRevision: new(uint64)},
		"action is ATTACHMENT_ACTION": {Name: "n", Action: check},
		"enqueue_previous is set":     {Name: "n", Action: check, IfExists: true, EnqueuePrevious: true},
	} {
		attachments := []*zephyrv1.AttachmentWrite{{Name: "valid", Action: put}, write}
		require.ErrorContains(t, ValidateWriteAttachments(&zephyrv1.WriteAttachmentsRequest{Bucket: "b", Key: "k", Attachments: attachments}), "attachments[1]."+expected)
		require.ErrorContains(t, ValidatePut(&zephyrv1.PutRequest{Bucket: "b", Key: "k", Attachments: attachments}), "attachments[1]."+expected)
		require.ErrorContains(t, ValidateDelete(&zephyrv1.DeleteRequest{Bucket: "b", Key: "k", Attachments: attachments}), "attachments[1]."+expected)
	}
	require.ErrorContains(t, ValidateWriteAttachments(&zephyrv1.WriteAttachmentsRequest{Bucket: "b", Key: "k"}), "attachments is empty")
	require.ErrorContains(t, ValidatePut(&zephyrv1.PutRequest{Bucket: "b", Key: "k", Attachments: make([]*zephyrv1.AttachmentWrite, 9)}), "the limit is 8")
	for expected, request := range map[string]*zephyrv1.ListAttachmentsRequest{
		"require bucket":            {Key: "k"},
		"key excludes":              {Bucket: "b", Key: "k", Delimiter: "/"},
		"start_after_name requires": {Bucket: "b", StartAfterName: "n"},
		"name_prefix is not valid":  {NamePrefix: "\xff"},
		"modified_before is not":    {ModifiedBefore: &timestamppb.Timestamp{Seconds: 1 << 35}},
	} {
		require.ErrorContains(t, ValidateListAttachments(request), expected)
	}
}
