package lsm

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/storage"
)

const sampledKeyCount, largeRecordInterval = 50_000, 50

// putMixedSizes fills the base. Every largeRecordInterval-th value has largeValueBytes.
func (e *testEngine) putMixedSizes(largeValueBytes int) {
	for index := range sampledKeyCount {
		valueBytes := 32
		if index%largeRecordInterval == 0 {
			valueBytes = largeValueBytes
		}
		require.NoError(e.t, e.Commit(storage.Batch{Writes: []storage.Write{{Key: formatKey(index), Value: e.drawValue(valueBytes)}}}))
	}
	require.NoError(e.t, e.Compact(userKeys))
}

// replaceRecords deletes if value is nil.
func (e *testEngine) replaceRecords(firstIndex int, value []byte) {
	for index := firstIndex; index < sampledKeyCount; index += largeRecordInterval {
		require.NoError(e.t, e.Commit(storage.Batch{Writes: []storage.Write{{Key: formatKey(index), Value: value, IsDelete: value == nil}}}))
	}
	e.mustFlush()
}

func (e *testEngine) mergeUntilIdle() {
	for hasWorked := true; hasWorked; {
		var err error
		hasWorked, err = e.merger.tryStep(true)
		require.NoError(e.t, err)
		hasWorked = hasWorked || e.merger.sampleOverwrites() > 0
	}
}

func TestReplacingLargeRecordsFreesTheirSpace(t *testing.T) {
	for name, test := range map[string]struct {
		largeValueBytes int
		newValue        []byte
		isRestarted     bool
	}{
		"deletions":                       {largeValueBytes: 7600},
		"overwrites":                      {largeValueBytes: 7600, newValue: []byte("small")},
		"records that share their pages":  {largeValueBytes: 1500},
		"a restart before the next merge": {largeValueBytes: 7600, isRestarted: true},
	} {
		t.Run(name, func(t *testing.T) {
			fs := vfs.NewMem()
			e := mustOpenLarge(t, fs)
			e.putMixedSizes(test.largeValueBytes)
			initialBytes := measureDirectory(fs)
			e.options.DisableMerges = test.isRestarted
			if e.replaceRecords(0, test.newValue); test.isRestarted {
				e.mustClose()
				e = mustOpenLarge(t, fs)
			}
			e.mergeUntilIdle()
			replacedBytes := int64(sampledKeyCount / largeRecordInterval * test.largeValueBytes)
			require.Less(t, measureDirectory(fs), initialBytes-replacedBytes*85/100)
		})
	}
}

func TestDeletingSmallRecordsAmongLargeOnesRewritesLittle(t *testing.T) {
	e := mustOpenLarge(t, vfs.NewMem())
	e.putMixedSizes(7600)
	e.counters.baseMergedBytes.Store(0)
	e.replaceRecords(1, nil)
	e.mergeUntilIdle()
	require.Less(t, e.counters.baseMergedBytes.Load(), sumFileBytes(e.treeWriter.getTree())/50)
}
