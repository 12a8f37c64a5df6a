package simulation

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

// linearizabilityTimeout is real time. A history that takes longer to check counts as a failure.
const linearizabilityTimeout = time.Minute

// Value identifies the Put or Update that wrote an object. Absent stands for a missing key.
type Value uint64

// Absent is the value of a key that does not exist.
const Absent Value = 0

// Outcome is what a client knows about an operation.
type Outcome uint8

// The outcomes of an operation. A read is recorded only if it succeeds.
const (
	// OutcomeUnknown means that a write may take effect at any later time, or never.
	OutcomeUnknown Outcome = iota
	OutcomeSuccess
	OutcomeConditionFailed
)

// Operation is a read or a write of one key. A write spans all its attempts.
type Operation struct {
	Key     string
	IsWrite bool
	// Value is what was read or written. A Delete writes Absent.
	Value Value
	// A conditional write requires the key to have the value Expected.
	IsConditional bool
	Expected      Value
	// ReturnsPrevious asks for Previous, the value that a successful write replaced.
	ReturnsPrevious bool
	Previous        Value
	Outcome         Outcome
	// IsUpdate makes the write an Update, which requires an object. UpdatedPut is the value of the Put whose
	// size and version its result has.
	IsUpdate   bool
	UpdatedPut Value
	// Reason is that of OutcomeConditionFailed, if the cluster has given one.
	Reason wire.Reason

	// source names the client and the kind of call.
	source     string
	start, end instant
	// shedCount of a write's attemptCount attempts ended with RESOURCE_EXHAUSTED.
	attemptCount, shedCount int
	// changeRevision is that of the write's change, or 0.
	changeRevision uint64
}

// isShed reports whether every attempt was refused with the promise that it changed nothing.
func (o *Operation) isShed() bool { return o.shedCount > 0 && o.shedCount == o.attemptCount }

// instant orders events strictly, even within one virtual nanosecond.
type instant struct {
	sequence int64
	time     time.Duration
}

// History records what clients saw, and checks it against a register per key.
type History struct {
	operations   []*Operation
	lastSequence int64
	lastValue    Value
	// versions holds the revision of every value that a client has seen. That of a Put is also its version.
	versions map[Value]uint64
	// garbage is nil unless the writes have enqueue_previous.
	garbage *garbageHistory
	// updates is nil unless the workload has Updates.
	updates *updateHistory
	// changes is nil unless writes have labels.
	changes *changeHistory
}

// NewValue returns a value that no other Put writes.
func (h *History) NewValue() Value {
	h.lastValue++
	return h.lastValue
}

// CountSuccesses returns the number of successful reads and writes.
func (h *History) CountSuccesses() (count int) {
	for _, operation := range h.operations {
		if operation.Outcome == OutcomeSuccess {
			count++
		}
	}
	return count
}

func (h *History) newInstant(now time.Duration) instant {
	h.lastSequence++
	return instant{h.lastSequence, now}
}

// recordVersion fails for a value with two versions, whose Put must have applied twice.
func (h *History) recordVersion(value Value, version uint64) error {
	if known := h.versions[value]; version == 0 || known != 0 && known != version {
		return fmt.Errorf("value %d has the versions %d and %d", value, known, version)
	}
	if h.versions == nil {
		h.versions = map[Value]uint64{}
	}
	h.versions[value] = version
	return nil
}

// register is the sequential specification of one key.
type register struct {
	value Value
	// putValue is that of the last Put or Delete.
	putValue Value
	// maxVersion is the highest known version that the key has had, deleted ones included.
	maxVersion uint64
}

func (h *History) applyOperation(state register, operation *Operation) (isLegal bool, next register) {
	reason := operation.findFailureReason(state.value)
	isConditionMet := reason == wire.Reason_REASON_UNSPECIFIED
	version := max(h.versions[operation.Value], operation.changeRevision)
	switch {
	case !operation.IsWrite:
		return state.value == operation.Value, state
	case operation.Outcome == OutcomeConditionFailed:
		return !isConditionMet && (operation.Reason == reason || operation.Reason == wire.Reason_REASON_UNSPECIFIED), state
	case !isConditionMet:
		return operation.Outcome == OutcomeUnknown, state
	case operation.Outcome == OutcomeSuccess && operation.ReturnsPrevious && operation.Previous != state.value:
		return false, state
	case operation.IsUpdate:
		keepsPut := operation.Outcome != OutcomeSuccess || operation.UpdatedPut == state.putValue
		return keepsPut && (version == 0 || version > state.maxVersion), register{operation.Value, state.putValue, max(version, state.maxVersion)}
	default:
		return version == 0 || version > state.maxVersion, register{operation.Value, operation.Value, max(version, state.maxVersion)}
	}
}

// findFailureReason returns REASON_UNSPECIFIED if the write applies to a key with the value current.
func (o *Operation) findFailureReason(current Value) wire.Reason {
	switch {
	case o.IsUpdate && current == Absent:
		return wire.Reason_REASON_ABSENT
	case !o.IsConditional || current == o.Expected:
		return wire.Reason_REASON_UNSPECIFIED
	case o.Expected == Absent:
		return wire.Reason_REASON_EXISTS
	case current == Absent:
		return wire.Reason_REASON_ABSENT
	default:
		return wire.Reason_REASON_MISMATCH
	}
}

// Check returns an error unless the operations on each key are linearizable, with rising versions.
func (h *History) Check() error {
	byKey := map[string][]*Operation{}
	for _, operation := range h.operations {
		if !operation.isShed() {
			byKey[operation.Key] = append(byKey[operation.Key], operation)
		}
	}
	for _, key := range slices.Sorted(maps.Keys(byKey)) {
		if err := h.checkKey(byKey[key]); err != nil {
			return fmt.Errorf("key %q: %w", key, err)
		}
	}
	return nil
}

func (h *History) checkKey(operations []*Operation) error {
	model := porcupine.Model{
		Init: func() any { return register{} },
		Step: func(state, input, _ any) (bool, any) { return h.applyOperation(state.(register), input.(*Operation)) },
	}
	calls := make([]porcupine.Operation, len(operations))
	for i, operation := range operations {
		calls[i] = porcupine.Operation{Input: operation, Call: operation.start.sequence, Return: operation.getReturnSequence()}
	}
	// The search is exponential in the puts of unknown outcome. One whose value nobody saw is legal
	// at the end of any linearization, so a linearization without them proves one with them.
	observedCalls := slices.DeleteFunc(slices.Clone(calls), func(call porcupine.Operation) bool {
		operation := call.Input.(*Operation)
		return operation.Outcome == OutcomeUnknown && operation.Value != 0 && h.versions[operation.Value] == 0
	})
	if porcupine.CheckOperationsTimeout(model, observedCalls, linearizabilityTimeout) == porcupine.Ok {
		return nil
	}
	result := porcupine.CheckOperationsTimeout(model, calls, linearizabilityTimeout)
	if result == porcupine.Ok {
		return nil
	}
	if result == porcupine.Unknown {
		return fmt.Errorf("the check of %d operations did not finish in %v", len(operations), linearizabilityTimeout)
	}
	_, info := porcupine.CheckOperationsVerbose(model, calls, linearizabilityTimeout)
	longest := slices.MaxFunc(append(info.PartialLinearizations()[0], nil), func(a, b []int) int { return len(a) - len(b) })
	return fmt.Errorf("not linearizable:\n%s", h.formatViolation(operations, longest))
}

func (o *Operation) getReturnSequence() int64 {
	if o.Outcome == OutcomeUnknown {
		return math.MaxInt64
	}
	return o.end.sequence
}

// formatViolation lists the end of the longest linearization, and the operations that cannot follow.
func (h *History) formatViolation(operations []*Operation, linearized []int) string {
	const contextCount = 8
	var text strings.Builder
	for _, index := range linearized[max(0, len(linearized)-contextCount):] {
		fmt.Fprintf(&text, "  linearized: %s\n", h.formatOperation(operations[index]))
	}
	var remaining []*Operation
	for index, operation := range operations {
		if !slices.Contains(linearized, index) {
			remaining = append(remaining, operation)
		}
	}
	for _, operation := range remaining[:min(len(remaining), contextCount)] {
		fmt.Fprintf(&text, "  remaining:  %s\n", h.formatOperation(operation))
	}
	return text.String()
}

func (h *History) formatOperation(o *Operation) string {
	text := fmt.Sprintf("%.6f to %.6f %s %s value %d version %d",
		o.start.time.Seconds(), o.end.time.Seconds(), o.source, o.Key, o.Value, h.versions[o.Value])
	if o.IsUpdate {
		text += fmt.Sprintf(" update of %d", o.UpdatedPut)
	}
	if o.IsConditional {
		text += fmt.Sprintf(" if %d", o.Expected)
	}
	if o.ReturnsPrevious {
		text += fmt.Sprintf(" previous %d", o.Previous)
	}
	return text + [...]string{": unknown", ": success", ": condition failed"}[o.Outcome]
}
