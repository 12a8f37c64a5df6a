// Package storagetest checks that an implementation of storage.Engine keeps the interface's contracts.
package storagetest

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/storage"
)

const (
	directory    = "data/state"
	waitTimeout  = time.Minute
	pollInterval = 10 * time.Millisecond
)

// userSpan has the keys that formatKey returns.
var userSpan = storage.Span{Start: []byte("bucket\x00"), End: []byte("bucket\x01")}

type suite struct{ open storage.OpenFunc }

// Run runs every test of the suite as a parallel subtest of t.
func Run(t *testing.T, open storage.OpenFunc) {
	s := suite{open}
	for name, test := range map[string]func(*testing.T){
		"RandomOperationsMatchPebble":     s.testRandomOperations,
		"PowerLossAtEveryFileOperation":   s.testPowerLoss,
		"ConcurrentUse":                   s.testConcurrentUse,
		"DamageGivesNoWrongAnswer":        s.testDamage,
		"TruncationOfOpenFileIsDamage":    s.testTruncationWhileOpen,
		"ExhaustionIsNoDamage":            s.testExhaustion,
		"ReadOnlyChangesNothing":          s.testReadOnly,
		"IngestionRefusesInvalidInput":    s.testInvalidIngestion,
		"IteratorBoundsItsSkips":          s.testSkipLimit,
		"SplitKeyHalvesSpan":              s.testSplitKey,
		"CompactFreesDiskSpace":           s.testCompact,
		"TryGetAnswersFromMemory":         s.testTryGet,
		"ViewRetainsMemTableUntilClose":   s.testRetainedMemTables,
		"MetricsAreUnregisteredWithClose": s.testMetrics,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t)
		})
	}
}

// testEngine is an engine whose helpers fail a test.
type testEngine struct {
	storage.Engine
	t        *testing.T
	isClosed bool
}

func newMemoryOptions(fs vfs.FS) storage.Options {
	return storage.Options{FS: fs, Directory: directory, IsDeterministic: true}
}

// mustOpen returns an engine that is closed at the end of the test at the latest.
func (s suite) mustOpen(t *testing.T, options storage.Options) *testEngine {
	t.Helper()
	engine, err := s.open(options)
	require.NoError(t, err)
	e := &testEngine{Engine: engine, t: t}
	t.Cleanup(func() {
		if !t.Failed() { // A failed test may have left a view open.
			e.mustClose()
		}
	})
	return e
}

func (e *testEngine) mustClose() {
	if !e.isClosed {
		require.NoError(e.t, e.Close())
		e.isClosed, e.Engine = true, nil
	}
}

func (e *testEngine) mustFlush() { require.NoError(e.t, e.Flush(storage.Urgent)) }

// writeSequence sets the keys that formatKey returns for [0, count) to formatValue, or deletes them
// if version is 0.
func (e *testEngine) writeSequence(count, version int) {
	for start := 0; start < count; start += 1000 {
		var batch storage.Batch
		for index := start; index < min(start+1000, count); index++ {
			batch.Writes = append(batch.Writes, storage.Write{Key: formatKey(index), Value: formatValue(index, version), IsDelete: version == 0})
		}
		require.NoError(e.t, e.Commit(batch))
	}
}

func formatKey(index int) []byte { return fmt.Appendf(nil, "bucket\x00logs/%09d", index) }

// formatValue returns 100 bytes that do not compress much.
func formatValue(index, version int) []byte {
	if version == 0 {
		return nil
	}
	return newGenerator(uint64(index<<8 + version)).drawBytes(100)
}

func getValue(engine storage.Engine, key []byte) ([]byte, error) {
	lookups := []storage.Lookup{{Key: key}}
	_, err := engine.Get(lookups, nil)
	return lookups[0].Value, err
}

// record is a key with its value, in a form that compares and prints well.
type record struct{ key, value string }

func readView(view storage.View, span storage.Span) (records []record, err error) {
	err = storage.VisitSpan(view, span, func(key, value []byte) bool {
		records = append(records, record{string(key), string(value)})
		return true
	})
	return records, err
}

func readSpan(engine storage.Engine, span storage.Span) ([]record, error) {
	view, err := engine.NewView(span)
	if err != nil {
		return nil, err
	}
	defer view.Close()
	return readView(view, span)
}

// requireRecords prints only the first difference.
func requireRecords(t *testing.T, expected, actual []record, context string) {
	t.Helper()
	for index := range min(len(expected), len(actual)) {
		if expected[index] != actual[index] {
			t.Fatalf("%s: record %d is %.80q, expected %.80q", context, index, actual[index], expected[index])
		}
	}
	require.Equal(t, len(expected), len(actual), "%s: the number of records", context)
}

func isSameValue(a, b []byte) bool { return (a == nil) == (b == nil) && bytes.Equal(a, b) }
