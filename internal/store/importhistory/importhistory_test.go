package importhistory

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/storage"
)

func newSpan(start, end string) storage.Span {
	return storage.Span{Start: []byte(start), End: []byte(end)}
}

func TestSpansBelongToTheirInputAndRound(t *testing.T) {
	run := NewRun([]byte("input"), nil)
	history := AddEntry(AddEntry(nil, &wire.Import{Run: run}, newSpan("m", "t")), &wire.Import{Run: run}, newSpan("c", "m"))
	require.Len(t, history.Spans, 1)
	left, right := Restrict(history, []storage.Span{newSpan("a", "f")}), Restrict(history, []storage.Span{newSpan("f", "z")})
	require.Equal(t, SpanSet{newSpan("f", "t")}, ListLoaded(run, right))
	require.True(t, history.EqualVT(Merge(left, right)))
	require.Empty(t, ListLoaded(NewRun([]byte("other"), nil), history))

	repetition := NewRun(run.InputId, []*wire.ImportHistory{left, right})
	require.Equal(t, SpanSet{newSpan("c", "t")}, ListLoaded(repetition, left, right))
	repetition.Round++
	require.Empty(t, ListLoaded(repetition, history))
	require.Equal(t, SpanSet{newSpan("c", "x")}, ListLoaded(run, AddEntry(history, &wire.Import{Run: repetition}, newSpan("p", "x"))))
}

func TestFullHistoryFencesTheRunsThatItForgets(t *testing.T) {
	span := newSpan(strings.Repeat("a", 1000), strings.Repeat("b", 1000))
	var history *wire.ImportHistory
	var runs []*wire.ImportRun
	for index := range 300 {
		runs = append(runs, NewRun(fmt.Append(nil, index), []*wire.ImportHistory{history}))
		history = AddEntry(history, &wire.Import{Run: runs[index]}, span)
		require.False(t, IsFenced(history, runs[index]))
		require.LessOrEqual(t, history.SizeVT(), maxBytes)
	}
	for _, run := range runs {
		require.Equal(t, len(ListLoaded(run, history)) == 0, IsFenced(history, run))
	}
}

// The repetition would create the deleted objects of its first run again.
func TestKnownBugRepetitionAfterAFullHistoryLoadsAgain(t *testing.T) {
	span := newSpan(strings.Repeat("a", 1000), strings.Repeat("b", 1000))
	var history *wire.ImportHistory
	for index := range 300 {
		history = AddEntry(history, &wire.Import{Run: NewRun(fmt.Append(nil, index), []*wire.ImportHistory{history})}, span)
	}
	repetition := NewRun([]byte("0"), []*wire.ImportHistory{history})
	require.False(t, IsFenced(history, repetition))
	require.Empty(t, ListLoaded(repetition, history))
}
