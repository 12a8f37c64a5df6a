package table

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const (
	benchmarkFileCount   = 16
	benchmarkKeysPerFile = 500_000
	benchmarkKeyCount    = benchmarkFileCount * benchmarkKeysPerFile
	// benchmarkDataBytes is the approximate size of the files, which exceeds any CPU's cache.
	benchmarkDataBytes = benchmarkKeyCount * 125
)

// appendBenchmarkKey appends a key that ascends with number, and ends in random digits.
func appendBenchmarkKey(buffer []byte, number int) []byte {
	const digits = "0123456789abcdef"
	noise := uint64(number) * 0x9e3779b97f4a7c15
	buffer = append(buffer, "bucket\x00media/"...)
	for _, word := range []uint64{uint64(number)<<40 | noise>>24, noise * noise} {
		for shift := 60; shift >= 0; shift -= 4 {
			buffer = append(buffer, digits[word>>shift&15])
		}
	}
	return buffer
}

// writeBenchmarkFile writes every step-th key of [start, end).
func writeBenchmarkFile(b *testing.B, store *Store, start, end, step, pageBytes int) *File {
	writer, err := store.NewWriter(ID{Number: uint64(start + step)}, WriterOptions{HasFilter: step > 1, PageBytes: pageBytes})
	require.NoError(b, err)
	random, key, value := rand.NewChaCha8([32]byte{}), []byte(nil), make([]byte, 90)
	for number := start; number < end && err == nil; number += step {
		_, _ = random.Read(value)
		key = appendBenchmarkKey(key[:0], number)
		err = writer.Add(key, value, false)
	}
	require.NoError(b, err)
	file, err := writer.Finish()
	require.NoError(b, err)
	return file
}

// writeBenchmarkFiles returns, for each base file, three delta files with 1% of all keys each and that file.
func writeBenchmarkFiles(b *testing.B, cacheBytes int64, pageBytes int) (*Store, [][]*File) {
	store := newStore(b, Options{FS: vfs.Default, Directory: b.TempDir(), CacheBytes: cacheBytes})
	var deltas []*File
	for _, step := range []int{97, 101, 103} {
		deltas = append(deltas, writeBenchmarkFile(b, store, 0, benchmarkKeyCount, step, MaxPageBytes))
	}
	var candidates [][]*File
	for start := 0; start < benchmarkKeyCount; start += benchmarkKeysPerFile {
		candidates = append(candidates, append(deltas[:3:3], writeBenchmarkFile(b, store, start, start+benchmarkKeysPerFile, 1, pageBytes)))
	}
	return store, candidates
}

func getCPUTime() time.Duration {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // cannot fail with these arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkGet reads uniformly random keys. An operation is one key.
func BenchmarkGet(b *testing.B) {
	for _, setting := range []struct {
		name       string
		cacheBytes int64
		pageBytes  int
	}{
		{"memory", 2 * benchmarkDataBytes, MaxPageBytes}, {"disk", benchmarkDataBytes / 100, MaxPageBytes},
		// The indexes of small pages exceed this cache. journal/filter-memory.md has the results.
		{"tiny-cache", benchmarkDataBytes / 1100, MaxPageBytes}, {"large-pages", benchmarkDataBytes / 1100, 8*blockBytes - headerBytes},
	} {
		b.Run(setting.name, func(b *testing.B) {
			store, candidates := writeBenchmarkFiles(b, setting.cacheBytes, setting.pageBytes)
			for _, deltaCount := range []int{0, 3} {
				for _, batchSize := range []int{1, 8, 32, 128} {
					b.Run(fmt.Sprintf("deltas=%d/batch=%d", deltaCount, batchSize), func(b *testing.B) {
						runGetBenchmark(b, store, candidates, deltaCount, batchSize)
					})
				}
			}
		})
	}
}

func runGetBenchmark(b *testing.B, store *Store, candidates [][]*File, deltaCount, batchSize int) {
	lookups, buffer := make([]Lookup, batchSize), []byte(nil)
	startReadCount, startCPUTime := store.GetStatistics().ReadCount, getCPUTime()
	for count := 0; count < b.N; count += batchSize {
		for index := range lookups {
			number := rand.IntN(benchmarkKeyCount)
			lookups[index] = Lookup{Key: appendBenchmarkKey(lookups[index].Key[:0], number), Files: candidates[number/benchmarkKeysPerFile][3-deltaCount:]}
		}
		buffer = store.Get(lookups, buffer[:0])
		for index := range lookups {
			if lookups[index].Value == nil {
				b.Fatalf("key %q has no value: %v", lookups[index].Key, lookups[index].Err)
			}
		}
	}
	statistics := store.GetStatistics()
	b.ReportMetric(float64(getCPUTime()-startCPUTime)/float64(b.N), "cpu-ns/op")
	b.ReportMetric(float64(statistics.ReadCount-startReadCount)/float64(b.N), "reads/op")
	b.ReportMetric(float64(statistics.IndexBytes)/benchmarkKeyCount, "index-B/key")
}

// BenchmarkScan reads runs of 16 cached pages from random keys. An operation is one page.
func BenchmarkScan(b *testing.B) {
	_, candidates := writeBenchmarkFiles(b, 2*benchmarkDataBytes, MaxPageBytes)
	var pages PageIterator
	var key []byte
	var err error
	for count := 0; b.Loop() && err == nil; count++ {
		if count%16 > 0 {
			_, err = pages.Next()
			continue
		}
		number := rand.IntN(benchmarkKeyCount)
		key = appendBenchmarkKey(key[:0], number)
		pages.Close()
		pages.Open(candidates[number/benchmarkKeysPerFile][3], nil, ScanOptions{ExpectedKeyCount: 500})
		_, err = pages.Seek(key)
	}
	require.NoError(b, err)
}
