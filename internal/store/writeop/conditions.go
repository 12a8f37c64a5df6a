package writeop

import (
	"bytes"
	"fmt"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/net/method"
)

// encodeConditions returns new arguments with copies of the conditions of request that the flat fields lack.
func encodeConditions(request keys.ConditionalRequest) *wire.WriteArguments {
	return &wire.WriteArguments{
		IfExists: request.GetIfExists(), IfRevision: request.GetIfRevision(),
		IfChecksum: bytes.Clone(request.GetIfChecksum()), IfLocation: bytes.Clone(request.GetIfLocation()),
	}
}

// requiresObject reports whether write has a condition that fails for a missing key.
func requiresObject(write *wire.Write) bool {
	return write.IfVersion != 0 || write.Arguments != nil && keys.HasVersion5Condition(write.Arguments)
}

func hasLatestCondition(write *wire.Write) bool { return getLatestCondition(write) != nil }

// getLatestCondition returns the if_latest_version of write, or nil.
func getLatestCondition(write *wire.Write) *uint64 {
	if write.Arguments == nil {
		return nil
	}
	return write.Arguments.IfLatestVersion
}

// cloneOptional copies an optional field, because a cache reuses its request.
func cloneOptional(value *uint64) *uint64 {
	if value == nil {
		return nil
	}
	return new(*value)
}

// evaluateConditions reports whether the conditions of write hold for the stored value target. If not, it sets result.
func evaluateConditions(write *wire.Write, target []byte, e *Evaluation, result *wire.WriteResult) bool {
	reason := findFailureReason(write, target)
	if expected := getLatestCondition(write); expected != nil && *expected != e.openHistory(write.Key).GetLatestVersion() {
		reason = wire.Reason_REASON_LATEST_MISMATCH
	}
	if reason == wire.Reason_REASON_UNSPECIFIED {
		return true
	}
	result.Code = wire.Code_CODE_FAILED_PRECONDITION
	if e.RangeVersion >= clusterversion.V5 { // A deduplication record of version 4 has no reason.
		result.Reason = reason
	}
	return false
}

// findFailureReason returns REASON_UNSPECIFIED if the conditions of write hold for the stored value previous.
func findFailureReason(write *wire.Write, previous []byte) wire.Reason {
	switch arguments := write.Arguments; {
	case write.IfAbsent && len(previous) > 0:
		return wire.Reason_REASON_EXISTS
	case !requiresObject(write):
		return wire.Reason_REASON_UNSPECIFIED
	case len(previous) == 0:
		return wire.Reason_REASON_ABSENT
	case write.IfVersion != 0 && write.IfVersion != keys.GetVersion(previous),
		arguments.GetIfRevision() != 0 && arguments.IfRevision != keys.GetRevision(previous),
		arguments.GetIfChecksum() != nil && !bytes.Equal(arguments.IfChecksum, keys.GetChecksum(previous)),
		arguments.GetIfLocation() != nil && !bytes.Equal(arguments.IfLocation, keys.GetLocation(previous)):
		return wire.Reason_REASON_MISMATCH
	default:
		return wire.Reason_REASON_UNSPECIFIED
	}
}

// describeFailedCondition starts with the name of the reason, unless a range of version 4 has left that unspecified.
func describeFailedCondition(write *wire.Write, result *wire.WriteResult) string {
	text, reason := describeAttachmentFailure(write, result), result.Reason
	switch {
	case text != "":
	case reason == wire.Reason_REASON_HISTORY_LIMIT:
		text = fmt.Sprintf("the key has %d noncurrent versions and delete markers, which is the limit; remove some with DeleteVersion", keys.MaxHistoryLength)
	case reason == wire.Reason_REASON_VERSION_EXISTS:
		text = "the key already has a version with this source_version"
	case reason == wire.Reason_REASON_HAS_VERSIONS:
		text = "the key has a version history, which a write without versioning would damage; set versioning, or use DeleteVersion"
	case reason == wire.Reason_REASON_LATEST_MISMATCH:
		text = "if_latest_version does not match the key's latest version, which may be a delete marker"
	case reason == wire.Reason_REASON_LOCATION_ENQUEUED:
		text = "an earlier write of the key may have put the write's location into the garbage queue; read the object again, and set if_revision"
	case write.IfAbsent:
		text = "if_absent is set and the key exists"
	case reason == wire.Reason_REASON_ABSENT:
		text = "the write has a condition on the object, which does not exist"
	case reason == wire.Reason_REASON_MISMATCH && write.Arguments != nil:
		text = "if_version, if_revision, if_checksum or if_location does not match the object"
	case reason == wire.Reason_REASON_MISMATCH:
		text = "if_version does not match the key's version"
	default:
		text = "if_version does not match the key's version, or the key does not exist"
	}
	if name := method.GetReasonName(reason); name != "" {
		return name + ": " + text
	}
	return text
}
