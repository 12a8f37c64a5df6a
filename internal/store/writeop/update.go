package writeop

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/net/method"
)

// update changes some fields of one version of its anchor, and gives it a new revision. Only a replica can
// merge those with the others, so its result has the whole new value, in WriteResult.Previous.
type update wire.Write

// EncodeUpdate sets the operation of write, which has none. It appends set_metadata to write.Body.
func EncodeUpdate(write *wire.Write, request *zephyrv1.UpdateRequest) {
	var removedNames [][]byte
	for _, name := range slices.Compact(slices.Sorted(slices.Values(request.RemoveMetadata))) {
		removedNames = append(removedNames, []byte(name))
	}
	write.Body = keys.AppendBody(write.Body, &zephyrv1.PutRequest{UserMetadata: request.SetMetadata})
	write.IfVersion, write.EnqueuePrevious, write.Arguments = request.GetIfVersion(), request.EnqueuePrevious, encodeConditions(request)
	write.Arguments.Update = &wire.UpdateArguments{
		Selector: EncodeSelector(request), Location: bytes.Clone(request.Location), Attributes: bytes.Clone(request.Attributes),
		RemoveMetadata: removedNames,
	}
	encodeChangeLabel(write, request.ChangeLabel)
}

// ListRemovedNames returns the remove_metadata of the request that change encodes.
func ListRemovedNames(change *wire.UpdateArguments) (names []string) {
	for _, name := range change.RemoveMetadata {
		names = append(names, string(name))
	}
	return names
}

func (u *update) BuildRequest(accountName, requestID string) *wire.Message {
	bucket, key := keys.Decode(u.Key)
	arguments, change := u.Arguments, u.Arguments.Update
	return method.Update.Wrap(&zephyrv1.UpdateRequest{
		Bucket: string(bucket), Key: string(key), Account: accountName, RequestId: requestID, FirstSentAt: getFirstSentAt((*wire.Write)(u)),
		Version: encodeOptional(change.Selector.GetVersion()), NullVersion: change.Selector.GetNullVersion(),
		SourceVersion: encodeOptional(string(change.Selector.GetSourceVersion())), Location: change.Location, Attributes: change.Attributes,
		SetMetadata: decodeBody(u.Key, u.Body).UserMetadata, RemoveMetadata: ListRemovedNames(change),
		IfExists: arguments.IfExists, IfRevision: encodeOptional(arguments.IfRevision), IfChecksum: arguments.IfChecksum, IfLocation: arguments.IfLocation,
		IfVersion: encodeOptional(u.IfVersion), EnqueuePrevious: u.EnqueuePrevious, ChangeLabel: string(arguments.ChangeLabel),
	})
}

func (u *update) GetCost() Cost {
	change := u.Arguments.Update
	return Cost{ReadsPrevious: true, ReadsHistory: change.Selector != nil, UsesEnqueuedLocations: change.Location != nil, CopiesPrevious: true, ReturnsPrevious: true}
}

func (u *update) AppendKeyHashes(hashes []uint64) []uint64 { return append(hashes, keys.Hash(u.Key)) }

func (u *update) Evaluate(e *Evaluation, result *wire.WriteResult) []Mutation {
	target := e.Previous
	if selector := u.Arguments.Update.Selector; selector != nil {
		target = e.openHistory(u.Key).FindVersion(selector)
	}
	if !evaluateConditions((*wire.Write)(u), target, e, result) {
		return nil
	}
	current := decodeBody(u.Key, target)
	if current.IsDeleteMarker && e.RangeVersion >= clusterversion.V6 && u.changesOnlyRevision() {
		return e.addMutation(reportUpdate(moveToHistory(e, e.reviseValue(target)), result))
	}
	if len(target) == 0 || current.IsDeleteMarker {
		result.Code = wire.Code_CODE_NOT_FOUND
		return nil
	}
	merged := u.mergeFields(current)
	if keys.ValidateMetadata("user_metadata", merged.UserMetadata) != nil {
		result.Code, result.Reason = wire.Code_CODE_INVALID_ARGUMENT, wire.Reason_REASON_METADATA_LIMIT
		return nil
	}
	body := e.appendEnqueuedLocations(keys.AppendBody(nil, merged), target, u.EnqueuePrevious)
	if !e.checkLocations((*wire.Write)(u), target, body, result) {
		return nil
	}
	next := Mutation{
		Keyspace: keys.Objects, Version: current.Version, Revision: e.takeVersion(),
		ModifiedUnixNanoseconds: current.ModifiedAt.AsTime().UnixNano(), Body: body,
	}
	if u.EnqueuePrevious && len(current.Location) > 0 { // Unlike a Put, an Update of an object without a location replaces no bytes.
		e.enqueueGarbage(target, next.Body)
	}
	if current.Version != keys.GetVersion(e.Previous) {
		next = moveToHistory(e, next)
	}
	e.addMutation(reportUpdate(next, result))
	return e.recordChange((*wire.Write)(u), zephyrv1.ChangeKind_CHANGE_KIND_UPDATE, &next, target)
}

// reportUpdate adds the value of next to result, and returns next.
func reportUpdate(next Mutation, result *wire.WriteResult) Mutation {
	result.Previous = keys.AppendRevisedValue(nil, next.Version, next.Revision, next.ModifiedUnixNanoseconds, next.Body)
	return next
}

// changesOnlyRevision reports whether u has if_revision, and stores no field and no change. It then serves to fail
// the other writes that expect that revision, which is the only Update that a delete marker accepts.
func (u *update) changesOnlyRevision() bool {
	change := u.Arguments.Update
	return u.Arguments.IfRevision != 0 && len(u.Body) == 0 && change.Location == nil && change.Attributes == nil && !HasChangeLabel((*wire.Write)(u))
}

// IsRevisionUpdate reports whether write is an Update that changes only the revision. A front end may have to fence other writes
// with one before it can delete, so it passes a full disk as a delete that copies its object does.
func IsRevisionUpdate(write *wire.Write) bool {
	return write.Arguments.GetUpdate() != nil && (*update)(write).changesOnlyRevision()
}

// mergeFields returns the fields of the updated body.
func (u *update) mergeFields(current *zephyrv1.Object) *zephyrv1.PutRequest {
	change := u.Arguments.Update
	merged := &zephyrv1.PutRequest{
		Size: current.Size, Checksum: current.Checksum, Location: current.Location, Attributes: current.Attributes, UserMetadata: map[string]string{},
		SourceVersion: current.SourceVersion,
	}
	if current.IsVersioned {
		merged.Versioning = zephyrv1.Versioning_VERSIONING_ENABLED
	}
	if change.Location != nil {
		merged.Location = change.Location
	}
	if change.Attributes != nil {
		merged.Attributes = change.Attributes
	}
	maps.Copy(merged.UserMetadata, current.UserMetadata)
	maps.Copy(merged.UserMetadata, decodeBody(u.Key, u.Body).UserMetadata)
	for _, name := range change.RemoveMetadata {
		delete(merged.UserMetadata, string(name))
	}
	return merged
}

func (u *update) AppendFinalValue(buffer []byte, result *wire.WriteResult) ([]byte, bool) {
	return append(buffer, result.Previous...), true
}

func (u *update) DescribeFailure(result *wire.WriteResult) string {
	switch {
	case result.Reason == wire.Reason_REASON_METADATA_LIMIT:
		return fmt.Sprintf("user_metadata would exceed its limit of %d bytes with the entries of set_metadata", keys.MaxUserMetadataBytes)
	case result.Code == wire.Code_CODE_FAILED_PRECONDITION:
		return describeFailedCondition((*wire.Write)(u), result)
	case u.Arguments.Update.Selector != nil:
		return keys.Format(u.Key) + " has no such version, or it is a delete marker"
	default:
		return keys.Format(u.Key) + " does not exist"
	}
}
