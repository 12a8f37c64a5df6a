package model

import (
	"flag"
	"fmt"
	"math/bits"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var isLarge = flag.Bool("large", false, "check the models with larger bounds")

// step names a transition. format takes the first of arguments, as many as it has verbs.
type step struct {
	format    string
	arguments [3]uint8
}

func newStep(format string, arguments ...uint8) step {
	s := step{format: format}
	copy(s.arguments[:], arguments)
	return s
}

func (s step) String() string {
	return fmt.Sprintf(s.format, []any{s.arguments[0], s.arguments[1], s.arguments[2]}[:strings.Count(s.format, "%")]...)
}

// system is a state machine whose initial state is the zero value of S.
type system[S comparable] interface {
	visitSuccessors(state S, visit func(step, S))
	// findViolation returns the invariant that state breaks, or "".
	findViolation(state S) string
}

type searchResult[S comparable] struct {
	// states is in breadth-first order.
	states    []S
	violation string
	// trace is a shortest sequence of steps to the violation.
	trace []string
}

// searchStates visits the states of model until one breaks an invariant.
func searchStates[S comparable](model system[S]) searchResult[S] {
	var initial S
	result := searchResult[S]{states: []S{initial}}
	isSeen, parentIndexes := map[S]struct{}{initial: {}}, []int32{0}
	for index := 0; index < len(result.states); index++ {
		result.violation = model.findViolation(result.states[index])
		if result.violation != "" {
			result.trace = buildTrace(model, result.states, parentIndexes, index)
			break
		}
		model.visitSuccessors(result.states[index], func(_ step, next S) {
			if _, ok := isSeen[next]; !ok {
				isSeen[next] = struct{}{}
				result.states, parentIndexes = append(result.states, next), append(parentIndexes, int32(index))
			}
		})
	}
	return result
}

func buildTrace[S comparable](model system[S], states []S, parentIndexes []int32, index int) (trace []string) {
	for ; index > 0; index = int(parentIndexes[index]) {
		var found step
		model.visitSuccessors(states[parentIndexes[index]], func(s step, next S) {
			if next == states[index] {
				found = s
			}
		})
		trace = append(trace, found.String())
	}
	slices.Reverse(trace)
	return trace
}

// canReach reports whether model has a path from start to a state that satisfies isGoal.
func canReach[S comparable](model system[S], start S, isGoal func(S) bool) bool {
	isSeen, stack := map[S]bool{start: true}, []S{start}
	for len(stack) > 0 {
		state := stack[len(stack)-1]
		if isGoal(state) {
			return true
		}
		stack = stack[:len(stack)-1]
		model.visitSuccessors(state, func(_ step, next S) {
			if !isSeen[next] {
				isSeen[next], stack = true, append(stack, next)
			}
		})
	}
	return false
}

// requireSafety returns all states of model.
func requireSafety[S comparable](t *testing.T, model system[S]) []S {
	t.Helper()
	result := searchStates(model)
	require.Empty(t, result.violation, strings.Join(result.trace, "\n"))
	t.Logf("%d states", len(result.states))
	return result.states
}

func assertViolation[S comparable](t *testing.T, model system[S], expected string) {
	t.Helper()
	result := searchStates(model)
	assert.Equal(t, expected, result.violation)
	t.Logf("after %d states:\n%s", len(result.states), strings.Join(result.trace, "\n"))
}

// bitSet holds the numbers from 0 to 7.
type bitSet uint8

func newBitSet(elements ...uint8) (set bitSet) {
	for _, element := range elements {
		set = set.add(element)
	}
	return set
}

func (s bitSet) add(element uint8) bitSet    { return s | 1<<element }
func (s bitSet) contains(element uint8) bool { return s&(1<<element) != 0 }
func (s bitSet) count() int                  { return bits.OnesCount8(uint8(s)) }
