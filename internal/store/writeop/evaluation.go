package writeop

import (
	"bytes"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/keys"
)

// Evaluation is the state that an operation sees. It includes the effects of all earlier operations.
type Evaluation struct {
	// Previous is the stored value at the anchor, or empty if there is no object. It is set only
	// for Cost.ReadsPrevious, and valid only during Evaluate.
	Previous []byte
	// HistoryHead is the value of the anchor's keys.HistoryHead. Both are like Previous, for Cost.ReadsHistory.
	HistoryHead []byte
	// MayHaveHistory says that both have been read.
	MayHaveHistory bool
	// AttachmentHead is the value of the anchor's head in keys.Attachments, and Attachments has that of each attachment
	// of the write. They are like Previous, for Cost.ReadsAttachments.
	AttachmentHead []byte
	Attachments    [][]byte
	Records        RecordReader
	// UnixNanoseconds is the time of the log entry.
	UnixNanoseconds int64
	// LastVersion is the range's counter, which Evaluate may advance.
	LastVersion uint64
	// RangeVersion is the version of the range's state machine.
	RangeVersion clusterversion.Version
	// RecordsLocationsInHeads is that of the wire.Command.
	RecordsLocationsInHeads bool

	// mutations is the result of Evaluate so far, and arena has their suffixes and some of their bodies.
	mutations []Mutation
	arena     []byte
	// removedNullVersion is the stored value of the noncurrent null version that the operation has removed, or empty.
	removedNullVersion []byte
	// enqueuedLocation is that of the version that the operation has enqueued, or empty.
	enqueuedLocation []byte
	// nextHead is the head of the anchor's history after the operation, if hasNextHead is set.
	nextHead    keys.HistoryHead
	hasNextHead bool
}

// EvaluateWrite is Operation.Evaluate with the steps that all operations share.
func (e *Evaluation) EvaluateWrite(write *wire.Write, result *wire.WriteResult) []Mutation {
	lastVersion := e.LastVersion
	mutations := Decode(write).Evaluate(e, result)
	if len(mutations) == 0 || write.Arguments == nil && len(e.HistoryHead) == 0 {
		return mutations
	}
	if e.storesRecordedLocation(write) {
		e.LastVersion, *result = lastVersion, wire.WriteResult{Code: wire.Code_CODE_FAILED_PRECONDITION, Reason: wire.Reason_REASON_LOCATION_ENQUEUED}
		return nil
	}
	e.storeHistoryHead()
	return e.mutations
}

// RecordReader reads dependent records by their whole keys. Its results stay valid, and are empty if there is no
// record. It keeps an error for its owner, which then discards all that it has evaluated.
type RecordReader interface {
	GetRecord(key []byte) (value []byte)
	// FindFirstRecord returns the value with the lowest key in [start, end).
	FindFirstRecord(start, end []byte) (value []byte)
}

// Reset prepares e for the next operation, and invalidates the mutations of the last one.
func (e *Evaluation) Reset() {
	clear(e.mutations)
	e.mutations, e.arena, e.removedNullVersion, e.enqueuedLocation, e.hasNextHead = e.mutations[:0], e.arena[:0], nil, nil, false
}

// TakeMemory returns an empty Evaluation with the buffers of e.
func (e *Evaluation) TakeMemory() Evaluation {
	return Evaluation{mutations: e.mutations[:0], arena: e.arena[:0]}
}

// Mutation is the next state of one record that the anchor owns.
type Mutation struct {
	Keyspace *keys.Keyspace
	// Suffix ends the key of a dependent record.
	Suffix []byte
	// The value is the result of keys.AppendRevisedValue for these, or Body itself if Version is 0.
	Version, Revision       uint64
	ModifiedUnixNanoseconds int64
	Body                    []byte
	IsDelete                bool
}

// takeVersion returns a version or revision above all that the range has assigned.
func (e *Evaluation) takeVersion() uint64 {
	e.LastVersion++
	return e.LastVersion
}

// addMutation returns all mutations of the operation so far.
func (e *Evaluation) addMutation(m Mutation) []Mutation {
	e.mutations = append(e.mutations, m)
	return e.mutations
}

// retainAppended takes the result of appending to e.arena, and returns the appended bytes. They are valid until Reset.
func (e *Evaluation) retainAppended(extended []byte) []byte {
	appended := extended[len(e.arena):]
	e.arena = extended
	return appended
}

// enqueueGarbage adds the stored value removed, which may be empty, to the garbage queue. It leaves out a delete
// marker, and an object whose location nextBody keeps.
func (e *Evaluation) enqueueGarbage(removed, nextBody []byte) {
	location := keys.GetLocation(removed)
	keepsLocation := len(location) > 0 && bytes.Equal(location, keys.GetLocation(nextBody))
	if len(removed) == 0 || keepsLocation || len(location) == 0 && keys.DecodeVersionFields(removed).IsDeleteMarker {
		return
	}
	e.enqueuedLocation = location
	e.addGarbageRecord(removed)
}

func (e *Evaluation) addGarbageRecord(removed []byte) {
	suffix := e.retainAppended(keys.AppendGarbageSuffix(e.arena, keys.GetRevision(removed)))
	e.addMutation(Mutation{Keyspace: keys.Garbage, Suffix: suffix, Body: e.retainAppended(keys.AppendGarbageValue(e.arena, removed, e.UnixNanoseconds))})
}
