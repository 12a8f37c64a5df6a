package controller

import (
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/control/systemrange"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

// memoryRange is a system range that commits at once.
type memoryRange struct {
	systemrange.Range
	values map[string][]byte
}

func (m *memoryRange) Commit(records []systemrange.Record, done func()) {
	for _, record := range records {
		if m.values[record.Key] = record.Value; len(record.Value) == 0 {
			delete(m.values, record.Key)
		}
	}
	done()
}

func (m *memoryRange) listRecords() (records []systemrange.Record) {
	for _, key := range slices.Sorted(maps.Keys(m.values)) {
		records = append(records, systemrange.Record{Key: key, Value: m.values[key]})
	}
	return records
}

func startTestRoot(t require.TestingT, target *memoryRange) *rootController {
	state, err := decodeRecords(target.listRecords())
	require.NoError(t, err)
	return newRootController(&environment{
		loop: &termLoop{Loop: simloop.NewWorld(1).StartProcess("root")}, logger: slog.New(slog.DiscardHandler),
		term:    systemrange.Term{Bootstrap: &wire.Bootstrap{Cell: 1, Incarnations: []uint64{1}}},
		metrics: newMetrics(nil), storage: &storage{target: target},
	}, state)
}

func formatSpans(m *routing.SpanMap) (spans []string) {
	m.Ascend(nil, func(span *wire.Span) bool {
		spans = append(spans, fmt.Sprintf("%q %q %d %d", span.StartKey, span.EndKey, span.Cell, span.Generation))
		return true
	})
	return spans
}

func TestRecordsRebuildTheDirectory(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		target := &memoryRange{values: map[string][]byte{}}
		root := startTestRoot(t, target)
		drawSpan := rapid.Custom(func(t *rapid.T) *wire.Span {
			start := rapid.ByteRange('a', 'k').Draw(t, "start")
			return &wire.Span{
				StartKey: []byte{start}, EndKey: []byte{rapid.ByteRange(start+1, 'l').Draw(t, "end")},
				Cell: rapid.Uint32Range(1, 3).Draw(t, "cell"), Generation: rapid.Uint64Range(1, 9).Draw(t, "generation"),
			}
		})
		for _, spans := range rapid.SliceOf(rapid.SliceOf(drawSpan)).Draw(t, "updates") {
			root.updateDirectory(&wire.RoutingUpdate{Spans: spans})
		}
		next := startTestRoot(t, target)
		require.Equal(t, formatSpans(root.directory.SpanMap), formatSpans(next.directory.SpanMap))
		require.Len(t, next.changes, int(root.directory.header.Version))
	})
}

func TestCellCatchesUpByListingAndThenByChanges(t *testing.T) {
	target := &memoryRange{values: map[string][]byte{}}
	root, generation := startTestRoot(t, target), uint64(0)
	moveSpan := func(index int) {
		generation++
		span := &wire.Span{StartKey: fmt.Appendf(nil, "%05d", index), EndKey: fmt.Appendf(nil, "%05d", index+1), Cell: 2, Generation: generation}
		root.updateDirectory(&wire.RoutingUpdate{Spans: []*wire.Span{span}})
	}
	for index := range maxRetainedChanges + 10 {
		moveSpan(index)
	}
	copied, report := routing.NewSpanMap(), &wire.CellReport{}
	poll := func() *wire.RoutingUpdate {
		response := root.getMissingChanges(report)
		copied.Apply(response.Update)
		report.DirectoryVersion, report.ListingKey = response.DirectoryVersion, response.ListingKey
		return response.Update
	}
	require.Len(t, poll().Spans, routing.SpansPerUpdate)
	moveSpan(0) // behind the migration's cursor
	root = startTestRoot(t, target)
	for pollCount := 0; !poll().IsComplete; pollCount++ {
		require.Less(t, pollCount, 10)
	}
	require.Equal(t, formatSpans(root.directory.SpanMap), formatSpans(copied))

	moveSpan(5)
	root = startTestRoot(t, target)
	require.Len(t, poll().Spans, 1, "a new root controller sends only the change")
	require.Empty(t, poll().Spans)
}

func TestUnknownRecordIsAnError(t *testing.T) {
	_, err := decodeRecords([]systemrange.Record{{Key: "future/1", Value: []byte{1}}})
	require.ErrorContains(t, err, `"future/1": unknown kind of record`)
}

func BenchmarkLoadMillionSpans(b *testing.B) {
	getKey := func(index int) []byte { return fmt.Appendf(nil, "bucket-%06d\x00photos/2027/%08d", index/10, index) }
	records := make([]systemrange.Record, 1_000_000)
	for index := range records {
		span := &wire.Span{StartKey: getKey(index), EndKey: getKey(index + 1), Cell: uint32(1 + index%100), Generation: 5}
		records[index] = newRecord(spanPrefix+string(span.StartKey), span)
	}
	for b.Loop() {
		_, err := decodeRecords(records)
		require.NoError(b, err)
	}
}
