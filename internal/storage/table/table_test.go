package table

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/storage/page"
)

// record is a deletion if its value is nil.
type record struct{ key, value []byte }

func compareRecord(r record, key []byte) int { return bytes.Compare(r.key, key) }

func generateKey(random *rand.Rand) []byte {
	var key []byte
	if random.IntN(20) == 0 {
		key = bytes.Repeat([]byte{byte(random.IntN(3))}, random.IntN(1300))
	}
	for range 1 + random.IntN(9) {
		key = append(key, "\x00ab\xff"[random.IntN(4)])
	}
	return key
}

// generateRecords returns at most count sorted records. Many keys are prefixes of others.
func generateRecords(random *rand.Rand, count int) []record {
	records := make([]record, count)
	for index := range records {
		size := random.IntN(200)
		if random.IntN(100) == 0 {
			size = random.IntN(1 << random.IntN(20))
		}
		records[index].key = generateKey(random)
		if random.IntN(30) > 0 {
			records[index].value = make([]byte, size)
			_, _ = rand.NewChaCha8([32]byte{byte(index), byte(index >> 8)}).Read(records[index].value)
		}
	}
	slices.SortFunc(records, func(a, b record) int { return bytes.Compare(a.key, b.key) })
	return slices.CompactFunc(records, func(a, b record) bool { return bytes.Equal(a.key, b.key) })
}

// generateSequence returns records of about 120 bytes, which do not compress. The keys are the even numbers.
func generateSequence(count int) []record {
	random, records := rand.NewChaCha8([32]byte{}), make([]record, count)
	for index := range records {
		records[index] = record{formatKey(2 * index), make([]byte, 112)}
		_, _ = random.Read(records[index].value)
	}
	return records
}

func formatKey(number int) []byte { return fmt.Appendf(nil, "key-%09d", number) }

func newStore(t testing.TB, options Options) *Store {
	if options.FS == nil {
		options.FS = vfs.NewMem()
	}
	store, err := NewStore(options)
	require.NoError(t, err)
	t.Cleanup(store.Close)
	return store
}

func tryWriteFile(store *Store, id ID, options WriterOptions, records []record) (*File, error) {
	writer, err := store.NewWriter(id, options)
	if err != nil {
		return nil, err
	}
	defer writer.Abort()
	for _, r := range records {
		if err := writer.Add(r.key, r.value, r.value == nil); err != nil {
			return nil, err
		}
	}
	return writer.Finish()
}

func writeFile(t testing.TB, store *Store, number uint64, options WriterOptions, records []record) *File {
	file, err := tryWriteFile(store, ID{Number: number, Salt: 7}, options, records)
	require.NoError(t, err)
	return file
}

// reopenFile returns the file as after a restart, with nothing cached.
func reopenFile(t testing.TB, file *File) *File {
	file.Close()
	metadata, rest, err := DecodeMetadata(file.Append(nil))
	require.NoError(t, err)
	require.Empty(t, rest)
	return file.store.OpenFile(metadata)
}

func newLookups(records []record, files ...*File) []Lookup {
	lookups := make([]Lookup, len(records))
	for index, r := range records {
		lookups[index] = Lookup{Key: r.key, Files: files}
	}
	return lookups
}

func decodePage(t testing.TB, encoded []byte) (records []record) {
	var reader page.Reader
	require.NoError(t, reader.Reset(encoded))
	for reader.Next() {
		r := record{key: bytes.Clone(reader.Key())}
		if !reader.IsDelete() {
			r.value = reader.AppendValue([]byte{})
		}
		records = append(records, r)
	}
	require.NoError(t, reader.Err())
	return records
}

func scanFile(t testing.TB, file *File, options ScanOptions) (records []record, err error) {
	var pages PageIterator
	pages.Open(file, nil, options)
	defer pages.Close()
	for {
		encoded, err := pages.Next()
		if encoded == nil {
			return records, err
		}
		decoded := decodePage(t, encoded)
		require.Equal(t, slices.ContainsFunc(decoded, func(r record) bool { return r.value == nil }), pages.HasDeletions())
		records = append(records, decoded...)
	}
}

// runSeeds varies the file system, the cache and the options of the writer.
func runSeeds(t *testing.T, test func(t *testing.T, random *rand.Rand, store *Store, options WriterOptions)) {
	for seed := range uint64(36) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			options := Options{CacheBytes: []int64{0, 64 << 10, 64 << 20}[seed%3], MaxOpenFiles: 2}
			if seed%4 == 0 {
				options.FS, options.Directory = vfs.Default, t.TempDir()
			}
			test(t, random, newStore(t, options), WriterOptions{HasFilter: random.IntN(2) == 0, IsHot: random.IntN(2) == 0, PageBytes: 150 * random.IntN(3)})
		})
	}
}

func TestGetReturnsTheRecordOfTheFirstFile(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand, store *Store, options WriterOptions) {
		var files []*File
		expected, queries := map[string][]byte{}, generateRecords(random, 300)
		for number := range uint64(3) {
			records := generateRecords(random, 1+random.IntN(1<<random.IntN(13)))
			file := writeFile(t, store, number, options, records)
			if random.IntN(2) == 0 {
				file = reopenFile(t, file)
			}
			for _, r := range records {
				expected[string(r.key)] = r.value
			}
			files, queries = slices.Insert(files, 0, file), append(queries, records...)
		}
		random.Shuffle(len(queries), func(a, b int) { queries[a], queries[b] = queries[b], queries[a] })
		lookups := newLookups(queries, files...)
		buffer := store.TryGet(lookups, nil)
		require.Zero(t, store.GetStatistics().ReadCount)
		store.Get(lookups, buffer)
		for _, lookup := range lookups {
			require.NoError(t, lookup.Err)
			require.True(t, lookup.IsDone)
			require.Equal(t, expected[string(lookup.Key)], lookup.Value, "key %q", lookup.Key)
		}
		require.LessOrEqual(t, store.GetStatistics().OpenFileCount, 2)
	})
}

func TestSeekAndNextCoverAllKeysFromTheTarget(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand, store *Store, options WriterOptions) {
		records := generateRecords(random, 1+random.IntN(3000))
		file := reopenFile(t, writeFile(t, store, 1, options, records))
		var pages PageIterator
		pages.Open(file, generateKey(random), ScanOptions{ExpectedKeyCount: 100 * random.IntN(3)})
		defer pages.Close()
		for range 100 {
			target, bound := generateKey(random), generateKey(random)
			index, _ := slices.BinarySearchFunc(records, target, compareRecord)
			encoded, err := pages.Seek(target)
			for step := 0; encoded != nil && step < 4; step++ {
				actual := decodePage(t, encoded)
				isBelow, boundErr := pages.IsPageBelow(bound)
				require.NoError(t, boundErr)
				require.False(t, isBelow && compareRecord(actual[len(actual)-1], bound) >= 0)
				if step == 0 {
					skipCount, _ := slices.BinarySearchFunc(actual, target, compareRecord)
					actual = actual[skipCount:]
				}
				require.Equal(t, records[index:index+len(actual)], actual)
				index += len(actual)
				if index < len(records) && compareRecord(records[index], bound) <= 0 {
					require.True(t, isBelow)
				}
				encoded, err = pages.Next()
			}
			require.NoError(t, err)
			require.Equal(t, encoded == nil, index == len(records))
		}
	})
}

func TestCopiedPagesMixWithRecords(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand, store *Store, options WriterOptions) {
		records := generateRecords(random, 1+random.IntN(2000))
		source := reopenFile(t, writeFile(t, store, 1, options, records))
		writer, err := store.NewWriter(ID{Number: 2}, options)
		require.NoError(t, err)
		var pages PageIterator
		pages.Open(source, nil, ScanOptions{})
		defer pages.Close()
		for encoded, _ := pages.Next(); encoded != nil; encoded, _ = pages.Next() {
			if random.IntN(2) == 0 {
				require.NoError(t, writer.AddPage(encoded))
				continue
			}
			for _, r := range decodePage(t, encoded) {
				require.NoError(t, writer.Add(r.key, r.value, r.value == nil))
			}
		}
		copied, err := writer.Finish()
		require.NoError(t, err)
		require.Equal(t, []any{source.FirstKey, source.LastKey, source.DeletionCount}, []any{copied.FirstKey, copied.LastKey, copied.DeletionCount})
		require.EqualValues(t, len(records), copied.RecordCount)
		actual, err := scanFile(t, copied, ScanOptions{})
		require.NoError(t, err)
		require.Equal(t, records, actual)
		lookups := newLookups(records, reopenFile(t, copied))
		store.Get(lookups, nil)
		for index, lookup := range lookups {
			require.Equal(t, records[index].value, lookup.Value)
		}
	})
}

func TestOffsetsAndKeysAreInverse(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand, store *Store, options WriterOptions) {
		file := reopenFile(t, writeFile(t, store, 1, options, generateRecords(random, 1+random.IntN(1000))))
		var previousKey []byte
		var expectedOffset int64
		for offset := int64(0); offset < file.GetDataSize(); offset += blockBytes {
			key, err := file.FindKeyAtOffset(offset)
			require.NoError(t, err)
			if !bytes.Equal(key, previousKey) {
				previousKey, expectedOffset = key, offset
			}
			actualOffset, err := file.EstimateOffset(key)
			require.NoError(t, err)
			require.Equal(t, expectedOffset, actualOffset)
		}
		endOffset, err := file.EstimateOffset(append(bytes.Clone(file.LastKey), 0))
		require.NoError(t, err)
		require.Equal(t, file.GetDataSize(), endOffset)
	})
}

func TestWriterRefusesInvalidInput(t *testing.T) {
	store := newStore(t, Options{})
	for expectedMessage, records := range map[string][]record{
		"at least one record":           nil,
		`"a" is not above the previous`: {{key: []byte("a")}, {key: []byte("a")}},
		`"" is not above the previous`:  {{}},
		"a key has 4001 bytes":          {{key: make([]byte, MaxKeyBytes+1)}},
	} {
		_, err := tryWriteFile(store, ID{}, WriterOptions{}, records)
		require.ErrorContains(t, err, expectedMessage)
	}
	writer, err := store.NewWriter(ID{}, WriterOptions{})
	require.NoError(t, err)
	require.ErrorIs(t, writer.AddPage([]byte{0xff}), page.ErrCorrupt)
	writer.Abort()
	names, err := store.options.FS.List("")
	require.NoError(t, err)
	require.Empty(t, names)
}

func TestLongestKeysFitTheIndex(t *testing.T) {
	var records []record
	for number := range 200 {
		key := bytes.Repeat([]byte{byte(number / 4)}, MaxKeyBytes)
		key[MaxKeyBytes-1] = byte(number)
		records = append(records, record{key, make([]byte, number)})
	}
	store := newStore(t, Options{})
	lookups := newLookups(records, reopenFile(t, writeFile(t, store, 1, WriterOptions{PageBytes: MaxPageBytes}, records)))
	store.Get(lookups, nil)
	for index, lookup := range lookups {
		require.NoError(t, lookup.Err)
		require.Equal(t, records[index].value, lookup.Value)
	}
}

func TestParseNameAcceptsOnlyFormattedNames(t *testing.T) {
	number, isTable := ParseName(FormatName(123456789012))
	require.True(t, isTable)
	require.EqualValues(t, 123456789012, number)
	for _, name := range []string{"00000001", "1.table", "00000001.sst", ".table"} {
		_, isTable := ParseName(name)
		require.False(t, isTable, name)
	}
}
