package simulation

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/backup/backuptest"
	"github.com/zephyrline/zephyr/internal/base/keys"
)

// changeHistory records what consumers saw of the change queue. All times are sequence numbers of the History, and 0 means never.
type changeHistory struct {
	random       *rand.Rand
	labelPercent int
	// acceptsLabels is nil unless the run starts before version 5.
	acceptsLabels func() bool
	// writes has the labelled writes in the order of their start, and byLabel the same.
	writes  []*trackedChange
	byLabel map[string]*trackedChange
	passes  []changePass
	pages   []changePage
}

// trackedChange is what one labelled write records if it is applied.
type trackedChange struct {
	write *Operation
	// listed is the change as it was first listed, or nil.
	listed *zephyrv1.Change
	// firstListedAt is the end of the first page with the change, and lastListedAt the latest start of one.
	firstListedAt instant
	lastListedAt  int64
	// ackStartedAt is the start of the first acknowledgement, and ackEndedAt the end of the first that succeeded.
	ackStartedAt, ackEndedAt int64
}

// changePass is a listing of keys that has reached its end, or a backup.
type changePass struct {
	start, end int64
	// keys is nil for all.
	keys     []string
	isListed map[*trackedChange]bool
}

// changePage is one reply, whose changes of one key come from one state.
type changePage struct {
	start   int64
	changes []*trackedChange
	isLast  bool
}

// chooseLabel returns the label of a new write, which may be empty.
func (h *changeHistory) chooseLabel(write *Operation) string {
	if h == nil || h.acceptsLabels != nil && !h.acceptsLabels() || !isChosen(h.random, h.labelPercent) {
		return ""
	}
	label, tracked := fmt.Sprint("label-", write.start.sequence), &trackedChange{write: write}
	h.writes, h.byLabel[label] = append(h.writes, tracked), tracked
	return label
}

// recordChange returns an error unless change is that of a labelled write, and the same as in all earlier listings.
func (h *changeHistory) recordChange(change *zephyrv1.Change, pageStart int64, pageEnd instant) (*trackedChange, error) {
	tracked := h.byLabel[change.ChangeLabel]
	if tracked == nil {
		return nil, fmt.Errorf("no write has the label of the change %v", change)
	}
	write, kind := tracked.write, zephyrv1.ChangeKind_CHANGE_KIND_PUT
	if write.Value == Absent {
		kind = zephyrv1.ChangeKind_CHANGE_KIND_DELETE
	} else if write.IsUpdate {
		kind = zephyrv1.ChangeKind_CHANGE_KIND_UPDATE
	}
	switch {
	case change.Bucket != Bucket || change.Key != write.Key || change.Kind != kind || getOptionalValue(change.Object) != write.Value,
		change.Object != nil && change.Object.Revision != change.Revision, change.Object == nil && change.Previous == nil:
		return nil, fmt.Errorf("the change %v does not describe its write", change)
	case tracked.listed == nil:
		tracked.listed, tracked.firstListedAt = change, pageEnd
	case !tracked.listed.EqualVT(change):
		return nil, fmt.Errorf("one write has the changes %v and %v", tracked.listed, change)
	}
	tracked.lastListedAt = max(tracked.lastListedAt, pageStart)
	return tracked, nil
}

func getOptionalValue(object *zephyrv1.Object) Value {
	if object == nil {
		return Absent
	}
	return getValue(object)
}

// recordBackup enters the newest backup of files as a pass over allKeys. If every write has a label, the last
// change of each key must also have the key's object in objects.
func (h *changeHistory) recordBackup(files *backuptest.Repository, objects map[string]*zephyrv1.Object, allKeys []string, start, end int64) error {
	if h == nil {
		return nil
	}
	pass, lastWrites := changePass{start, end, append([]string{}, allKeys...), map[*trackedChange]bool{}}, map[string]*Operation{}
	err := files.VisitBackup(0, func(storageKey, value []byte) error {
		if keys.FindKeyspace(storageKey) != keys.Changes {
			return nil
		}
		tracked := h.byLabel[string(keys.DecodeChange(value).Label)]
		if tracked == nil {
			return fmt.Errorf("no write has the label of the backup's change of %s", keys.Format(storageKey))
		}
		pass.isListed[tracked], lastWrites[tracked.write.Key] = true, tracked.write
		return nil
	})
	for _, key := range allKeys {
		if last := lastWrites[key]; h.labelPercent == 100 && last != nil && last.Value != getOptionalValue(objects[key]) {
			return fmt.Errorf("the backup has the object %v of %s, and its last change has the value %d", objects[key], key, last.Value)
		}
	}
	h.passes = append(h.passes, pass)
	return err
}

// finish follows a complete pass that has started after the last answer to a write, when seenVersions was a copy of
// history.versions. It checks the passes, and adds what the changes prove to the writes, for History.Check.
func (h *changeHistory) finish(history *History, seenVersions map[Value]uint64) error {
	for _, tracked := range h.writes {
		if violation := cmp.Or(tracked.findFalseOrLostChange(seenVersions), h.findListingViolation(tracked)); violation != "" {
			return fmt.Errorf("the change queue %s: %s", violation, history.formatOperation(tracked.write))
		}
	}
	for _, tracked := range h.writes {
		switch write, change := tracked.write, tracked.listed; {
		case change != nil:
			if write.Outcome == OutcomeUnknown {
				write.Outcome, write.end, write.UpdatedPut = OutcomeSuccess, tracked.firstListedAt, Value(change.Object.GetSize())
			}
			write.ReturnsPrevious, write.Previous, write.changeRevision = true, getOptionalValue(change.Previous), change.Revision
		case write.Outcome == OutcomeSuccess: // Only the delete of a missing key has no change.
			write.ReturnsPrevious, write.Previous = true, Absent
		}
	}
	return nil
}

func (t *trackedChange) findFalseOrLostChange(seenVersions map[Value]uint64) string {
	switch write := t.write; {
	case t.listed == nil && (seenVersions[write.Value] != 0 || write.Previous != Absent):
		return "has lost a change"
	case t.listed == nil:
		return ""
	case write.Outcome == OutcomeConditionFailed || write.isShed():
		return "lists a write without effect"
	case write.Outcome == OutcomeSuccess && write.ReturnsPrevious && write.Previous != getOptionalValue(t.listed.Previous):
		return "lists another previous object than the write has returned"
	default:
		return ""
	}
}

// isQueuedThroughout reports whether the change provably was in the queue from start to end.
func (t *trackedChange) isQueuedThroughout(start, end int64) bool {
	return t.isCommittedBefore(start) && (t.ackStartedAt == 0 || t.ackStartedAt > end)
}

func (t *trackedChange) isCommittedBefore(time int64) bool {
	return t.listed != nil && min(t.firstListedAt.sequence, t.write.getReturnSequence()) < time
}

func (t *trackedChange) isAcknowledgedBefore(time int64) bool {
	return t.ackEndedAt != 0 && t.ackEndedAt < time
}

func (h *changeHistory) findListingViolation(t *trackedChange) string {
	if t.isAcknowledgedBefore(t.lastListedAt) {
		return "lists an acknowledged change"
	}
	for _, pass := range h.passes {
		switch {
		case pass.keys != nil && !slices.Contains(pass.keys, t.write.Key):
		case pass.isListed[t] && t.isAcknowledgedBefore(pass.start):
			return "keeps an acknowledged change in a backup"
		case !pass.isListed[t] && t.isQueuedThroughout(pass.start, pass.end):
			return "omits a change"
		}
	}
	// Consumers acknowledge in order, so a page that has an earlier change of the key has this one too, unless it ends first.
	for _, page := range h.pages {
		index := slices.IndexFunc(page.changes, func(other *trackedChange) bool { return other.write.Key == t.write.Key })
		if index < 0 || !t.isCommittedBefore(page.start) || page.changes[index].listed.Revision > t.listed.Revision || slices.Contains(page.changes, t) {
			continue
		}
		if last := page.changes[len(page.changes)-1].listed; page.isLast || last.Key != t.write.Key || last.Revision > t.listed.Revision {
			return "has removed a change before an earlier one of its key"
		}
	}
	return ""
}

// mayWithholdGarbage reports whether, between start and end, key may have had an unacknowledged change that
// refers to revision or an earlier one.
func (h *changeHistory) mayWithholdGarbage(key string, revision uint64, start, end int64) bool {
	return h != nil && slices.ContainsFunc(h.writes, func(t *trackedChange) bool {
		switch {
		case t.write.Key != key || t.write.start.sequence > end:
			return false
		case t.listed == nil: // Nobody has acknowledged it, so it can only have been applied after the start of each complete pass.
			return t.write.Outcome == OutcomeUnknown && !t.write.isShed() && !h.hasCompletePass(func(pass changePass) bool { return pass.start > end })
		}
		isRemoved := t.isAcknowledgedBefore(start) ||
			h.hasCompletePass(func(pass changePass) bool {
				return t.isCommittedBefore(pass.start) && pass.end < start && !pass.isListed[t]
			})
		return !isRemoved && cmp.Or(t.listed.Previous, t.listed.Object).Revision <= revision
	})
}

// hasCompletePass reports whether a listing of all keys satisfies matches.
func (h *changeHistory) hasCompletePass(matches func(changePass) bool) bool {
	return slices.ContainsFunc(h.passes, func(pass changePass) bool { return pass.keys == nil && matches(pass) })
}

// refersToLocation reports whether a change that refers to location was certainly unacknowledged at time.
func (h *changeHistory) refersToLocation(location string, time int64) bool {
	return h != nil && slices.ContainsFunc(h.writes, func(t *trackedChange) bool {
		isReferred := string(t.listed.GetObject().GetLocation()) == location || string(t.listed.GetPrevious().GetLocation()) == location
		return isReferred && (t.ackStartedAt == 0 || t.ackStartedAt > time)
	})
}
