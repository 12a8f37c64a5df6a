package writeop

import (
	"bytes"
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/keys"
)

// The location that a caller has read may have entered the garbage queue since, and its bytes may have been freed. A write
// may have no condition, and an Update keeps the version, the size and the checksum, so a condition on those can still hold.

// checkLocations reports whether write, which replaces the stored value target with nextBody, stores no location that
// target remembers as enqueued. If it does, checkLocations sets result.
func (e *Evaluation) checkLocations(write *wire.Write, target, nextBody []byte, result *wire.WriteResult) bool {
	if e.RangeVersion < clusterversion.V6 || keys.IsSystem(write.Key) {
		return true
	}
	enqueued := keys.GetEnqueuedLocations(target)
	if len(enqueued) == 0 {
		return true
	}
	location := keys.GetLocation(nextBody)
	isEnqueued := func(a *wire.AttachmentArguments) bool { return enqueued.Contains(a.Location) }
	if enqueued.Contains(location) || slices.ContainsFunc(write.Arguments.GetAttachments(), isEnqueued) || enqueued.IsFull() && mayWriteBack(write, target, nextBody) {
		result.Code, result.Reason = wire.Code_CODE_FAILED_PRECONDITION, wire.Reason_REASON_LOCATION_ENQUEUED
		return false
	}
	return true
}

// mayWriteBack reports whether write may be a put of the fields that target had before any number of relocations.
func mayWriteBack(write *wire.Write, target, nextBody []byte) bool {
	arguments, location := write.Arguments, keys.GetLocation(nextBody)
	if arguments.GetUpdate() != nil || arguments.GetIfRevision() != 0 || arguments.GetIfLocation() != nil || len(location) == 0 || bytes.Equal(location, keys.GetLocation(target)) {
		return false
	}
	current, next := decodeBody(write.Key, target), decodeBody(write.Key, nextBody)
	return current.Size == next.Size && bytes.Equal(current.Checksum, next.Checksum)
}

// appendEnqueuedLocations completes nextBody, which an Update gives to the stored value target.
func (e *Evaluation) appendEnqueuedLocations(nextBody, target []byte, enqueuesPrevious bool) []byte {
	if e.RangeVersion < clusterversion.V6 {
		return nextBody
	}
	enqueued := keys.GetEnqueuedLocations(target)
	if location := keys.GetLocation(target); enqueuesPrevious && len(location) > 0 && !bytes.Equal(location, keys.GetLocation(nextBody)) {
		enqueued = enqueued.AddLocation(location)
	}
	return enqueued.AppendField(nextBody)
}

// inheritEnqueuedLocations returns the body to store for write, a put that has replaced e.Previous. It follows evaluateReplacement.
func (e *Evaluation) inheritEnqueuedLocations(write *wire.Write) []byte {
	// A write that needs no read has e.Previous only in a bucket with versions, which must not change its effect.
	if len(e.Previous) == 0 && len(e.enqueuedLocation) == 0 || e.RangeVersion < clusterversion.V6 || !getObjectCost(write).ReadsPrevious {
		return write.Body
	}
	enqueued := keys.GetEnqueuedLocations(e.Previous)
	if len(e.enqueuedLocation) > 0 {
		enqueued = enqueued.AddLocation(e.enqueuedLocation)
	}
	if inherited := enqueued.GetNewest(keys.MaxInheritedLocations); len(inherited) > 0 {
		return e.retainAppended(inherited.AppendField(append(e.arena, write.Body...)))
	}
	return write.Body
}

// An object cannot record what is enqueued beside it or in its place. So the head of a key's history records the enqueued
// locations of all its versions, and the head of its attachments those of the attachments.

// getNextHistoryLocations returns the enqueued locations for the head of the anchor's history after the operation.
func (e *Evaluation) getNextHistoryLocations() keys.EnqueuedLocations {
	enqueued := keys.GetEnqueuedLocations(e.HistoryHead)
	if !e.RecordsLocationsInHeads {
		return enqueued
	}
	if len(enqueued) == 0 {
		enqueued = keys.GetEnqueuedLocations(e.Previous)
	}
	if len(e.enqueuedLocation) > 0 {
		enqueued = enqueued.AddLocation(e.enqueuedLocation)
	}
	return enqueued
}

// storesRecordedLocation reports whether write gives a record a location that the anchor's object or one of its heads
// records as enqueued. An import may do that, because it takes the location out of the queue.
func (e *Evaluation) storesRecordedLocation(write *wire.Write) bool {
	if cost := Decode(write).GetCost(); !cost.ReadsPrevious && !cost.ReadsAttachments || write.Arguments.GetImport() != nil {
		return false
	}
	enqueued := slices.Concat(keys.GetEnqueuedLocations(e.HistoryHead), keys.GetEnqueuedLocations(e.AttachmentHead))
	if e.RecordsLocationsInHeads && write.Arguments.GetWritesOnlyAttachments() { // The other operations have passed checkLocations.
		enqueued = append(enqueued, keys.GetEnqueuedLocations(e.Previous)...)
	}
	if len(enqueued) == 0 {
		return false
	}
	isRefused := func(location []byte) bool {
		return len(location) > 0 && enqueued.Contains(location) && !e.hasLocation(write, location)
	}
	return isRefused(keys.GetLocation(write.Body)) || isRefused(write.Arguments.GetUpdate().GetLocation()) ||
		slices.ContainsFunc(write.Arguments.GetAttachments(), func(a *wire.AttachmentArguments) bool { return isRefused(a.Location) })
}

// hasLocation reports whether the anchor's object, or a record that write names, has location. Records can share one, and
// the garbage queue withholds it until the last of them is gone.
func (e *Evaluation) hasLocation(write *wire.Write, location []byte) bool {
	isEqual := func(value []byte) bool { return bytes.Equal(keys.GetLocation(value), location) }
	selector := write.Arguments.GetUpdate().GetSelector()
	return Decode(write).GetCost().ReadsPrevious && isEqual(e.Previous) || slices.ContainsFunc(e.Attachments, isEqual) ||
		selector != nil && isEqual(e.openHistory(write.Key).FindVersion(selector))
}
