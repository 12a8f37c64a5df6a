package promises

import (
	"fmt"
	"slices"
	"sync"
	"time"
)

type objectName struct{ bucket, key string }

// change is a write or an imported object that may have applied. It never ends if its outcome is unknown.
type change struct {
	interval
	// stored is zero for a delete, and has only a writeID if the outcome is unknown.
	stored object
}

// timeline keeps the changes of a whole run, to check backups. It is safe for concurrent use.
type timeline struct {
	mutex   sync.Mutex
	changes map[objectName][]change
	// openStarts has the start times of the recordings that have not been committed.
	openStarts []time.Duration
}

func newTimeline() *timeline { return &timeline{changes: map[objectName][]change{}} }

// startRecording must precede the changes, by key, that are passed to commit.
func (t *timeline) startRecording(bucket string) (commit func(map[string][]change)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	start := readClock()
	t.openStarts = append(t.openStarts, start)
	return func(changesByKey map[string][]change) {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		for key, changes := range changesByKey {
			t.changes[objectName{bucket, key}] = append(t.changes[objectName{bucket, key}], changes...)
		}
		index := slices.Index(t.openStarts, start)
		t.openStarts = slices.Delete(t.openStarts, index, index+1)
	}
}

// isCompleteUntil reports whether t has every change that started before end.
func (t *timeline) isCompleteUntil(end time.Duration) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.openStarts) == 0 || t.openStarts[0] > end
}

// getMaxVersions returns every key with its highest known version.
func (t *timeline) getMaxVersions() map[objectName]uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	versions := map[objectName]uint64{}
	for name, changes := range t.changes {
		for _, c := range changes {
			versions[name] = max(versions[name], c.stored.version)
		}
	}
	return versions
}

// checkBackup requires that each key has a state in restored that it may have had during backup.
func (t *timeline) checkBackup(backup interval, restored map[objectName]object) (findings []finding) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for name, o := range restored {
		if t.changes[name] == nil {
			findings = append(findings, newFinding(promiseBackup, "%v was never written, and is restored as %+v", name, o))
		}
	}
	for name, changes := range t.changes {
		if !isPossibleState(restored[name], changes, backup) {
			f := newFinding(promiseBackup, "%v is restored as %+v, a state that it did not have during %v", name, restored[name], backup)
			f.details = fmt.Sprintf("%+v", changes)
			findings = append(findings, f)
		}
	}
	return findings
}

// isPossibleState reports whether a change that stores o began before the end of period, and was not
// provably replaced before its start.
func isPossibleState(o object, changes []change, period interval) bool {
	initial := change{interval: interval{-1, -1}}
	lastStart, minVersion := initial.start, uint64(0)
	for _, c := range changes {
		if c.end < period.start {
			lastStart, minVersion = max(lastStart, c.start), max(minVersion, c.stored.version)
		}
	}
	isSource := func(c change) bool {
		return c.start < period.end && c.end >= lastStart && (c.stored == o || c.end == never && c.stored.writeID == o.writeID)
	}
	return !o.isCorrupt && (!o.exists() || o.version >= minVersion) && (isSource(initial) || slices.ContainsFunc(changes, isSource))
}

// listChanges returns the changes of h by key.
func (h *history) listChanges() map[string][]change {
	changes := map[string][]change{}
	for _, w := range h.writes {
		if !w.mayHaveApplied() {
			continue
		}
		start, _ := w.findStart()
		c := change{interval: interval{start, never}}
		if answer := w.findAnswer(); answer != nil {
			c.end, c.stored = answer.end, answer.object
		} else if !w.isDelete {
			c.stored.writeID = w.id
		}
		changes[w.key] = append(changes[w.key], c)
	}
	return changes
}
