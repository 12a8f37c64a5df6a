package page_test

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/storage/page"
)

// coldBytes exceeds the CPU's caches.
const coldBytes = 512 << 20

// runOnDatasets runs benchmark on each dataset, and on the file paths under $ZEPHYR_PATHS_ROOT if that is set.
func runOnDatasets(b *testing.B, benchmark func(*testing.B, []record)) {
	for _, dataset := range datasets {
		b.Run(dataset.name, func(b *testing.B) { benchmark(b, dataset.draw(newGenerator(b))) })
	}
	if root := os.Getenv("ZEPHYR_PATHS_ROOT"); root != "" {
		b.Run("paths", func(b *testing.B) { benchmark(b, readPaths(b, root, true)) })
		b.Run("paths_without_values", func(b *testing.B) { benchmark(b, readPaths(b, root, false)) })
	}
}

func readPaths(b *testing.B, root string, hasValues bool) (records []record) {
	g := newGenerator(b)
	require.NoError(b, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			r := record{key: keys.Encode("bucket", path)}
			if hasValues {
				r.value = g.drawValue(g.drawContentType())
			}
			records = append(records, r)
		}
		return err
	}))
	return sortRecords(records)
}

func reportTimePerRecord(b *testing.B, recordCount int) {
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*recordCount), "ns/record")
}

// BenchmarkSize compares padded pages with a Pebble table of 16 KiB zstd blocks.
func BenchmarkSize(b *testing.B) {
	runOnDatasets(b, func(b *testing.B, records []record) {
		var table objstorage.MemObj
		writer := sstable.NewWriter(&table, sstable.WriterOptions{
			BlockSize: 16 << 10, Compression: sstable.ZstdCompression, TableFormat: sstable.TableFormatPebblev7,
		})
		rawBytes := 0
		for _, r := range records {
			require.NoError(b, writer.Set(r.key, r.value))
			rawBytes += len(r.key) + len(r.value)
		}
		require.NoError(b, writer.Close())
		for b.Loop() {
			b.ReportMetric(getPaddedBytesPerKey(records), "page-B/key")
		}
		b.ReportMetric(0, "ns/op")
		b.ReportMetric(float64(len(table.Data()))/float64(len(records)), "pebble-B/key")
		b.ReportMetric(float64(rawBytes)/float64(len(records)), "raw-B/key")
	})
}

func BenchmarkEncode(b *testing.B) {
	runOnDatasets(b, func(b *testing.B, records []record) {
		// A merge passes records that it has just decoded, so they are contiguous here.
		var arena bytes.Buffer
		for _, r := range records {
			arena.Write(r.key)
			arena.Write(r.value)
		}
		for i, r := range records {
			records[i].key, records[i].value = arena.Next(len(r.key)), arena.Next(len(r.value))
		}
		var packer page.Packer
		var encoded []byte
		for b.Loop() {
			packRecords(b, &packer, records, func(builder *page.Builder) { encoded = builder.Finish(encoded[:0]) })
		}
		reportTimePerRecord(b, len(records))
	})
}

func BenchmarkDecode(b *testing.B) {
	runOnDatasets(b, func(b *testing.B, records []record) {
		var pages [][]byte
		encodePages(new(page.Builder), records, targetBytes, func(encoded []byte, _ []record) {
			pages = append(pages, slices.Clone(encoded))
		})
		var reader page.Reader
		var value []byte
		for b.Loop() {
			for _, encoded := range pages {
				require.NoError(b, reader.Reset(encoded))
				for reader.Next() {
					value = reader.AppendValue(value[:0])
				}
			}
		}
		reportTimePerRecord(b, len(records))
	})
}

// BenchmarkFindCold looks up random keys in pages that are in none of the CPU's caches.
func BenchmarkFindCold(b *testing.B) {
	runOnDatasets(b, func(b *testing.B, records []record) {
		type lookup struct{ encoded, key []byte }
		var lookups []lookup
		g, memory := newGenerator(b), make([]byte, 0, 2*coldBytes)
		for len(memory) < coldBytes {
			encodePages(new(page.Builder), records, targetBytes, func(encoded []byte, records []record) {
				start := len(memory)
				memory = append(memory, encoded...)[:start+(len(encoded)+blockBytes-1)/blockBytes*blockBytes]
				lookups = append(lookups, lookup{memory[start:], records[g.IntN(len(records))].key})
			})
		}
		g.Shuffle(len(lookups), func(i, j int) { lookups[i], lookups[j] = lookups[j], lookups[i] })
		for i := range lookups {
			lookups[i].key = slices.Clone(lookups[i].key) // Sequential in memory, so only the pages are cold.
		}
		var reader page.Reader
		var value []byte
		for i := 0; b.Loop(); i++ {
			var result page.Result
			next := lookups[i%len(lookups)]
			if value, result, _ = reader.Find(next.encoded, next.key, value[:0]); result == page.Absent {
				b.Fatalf("key %q is absent", next.key)
			}
		}
	})
}

func BenchmarkEncodeLargeValues(b *testing.B) {
	records := make([]record, 1000)
	for index := range records {
		text := strings.Repeat(rand.Text(), 300)
		records[index] = record{key: fmt.Appendf(nil, "key-%06d", index), value: protowire.AppendString([]byte{0x12}, text)}
	}
	var packer page.Packer
	var encoded []byte
	for b.Loop() {
		packRecords(b, &packer, records, func(builder *page.Builder) { encoded = builder.Finish(encoded[:0]) })
	}
	reportTimePerRecord(b, len(records))
}
