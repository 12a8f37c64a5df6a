package method

import wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"

// reasonNames has the reasons that the API defines.
var reasonNames = map[wire.Reason]string{
	wire.Reason_REASON_ABSENT: "absent", wire.Reason_REASON_EXISTS: "exists", wire.Reason_REASON_MISMATCH: "mismatch",
	wire.Reason_REASON_VERSION_EXISTS: "version_exists", wire.Reason_REASON_HAS_VERSIONS: "has_versions", wire.Reason_REASON_ATTACHMENT_ABSENT: "attachment_absent",
	wire.Reason_REASON_ATTACHMENT_EXISTS: "attachment_exists", wire.Reason_REASON_ATTACHMENT_MISMATCH: "attachment_mismatch",
	wire.Reason_REASON_LATEST_MISMATCH: "latest_mismatch", wire.Reason_REASON_LOCATION_ENQUEUED: "location_enqueued",
}

// GetReasonName returns the API's name of the reason of a failed condition, or "" for any other reason.
func GetReasonName(reason wire.Reason) string { return reasonNames[reason] }
