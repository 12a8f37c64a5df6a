package method

import (
	"cmp"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/admission"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/keys"
)

var writeAttachmentsDefinition = definition[zephyrv1.WriteAttachmentsRequest]{
	Properties: Properties{Kind: KindWrite, Class: admission.ClassForeground, MinVersion: clusterversion.V5},
	wrap: func(r *zephyrv1.WriteAttachmentsRequest) *wire.Message {
		return &wire.Message{Body: &wire.Message_WriteAttachments{WriteAttachments: r}}
	},
	unwrap:           (*wire.Message).GetWriteAttachments,
	validate:         keys.ValidateWriteAttachments,
	hasVersion6Field: func(r *zephyrv1.WriteAttachmentsRequest) bool { return r.IfLatestVersion != nil },
	getTarget: func(r *zephyrv1.WriteAttachmentsRequest) Target {
		return Target{Account: r.GetAccount(), Bucket: r.GetBucket(), Key: r.GetKey()}
	},
	estimateReplyBytes: estimateObjectBytes[zephyrv1.WriteAttachmentsRequest],
	getWriteIdentity: func(r *zephyrv1.WriteAttachmentsRequest) WriteIdentity {
		return WriteIdentity{&r.RequestId, &r.FirstSentAt}
	},
}

var listAttachmentsDefinition = definition[zephyrv1.ListAttachmentsRequest]{
	Properties: Properties{Kind: KindPage, Class: admission.ClassForeground, MinVersion: clusterversion.V5},
	wrap: func(r *zephyrv1.ListAttachmentsRequest) *wire.Message {
		return &wire.Message{Body: &wire.Message_ListAttachments{ListAttachments: r}}
	},
	unwrap:   (*wire.Message).GetListAttachments,
	validate: keys.ValidateListAttachments,
	getTarget: func(r *zephyrv1.ListAttachmentsRequest) Target {
		return raiseToSpan(Target{Account: r.GetAccount(), Bucket: r.GetBucket(), Key: max(r.GetKey(), r.GetPrefix(), r.GetStartAfter())}, r.GetSpan())
	},
	estimateReplyBytes: func(r *zephyrv1.ListAttachmentsRequest) int {
		return min(cmp.Or(max(0, int(r.GetMaxEntries())), keys.MaxListKeys), keys.MaxPageBytes/keys.MaxAttachmentBytes+2) * keys.MaxAttachmentBytes
	},
}
