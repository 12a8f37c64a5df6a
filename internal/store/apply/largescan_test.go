package apply

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/storage"
)

const largeObjectCount = 1000

func newUnmergedStore(t *testing.T) *testStore {
	s := openStore(t, storage.Options{FS: vfs.NewMem(), Directory: testDirectory, DisableMerges: true})
	t.Cleanup(func() { require.NoError(t, s.Close()) })
	s.createRange(newDescriptor(1, keys.UserStart, keys.UserEnd))
	return s
}

func newStoreOfLargeObjects(t *testing.T) *testStore {
	s := newUnmergedStore(t)
	random, metadata := rand.NewChaCha8([32]byte{}), make([]byte, 8000)
	for index := range largeObjectCount {
		_, _ = random.Read(metadata) // It never fails.
		body := keys.AppendBody(nil, &zephyrv1.PutRequest{UserMetadata: map[string]string{"a": string(metadata)}})
		s.applyWrites(1, &wire.Write{Key: formatKey(index), Body: body})
	}
	require.NoError(t, s.Flush())
	return s
}

func (s *testStore) deleteLargeObjects() {
	for index := range largeObjectCount {
		s.applyWrites(1, newEnqueuingDelete(formatKey(index)))
	}
}

func TestSummaryPageIsBoundedAndChargedByTheBytesThatItReads(t *testing.T) {
	s, scan := newStoreOfLargeObjects(t), newBucketScan(largeObjectCount)
	scan.SummaryOnly = true
	page, err := s.Scan(scan, []byte(keys.UserEnd), nil, nil)
	require.NoError(t, err)
	require.Less(t, int(page.ItemCount), largeObjectCount/2)
	require.Greater(t, page.Cost, page.ItemCount)

	_, response := s.scanPages(scan, []string{keys.UserEnd})
	require.Len(t, response.Objects, largeObjectCount)
}

func TestPageEndsBehindMegabytesOfDeletedObjects(t *testing.T) {
	s := newStoreOfLargeObjects(t)
	s.deleteLargeObjects()
	s.applyWrites(1, &wire.Write{Key: formatKey(largeObjectCount)})
	pages, response := s.scanPages(newBucketScan(1), []string{keys.UserEnd})
	require.Greater(t, len(pages), 1)
	require.Len(t, response.Objects, 1)
}

func TestGarbagePageEndsBehindMegabytesOfRecentEntries(t *testing.T) {
	s, scan := newStoreOfLargeObjects(t), newGarbageScan()
	s.deleteLargeObjects()
	scan.Queue.MaxReplacedUnixNanoseconds = -1
	pageCount := 0
	for ; string(scan.Queue.StartKey) < string(keys.Garbage.GetBound([]byte(keys.UserEnd))); pageCount++ {
		page, err := s.Scan(scan, []byte(keys.UserEnd), nil, nil)
		require.NoError(t, err)
		require.Zero(t, page.ItemCount)
		require.Greater(t, page.ResumeKey, scan.Queue.StartKey)
		scan.Queue.StartKey = page.ResumeKey
	}
	require.Greater(t, pageCount, 2)
}
