package apply

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/net/listing"
)

const copyTestKeyCount = 3000

// formatCopyTestName gives a few names in the middle of pages a delimiter.
func formatCopyTestName(index int) string {
	if index%700 == 350 {
		return fmt.Sprintf("%04d/x", index)
	}
	return fmt.Sprintf("%04d-x", index)
}

// newStoreWithPages returns a store whose keys are all in files, between those of two other buckets.
func newStoreWithPages(t *testing.T, drawLocation func() []byte) *testStore {
	s := newStore(t)
	for _, bucket := range []string{"before", "bucket", "later"} {
		var writes []*wire.Write
		for index := range copyTestKeyCount {
			body, err := (&zephyrv1.Object{Location: drawLocation()}).MarshalVT()
			require.NoError(t, err)
			writes = append(writes, &wire.Write{Key: keys.Encode(bucket, formatCopyTestName(index)), Body: body})
		}
		s.applyWrites(1, writes...)
	}
	require.NoError(t, s.Flush())
	return s
}

func TestScanCopiesOnlyPagesThatItWouldListWhole(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	s := newStoreWithPages(t, func() []byte { return fmt.Appendf(nil, "%x%x%x", random.Uint64(), random.Uint64(), random.Uint64()) })
	pages, _ := s.scanPages(newBucketScan(1000), []string{keys.UserEnd})
	require.Less(t, int(pages[1].Cost), 1000/encodedObjectsPerCost*2/3, "too few pages were copied")

	isDeleted := map[int]bool{}
	for range 200 {
		if index := random.IntN(copyTestKeyCount); random.IntN(20) == 0 {
			s.applyWrites(1, &wire.Write{Key: keys.Encode("bucket", formatCopyTestName(index)), IsDelete: true})
			isDeleted[index] = true
		}
		start, end := random.IntN(copyTestKeyCount), random.IntN(2*copyTestKeyCount)
		prefix := formatCopyTestName(start)[:random.IntN(3)]
		scan := &wire.Scan{
			StartKey: keys.Encode("bucket", formatCopyTestName(start)), Prefix: keys.Encode("bucket", prefix),
			Delimiter: []byte("/")[:random.IntN(2)], MaxItems: 1 + random.Uint32N(1000), SummaryOnly: random.IntN(4) == 0,
		}
		var expectedKeys, expectedPrefixes, actualKeys []string
		for index := start; index < min(end, copyTestKeyCount) && len(expectedKeys)+len(expectedPrefixes) < int(scan.MaxItems); index++ {
			switch name := formatCopyTestName(index); {
			case isDeleted[index] || !strings.HasPrefix(name, prefix):
			case len(scan.Delimiter) > 0 && strings.Contains(name, "/"):
				expectedPrefixes = append(expectedPrefixes, strings.TrimSuffix(name, "x"))
			default:
				expectedKeys = append(expectedKeys, name)
			}
		}
		page, err := s.Scan(scan, keys.Encode("bucket", formatCopyTestName(end)), nil, nil)
		require.NoError(t, err)
		var response zephyrv1.ListResponse
		require.NoError(t, listing.Unmarshal(page.Items, &response))
		for _, object := range response.Objects {
			actualKeys = append(actualKeys, object.Key)
			require.Equal(t, scan.SummaryOnly, len(object.Location) == 0)
		}
		require.Equal(t, expectedKeys, actualKeys)
		require.Equal(t, expectedPrefixes, response.CommonPrefixes)
	}
}

func TestCopiedPagesCountWithTheirDecodedSize(t *testing.T) {
	s := newStoreWithPages(t, func() []byte { return bytes.Repeat([]byte("x"), keys.MaxLocationBytes) })
	pages, response := s.scanPages(newBucketScan(1000), []string{keys.UserEnd})
	require.Len(t, response.Objects, copyTestKeyCount)
	for _, page := range pages {
		require.LessOrEqual(t, int(page.ItemCount), maxPageBytes/keys.MaxLocationBytes)
	}
}
