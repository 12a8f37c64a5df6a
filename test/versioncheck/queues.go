package versioncheck

import (
	"fmt"
	"maps"
	"slices"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
)

// Queues checks the change queue and the garbage queue of keys whose writes all have change_label and
// enqueue_previous. It is not safe for concurrent use.
type Queues struct {
	// StartsBeforeVersion6 accepts a change that lacks the noncurrent null version which its write has removed.
	StartsBeforeVersion6 bool

	writes  []*Write
	byLabel map[string]*Write
}

// NewQueues returns a Queues without writes.
func NewQueues() *Queues { return &Queues{byLabel: map[string]*Write{}} }

// AddWrite sets both fields in the request of w, which has not been sent, and gives a new object its own location.
func (q *Queues) AddWrite(w *Write) {
	q.writes = append(q.writes, w)
	for _, a := range w.listAttachments() {
		a.EnqueuePrevious = a.Action != checkAction
	}
	if w.Request == nil {
		return
	}
	label := fmt.Sprint("label-", len(q.byLabel))
	switch body := w.Request.Request.(type) {
	case *zephyrv1.BatchOperation_Put:
		body.Put.ChangeLabel, body.Put.EnqueuePrevious, body.Put.Location = label, true, []byte(formatLocation(body.Put.Size))
	case *zephyrv1.BatchOperation_Delete:
		body.Delete.ChangeLabel, body.Delete.EnqueuePrevious = label, true
	case *zephyrv1.BatchOperation_Update:
		body.Update.ChangeLabel, body.Update.EnqueuePrevious = label, true
	case *zephyrv1.BatchOperation_DeleteVersion:
		body.DeleteVersion.ChangeLabel, body.DeleteVersion.EnqueuePrevious = label, true
	}
	q.byLabel[label] = w
}

func formatLocation(id uint64) string { return fmt.Sprint("blob-", id) }

// Check replays changes, which are all that the keys have had, in the order of each key. They must explain the result
// of every write, the listed versions, and the garbage after their acknowledgement, of which none has been collected.
func (q *Queues) Check(changes []*zephyrv1.Change, versions []*zephyrv1.VersionEntry, garbage []*zephyrv1.GarbageEntry) error {
	states, unmatched := map[string]state{}, maps.Clone(q.byLabel)
	var expectedGarbage, actualGarbage []string
	for _, change := range changes {
		w := unmatched[change.ChangeLabel]
		if w == nil || w.Key != change.Key {
			return fmt.Errorf("the change %v repeats a label, or no write of its key has it", change)
		}
		delete(unmatched, change.ChangeLabel)
		previous := states[w.Key]
		next, isValid := q.replayWrite(previous, w, change)
		if !isValid || !q.StartsBeforeVersion6 && !slices.Equal(next.versions, replayChange(previous.versions, change)) {
			return fmt.Errorf("%v on the versions %+v has the result %v and the change %v", w.Request, previous.versions, w.result, change)
		}
		states[w.Key] = next
		for _, v := range previous.versions {
			if !v.isMarker && next.findVersion(selector{id: v.id}) < 0 {
				expectedGarbage = append(expectedGarbage, w.Key+" "+formatLocation(v.id))
			}
		}
	}
	for _, label := range slices.Sorted(maps.Keys(unmatched)) {
		w := unmatched[label]
		if out := w.operation.Output.(*output); out != nil && !out.isRefused && (w.operation.Input.(input).kind == kindAdd || len(out.versions) > 0) {
			return fmt.Errorf("%v has the result %v and no change", w.Request, w.result)
		}
	}
	expectedVersions, actualVersions := map[string][]version{}, map[string][]version{}
	for key, s := range states {
		if len(s.versions) > 0 {
			expectedVersions[key] = s.versions
		}
	}
	for _, entry := range versions {
		actualVersions[entry.Object.Key] = append(actualVersions[entry.Object.Key], describeObject(entry.Object))
	}
	if !maps.EqualFunc(expectedVersions, actualVersions, slices.Equal) {
		return fmt.Errorf("the changes lead to the versions %+v, but the listing has %+v", expectedVersions, actualVersions)
	}
	for _, entry := range garbage {
		if !IsAttachmentGarbage(entry) {
			actualGarbage = append(actualGarbage, entry.Object.Key+" "+string(entry.Object.Location))
		}
	}
	slices.Sort(expectedGarbage)
	if slices.Sort(actualGarbage); !slices.Equal(expectedGarbage, actualGarbage) {
		return fmt.Errorf("the changes remove the objects %q, but the garbage queue has %q", expectedGarbage, actualGarbage)
	}
	return nil
}

// replayChange returns versions after change, as a consumer derives them that does not know the write.
func replayChange(versions []version, change *zephyrv1.Change) []version {
	object, previous := describeObject(change.Object), describeObject(change.Previous)
	isAdded := change.Kind == zephyrv1.ChangeKind_CHANGE_KIND_PUT || change.Kind == zephyrv1.ChangeKind_CHANGE_KIND_DELETE_MARKER
	var next []version
	if isAdded {
		next = append(next, object)
	}
	for _, v := range versions {
		switch {
		case v == previous && change.Kind == zephyrv1.ChangeKind_CHANGE_KIND_UPDATE:
			next = append(next, object)
		case v == previous && (!isAdded || v.isNull && object.isNull), v == describeObject(change.RemovedNullVersion):
		default:
			next = append(next, v)
		}
	}
	return next
}

// replayWrite applies w to s, and reports whether that has an effect which change and the result of w describe.
func (q *Queues) replayWrite(s state, w *Write, change *zephyrv1.Change) (next state, isValid bool) {
	in := w.operation.Input.(input)
	next, expected := s.executeOnVersions(in) // The changes do not tell the attachments.
	index := s.findVersion(in.selector)
	kind, objects, replaced := zephyrv1.ChangeKind_CHANGE_KIND_PUT, []version{in.added}, s.listCurrent()
	switch {
	case in.kind == kindUpdate:
		kind, objects, replaced = zephyrv1.ChangeKind_CHANGE_KIND_UPDATE, expected.versions, s.listVersion(index)
	case in.kind == kindDeleteVersion:
		kind, objects, replaced = zephyrv1.ChangeKind_CHANGE_KIND_DELETE_VERSION, nil, s.listVersion(index)
		if index == 0 {
			objects = next.listCurrent()
		}
	case in.kind == kindRemove:
		kind, objects = zephyrv1.ChangeKind_CHANGE_KIND_DELETE, nil
	case in.added.isMarker:
		kind = zephyrv1.ChangeKind_CHANGE_KIND_DELETE_MARKER
	}
	actual := w.operation.Output.(*output)
	hasEffect := !expected.isRefused && len(objects)+len(replaced) > 0
	matchesResult := actual == nil || !actual.isRefused && slices.Equal(actual.versions, expected.versions)
	affected := slices.Concat(listObject(change.Previous), listObject(change.RemovedNullVersion))
	if nullIndex := s.findVersion(selector{isNull: true}); in.kind == kindAdd && in.added.isNull && nullIndex >= len(replaced) &&
		(!q.StartsBeforeVersion6 || len(affected) > len(replaced)) {
		replaced = slices.Concat(replaced, s.listVersion(nullIndex))
	}
	matchesChange := change.Kind == kind && slices.Equal(listObject(change.Object), objects) && slices.Equal(affected, replaced)
	return next, hasEffect && matchesResult && matchesChange
}

// listObject returns nothing for nil.
func listObject(object *zephyrv1.Object) []version {
	if object == nil {
		return nil
	}
	return []version{describeObject(object)}
}
