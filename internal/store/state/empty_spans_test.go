package state

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/storage"
)

// listBucket returns the storage keys of the bucket, and the number of pages that held them.
func (s *testStore) listBucket() (storageKeys [][]byte, pageCount int) {
	pages, listing := s.scanPages(newBucketScan(1000), []string{keys.UserEnd})
	for _, object := range listing.Objects {
		storageKeys = append(storageKeys, keys.Encode("bucket", object.Key))
	}
	return storageKeys, len(pages)
}

func TestScanPassesDeletedKeysOnlyOnce(t *testing.T) {
	const deletedCount = 3*maxPageSteps + 100
	s := newStore(t)
	s.writeSequence(deletedCount+1, false)
	require.NoError(t, s.Flush())
	s.writeSequence(deletedCount, true)
	for _, expectedPageCount := range []int{4, 1} {
		listed, pageCount := s.listBucket()
		require.Equal(t, [][]byte{formatKey(deletedCount)}, listed)
		require.Equal(t, expectedPageCount, pageCount)
	}
	require.Len(t, s.memTables.emptySpans.spans, 1, "the spans of the four pages are merged")
	require.Empty(t, s.memTables.emptySpans.watches)
}

// newStoreWithDeletedKeys returns a store whose only keys are deleted, and worth remembering.
func newStoreWithDeletedKeys(t *testing.T) *testStore {
	s := newStore(t)
	s.writeSequence(4*minEmptySpanCost, false)
	s.writeSequence(4*minEmptySpanCost, true)
	return s
}

func TestKeyThatArrivesInAnEmptySpanIsListed(t *testing.T) {
	key := formatKey(2 * minEmptySpanCost)
	putKey := func(s *testStore) { s.applyWrites(1, &wire.Write{Key: key}) }
	for name, addKey := range map[string]func(s *testStore){
		"by a write": putKey,
		"by a snapshot": func(s *testStore) {
			source := newStore(t)
			putKey(source)
			s.installSnapshot(source.takeSnapshot(1), s.states[1].Range)
		},
	} {
		for _, isDuringScan := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, during the scan: %t", name, isDuringScan), func(t *testing.T) {
				s, scan := newStoreWithDeletedKeys(t), newBucketScan(1000)
				end := keys.GetPrefixEnd(scan.Prefix)
				// A watch of its own stands in for a scan, whose view would block the snapshot's index refresh.
				watch := s.memTables.emptySpans.startWatch(scan.StartKey, end)
				defer watch.stop()
				if isDuringScan {
					addKey(s)
					watch.addEmptySpan(formatKey(0), nil)
				} else {
					s.listBucket()
					require.Len(t, s.memTables.emptySpans.spans, 1)
					addKey(s)
				}
				// A snapshot leaves no deleted key, and only at one does a scan look for a span. Deleting a missing
				// key writes nothing, so this adds the deletion directly.
				require.NoError(t, s.memTables.commitBatch(storage.Batch{Writes: []storage.Write{{Key: formatKey(0), IsDelete: true}}}))
				listed, _ := s.listBucket()
				require.Equal(t, [][]byte{key}, listed)
			})
		}
	}
}

// A page is one view, so it must not skip a span that became empty after the view was opened.
func TestScanIgnoresSpansThatAreNewerThanItsView(t *testing.T) {
	s, scan := newStoreWithDeletedKeys(t), newBucketScan(1000)
	key, end := formatKey(2*minEmptySpanCost), keys.GetPrefixEnd(scan.Prefix)
	s.applyWrites(1, &wire.Write{Key: key})
	var older cursor
	require.True(t, s.openIndexedCursor(&older, scan.StartKey, end, scan.MaxItems))
	defer older.Close()

	s.applyWrites(1, &wire.Write{Key: key, IsDelete: true})
	s.listBucket()
	page, err := older.readPage(scan, end, []byte(keys.UserEnd), nil)
	require.NoError(t, err)
	require.EqualValues(t, 1, page.ItemCount)
}

func TestLeastRecentlyUsedEmptySpanIsForgotten(t *testing.T) {
	var set emptySpanSet
	watchSpan := func(index int) *spanWatch {
		watch := set.startWatch(formatKey(2*index), formatKey(2*index+1))
		t.Cleanup(watch.stop)
		return watch
	}
	for index := range maxEmptySpanCount + 1 {
		watchSpan(0)
		watchSpan(index).addEmptySpan(formatKey(2*index), nil)
	}
	require.Len(t, set.spans, maxEmptySpanCount)
	require.NotNil(t, watchSpan(0).findEmptyEnd(formatKey(0)))
	require.Nil(t, watchSpan(1).findEmptyEnd(formatKey(2)))
}

// Scans overlap the writes: each opens its view in one step and reads its page in a later one.
func TestScansOverDeletedRunsMatchModel(t *testing.T) {
	const keyCount = 8 * minEmptySpanCost
	rapid.Check(t, func(t *rapid.T) {
		s := openStore(t, Options{FS: vfs.NewMem(), Directory: testDirectory, IsDeterministic: true})
		defer func() { require.NoError(t, s.Close()) }()
		s.createRange(newDescriptor(1, keys.UserStart, keys.UserEnd))
		s.writeSequence(keyCount, false)
		var isDeleted [keyCount]bool
		var openScans []func()
		finishScans := func() {
			for len(openScans) > 0 {
				finish := openScans[0]
				openScans = openScans[1:]
				finish()
			}
		}
		defer finishScans()
		for range 60 {
			first := rapid.IntRange(0, keyCount-1).Draw(t, "first")
			last := rapid.IntRange(first, keyCount-1).Draw(t, "last")
			switch step := rapid.SampledFrom([]string{"put", "delete", "open", "open", "finish", "flush"}).Draw(t, "step"); step {
			case "put":
				isDeleted[last] = false
				s.applyWrites(1, &wire.Write{Key: formatKey(last)})
			case "delete":
				var writes []*wire.Write
				for index := first; index < min(last+2*minEmptySpanCost, keyCount); index++ {
					isDeleted[index], writes = true, append(writes, &wire.Write{Key: formatKey(index), IsDelete: true})
				}
				s.applyWrites(1, writes...)
			case "open":
				openScans = append(openScans, s.openCheckedScan(first, min(last+2*minEmptySpanCost, keyCount), isDeleted[:]))
			default:
				if finishScans(); step == "flush" {
					require.NoError(t, s.Flush())
				}
			}
		}
	})
}

// openCheckedScan opens a view of the keys [start, end), and returns a function that reads and checks it.
func (s *testStore) openCheckedScan(start, end int, isDeleted []bool) (finish func()) {
	var expected, actual [][]byte
	for index := start; index < end; index++ {
		if !isDeleted[index] {
			expected = append(expected, formatKey(index))
		}
	}
	var c cursor
	require.True(s.t, s.openIndexedCursor(&c, formatKey(start), formatKey(end), 1))
	return func() {
		for c.startSpan(formatKey(start), formatKey(end)); c.key != nil; c.moveToNext() {
			actual = append(actual, append([]byte(nil), c.key...))
		}
		c.Close()
		require.Equal(s.t, expected, actual)
	}
}
