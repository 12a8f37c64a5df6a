package importhistory

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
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

func TestTruncationDropsAllSpansOfAnInput(t *testing.T) {
	first, span := NewRun([]byte("first"), nil), newSpan(strings.Repeat("a", 1000), strings.Repeat("b", 1000))
	history := AddEntry(nil, &wire.Import{Run: first}, span)
	for index := 0; !history.IsTruncated; index++ {
		history = AddEntry(history, &wire.Import{Run: NewRun(fmt.Append(nil, index), []*wire.ImportHistory{history})}, span)
		if index == 50 {
			history = openSpan(history, NewRun(first.InputId, []*wire.ImportHistory{history}), newSpan("a", "z"))
		}
	}
	require.NotEmpty(t, ListLoaded(first, history), "the open span outlasts the loaded one")
	require.True(t, Merge(&wire.ImportHistory{}, Restrict(history, nil)).IsTruncated)
}

func openSpan(history *wire.ImportHistory, run *wire.ImportRun, span storage.Span) *wire.ImportHistory {
	return AddEntry(history, &wire.Import{Run: run, MarkedSpan: NewSpan(nil, Open, span)}, span)
}

func TestDeletesAreRecordedUntilTheirKeysAreLoaded(t *testing.T) {
	run := NewRun([]byte("input"), nil)
	history := AddEntry(openSpan(nil, run, newSpan("c", "x")), &wire.Import{Run: run}, newSpan("c", "f"))
	require.Same(t, history, AddDeletes(history, [][]byte{[]byte("a"), []byte("d")}))
	history = AddDeletes(history, [][]byte{[]byte("m")})
	require.Equal(t, SpanSet{newSpan("c", "f"), newSpan("m", "m\x00")}, ListLoaded(run, history))
	require.Len(t, AddEntry(history, &wire.Import{Run: run}, newSpan("f", "x")).Spans, 1)
}

func TestTooManyDeletesBlockTheBusiestBucketFirst(t *testing.T) {
	run, rareKey := NewRun([]byte("input"), nil), keys.Encode("quiet", "key")
	history := AddDeletes(openSpan(nil, run, newSpan("a", "z")), [][]byte{rareKey})
	var busyKeys, scatteredKeys [][]byte
	for index := range 10_000 {
		busyKeys, scatteredKeys = append(busyKeys, keys.Encode("busy", fmt.Sprint(index))), append(scatteredKeys, keys.Encode(fmt.Sprint("c", index), "key"))
	}
	history = AddDeletes(history, busyKeys)
	require.Equal(t, SpanSet{GetBucketSpan(busyKeys[0])}, ListBlocked(run, history))
	require.True(t, ListLoaded(run, history).Contains(rareKey))
	require.Same(t, history, AddDeletes(history, busyKeys))

	history = AddDeletes(history, scatteredKeys)
	require.Equal(t, SpanSet{newSpan("a", "z")}, ListBlocked(run, history))
	require.False(t, history.IsTruncated)
}

func TestBucketFilterFollowsSplitsAndMerges(t *testing.T) {
	var hashes []uint64
	var ownKeys, otherKeys [][]byte
	for index := range maxFilterBytes / filterBytesPerBucket {
		key := keys.Encode(fmt.Sprint("b", index), "key")
		if hashes, otherKeys = append(hashes, HashBucket(key)), append(otherKeys, keys.Encode(fmt.Sprint("b", index, "x"), "key")); index%100 == 0 {
			ownKeys = append(ownKeys, key)
		}
	}
	run, opened := NewRun([]byte("input"), nil), NewSpan(nil, Open, newSpan("a", "z"))
	opened.BucketFilter = NewBucketFilter(hashes)
	history := AddEntry(nil, &wire.Import{Run: run, MarkedSpan: opened}, getSpan(opened))
	history = Merge(Restrict(history, []storage.Span{newSpan("a", "b5")}), Restrict(history, []storage.Span{newSpan("b5", "z")}))
	require.Len(t, history.Spans, 1)
	history = AddDeletes(AddDeletes(history, otherKeys), ownKeys)
	require.Empty(t, ListBlocked(run, history))
	for _, key := range ownKeys {
		require.True(t, ListLoaded(run, history).Contains(key))
	}
}

func TestBucketFiltersDisplaceNoInput(t *testing.T) {
	var hashes []uint64
	var deletedKeys [][]byte
	for index := range 20_000 {
		key := keys.Encode(fmt.Sprint("b", index), "key")
		if hashes = append(hashes, HashBucket(key)); index%2000 == 0 {
			deletedKeys = append(deletedKeys, key)
		}
	}
	opened := NewSpan(nil, Open, newSpan("a", "z"))
	opened.BucketFilter = NewBucketFilter(hashes)
	var history *wire.ImportHistory
	var runs []*wire.ImportRun
	for index := range 40 {
		runs = append(runs, NewRun(fmt.Append(nil, index), []*wire.ImportHistory{history}))
		history = AddEntry(history, &wire.Import{Run: runs[index], MarkedSpan: opened}, getSpan(opened))
	}
	history = AddDeletes(history, deletedKeys)
	require.False(t, history.IsTruncated)
	for _, run := range runs {
		require.Len(t, ListLoaded(run, history), len(deletedKeys))
	}
}

// The expected values are those of disk format 3.
func TestEntriesOfThePreviousFormatReplayToTheSameHistory(t *testing.T) {
	restored := &wire.ImportHistory{Restore: &wire.RestoreMarker{Version: 7}}
	require.Same(t, restored, AddDeletes(restored, [][]byte{[]byte("key")}))

	addSpan := func(history *wire.ImportHistory, input string, sequence uint64, start string) *wire.ImportHistory {
		return AddEntry(history, &wire.Import{Run: &wire.ImportRun{InputId: []byte(input), Sequence: sequence}}, newSpan(start+strings.Repeat("a", 70_000), start+"b"))
	}
	history := addSpan(addSpan(addSpan(addSpan(nil, "x", 1, "c"), "y", 2, "d"), "x", 3, "e"), "z", 4, "f")
	var sequences []uint64
	for _, record := range history.Spans {
		sequences = append(sequences, record.Run.Sequence)
	}
	require.Equal(t, []uint64{2, 3, 4}, sequences)
	require.True(t, (&wire.ImportHistory{Spans: history.Spans, MinSequence: 2}).EqualVT(history))
}
