package method

import (
	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/admission"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/keys"
)

// The methods of version histories.
var (
	// GetVersion is a page of one item, because caches hold only current objects.
	GetVersion = define(definition[zephyrv1.GetVersionRequest]{
		Properties: Properties{Kind: KindPage, Class: admission.ClassForeground, MinVersion: clusterversion.V5},
		wrap: func(r *zephyrv1.GetVersionRequest) *wire.Message {
			return &wire.Message{Body: &wire.Message_GetVersion{GetVersion: r}}
		},
		unwrap:   (*wire.Message).GetGetVersion,
		validate: keys.ValidateGetVersion,
		getTarget: func(r *zephyrv1.GetVersionRequest) Target {
			return Target{Account: r.GetAccount(), Bucket: r.GetBucket(), Key: r.GetKey()}
		},
		estimateReplyBytes: estimateObjectBytes[zephyrv1.GetVersionRequest],
	})
	DeleteVersion = define(definition[zephyrv1.DeleteVersionRequest]{
		Properties: Properties{Kind: KindWrite, Class: admission.ClassForeground, MinVersion: clusterversion.V5},
		wrap: func(r *zephyrv1.DeleteVersionRequest) *wire.Message {
			return &wire.Message{Body: &wire.Message_DeleteVersion{DeleteVersion: r}}
		},
		unwrap:           (*wire.Message).GetDeleteVersion,
		validate:         keys.ValidateDeleteVersion,
		hasVersion6Field: func(r *zephyrv1.DeleteVersionRequest) bool { return r.IfLatestVersion != nil },
		getTarget: func(r *zephyrv1.DeleteVersionRequest) Target {
			return Target{Account: r.GetAccount(), Bucket: r.GetBucket(), Key: r.GetKey()}
		},
		estimateReplyBytes: estimateObjectBytes[zephyrv1.DeleteVersionRequest],
		getWriteIdentity: func(r *zephyrv1.DeleteVersionRequest) WriteIdentity {
			return WriteIdentity{&r.RequestId, &r.FirstSentAt}
		},
	})
	ListVersions = define(definition[zephyrv1.ListVersionsRequest]{
		Properties: Properties{Kind: KindPage, Class: admission.ClassForeground, MinVersion: clusterversion.V5},
		wrap: func(r *zephyrv1.ListVersionsRequest) *wire.Message {
			return &wire.Message{Body: &wire.Message_ListVersions{ListVersions: r}}
		},
		unwrap:   (*wire.Message).GetListVersions,
		validate: keys.ValidateListVersions,
		getTarget: func(r *zephyrv1.ListVersionsRequest) Target {
			return Target{Account: r.GetAccount(), Bucket: r.GetBucket(), Key: max(r.GetPrefix(), r.GetStartAfter())}
		},
		estimateReplyBytes: func(r *zephyrv1.ListVersionsRequest) int { return keys.EstimatePageBytes(keys.GetListFields(r)) },
	})
)

// NewNoVersionError returns the error for an empty reply to a GetVersion.
func NewNoVersionError(bucket, key string) *wire.Error {
	return &wire.Error{Code: wire.Code_CODE_NOT_FOUND, Message: keys.Format(keys.Encode(bucket, key)) + " has no such version"}
}
