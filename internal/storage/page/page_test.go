package page_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"pgregory.net/rapid"

	"github.com/zephyrline/zephyr/internal/storage/page"
)

// requireRecords checks iteration, seeks and searches on a page that must hold expected.
func requireRecords(t require.TestingT, reader *page.Reader, encoded []byte, expected []record) {
	require.NoError(t, reader.Reset(encoded))
	require.Equal(t, len(expected), reader.Len())
	decodedBytes := 0
	for index, r := range expected {
		decodedBytes += len(r.key) + len(r.value)
		require.True(t, reader.Next())
		require.Equal(t, index, reader.Index())
		require.Equal(t, string(r.key), string(reader.Key()))
		require.Equal(t, r.isDelete, reader.IsDelete())
		require.Equal(t, "prefix"+string(r.value), string(reader.AppendValue([]byte("prefix"))))
	}
	require.False(t, reader.Next())
	require.Equal(t, decodedBytes, reader.GetDecodedBytes())
	require.NoError(t, reader.Err())
	require.Equal(t, len(expected) > 0, reader.SeekLast())
	if len(expected) > 0 {
		require.Equal(t, string(expected[len(expected)-1].key), string(reader.Key()))
	}
	for _, r := range expected {
		for offset, symbol := range r.key {
			if !reader.MayKeysContain(symbol, offset) {
				require.Failf(t, "MayKeysContain excludes a symbol", "key %q has it at offset %d", r.key, offset)
			}
		}
	}

	for _, r := range expected {
		for _, key := range [][]byte{r.key, r.key[:len(r.key)/2], append(slices.Clone(r.key), 0)} {
			index, isFound := slices.BinarySearchFunc(expected, key, func(r record, key []byte) int { return bytes.Compare(r.key, key) })
			require.NoError(t, reader.Reset(encoded))
			require.Equal(t, index < len(expected), reader.SeekGE(key))
			require.Equal(t, index, reader.Index())
			if reader.Next() {
				require.Equal(t, string(expected[index+1].key), string(reader.Key()))
			}
			expectedResult, expectedValue := page.Absent, ""
			if isFound && expected[index].isDelete {
				expectedResult = page.Deleted
			} else if isFound {
				expectedResult, expectedValue = page.Present, string(expected[index].value)
			}
			value, result, err := reader.Find(encoded, key, nil)
			require.NoError(t, err)
			require.Equal(t, expectedResult, result)
			require.Equal(t, expectedValue, string(value))
		}
	}
}

// drawTextGenerator returns a generator of texts that resemble each other, so that all kinds of
// columns occur.
func drawTextGenerator(t *rapid.T) *rapid.Generator[[]byte] {
	symbols := rapid.OneOf(
		rapid.SampledFrom([][]byte{[]byte("0123456789abcdef"), []byte("01"), []byte("+/09AZaz"), {0, 127}, {0, 128, 255}}),
		rapid.SliceOfN(rapid.ByteMax(127), 1, 100),
	).Draw(t, "symbols")
	length := rapid.IntRange(0, 80).Draw(t, "length")
	middle := rapid.SliceOfN(rapid.SampledFrom(symbols), rapid.SampledFrom([]int{length, 0}).Draw(t, "minLength"), length)
	literals := rapid.SliceOfN(rapid.SliceOfN(rapid.Byte(), 0, 12), 3, 3).Draw(t, "literals")
	last := rapid.SliceOfN(rapid.SampledFrom(symbols), length%11, length%11)
	similar := rapid.Custom(func(t *rapid.T) []byte {
		return slices.Concat(literals[0], middle.Draw(t, "middle"), literals[1], last.Draw(t, "last"), literals[2])
	})
	if rapid.IntRange(0, 4).Draw(t, "repetition") == 4 {
		return rapid.SampledFrom(rapid.SliceOfN(similar, 1, 20).Draw(t, "entries"))
	}
	return similar
}

// drawMessageGenerator returns a generator of protobuf messages with the same fields.
func drawMessageGenerator(t *rapid.T, depth int) *rapid.Generator[[]byte] {
	var fields []*rapid.Generator[[]byte]
	for index := range protowire.Number(rapid.IntRange(1, 4).Draw(t, "fieldCount")) {
		var content *rapid.Generator[[]byte]
		switch kind := rapid.IntRange(0, 2).Draw(t, "kind"); {
		case kind == 0:
			unit := rapid.SampledFrom([]uint64{1, 1e3, 1e9}).Draw(t, "unit")
			fields = append(fields, rapid.Map(rapid.Uint64Max(rapid.Uint64().Draw(t, "maximum")), func(number uint64) []byte {
				return protowire.AppendVarint(protowire.AppendTag(nil, index+1, protowire.VarintType), number*unit)
			}))
			continue
		case kind == 1 || depth == 2:
			content = drawTextGenerator(t)
		default:
			content = drawMessageGenerator(t, depth+1)
		}
		fields = append(fields, rapid.Map(content, func(text []byte) []byte {
			return protowire.AppendBytes(protowire.AppendTag(nil, index+1, protowire.BytesType), text)
		}))
	}
	return rapid.Custom(func(t *rapid.T) (message []byte) {
		for _, field := range fields {
			message = append(message, field.Draw(t, "field")...)
		}
		return message
	})
}

func drawRecords(t *rapid.T) []record {
	keys := []*rapid.Generator[[]byte]{drawTextGenerator(t)}
	values := []*rapid.Generator[[]byte]{drawMessageGenerator(t, 0)}
	isMixed := rapid.Bool().Draw(t, "isMixed")
	if isMixed {
		keys, values = append(keys, drawTextGenerator(t)), append(values, drawTextGenerator(t), rapid.SliceOf(rapid.Byte()))
		for range rapid.IntRange(0, 12).Draw(t, "shapeCount") {
			values = append(values, drawMessageGenerator(t, 0))
		}
	}
	records := make([]record, rapid.IntRange(1, 120).Draw(t, "recordCount"))
	for i := range records {
		r := &records[i]
		r.key = rapid.OneOf(keys...).Draw(t, "key")
		if r.isDelete = isMixed && rapid.IntRange(0, 5).Draw(t, "deletion") == 5; !r.isDelete {
			r.value = slices.Clone(rapid.OneOf(values...).Draw(t, "value"))
		}
		if len(r.value) > 0 && rapid.IntRange(0, 30).Draw(t, "mutation") == 17 {
			r.value[rapid.IntRange(0, len(r.value)-1).Draw(t, "offset")] = rapid.Byte().Draw(t, "byte")
		}
	}
	return sortRecords(records)
}

func encodeFirstPage(records []record, targetBytes int) []byte {
	var builder page.Builder
	builder.Reset(targetBytes)
	addRecords(&builder, records)
	return builder.Finish(nil)
}

func TestRecordsRoundTripWithinTheTarget(t *testing.T) {
	var builder page.Builder
	var reader page.Reader
	rapid.Check(t, func(t *rapid.T) {
		remaining, targetBytes := drawRecords(t), rapid.SampledFrom([]int{4096, 1000, 300, 1 << 20, 0}).Draw(t, "targetBytes")
		encodePages(&builder, remaining, targetBytes, func(encoded []byte, records []record) {
			requireRecords(t, &reader, slices.Clip(encoded), records)
			page.WithoutVectorKernels(func() {
				requireRecords(t, &reader, slices.Clip(encoded), records)
				require.Equal(t, encoded, encodeFirstPage(remaining, targetBytes))
			})
			if len(records) > 1 {
				require.LessOrEqual(t, len(encoded), targetBytes)
			}
			if len(remaining) > len(records) {
				// The builder may overestimate the header's length by a byte.
				larger := encodeFirstPage(remaining[:len(records)+1], 1<<30)
				require.GreaterOrEqual(t, len(larger), targetBytes, "the rejected record would have fit")
			}
			remaining = remaining[len(records):]
		})
	})
}

func TestDatasetsAreCompact(t *testing.T) {
	for _, dataset := range datasets {
		t.Run(dataset.name, func(t *testing.T) {
			records := dataset.draw(newGenerator(t))
			require.LessOrEqual(t, getPaddedBytesPerKey(records), dataset.maxBytesPerKey)
			var reader page.Reader
			pageCount := 0
			encodePages(new(page.Builder), records, targetBytes, func(encoded []byte, records []record) {
				if pageCount++; pageCount%50 == 1 {
					requireRecords(t, &reader, append(encoded, "padding"...), records)
				}
			})
		})
	}
}

func TestUnusualVarintsRoundTrip(t *testing.T) {
	for _, varint := range []string{
		"\x80\x00", "\x81\x80\x80\x80\x80\x80\x80\x80\x00", "\x80", "",
		"\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01", "\xff\xff\xff\xff\xff\xff\xff\xff\xff\x02",
	} {
		for _, tag := range []string{"\x08", "\x0a"} {
			records := make([]record, 50)
			for i := range records {
				records[i] = record{key: []byte{byte(i)}, value: []byte(tag + "\x00")}
			}
			records[25].value = []byte(tag + varint)
			encodePages(new(page.Builder), records, targetBytes, func(encoded []byte, records []record) {
				requireRecords(t, new(page.Reader), encoded, records)
			})
		}
	}
}

func TestEmptyPage(t *testing.T) {
	var builder page.Builder
	var reader page.Reader
	builder.Reset(targetBytes)
	requireRecords(t, &reader, builder.Finish(nil), nil)
	require.False(t, reader.SeekGE(nil))
}

func TestPageHoldsAtMostMaxRecords(t *testing.T) {
	records := make([]record, page.MaxRecords+1)
	for i := range records {
		records[i] = record{key: []byte{byte(i >> 8), byte(i)}, isDelete: true}
	}
	var counts []int
	encodePages(new(page.Builder), records, 1<<20, func(encoded []byte, records []record) {
		requireRecords(t, new(page.Reader), encoded, records)
		counts = append(counts, len(records))
	})
	require.Equal(t, []int{page.MaxRecords, 1}, counts)
}
