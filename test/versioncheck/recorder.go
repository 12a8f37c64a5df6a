// Package versioncheck generates calls on the version histories and the attachments of some keys, and checks their
// results against S3's rules. The simulation and the promise check share it. The caller sends the requests and supplies all times.
package versioncheck

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/anishathalye/porcupine"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
)

// searchTimeout turns an endless search into an error. Each write of unknown outcome can double the search.
const searchTimeout = time.Minute

// Interval is the time from the start of a call until its end, on a clock that never goes back.
type Interval struct{ Start, End int64 }

// Recorder has the calls on some keys, which start without versions. It is safe for concurrent use.
type Recorder struct {
	Bucket string
	// Keys is sorted, and none is a prefix of another.
	Keys []string
	// HasAttachments gives attachments to some writes, and takes versioning from some.
	HasAttachments bool
	// StartsBeforeVersion6 accepts that a promoted delete marker keeps its revision.
	StartsBeforeVersion6 bool

	mutex      sync.Mutex
	operations map[string][]*porcupine.Operation
	// numbers has the version number of each id that a result has shown.
	numbers map[uint64]uint64
	// recentIDs has, by key, the versions that writes are most likely to name.
	recentIDs map[string][]uint64
	lastID    uint64
	errs      []error
	// attachmentRevisions has the revision of the attachments of each id that a result has shown, and seenAttachments
	// the last listed ones of each key.
	attachmentRevisions map[uint64]uint64
	seenAttachments     map[string]attachmentIDs
}

// NewRecorder returns an empty Recorder.
func NewRecorder(bucket string, keys []string) *Recorder {
	return &Recorder{
		Bucket: bucket, Keys: keys, operations: map[string][]*porcupine.Operation{}, numbers: map[uint64]uint64{}, recentIDs: map[string][]uint64{},
		attachmentRevisions: map[uint64]uint64{}, seenAttachments: map[string]attachmentIDs{},
	}
}

// Clone returns a Recorder with the calls so far, to which the caller may add reads.
func (r *Recorder) Clone() *Recorder {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	clone := NewRecorder(r.Bucket, r.Keys)
	clone.StartsBeforeVersion6 = r.StartsBeforeVersion6
	for _, key := range r.Keys {
		clone.operations[key] = slices.Clone(r.operations[key])
	}
	clone.numbers, clone.attachmentRevisions = maps.Clone(r.numbers), maps.Clone(r.attachmentRevisions)
	return clone
}

// Write is a write that may be sent any number of times.
type Write struct {
	Key string
	// One of these two is set.
	Request           *zephyrv1.BatchOperation
	AttachmentRequest *zephyrv1.WriteAttachmentsRequest
	operation         *porcupine.Operation
	result            *zephyrv1.BatchResult
}

// Read is a GetVersion.
type Read struct {
	Request  *zephyrv1.GetVersionRequest
	selector selector
}

// hasSource selects the versions that have their id as source_version, unless they are null versions.
func hasSource(id uint64) bool { return id%3 == 0 }

// drawSelector returns a selector other than the zero value, and its fields in a request.
func (r *Recorder) drawSelector(random *rand.Rand, key string) (selector, *zephyrv1.GetVersionRequest) {
	request, recent := &zephyrv1.GetVersionRequest{Bucket: r.Bucket, Key: key}, r.recentIDs[key]
	if len(recent) == 0 || random.IntN(8) == 0 {
		request.NullVersion = true
		return selector{isNull: true}, request
	}
	id := recent[random.IntN(1+random.IntN(len(recent)))]
	if hasSource(id) && id%2 == 0 {
		request.SourceVersion = new(fmt.Sprint(id))
	} else {
		request.Version = new(r.numbers[id])
	}
	return selector{id: id}, request
}

// StartWrite returns a random write of key, which may take effect at any time from start on.
func (r *Recorder) StartWrite(random *rand.Rand, key string, start int64, firstSentAt time.Time) *Write {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.lastID++
	in, request := input{kind: kindAdd}, &zephyrv1.BatchOperation{}
	id, requestID, sentAt := r.lastID, fmt.Sprint(r.lastID), timestamppb.New(firstSentAt)
	named, fields := r.drawSelector(random, key)
	versioning, sourceVersion := zephyrv1.Versioning_VERSIONING_ENABLED, ""
	if hasSource(id) {
		sourceVersion = fmt.Sprint(id)
	} else if random.IntN(3) == 0 {
		versioning = zephyrv1.Versioning_VERSIONING_SUSPENDED
	}
	in.added = version{id: id, isNull: versioning == zephyrv1.Versioning_VERSIONING_SUSPENDED}
	switch choice := random.IntN(10); {
	case choice < 3:
		in.ifAbsent = random.IntN(4) == 0
		request.Request = &zephyrv1.BatchOperation_Put{Put: &zephyrv1.PutRequest{
			Bucket: r.Bucket, Key: key, RequestId: requestID, FirstSentAt: sentAt, Versioning: versioning, SourceVersion: sourceVersion,
			Size: id, IfAbsent: in.ifAbsent, ReturnPrevious: true,
		}}
	case choice < 4:
		in.added.isMarker = true
		request.Request = &zephyrv1.BatchOperation_Delete{Delete: &zephyrv1.DeleteRequest{
			Bucket: r.Bucket, Key: key, RequestId: requestID, FirstSentAt: sentAt, Versioning: versioning, SourceVersion: sourceVersion,
			ModifiedAt: &timestamppb.Timestamp{Seconds: int64(id)}, ReturnPrevious: true,
		}}
	case choice < 5:
		in = input{kind: kindUpdate, selector: named, added: version{updateID: id}}
		request.Request = &zephyrv1.BatchOperation_Update{Update: &zephyrv1.UpdateRequest{
			Bucket: r.Bucket, Key: key, RequestId: requestID, FirstSentAt: sentAt, Attributes: fmt.Append(nil, id),
			Version: fields.Version, NullVersion: fields.NullVersion, SourceVersion: fields.SourceVersion,
		}}
	default:
		in = input{kind: kindDeleteVersion, selector: named}
		request.Request = &zephyrv1.BatchOperation_DeleteVersion{DeleteVersion: &zephyrv1.DeleteVersionRequest{
			Bucket: r.Bucket, Key: key, RequestId: requestID, FirstSentAt: sentAt,
			Version: fields.Version, NullVersion: fields.NullVersion, SourceVersion: fields.SourceVersion,
		}}
	}
	if r.HasAttachments && in.kind == kindAdd {
		r.extendWrite(random, key, &in, request)
	}
	return &Write{Key: key, Request: request, operation: r.addOperation(key, in, nil, Interval{start, math.MaxInt64})}
}

func (r *Recorder) addOperation(key string, in input, out *output, call Interval) *porcupine.Operation {
	operation := &porcupine.Operation{Input: in, Output: out, Call: call.Start, Return: call.End}
	r.operations[key] = append(r.operations[key], operation)
	return operation
}

// FinishWrite records a definite result of w: a response, failed_precondition or not_found.
func (r *Recorder) FinishWrite(w *Write, result *zephyrv1.BatchResult, end int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if w.result != nil {
		if !proto.Equal(w.result, result) {
			r.errs = append(r.errs, fmt.Errorf("%v returned %v, and then %v", w.Request, w.result, result))
		}
		return
	}
	out := &output{isRefused: result.GetError() != nil}
	if reason, _, hasReason := strings.Cut(result.GetError().GetMessage(), ": "); hasReason {
		out.reason = reason
	}
	returned := cmp.Or(result.GetPut().GetPrevious(), result.GetDelete().GetPrevious(), result.GetUpdate().GetObject(), result.GetDeleteVersion().GetPrevious())
	if returned != nil {
		out.versions = []version{r.recordObject(returned)}
	}
	if added := cmp.Or(result.GetPut().GetObject(), result.GetDelete().GetDeleteMarker()); added != nil {
		r.recentIDs[w.Key] = slices.Insert(r.recentIDs[w.Key], 0, r.recordObject(added).id)
		r.recordRevision(r.recentIDs[w.Key][0], added.Version)
	} else if result.GetDeleteVersion() != nil && returned != nil {
		r.recentIDs[w.Key] = slices.DeleteFunc(r.recentIDs[w.Key], func(id uint64) bool { return id == out.versions[0].id })
	}
	w.result, w.operation.Output, w.operation.Return = result, out, end
}

func (r *Recorder) recordObject(object *zephyrv1.Object) version {
	described := describeObject(object)
	if r.numbers[described.id] = cmp.Or(r.numbers[described.id], object.Version); r.numbers[described.id] != object.Version {
		r.errs = append(r.errs, fmt.Errorf("%v had the version %d before", object, r.numbers[described.id]))
	}
	if hasSource(described.id) != (object.SourceVersion == fmt.Sprint(described.id)) {
		r.errs = append(r.errs, fmt.Errorf("%v has a wrong source_version", object))
	}
	return described
}

// NewRead returns a random GetVersion of key.
func (r *Recorder) NewRead(random *rand.Rand, key string) Read {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if random.IntN(3) == 0 {
		return Read{Request: &zephyrv1.GetVersionRequest{Bucket: r.Bucket, Key: key}}
	}
	named, request := r.drawSelector(random, key)
	return Read{request, named}
}

// RecordRead records the response to read, which is nil for not_found.
func (r *Recorder) RecordRead(read Read, response *zephyrv1.GetVersionResponse, call Interval) {
	var entries []*zephyrv1.VersionEntry
	if response != nil {
		entries = []*zephyrv1.VersionEntry{{Object: response.Object, IsLatest: response.IsLatest, IsDeleteMarker: response.IsDeleteMarker}}
	}
	r.recordEntries(read.Request.Key, input{kind: kindGetVersion, selector: read.selector}, entries, call)
}

// RecordGet records the object that a Get has returned, which is nil for not_found.
func (r *Recorder) RecordGet(key string, object *zephyrv1.Object, call Interval) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	out := &output{revision: max(object.GetRevision(), object.GetVersion())}
	if object != nil {
		out.versions = []version{r.recordObject(object)}
	}
	r.addOperation(key, input{kind: kindGet}, out, call)
}

// RecordHistory records all versions that key had at one moment of call.
func (r *Recorder) RecordHistory(key string, entries []*zephyrv1.VersionEntry, call Interval) {
	r.recordEntries(key, input{kind: kindList}, entries, call)
}

func (r *Recorder) recordEntries(key string, in input, entries []*zephyrv1.VersionEntry, call Interval) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.addOperation(key, in, r.describeEntries(key, entries), call)
}

func (r *Recorder) describeEntries(key string, entries []*zephyrv1.VersionEntry) *output {
	out := &output{}
	for index, entry := range entries {
		out.versions = append(out.versions, r.recordObject(entry.Object))
		if entry.Object.Key != key || entry.IsDeleteMarker != entry.Object.IsDeleteMarker || index > 0 && (entry.IsLatest || entry.Object.Version >= entries[index-1].Object.Version) {
			r.errs = append(r.errs, fmt.Errorf("the entry at index %d is wrong among the versions of %q: %v", index, key, entries))
		}
		if out.isLatest = out.isLatest || entry.IsLatest; entry.IsLatest && (!entry.IsDeleteMarker || !r.StartsBeforeVersion6) {
			out.revision = entry.Object.Revision
		}
	}
	return out
}

// RecordListing checks the entries of all pages of a listing of r.Keys. It must have, in order, each version that
// existed throughout call.
func (r *Recorder) RecordListing(entries []*zephyrv1.VersionEntry, call Interval) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	isListed := map[uint64]bool{}
	for index, entry := range entries {
		isListed[r.recordObject(entry.Object).id] = true
		if previous := entries[max(0, index-1)].Object; index > 0 && cmp.Or(cmp.Compare(previous.Key, entry.Object.Key), cmp.Compare(entry.Object.Version, previous.Version)) >= 0 {
			r.errs = append(r.errs, fmt.Errorf("a listing has %v after %v", entry.Object, previous))
		}
	}
	for _, key := range r.Keys {
		mustBeListed := map[uint64]bool{}
		for _, operation := range r.operations[key] { // A removal follows the write of its version.
			switch in, out := operation.Input.(input), operation.Output.(*output); {
			case in.kind == kindAdd && !in.added.isNull && operation.Return < call.Start && !out.isRefused:
				mustBeListed[in.added.id] = true
			case in.kind == kindDeleteVersion:
				if delete(mustBeListed, in.selector.id); operation.Return < call.Start && isListed[in.selector.id] {
					r.errs = append(r.errs, fmt.Errorf("a listing during %v has the removed version %d of %q", call, in.selector.id, key))
				}
			}
		}
		for _, id := range slices.Sorted(maps.Keys(mustBeListed)) {
			if !isListed[id] {
				r.errs = append(r.errs, fmt.Errorf("a listing during %v lacks version %d of %q", call, id, key))
			}
		}
	}
}

// CountOperations returns the number of calls that Check orders.
func (r *Recorder) CountOperations() (count int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, operations := range r.operations {
		count += len(operations)
	}
	return count
}

// Check returns an error unless all results are valid, and the calls on each key are linearizable. Calls may be in flight.
func (r *Recorder) Check() error {
	r.mutex.Lock()
	histories, err := make([][]porcupine.Operation, len(r.Keys)), errors.Join(r.errs[:min(len(r.errs), 3)]...)
	for index, key := range r.Keys {
		for _, operation := range r.operations[key] {
			histories[index] = append(histories[index], *operation)
		}
	}
	r.mutex.Unlock()
	for index, history := range histories {
		if err != nil || porcupine.CheckOperationsTimeout(model, omitUnseenWrites(history), searchTimeout) == porcupine.Ok {
			continue
		}
		if result := porcupine.CheckOperationsTimeout(model, history, searchTimeout); result != porcupine.Ok {
			var text strings.Builder
			for _, operation := range history {
				fmt.Fprintf(&text, "\n%d to %d: %+v returned %+v", operation.Call, operation.Return, operation.Input, operation.Output)
			}
			return fmt.Errorf("the calls on the versions of %s/%s have the linearizability %s:%s", r.Bucket, r.Keys[index], result, &text)
		}
	}
	return err
}

// omitUnseenWrites returns history without the puts, markers and updates of unknown outcome that no result has shown. If
// the rest is linearizable, so is history, with those at its end. That search is far shorter.
func omitUnseenWrites(history []porcupine.Operation) []porcupine.Operation {
	isSeen := map[uint64]bool{}
	for _, operation := range history {
		if out := operation.Output.(*output); out != nil {
			for _, v := range out.versions {
				isSeen[v.id], isSeen[v.updateID] = true, true
			}
			for _, id := range out.attachments {
				isSeen[id] = true
			}
		}
	}
	return slices.DeleteFunc(slices.Clone(history), func(operation porcupine.Operation) bool {
		in := operation.Input.(input)
		removesAny := in.kind == kindDeleteVersion || in.kind == kindRemove ||
			slices.ContainsFunc(in.attachments[:], func(a attachmentInput) bool { return a.action == deleteAction })
		return operation.Output.(*output) == nil && !removesAny && !isSeen[max(in.added.id, in.added.updateID)]
	})
}
