package writeop

import (
	"bytes"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/net/method"
)

// versionDeletion removes one version of its anchor for good. If that is the latest, it promotes the next.
type versionDeletion wire.Write

// EncodeDeleteVersion sets the operation of write, which has none.
func EncodeDeleteVersion(write *wire.Write, request *zephyrv1.DeleteVersionRequest) {
	write.IfVersion, write.EnqueuePrevious, write.Arguments = request.GetIfVersion(), request.EnqueuePrevious, encodeConditions(request)
	write.Arguments.DeleteVersion, write.Arguments.IfLatestVersion = EncodeSelector(request), cloneOptional(request.IfLatestVersion)
	encodeChangeLabel(write, request.ChangeLabel)
}

func (d *versionDeletion) BuildRequest(accountName, requestID string) *wire.Message {
	bucket, key := keys.Decode(d.Key)
	arguments, selector := d.Arguments, d.Arguments.DeleteVersion
	return method.DeleteVersion.Wrap(&zephyrv1.DeleteVersionRequest{
		Bucket: string(bucket), Key: string(key), Account: accountName, RequestId: requestID, FirstSentAt: getFirstSentAt((*wire.Write)(d)),
		Version: encodeOptional(selector.Version), NullVersion: selector.NullVersion, SourceVersion: encodeOptional(string(selector.SourceVersion)),
		IfExists: arguments.IfExists, IfRevision: encodeOptional(arguments.IfRevision), IfChecksum: arguments.IfChecksum, IfLocation: arguments.IfLocation,
		IfVersion: encodeOptional(d.IfVersion), EnqueuePrevious: d.EnqueuePrevious, ChangeLabel: string(arguments.ChangeLabel), IfLatestVersion: arguments.IfLatestVersion,
	})
}

func (d *versionDeletion) GetCost() Cost {
	return Cost{ReadsPrevious: true, ReadsHistory: true, CopiesPrevious: true, ReturnsPrevious: true, FreesSpace: true}
}

// IsPlainVersionDeletion reports whether write is a DeleteVersion that copies the removed version only to its result. That
// is the only way to free the space of a version, so it passes a full disk as a plain delete does.
func IsPlainVersionDeletion(write *wire.Write) bool {
	return write.Arguments.GetDeleteVersion() != nil && !write.EnqueuePrevious && !HasChangeLabel(write)
}

func (d *versionDeletion) AppendKeyHashes(hashes []uint64) []uint64 {
	return append(hashes, keys.Hash(d.Key))
}

func (d *versionDeletion) Evaluate(e *Evaluation, result *wire.WriteResult) []Mutation {
	h := e.openHistory(d.Key)
	removed := h.FindVersion(d.Arguments.DeleteVersion)
	if !evaluateConditions((*wire.Write)(d), removed, e, result) || len(removed) == 0 {
		return nil
	}
	result.Previous = bytes.Clone(removed)
	version := keys.GetVersion(removed)
	isLatest := version == h.GetLatestVersion()
	if version != keys.GetVersion(h.Current) {
		h.removeRecord(e, version)
	}
	if sourceVersion := keys.DecodeVersionFields(removed).SourceVersion; len(sourceVersion) > 0 {
		e.addMutation(Mutation{Keyspace: keys.History, Suffix: e.retainAppended(keys.AppendSourceSuffix(e.arena, sourceVersion)), IsDelete: true})
	}
	var promoted *Mutation
	if isLatest {
		object := h.promotePredecessor(e, version)
		if e.addMutation(object); !object.IsDelete {
			promoted = &object
		}
	}
	if d.EnqueuePrevious {
		e.enqueueGarbage(removed, nil)
	}
	e.nextHead, e.hasNextHead = h.Head, true
	return e.recordChange((*wire.Write)(d), zephyrv1.ChangeKind_CHANGE_KIND_DELETE_VERSION, promoted, removed)
}

// promotePredecessor makes the newest version below version the latest, and returns the next state of the anchor's object.
// The promoted version takes a new revision, so a write fails whose if_revision is from when that version was noncurrent.
func (h *History) promotePredecessor(e *Evaluation, version uint64) Mutation {
	promoted := h.findPredecessor(version)
	if len(promoted) == 0 || keys.DecodeVersionFields(promoted).IsDeleteMarker {
		if h.Head.LatestMarker = keys.GetVersion(promoted); len(promoted) > 0 && e.RangeVersion >= clusterversion.V6 {
			e.addMutation(moveToHistory(e, e.reviseValue(promoted)))
		}
		return Mutation{Keyspace: keys.Objects, IsDelete: true}
	}
	h.removeRecord(e, keys.GetVersion(promoted))
	return e.reviseValue(promoted)
}

// reviseValue returns a stored value as the anchor's object, with a new revision.
func (e *Evaluation) reviseValue(value []byte) Mutation {
	object := Mutation{Keyspace: keys.Objects, Version: keys.GetVersion(value), Revision: e.takeVersion()}
	object.ModifiedUnixNanoseconds, object.Body = keys.SplitValue(value)
	return object
}

func (d *versionDeletion) AppendFinalValue([]byte, *wire.WriteResult) ([]byte, bool) {
	return nil, false
}

func (d *versionDeletion) DescribeFailure(result *wire.WriteResult) string {
	return describeFailedCondition((*wire.Write)(d), result)
}
