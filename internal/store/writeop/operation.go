// Package writeop defines the operations that change a range, each as one type: how a request is encoded
// as a wire.Write, what it costs, and which mutations it makes. It has no state and does no I/O.
//
// The anchor of an operation is Write.Key, the storage key of an object that need not exist. The anchor routes the
// operation, selects its deduplication record for a snapshot, and owns every record that it reads or writes. So no
// split divides an operation, or separates it from the record that answers its retry.
//
// The flat fields of wire.Write encode what version 4 has. They are frozen, because the payload hash of a retry
// must match across an upgrade. Every later operation, condition and option is a field of Write.Arguments.
package writeop

import (
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
)

// Operation is a typed view of a wire.Write, whose memory it shares.
type Operation interface {
	GetCost() Cost
	// AppendKeyHashes appends at least one hash of a written key, for the witnesses. The hash of the anchor
	// is among them if the operation can change the answer of a Get, and it invalidates the cached object.
	AppendKeyHashes(hashes []uint64) []uint64
	// Evaluate sets result, which is empty, and returns the changes. A failed condition returns none. Every replica
	// calls it through e.EvaluateWrite, so it may depend only on the operation and on e. The mutations are valid until e.Reset.
	Evaluate(e *Evaluation, result *wire.WriteResult) []Mutation

	// BuildRequest returns a request that has this encoding, for the cache of another cell.
	BuildRequest(accountName, requestID string) *wire.Message
	// AppendFinalValue appends the stored value of the anchor after a result with IsFinal, which is empty for no object.
	// It returns false if the operation and its result do not determine that value.
	AppendFinalValue(buffer []byte, result *wire.WriteResult) (value []byte, isKnown bool)
	// DescribeFailure returns the message for a code that Evaluate has set: FAILED_PRECONDITION, NOT_FOUND,
	// or INVALID_ARGUMENT with a reason.
	DescribeFailure(result *wire.WriteResult) string
}

// Decode returns the operation that write encodes. It does not allocate.
func Decode(write *wire.Write) Operation {
	switch {
	case write.Arguments.GetUpdate() != nil:
		return (*update)(write)
	case write.Arguments.GetDeleteVersion() != nil:
		return (*versionDeletion)(write)
	case write.Arguments.GetWritesOnlyAttachments():
		return (*attachmentWrite)(write)
	case IsAcknowledgement(write):
		return (*acknowledgement)(write)
	case write.IsDelete:
		return (*deletion)(write)
	default:
		return (*put)(write)
	}
}

// Cost is what an operation takes beyond its encoding, as far as that is known before its evaluation.
type Cost struct {
	// ReadsPrevious makes every replica read the object at the anchor.
	ReadsPrevious bool
	// ReadsHistory makes every replica also read the head of the anchor's history. It requires ReadsPrevious.
	ReadsHistory bool
	// RequiresNoHistory means that the operation would destroy a version. A replica that cannot exclude a history of the anchor
	// must read as for ReadsHistory, and set Evaluation.MayHaveHistory.
	RequiresNoHistory bool
	// UsesEnqueuedLocations makes such a replica read as for ReadsHistory too, for the enqueued locations in the head.
	UsesEnqueuedLocations bool
	// ReadsAttachments makes every replica read the head of the anchor's attachments, and each that the operation names.
	ReadsAttachments bool
	// CopiesPrevious means that the operation stores a copy of that object. See admission.MaxCopyingWrites.
	CopiesPrevious bool
	// ReturnsPrevious means that the result, and so the deduplication record, has that object or a changed copy.
	ReturnsPrevious bool
	// FreesSpace lets the operation pass while a disk is too full for new records.
	FreesSpace bool
}

// ReadsDependentRecords reports whether the result of the operation depends on other records than the anchor's object.
func (c Cost) ReadsDependentRecords() bool { return c.ReadsHistory || c.ReadsAttachments }

// CountBytes returns the size of the parts of write whose length varies. Each attachment, and each acknowledged
// change, counts as a record of its own.
func CountBytes(write *wire.Write) int {
	byteCount := len(write.Key) + len(write.Body)
	if write.Arguments != nil {
		byteCount += write.Arguments.SizeVT() + len(write.Arguments.Attachments)*(len(write.Key)+attachmentOverheadBytes) +
			len(write.Arguments.AcknowledgedRevisions)*len(write.Key)
	}
	return byteCount
}

// GetMinVersion returns the lowest version of a range whose log may have write.
func GetMinVersion(write *wire.Write) clusterversion.Version {
	switch {
	case write.Arguments == nil:
		return clusterversion.V4
	case write.Arguments.Import != nil, hasLatestCondition(write):
		return clusterversion.V6
	default:
		return clusterversion.V5
	}
}
