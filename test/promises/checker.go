package promises

import (
	"fmt"
	"slices"
	"time"
)

// promise names a row of docs/guarantees.md.
type promise string

const (
	promiseDurability      promise = "durability"
	promiseLinearizability promise = "linearizability"
	promiseIntegrity       promise = "integrity"
	promiseListFreshness   promise = "list freshness"
	promiseListOrder       promise = "list order"
	promiseOneWinner       promise = "one winner"
	promiseAtMostOnce      promise = "at most once"
	promiseVersions        promise = "versions"
	promiseNoEffect        promise = "no effect"
	promiseRetryableErrors promise = "retryable errors"
	promiseMajority        promise = "majority"
	promiseContainment     promise = "containment"
	promiseProgress        promise = "progress"
	promiseEqualReplicas   promise = "equal replicas"
	promiseNoLeak          promise = "no leak"
	promiseNoLiveEntry     promise = "no live entry"
	promiseHistory         promise = "version history"
	promiseNoLostChange    promise = "no lost change"
	promiseNoFalseChange   promise = "no false change"
	promiseChangeOrder     promise = "change order"
	promiseRepeats         promise = "repeats"
	promiseConditions      promise = "strict conditions"
	promiseSettled         promise = "settled outcomes"
	promiseScans           promise = "scans"
	promiseRetainedBytes   promise = "retained bytes"
	promiseImport          promise = "import"
	promiseBackup          promise = "backup"
	promiseNoCrash         promise = "no crash"
	// harnessFailure means that something could not be checked, which also fails the run.
	harnessFailure promise = "harness"
)

// finding is a violation of a promise.
type finding struct {
	promise promise
	summary string
	// details may be long.
	details string
}

func newFinding(violated promise, format string, arguments ...any) finding {
	return finding{promise: violated, summary: fmt.Sprintf(format, arguments...)}
}

// violationError is a finding after which its client cannot continue.
type violationError struct{ finding }

func (v violationError) Error() string { return v.summary }

// observation is evidence of a key's state at some time between start and end.
type observation struct {
	key        string
	start, end time.Duration
	object     object
	// showsOnlyExistence means that the key exists, and that object is unknown.
	showsOnlyExistence bool
	isFromList         bool
	// isGarbage means that object has been replaced, and that the key's state is unknown.
	isGarbage bool
	endpoint  string
}

// checker holds the intermediate results for one history.
type checker struct {
	*history
	findings     []finding
	observations []observation
	writesByID   map[uint64]*write
	// objectsByID has the first object that any response showed for a write ID.
	objectsByID map[uint64]object
	// idsByVersion has the write ID that a version of a key was first seen with.
	idsByVersion map[keyVersion]uint64
	// isEnqueued has the write IDs of the objects in garbageListings.
	isEnqueued map[uint64]bool
}

type keyVersion struct {
	key     string
	version uint64
}

// checkHistory returns the violations in h. The specific rules run before the search for a
// linearization, which would find most of the same violations and explain them less.
func checkHistory(h *history) []finding {
	c := &checker{history: h, writesByID: map[uint64]*write{}, objectsByID: map[uint64]object{}, idsByVersion: map[keyVersion]uint64{}}
	for _, w := range h.writes {
		c.writesByID[w.id] = w
	}
	for key, state := range h.initial {
		c.checkObject(key, state.current)
	}
	c.checkWrites()
	c.checkReads()
	c.observeGarbage()
	for index := range h.listings {
		c.checkListing(&h.listings[index])
	}
	for _, o := range c.observations {
		c.checkObject(o.key, o.object)
	}
	if len(c.findings) == 0 {
		c.checkLinearizability()
	}
	return c.findings
}

func (c *checker) addFinding(violated promise, key, format string, arguments ...any) {
	f := newFinding(violated, "%s/%s: %s", c.bucket, key, fmt.Sprintf(format, arguments...))
	if len(c.findings) < maxDetailedFindings {
		f.details = c.describeKey(key)
	}
	c.findings = append(c.findings, f)
}

// checkCode requires that the code of a call is retryable or one of answers.
func (c *checker) checkCode(key string, checked call, answers ...code) {
	if !checked.code.isRetryable() && !slices.Contains(answers, checked.code) {
		c.addFinding(promiseRetryableErrors, key, "expected one of %v or a retryable error: %v", answers, checked)
	}
}

func (c *checker) checkReads() {
	for _, r := range c.reads {
		c.checkCode(r.key, r.call, codeOK, codeNotFound)
		if r.code == codeOK || r.code == codeNotFound {
			c.observations = append(c.observations,
				observation{key: r.key, start: r.start, end: r.end, object: r.object, endpoint: r.endpoint})
		}
	}
}

// observeGarbage adds an observation for the first listing of each entry.
func (c *checker) observeGarbage() {
	c.isEnqueued = map[uint64]bool{}
	for _, l := range c.garbageListings {
		for _, entry := range l.entries {
			if !c.isEnqueued[entry.writeID] {
				c.isEnqueued[entry.writeID] = true
				c.observations = append(c.observations, observation{key: entry.key, start: l.start, end: l.end, object: entry.object, isGarbage: true})
			}
		}
	}
}

func (c *checker) checkWrites() {
	winners := map[keyVersion]uint64{}
	for _, w := range c.writes {
		c.checkAttempts(w)
		answer := w.findAnswer()
		if answer == nil || answer.code != codeOK {
			continue
		}
		c.checkObject(w.key, answer.object)
		c.checkObject(w.key, answer.previous)
		if !w.isDelete && answer.object.writeID != w.id {
			c.addFinding(promiseIntegrity, w.key, "put %d returned %+v", w.id, answer.object)
		}
		if expected := (keyVersion{w.key, w.ifVersion}); w.ifVersion != 0 {
			if other, hasWinner := winners[expected]; hasWinner {
				c.addFinding(promiseOneWinner, w.key, "writes %d and %d both succeeded with if_version %d", other, w.id, w.ifVersion)
			}
			winners[expected] = w.id
		}
	}
}

func (c *checker) checkAttempts(w *write) {
	answer := w.findAnswer()
	for _, attempt := range w.attempts {
		switch {
		case attempt.code.isRetryable():
		case w.requiredCode != "":
			if attempt.code != w.requiredCode {
				c.addFinding(promiseAtMostOnce, w.key, "write %d must get %s: %v", w.id, w.requiredCode, attempt)
			}
		case attempt.code != codeOK && attempt.code != codeFailedPrecondition:
			c.checkCode(w.key, attempt, codeOK, codeFailedPrecondition)
		case attempt.result != answer.result:
			c.addFinding(promiseAtMostOnce, w.key, "write %d has two results: %v and %v", w.id, *answer, attempt)
		}
	}
}

// checkObject checks an object that a response showed for key.
func (c *checker) checkObject(key string, o object) {
	if !o.exists() {
		return
	}
	if o.isCorrupt || o.version == 0 {
		c.addFinding(promiseIntegrity, key, "%+v differs from what was written", o)
		return
	}
	if w := c.writesByID[o.writeID]; w != nil && !w.mayHaveApplied() {
		c.addFinding(promiseNoEffect, key, "write %d was refused and is visible as %+v", w.id, o)
	}
	if first, isSeen := c.objectsByID[o.writeID]; !isSeen {
		c.objectsByID[o.writeID] = o
	} else if first != o {
		c.addFinding(promiseAtMostOnce, key, "write %d is visible as %+v and as %+v", o.writeID, first, o)
	}
	if first, isSeen := c.idsByVersion[keyVersion{key, o.version}]; !isSeen {
		c.idsByVersion[keyVersion{key, o.version}] = o.writeID
	} else if first != o.writeID {
		c.addFinding(promiseVersions, key, "writes %d and %d both have version %d", first, o.writeID, o.version)
	}
}
