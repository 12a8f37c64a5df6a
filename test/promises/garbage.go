package promises

import (
	"cmp"
	"math"
	"sync"
	"time"
)

// never is the time of an event that has not happened.
const never = time.Duration(math.MaxInt64)

type interval struct{ start, end time.Duration }

// garbageListing has all pages of a bucket's garbage queue.
type garbageListing struct {
	interval
	entries []listedObject
}

// garbageRecord bounds the time that an object spends in the queue.
type garbageRecord struct {
	// enqueuedBy is the end of the first call that proved the entry's existence.
	enqueuedBy time.Duration
	// removal lasts from the first attempt to acknowledge the entry until one succeeds.
	removal interval
}

// garbageModel is what clients know about the queue of one bucket. It is safe for concurrent use.
type garbageModel struct {
	bucket  string
	mutex   sync.Mutex
	records map[keyVersion]*garbageRecord
}

func newGarbageModel(bucket string) *garbageModel {
	return &garbageModel{bucket: bucket, records: map[keyVersion]*garbageRecord{}}
}

func (m *garbageModel) addEntries(enqueuedBy time.Duration, entries ...listedObject) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, entry := range entries {
		if id := (keyVersion{entry.key, entry.version}); m.records[id] == nil {
			m.records[id] = &garbageRecord{enqueuedBy, interval{never, never}}
		}
	}
}

// addAcknowledgement records an attempt to acknowledge entries, which must have been added.
func (m *garbageModel) addAcknowledgement(attempt call, entries ...listedObject) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, entry := range entries {
		removal := &m.records[keyVersion{entry.key, entry.version}].removal
		if removal.start = min(removal.start, attempt.start); attempt.code == codeOK {
			removal.end = min(removal.end, attempt.end)
		}
	}
}

// checkListing requires each entry that was in the queue throughout l, and none that had left it.
func (m *garbageModel) checkListing(l garbageListing) (findings []finding) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	addFinding := func(violated promise, id keyVersion, problem string) {
		findings = append(findings, newFinding(violated, "%s/%s: version %d %s in the garbage listing %v; its record is %+v",
			m.bucket, id.key, id.version, problem, l.interval, m.records[id]))
	}
	isListed := map[keyVersion]bool{}
	var previous keyVersion
	for _, entry := range l.entries {
		id := keyVersion{entry.key, entry.version}
		switch record := m.records[id]; {
		case entry.isCorrupt:
			addFinding(promiseIntegrity, id, "is corrupt")
		case cmp.Or(cmp.Compare(previous.key, id.key), cmp.Compare(previous.version, id.version)) >= 0:
			addFinding(promiseListOrder, id, "is repeated or out of order")
		case record != nil && record.removal.end < l.start:
			addFinding(promiseNoLeak, id, "was acknowledged and is")
		}
		isListed[id], previous = true, id
	}
	for id, record := range m.records {
		if record.enqueuedBy < l.start && l.end < record.removal.start && !isListed[id] {
			addFinding(promiseNoLeak, id, "is missing")
		}
	}
	return findings
}
