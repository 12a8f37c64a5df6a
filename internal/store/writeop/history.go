package writeop

import (
	"bytes"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
)

// History is the versions of one key. keys.HistoryHead describes their records.
type History struct {
	Key []byte
	// Current is the stored value of the key's object, or empty.
	Current []byte
	Head    keys.HistoryHead
	Records RecordReader
}

// SelectingRequest is a request that may name a version.
type SelectingRequest interface {
	GetVersion() uint64
	GetNullVersion() bool
	GetSourceVersion() string
}

// EncodeSelector returns nil if request names no version.
func EncodeSelector(request SelectingRequest) *wire.VersionSelector {
	if request.GetVersion() == 0 && !request.GetNullVersion() && request.GetSourceVersion() == "" {
		return nil
	}
	return &wire.VersionSelector{Version: request.GetVersion(), NullVersion: request.GetNullVersion(), SourceVersion: []byte(request.GetSourceVersion())}
}

// FindVersion returns the stored value of the version that selector names, which is empty if there is none.
func (h History) FindVersion(selector *wire.VersionSelector) []byte {
	switch {
	case selector.Version != 0:
		return h.getValue(selector.Version)
	case len(selector.SourceVersion) > 0:
		// A restore does not load an object whose key a client has written, so this record may name no version.
		return h.getValue(keys.GetVersion(h.Records.GetRecord(keys.AppendSourceSuffix(keys.History.AppendKeyPrefix(nil, h.Key), selector.SourceVersion))))
	case !selector.NullVersion:
		return h.getValue(h.GetLatestVersion())
	case len(h.Current) > 0 && !keys.DecodeVersionFields(h.Current).IsVersioned:
		return h.Current
	default:
		return h.getValue(h.Head.NullVersion)
	}
}

// GetLatestVersion returns 0 if the key has neither an object nor a delete marker in its place.
func (h History) GetLatestVersion() uint64 {
	if len(h.Current) > 0 {
		return keys.GetVersion(h.Current)
	}
	return h.Head.LatestMarker
}

func (h History) getValue(version uint64) []byte {
	switch version {
	case 0:
		return nil
	case keys.GetVersion(h.Current):
		return h.Current
	default:
		return h.Records.GetRecord(keys.AppendVersionKey(nil, h.Key, version))
	}
}

// findPredecessor returns the stored value of the newest version below version. The seek starts there, and so does
// not pass the deleted records of newer versions.
func (h History) findPredecessor(version uint64) []byte {
	if h.Head.Length == 0 {
		return nil
	}
	return h.Records.FindFirstRecord(append(keys.AppendVersionKey(nil, h.Key, version), 0), append(keys.History.AppendKeyPrefix(nil, h.Key), keys.HistorySourceKind))
}

func (e *Evaluation) openHistory(anchor []byte) History {
	return History{Key: anchor, Current: e.Previous, Head: keys.DecodeHistoryHead(e.HistoryHead), Records: e.Records}
}

// checkNoHistory reports whether the anchor has at most a current null version. If not, it sets result.
func (e *Evaluation) checkNoHistory(result *wire.WriteResult) bool {
	if e.MayHaveHistory && (keys.DecodeHistoryHead(e.HistoryHead) != keys.HistoryHead{} || keys.DecodeVersionFields(e.Previous).IsVersioned) {
		result.Code, result.Reason = wire.Code_CODE_FAILED_PRECONDITION, wire.Reason_REASON_HAS_VERSIONS
		return false
	}
	return true
}

// MayStartHistory reports whether write can give a version history to a key without one.
func MayStartHistory(write *wire.Write) bool { return hasVersioning(write) }

func hasVersioning(write *wire.Write) bool {
	return write.Arguments.GetVersioning() != zephyrv1.Versioning_VERSIONING_UNSPECIFIED
}

// extendHistory makes room for the version that write, a put or a delete with versioning, takes next. It returns the
// null version that this has removed for good, if any. If it refuses write, it sets result and adds no mutation.
func extendHistory(write *wire.Write, e *Evaluation, result *wire.WriteResult) (removed []byte, isAccepted bool) {
	h, added := e.openHistory(write.Key), keys.DecodeVersionFields(write.Body)
	if len(added.SourceVersion) > 0 && len(h.FindVersion(&wire.VersionSelector{SourceVersion: added.SourceVersion})) > 0 {
		result.Code, result.Reason = wire.Code_CODE_FAILED_PRECONDITION, wire.Reason_REASON_VERSION_EXISTS
		return nil, false
	}
	if !evaluateConditions(write, h.Current, e, result) {
		return nil, false
	}
	if !added.IsVersioned {
		removed = h.FindVersion(&wire.VersionSelector{NullVersion: true})
	}
	removedVersion, currentVersion, addedVersion := keys.GetVersion(removed), keys.GetVersion(h.Current), e.LastVersion+1
	if removedVersion != 0 && removedVersion != currentVersion {
		h.removeRecord(e, removedVersion)
		e.removedNullVersion = removed
	}
	if currentVersion != 0 && currentVersion != removedVersion {
		h.countRecord(currentVersion, keys.DecodeVersionFields(h.Current))
		e.addMutation(Mutation{Keyspace: keys.History, Suffix: e.retainVersionSuffix(currentVersion), Body: h.Current})
	}
	if h.Head.LatestMarker = 0; added.IsDeleteMarker {
		h.countRecord(addedVersion, added)
		h.Head.LatestMarker = addedVersion
	}
	if h.Head.Length > keys.MaxHistoryLength {
		e.Reset()
		result.Code, result.Reason = wire.Code_CODE_INVALID_ARGUMENT, wire.Reason_REASON_HISTORY_LIMIT
		return nil, false
	}
	if len(added.SourceVersion) > 0 {
		suffix := e.retainAppended(keys.AppendSourceSuffix(e.arena, added.SourceVersion))
		e.addMutation(Mutation{Keyspace: keys.History, Suffix: suffix, Body: e.retainAppended(keys.AppendVersionValue(e.arena, addedVersion))})
	}
	e.nextHead, e.hasNextHead = h.Head, true
	return removed, true
}

// countRecord updates h.Head for a new record of version.
func (h *History) countRecord(version uint64, fields keys.VersionFields) {
	if h.Head.Length++; !fields.IsVersioned {
		h.Head.NullVersion = version
	}
}

// removeRecord deletes the record of version, and updates h.Head.
func (h *History) removeRecord(e *Evaluation, version uint64) {
	e.addMutation(Mutation{Keyspace: keys.History, Suffix: e.retainVersionSuffix(version), IsDelete: true})
	h.Head.Length = max(h.Head.Length, 1) - 1 // A partial backup may have lacked the head.
	if h.Head.NullVersion == version {
		h.Head.NullVersion = 0
	}
	if h.Head.LatestMarker == version {
		h.Head.LatestMarker = 0
	}
}

var headSuffix = []byte{keys.HistoryHeadKind}

// storeHistoryHead follows the other mutations of an operation, and stores the head if it has changed. A key with a single
// version keeps its head only for the enqueued locations.
func (e *Evaluation) storeHistoryHead() {
	if !e.hasNextHead {
		e.nextHead = keys.DecodeHistoryHead(e.HistoryHead)
	}
	hasRecords := e.nextHead != keys.HistoryHead{}
	var value []byte
	if hasRecords || len(e.HistoryHead) > 0 && e.leavesObject() {
		if enqueued := e.getNextHistoryLocations(); hasRecords || len(enqueued) > 0 {
			value = e.retainAppended(enqueued.AppendField(keys.AppendHistoryHead(e.arena, e.nextHead)))
		}
	}
	if !bytes.Equal(value, e.HistoryHead) {
		e.addMutation(Mutation{Keyspace: keys.History, Suffix: headSuffix, Body: value, IsDelete: value == nil})
	}
}

// leavesObject reports whether the anchor has an object after e.mutations.
func (e *Evaluation) leavesObject() bool {
	for index := range e.mutations {
		if e.mutations[index].Keyspace == keys.Objects {
			return !e.mutations[index].IsDelete
		}
	}
	return len(e.Previous) > 0
}

// moveToHistory returns object, a mutation of the anchor's object, as one of the record of its version.
func moveToHistory(e *Evaluation, object Mutation) Mutation {
	object.Keyspace, object.Suffix = keys.History, e.retainVersionSuffix(object.Version)
	return object
}

func (e *Evaluation) retainVersionSuffix(version uint64) []byte {
	return e.retainAppended(keys.AppendVersionSuffix(e.arena, version))
}
