package promises

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/zephyrline/zephyr/client"
)

// searchTimeout bounds the search for one key of one round, which usually takes milliseconds.
const searchTimeout = 2 * time.Minute

// modelWrite is a write as the model sees it.
type modelWrite struct {
	*writeRequest
	// answer is nil if the outcome is unknown.
	answer *call
	// stored is the object after the write. Its version is 0 if no response showed it.
	stored object
}

// applyWrite returns whether w can happen in state, and the next state.
func applyWrite(state keyState, w modelWrite, checksVersions bool) (bool, keyState) {
	reason := w.findFailureReason(state.current)
	isMet := reason == ""
	if w.answer != nil && (isMet != (w.answer.code == codeOK) || w.answer.reason != reason && (w.answer.reason != "" || w.usesRevision)) {
		return false, state
	}
	if !isMet {
		return true, state
	}
	if w.isUpdate && !keepsPutFields(state.current, w.stored) {
		return false, state
	}
	var expectedPrevious object
	if w.returnsPrevious {
		expectedPrevious = state.current
	}
	if w.answer != nil && w.answer.previous != expectedPrevious {
		return false, state
	}
	if checksVersions && w.stored.version != 0 && w.stored.version <= state.maxVersion {
		return false, state
	}
	return true, keyState{current: w.stored, maxVersion: max(state.maxVersion, w.stored.version)}
}

// findFailureReason returns "" if the conditions of r hold for current.
func (r *writeRequest) findFailureReason(current object) client.Reason {
	switch {
	case r.ifAbsent && current.exists():
		return client.ReasonExists
	case (r.isUpdate || r.ifVersion != 0) && !current.exists():
		return client.ReasonAbsent
	case r.ifVersion != 0 && r.ifVersion != current.version:
		return client.ReasonMismatch
	default:
		return ""
	}
}

// keepsPutFields reports whether an Update of current can give updated. It accepts an object that no response has shown.
func keepsPutFields(current, updated object) bool {
	return current.version == 0 || updated.version == 0 || updated.modifiedAt == current.modifiedAt &&
		updated.putID == cmp.Or(current.putID, current.writeID) && updated.putVersion == cmp.Or(current.putVersion, current.version)
}

// modelRules selects the rules of a model. Each value includes those before it.
type modelRules int

const (
	valueRules modelRules = iota
	versionRules
	liveEntryRules
	allRules
)

func (c *checker) newModel(key string, rules modelRules) porcupine.Model {
	return porcupine.Model{
		Init: func() any { return c.initial[key] },
		Step: func(untypedState, input, _ any) (bool, any) {
			state := untypedState.(keyState)
			if o, isObservation := input.(*observation); isObservation {
				return o.matchesState(state) || o.isGarbage && rules < liveEntryRules, state
			}
			w := input.(modelWrite)
			isValid, next := applyWrite(state, w, rules >= versionRules)
			if rules == allRules && state.current.exists() && next.current != state.current {
				// A write of unknown outcome may apply after the last listing.
				isEnqueued := c.isEnqueued[state.current.writeID]
				isValid = isValid && (isEnqueued == w.enqueuesPrevious || !isEnqueued && w.answer == nil)
			}
			return isValid, next
		},
	}
}

func (o *observation) matchesState(state keyState) bool {
	switch {
	case o.isGarbage:
		return o.object != state.current && o.object.version <= state.maxVersion
	case o.showsOnlyExistence:
		return state.current.exists()
	default:
		return o.object == state.current
	}
}

// buildOperations returns the operations by key. A write of unknown outcome never returns, so it
// can take effect at any later time, which includes after everything else.
func (c *checker) buildOperations() map[string][]porcupine.Operation {
	operations := map[string][]porcupine.Operation{}
	for _, w := range c.writes {
		start, isStarted := w.findStart()
		if !isStarted {
			continue
		}
		input, end := modelWrite{writeRequest: &w.writeRequest, answer: w.findAnswer()}, int64(math.MaxInt64)
		if input.answer != nil {
			end = int64(input.answer.end)
		}
		if !w.isDelete {
			input.stored = cmp.Or(c.objectsByID[w.id], object{writeID: w.id})
		}
		operations[w.key] = append(operations[w.key], porcupine.Operation{Input: input, Call: int64(start), Return: end})
	}
	for index := range c.observations {
		o := &c.observations[index]
		operations[o.key] = append(operations[o.key], porcupine.Operation{Input: o, Call: int64(o.start), Return: int64(o.end)})
	}
	return operations
}

func (c *checker) checkLinearizability() {
	operationsByKey := c.buildOperations()
	for _, key := range c.keys {
		operations := operationsByKey[key]
		searchOrder := func(rules modelRules) porcupine.CheckResult {
			return porcupine.CheckOperationsTimeout(c.newModel(key, rules), operations, searchTimeout)
		}
		verdict := searchOrder(allRules)
		if verdict == porcupine.Unknown {
			c.addFinding(harnessFailure, key, "the search over %d operations exceeded %v", len(operations), searchTimeout)
		}
		if verdict != porcupine.Illegal {
			continue
		}
		// The violated promise is the one without which an order exists.
		if searchOrder(liveEntryRules) == porcupine.Ok {
			c.addFinding(promiseNoLeak, key, "the garbage entries are not the objects that writes with enqueue_previous have replaced")
			continue
		}
		if searchOrder(versionRules) == porcupine.Ok {
			c.addFinding(promiseNoLiveEntry, key, "the garbage queue lists an object that had not been replaced")
			continue
		}
		if searchOrder(valueRules) == porcupine.Ok {
			c.addFinding(promiseVersions, key, "no valid order has strictly rising versions")
			continue
		}
		operations = slices.DeleteFunc(operations, func(operation porcupine.Operation) bool {
			o, isObservation := operation.Input.(*observation)
			return isObservation && o.isFromList
		})
		if searchOrder(allRules) == porcupine.Ok {
			c.addFinding(promiseListFreshness, key, "a listing shows a state that the key did not have during the request")
		} else {
			c.addFinding(promiseLinearizability, key, "no order of the operations explains their results")
		}
	}
}

// describeKey returns everything that is known about key, ordered by start time.
func (c *checker) describeKey(key string) string {
	type line struct {
		start time.Duration
		text  string
	}
	lines := []line{{0, fmt.Sprintf("initial %+v", c.initial[key])}}
	for _, w := range c.writes {
		for _, attempt := range w.attempts {
			if w.key == key {
				lines = append(lines, line{attempt.start, fmt.Sprintf("write %d update=%t delete=%t if_absent=%t if_version=%d enqueue_previous=%t %v",
					w.id, w.isUpdate, w.isDelete, w.ifAbsent, w.ifVersion, w.enqueuesPrevious, attempt)})
			}
		}
	}
	for _, o := range c.observations {
		if o.key == key {
			lines = append(lines, line{o.start, fmt.Sprintf("observation %+v", []any{o.start, o.end, o})})
		}
	}
	slices.SortStableFunc(lines, func(a, b line) int { return cmp.Compare(a.start, b.start) })
	var text strings.Builder
	for _, l := range lines {
		fmt.Fprintln(&text, l.text)
	}
	return text.String()
}
