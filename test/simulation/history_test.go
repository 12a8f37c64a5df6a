package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHistoryCheck(t *testing.T) {
	read := func(value Value) Operation { return Operation{Value: value, Outcome: OutcomeSuccess} }
	write := func(value Value, outcome Outcome) Operation {
		return Operation{IsWrite: true, Value: value, Outcome: outcome}
	}
	put := func(value Value) Operation { return write(value, OutcomeSuccess) }
	swap := func(expected, value Value, outcome Outcome) Operation {
		return Operation{IsWrite: true, Value: value, IsConditional: true, Expected: expected, Outcome: outcome}
	}
	// The operations of a test run one after another, and a value is its own version.
	for name, test := range map[string]struct {
		operations []Operation
		isCorrect  bool
	}{
		"sequential":           {[]Operation{read(Absent), put(1), swap(1, 2, OutcomeSuccess), read(2), put(Absent), read(Absent)}, true},
		"unknown applies late": {[]Operation{write(2, OutcomeUnknown), put(1), read(1), read(2)}, true},
		"unknown never":        {[]Operation{put(1), write(Absent, OutcomeUnknown), read(1)}, true},
		"shed write applies":   {[]Operation{{IsWrite: true, Value: 1, attemptCount: 1, shedCount: 1}, read(1)}, false},
		"one attempt is shed":  {[]Operation{{IsWrite: true, Value: 1, attemptCount: 2, shedCount: 1}, read(1)}, true},
		"stale read":           {[]Operation{put(1), put(2), read(1)}, false},
		"read goes back":       {[]Operation{put(1), write(2, OutcomeUnknown), read(2), read(1)}, false},
		"delete applies twice": {[]Operation{put(1), write(Absent, OutcomeUnknown), read(Absent), put(2), read(Absent)}, false},
		"two winners":          {[]Operation{put(1), swap(1, 2, OutcomeSuccess), swap(1, 3, OutcomeSuccess)}, false},
		"false mismatch":       {[]Operation{put(1), swap(1, 2, OutcomeConditionFailed)}, false},
		"version falls":        {[]Operation{put(2), put(Absent), put(1)}, false},
		"wrong previous":       {[]Operation{put(1), {IsWrite: true, ReturnsPrevious: true, Outcome: OutcomeSuccess}}, false},
	} {
		history := &History{}
		for _, operation := range test.operations {
			operation.start, operation.end = history.newInstant(0), history.newInstant(0)
			history.operations = append(history.operations, &operation)
			if operation.Value != Absent {
				require.NoError(t, history.recordVersion(operation.Value, uint64(operation.Value)))
			}
		}
		err := history.Check()
		require.Equal(t, test.isCorrect, err == nil, "%s: %v", name, err)
	}
}

func TestValueWithTwoVersionsIsViolation(t *testing.T) {
	history := &History{}
	require.NoError(t, history.recordVersion(1, 5))
	require.Error(t, history.recordVersion(1, 6))
}

func TestHistoryCheckWithUnobservedPut(t *testing.T) {
	check := func(last Operation) error {
		history := &History{versions: map[Value]uint64{1: 1}}
		for _, operation := range []*Operation{
			{IsWrite: true, Value: 1, Outcome: OutcomeSuccess},
			{IsWrite: true, Value: 2, Outcome: OutcomeUnknown},
			&last,
		} {
			operation.start, operation.end = history.newInstant(0), history.newInstant(0)
			history.operations = append(history.operations, operation)
		}
		return history.Check()
	}
	require.ErrorContains(t, check(Operation{Value: Absent, Outcome: OutcomeSuccess}), "not linearizable")
	// Only the unobserved put explains this failed condition.
	require.NoError(t, check(Operation{IsWrite: true, Value: 3, IsConditional: true, Expected: 1, Outcome: OutcomeConditionFailed}))
}
