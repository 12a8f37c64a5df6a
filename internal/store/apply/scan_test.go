package apply

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/zephyrline/zephyr/internal/storage"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/net/listing"
)

// scanPages pages through ranges that end at the ascending rangeEnds.
func (s *testStore) scanPages(scan *wire.Scan, rangeEnds []string) (pages []*wire.ScanPage, response *zephyrv1.ListResponse) {
	response = &zephyrv1.ListResponse{}
	for scan = scan.CloneVT(); len(scan.StartKey) > 0; {
		rangeEnd := rangeEnds[slices.IndexFunc(rangeEnds, func(end string) bool { return end > string(scan.StartKey) })]
		page, err := s.Scan(scan, []byte(rangeEnd), nil, nil)
		require.NoError(s.t, err)
		require.LessOrEqual(s.t, page.ItemCount, scan.MaxItems)
		if len(page.ResumeKey) > 0 {
			require.Greater(s.t, string(page.ResumeKey), string(scan.StartKey))
		}
		previousCount := len(response.Objects) + len(response.CommonPrefixes)
		require.NoError(s.t, listing.Unmarshal(page.Items, response))
		require.EqualValues(s.t, page.ItemCount, len(response.Objects)+len(response.CommonPrefixes)-previousCount)
		pages, scan.StartKey = append(pages, page), page.ResumeKey
	}
	return pages, response
}

func newBucketScan(maxItems uint32) *wire.Scan {
	return &wire.Scan{StartKey: keys.Encode("bucket", ""), Prefix: keys.Encode("bucket", ""), MaxItems: maxItems}
}

func TestScanMatchesModel(t *testing.T) {
	options := storage.Options{Directory: testDirectory, IsDeterministic: true}
	characters := rapid.SampledFrom([]rune{0, '-', '/', '0', 'a', 0xe000, 0x10000})
	generateText := func(t *rapid.T, minLength, maxLength int) string {
		return rapid.StringOfN(characters, minLength, maxLength, -1).Draw(t, "text")
	}
	rapid.Check(t, func(t *rapid.T) {
		options.FS = vfs.NewMem()
		s := openStore(t, options)
		defer func() { require.NoError(t, s.Close()) }()
		s.createRange(newDescriptor(1, keys.UserStart, keys.UserEnd))
		s.applyWrites(1, newPut("bucke\x00a", ""), newPut("bucket-\x00a", ""))
		versions := map[string]uint64{}
		for range 3 {
			for range rapid.IntRange(0, 40).Draw(t, "writeCount") {
				key := generateText(t, 1, 4)
				write := &wire.Write{Key: keys.Encode("bucket", key), IsDelete: rapid.IntRange(0, 3).Draw(t, "operation") == 3}
				versions[key] = s.applyWrites(1, write)[0].Version
			}
			if rapid.Bool().Draw(t, "flushes") {
				require.NoError(t, s.Flush())
			}
		}
		for range 20 {
			s.drawPageLimits(rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "limitSeed"), 0)))
			prefix, delimiter := generateText(t, 0, 1), generateText(t, 0, 2)
			start := prefix + generateText(t, 0, 2)
			var expectedKeys, expectedPrefixes []string
			for _, key := range slices.Sorted(maps.Keys(versions)) {
				if versions[key] == 0 || key < start || !strings.HasPrefix(key, prefix) {
					continue
				}
				if before, _, isGrouped := strings.Cut(key[len(prefix):], delimiter); isGrouped && delimiter != "" {
					expectedPrefixes = slices.Compact(append(expectedPrefixes, prefix+before+delimiter))
				} else {
					expectedKeys = append(expectedKeys, key)
				}
			}
			rangeEnds := []string{keys.UserEnd}
			for range rapid.IntRange(0, 4).Draw(t, "splitCount") {
				rangeEnds = append(rangeEnds, string(keys.Encode("bucket", generateText(t, 1, 3))))
			}
			slices.Sort(rangeEnds)

			_, response := s.scanPages(&wire.Scan{
				StartKey: keys.Encode("bucket", start), Prefix: keys.Encode("bucket", prefix),
				Delimiter: []byte(delimiter), MaxItems: rapid.Uint32Range(1, 10).Draw(t, "maxItems"),
			}, rangeEnds)
			var actualKeys []string
			for _, object := range response.Objects {
				actualKeys = append(actualKeys, object.Key)
				require.Equal(t, versions[object.Key], object.Version)
			}
			require.Equal(t, expectedKeys, actualKeys)
			require.Equal(t, expectedPrefixes, response.CommonPrefixes)
		}
	})
}

func TestScanResumeKeys(t *testing.T) {
	s := newStore(t)
	s.applyWrites(1, newPut("bucket\x00a", ""), newPut("bucket\x00d/1", ""), newPut("bucket\x00d/3", ""))
	for _, testCase := range []struct {
		maxItems            uint32
		delimiter, rangeEnd string
		expectedResumeKey   string
	}{
		{3, "", keys.UserEnd, ""},
		{1, "", keys.UserEnd, "bucket\x00a\x00"},
		{9, "", "bucket\x00d/2", "bucket\x00d/2"},
		{9, "/", "bucket\x00d/2", "bucket\x00d0"},
	} {
		scan := newBucketScan(testCase.maxItems)
		scan.Delimiter = []byte(testCase.delimiter)
		pages, _ := s.scanPages(scan, []string{testCase.rangeEnd, keys.UserEnd})
		require.Equal(t, testCase.expectedResumeKey, string(pages[0].ResumeKey))
	}
}

func TestScanBoundsWorkBehindTombstones(t *testing.T) {
	const deletedCount = 5*maxPageSteps + 100
	// The tombstones hide flushed keys, share a memtable with their keys, or are flushed themselves.
	for _, flushCount := range []int{1, 0, 2} {
		s := openStore(t, storage.Options{FS: vfs.NewMem(), Directory: testDirectory, MemoryBytes: 1 << 30})
		s.createRange(newDescriptor(1, keys.UserStart, keys.UserEnd))
		for index, keyCount := range []int{deletedCount + 1, deletedCount} {
			if s.writeSequence(keyCount, index == 1); index < flushCount {
				require.NoError(t, s.Flush())
			}
		}
		for _, delimiter := range []string{"", "/"} {
			scan := newBucketScan(1000)
			scan.Delimiter = []byte(delimiter)
			pages, response := s.scanPages(scan, []string{keys.UserEnd})
			// The second scan knows the deleted keys, and a merge may have dropped flushed tombstones.
			if delimiter == "" && flushCount < 2 {
				require.Len(t, pages, 6)
			}
			require.Equal(t, 1, len(response.Objects)+len(response.CommonPrefixes))
		}
		require.NoError(t, s.Close())
	}
}

// A memtable key before a long run of flushed tombstones is listed, and one inside it is not skipped.
func TestScanMergesMemTableKeysWithTombstones(t *testing.T) {
	options := storage.Options{Directory: testDirectory, IsDeterministic: true}
	options.FS = vfs.NewMem()
	s := openStore(t, options)
	defer func() { require.NoError(t, s.Close()) }()
	s.createRange(newDescriptor(1, keys.UserStart, keys.UserEnd))
	for _, isDelete := range []bool{false, true} {
		s.writeSequence(3*maxPageSteps, isDelete)
		require.NoError(t, s.Flush())
	}
	indexes := []int{0, maxPageSteps - 2, maxPageSteps - 1, maxPageSteps, 2*maxPageSteps + 5}
	for _, index := range indexes {
		s.applyWrites(1, &wire.Write{Key: formatKey(index)})
	}
	_, response := s.scanPages(newBucketScan(1000), []string{keys.UserEnd})
	require.Len(t, response.Objects, len(indexes))
}

func TestScanBoundsPageBytes(t *testing.T) {
	s := newStore(t)
	body, err := (&zephyrv1.Object{Location: make([]byte, 9000)}).MarshalVT()
	require.NoError(t, err)
	for index := range 200 {
		s.applyWrites(1, &wire.Write{Key: formatKey(index), Body: body})
	}
	pages, response := s.scanPages(newBucketScan(1000), []string{keys.UserEnd})
	require.Len(t, pages, 200*9000/maxPageBytes+1)
	require.Less(t, int(pages[0].DecodedBytes), maxPageBytes+10_000)
	require.Len(t, response.Objects, 200)
}

func TestScanBoundsCommonPrefixes(t *testing.T) {
	const prefixCount = 2*maxPagePrefixes + 1
	s, scan := newStore(t), newBucketScan(1000)
	scan.Delimiter = []byte("/")
	for index := range prefixCount {
		s.applyWrites(1, &wire.Write{Key: fmt.Appendf(bytes.Clone(scan.Prefix), "%04d/a", index)})
	}
	pages, response := s.scanPages(scan, []string{keys.UserEnd})
	require.Len(t, pages, 3)
	require.Len(t, response.CommonPrefixes, prefixCount)
}

func TestScanRefusesPrefixWithoutBucket(t *testing.T) {
	s := newStore(t)
	for _, prefix := range []string{"", "bucket", "\x00", "\x01\x00", "\xff\x00"} {
		_, err := s.Scan(&wire.Scan{StartKey: []byte(prefix), Prefix: []byte(prefix)}, []byte(keys.UserEnd), nil, nil)
		require.ErrorContains(t, err, "does not start with a bucket")
	}
}

func TestVersionScanRefusesStartOutsidePrefix(t *testing.T) {
	start := keys.Encode("bucket", "a")
	scan := &wire.Scan{
		StartKey: start, Prefix: keys.Encode("bucket", "a\x00"), Delimiter: []byte("/"), Versions: &wire.VersionScan{StartKey: keys.History.GetBound(start)},
	}
	_, err := newStore(t).Scan(scan, []byte(keys.UserEnd), nil, nil)
	require.ErrorContains(t, err, "lacks its prefix")
}
