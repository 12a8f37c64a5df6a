package apply

import (
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/zephyrline/zephyr/internal/storage"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
)

var (
	benchmarkKeyCount   = flag.Int("key-count", 1_000_000, "keys that BenchmarkEngine preloads")
	benchmarkCacheBytes = flag.Int64("cache-bytes", 0, "Options.MemoryBytes of BenchmarkEngine")
)

const (
	benchmarkBucketCount = 4000
	benchmarkBodyBytes   = 120
	writesPerBatch       = 100
	// writeInterval advances the clock of the deduplication table.
	writeInterval = 10 * time.Microsecond
)

// workload generates the keys of a store with two kinds of buckets. Even ones have random keys,
// and odd ones ascending keys. Both delete their oldest keys.
type workload struct {
	*testStore
	random     *rand.ChaCha8
	writeCount int
	// A bucket has the keys with sequence numbers in [firstSequences, nextSequences).
	firstSequences, nextSequences [benchmarkBucketCount]int
	writes                        []*wire.Write
}

func (w *workload) pickIndex(count int) int { return int(w.random.Uint64() % uint64(count)) }

func (w *workload) formatKey(bucket, sequence int) []byte {
	hash := xxh3.Hash128(binary.AppendUvarint(binary.AppendUvarint(nil, uint64(bucket)), uint64(sequence)))
	if bucket%2 == 0 {
		return fmt.Appendf(nil, "tenant-%05d\x00media/%02x/%016x%016x.jpg", bucket, hash.Lo%16, hash.Hi, hash.Lo)
	}
	return fmt.Appendf(nil, "tenant-%05d\x00events/%06d/part-%09d-%016x.gz", bucket, sequence/1000, sequence, hash.Hi)
}

func (w *workload) addWrite(bucket int, isDelete bool) {
	w.writeCount++
	now := time.Duration(w.writeCount) * writeInterval
	write := &wire.Write{
		IsDelete: isDelete, RequestHashHigh: w.random.Uint64(), RequestHashLow: w.random.Uint64(), PayloadHashHigh: 1,
		FirstSentUnixMilliseconds: testTime.Add(now).UnixMilli(),
	}
	sequence := &w.firstSequences[bucket]
	if !isDelete {
		sequence, write.Body = &w.nextSequences[bucket], make([]byte, benchmarkBodyBytes)
		_, _ = w.random.Read(write.Body)
	}
	write.Key = w.formatKey(bucket, *sequence)
	*sequence++
	if w.writes = append(w.writes, write); len(w.writes) == writesPerBatch {
		batch := w.NewBatch()
		outcome, err := batch.Apply(w.states[1], 1, newCommand(w.writes...), nil, false)
		require.NoError(w.t, err)
		require.NoError(w.t, batch.Commit())
		w.states[1], w.writes = outcome.State, w.writes[:0]
	}
	if now%time.Second == 0 {
		require.NoError(w.t, w.ExpireRequests(now, testTime.Add(now)))
	}
}

// pickKeys returns existing keys, or keys that were never written.
func (w *workload) pickKeys(count int, isMissing bool) (picked [][]byte) {
	for range count {
		bucket := w.pickIndex(benchmarkBucketCount)
		key := w.formatKey(bucket, w.firstSequences[bucket]+w.pickIndex(w.nextSequences[bucket]-w.firstSequences[bucket]))
		if isMissing {
			key = append(key, '~')
		}
		picked = append(picked, key)
	}
	return picked
}

// measureCPU returns the CPU time of the process during run, in microseconds per operation.
func measureCPU(b *testing.B, operationCount int, run func()) float64 {
	var before, after syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &before))
	run()
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &after))
	return float64(after.Utime.Nano()+after.Stime.Nano()-before.Utime.Nano()-before.Stime.Nano()) / 1000 / float64(operationCount)
}

func (w *workload) measureReads(b *testing.B, targets [][]byte, read func(key []byte) error) float64 {
	return measureCPU(b, len(targets), func() {
		for _, key := range targets {
			if err := read(key); err != nil {
				b.Fatal(err)
			}
		}
	})
}

// BenchmarkEngine preloads keys, and then alternates writes with uniform reads. The cost of a write
// includes its generation, flushes and compactions. Run it with -benchtime 1x.
func BenchmarkEngine(b *testing.B) {
	const roundCount, getCount, scanCount = 8, 64_000, 3200
	w := &workload{
		testStore: openStore(b, storage.Options{Directory: b.TempDir(), MemoryBytes: *benchmarkCacheBytes}),
		random:    rand.NewChaCha8([32]byte{}),
	}
	defer func() { require.NoError(b, w.Close()) }()
	w.createRange(newDescriptor(1, keys.UserStart, keys.UserEnd))
	for index := range *benchmarkKeyCount {
		w.addWrite(index*benchmarkBucketCount / *benchmarkKeyCount, false)
	}

	getKey := func(key []byte) error {
		_, err := w.Get(key)
		return err
	}
	scanFromKey := func(key []byte) error {
		_, err := w.Scan(&wire.Scan{StartKey: key, Prefix: key[:len("tenant-00000\x00")], MaxItems: 100}, []byte(keys.UserEnd), nil, nil)
		return err
	}
	sums, writeCount := map[string]float64{}, *benchmarkKeyCount/16
	for range roundCount {
		sums["µs/write"] += measureCPU(b, writeCount, func() {
			for index := range writeCount {
				w.addWrite(w.pickIndex(benchmarkBucketCount), index%8 < 3)
			}
		})
		w.measureReads(b, w.pickKeys(getCount, false), getKey)
		sums["µs/get"] += w.measureReads(b, w.pickKeys(getCount, false), getKey)
		sums["µs/missing"] += w.measureReads(b, w.pickKeys(getCount, true), getKey)
		sums["µs/scan"] += w.measureReads(b, w.pickKeys(scanCount, false), scanFromKey)
	}
	for unit, sum := range sums {
		b.ReportMetric(sum/roundCount, unit)
	}
	size, err := w.engine.EstimateSize(GetSpan(w.states[1].Range))
	require.NoError(b, err)
	b.ReportMetric(float64(size)/float64(*benchmarkKeyCount+roundCount*writeCount/4), "bytes/key")
}

// BenchmarkScanTombstones measures the first listing of a bucket whose flushed keys have been deleted, before any compaction.
// A later one would know the deleted keys, so each iteration has a store of its own.
func BenchmarkScanTombstones(b *testing.B) {
	const pageCount = 32
	for b.Loop() {
		s := openStore(b, storage.Options{Directory: b.TempDir(), MemoryBytes: 1 << 30})
		s.createRange(newDescriptor(1, keys.UserStart, keys.UserEnd))
		s.writeSequence(pageCount*maxPageSteps, false)
		require.NoError(b, s.Flush())
		s.writeSequence(pageCount*maxPageSteps, true)
		b.ReportMetric(measureCPU(b, pageCount, func() {
			pages, _ := s.scanPages(newBucketScan(1000), []string{keys.UserEnd})
			require.GreaterOrEqual(b, len(pages), pageCount)
		}), "µs/page")
		require.NoError(b, s.Close())
	}
}

// BenchmarkApplyAcrossRanges commits batches of 500 writes, with flushes and merges. An operation is one batch.
func BenchmarkApplyAcrossRanges(b *testing.B) {
	const writeCount = 500
	for _, rangeCount := range []int{10, 500} {
		b.Run(fmt.Sprintf("ranges=%d", rangeCount), func(b *testing.B) {
			w := &workload{testStore: openStore(b, storage.Options{Directory: b.TempDir(), MemoryBytes: 1 << 30}), random: rand.NewChaCha8([32]byte{})}
			defer func() { require.NoError(b, w.Close()) }()
			commands, bucketsPerRange := make([]*wire.Command, rangeCount), benchmarkBucketCount/rangeCount
			for index := range commands {
				getBound := func(index int) string { return fmt.Sprintf("tenant-%05d", index*bucketsPerRange) }
				w.createRange(newDescriptor(uint64(index+1), getBound(index), getBound(index+1)))
				commands[index] = newCommand()
				for range writeCount / rangeCount {
					commands[index].Writes = append(commands[index].Writes, &wire.Write{Body: make([]byte, benchmarkBodyBytes), PayloadHashHigh: 1})
				}
			}
			var applyTime time.Duration
			for b.Loop() {
				for index, command := range commands {
					for _, write := range command.Writes {
						bucket := index*bucketsPerRange + w.pickIndex(bucketsPerRange)
						w.nextSequences[bucket]++
						write.Key, write.RequestHashLow = w.formatKey(bucket, w.nextSequences[bucket]), w.random.Uint64()
					}
				}
				start, batch := time.Now(), w.NewBatch()
				for index, command := range commands {
					outcome, err := batch.Apply(w.states[uint64(index+1)], 1, command, nil, false)
					if err != nil || outcome.IsRejected {
						b.Fatalf("the entry of range %d is rejected or has failed: %v", index+1, err)
					}
					w.states[uint64(index+1)] = outcome.State
				}
				require.NoError(b, batch.Commit())
				applyTime += time.Since(start)
			}
			b.ReportMetric(float64(applyTime)/float64(b.N)/writeCount, "apply-ns/write")
			b.ReportMetric(float64(w.engine.GetStatus().NewestMemTableNumber), "memtables")
		})
	}
}
