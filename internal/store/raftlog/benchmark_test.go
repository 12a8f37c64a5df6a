package raftlog

import (
	"encoding/binary"
	"fmt"
	"syscall"
	"testing"

	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/store/raft"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

const (
	benchmarkGroupCount   = 8
	benchmarkSegmentBytes = 16 << 20
)

func getCPUMicroseconds(b *testing.B) float64 {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return float64(usage.Utime.Nano()+usage.Stime.Nano()) / 1000
}

// measureWrites calls write once per batch. isSegmentStart is set every benchmarkSegmentBytes.
func measureWrites(b *testing.B, batchBytes int, write func(index uint64, data []byte, isSegmentStart bool)) {
	data := make([]byte, batchBytes/benchmarkGroupCount)
	batchesPerSegment := uint64(benchmarkSegmentBytes / batchBytes)
	index := uint64(0)
	for ; index < 2*batchesPerSegment; index++ {
		write(index, data, index%batchesPerSegment == 0)
	}
	startCPU := getCPUMicroseconds(b)
	for ; b.Loop(); index++ {
		write(index, data, index%batchesPerSegment == 0)
	}
	b.ReportMetric((getCPUMicroseconds(b)-startCPU)/float64(b.N), "cpu-µs/op")
}

// BenchmarkWrite compares the log with a Pebble instance that stores the same batches.
func BenchmarkWrite(b *testing.B) {
	for _, batchBytes := range []int{8 << 10, 64 << 10} {
		b.Run(fmt.Sprintf("segments/%d", batchBytes), func(b *testing.B) { benchmarkSegments(b, batchBytes) })
		b.Run(fmt.Sprintf("pebble/%d", batchBytes), func(b *testing.B) { benchmarkPebble(b, batchBytes) })
	}
}

func benchmarkSegments(b *testing.B, batchBytes int) {
	log, _, err := Open(vfs.Default, b.TempDir(), Retention{})
	require.NoError(b, err)
	var batch Batch
	measureWrites(b, batchBytes, func(index uint64, data []byte, isSegmentStart bool) {
		batch.Clear()
		for group := range uint64(benchmarkGroupCount) {
			batch.SetHardState(GroupID{RangeID: group}, raft.HardState{Term: 1, Vote: 1, Commit: index})
			batch.Append(GroupID{RangeID: group}, []raft.Entry{{Position: routing.NewPosition(1, index), Data: data}})
		}
		_, err := log.Write(&batch, isSegmentStart)
		require.NoError(b, err)
		if isSegmentStart {
			require.NoError(b, log.ReleaseOldSegments())
		}
	})
	require.NoError(b, log.Close())
}

func benchmarkPebble(b *testing.B, batchBytes int) {
	db, err := pebble.Open(b.TempDir(), &pebble.Options{MemTableSize: benchmarkSegmentBytes})
	require.NoError(b, err)
	encodeKey := func(group, index uint64) []byte {
		return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, group), index)
	}
	measureWrites(b, batchBytes, func(index uint64, data []byte, isSegmentStart bool) {
		batch := db.NewBatch()
		for group := range uint64(benchmarkGroupCount) {
			require.NoError(b, batch.Set(encodeKey(group, 0), data[:24], nil))
			require.NoError(b, batch.Set(encodeKey(group, index+2), data, nil))
			if isSegmentStart {
				require.NoError(b, batch.DeleteRange(encodeKey(group, 1), encodeKey(group, index+2), nil))
			}
		}
		require.NoError(b, batch.Commit(pebble.Sync))
		require.NoError(b, batch.Close())
	})
	require.NoError(b, db.Close())
}
