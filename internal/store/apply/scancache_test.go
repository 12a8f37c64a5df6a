package apply

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/net/listing"
	"github.com/zephyrline/zephyr/internal/storage"
)

// hookedEngine counts its views, and calls a hook before it opens each.
type hookedEngine struct {
	storage.Engine
	viewCount  int
	beforeView func()
}

func (e *hookedEngine) NewView(spans ...storage.Span) (storage.View, error) {
	if e.viewCount++; e.beforeView != nil {
		e.beforeView()
	}
	return e.Engine.NewView(spans...)
}

func (s *testStore) hookEngine() *hookedEngine {
	hooked := &hookedEngine{Engine: s.engine}
	s.engine = hooked
	return hooked
}

// requireCachedScan compares a scan through cache with one without, and returns the former's page.
func (s *testStore) requireCachedScan(scan *wire.Scan, rangeEnd []byte, cache *listing.PageCache) *wire.ScanPage {
	actual, err := s.Scan(scan, rangeEnd, nil, cache)
	require.NoError(s.t, err)
	expected, err := s.Scan(scan, rangeEnd, nil, nil)
	require.NoError(s.t, err)
	require.Equal(s.t, decodeItems(expected.Items), decodeItems(actual.Items), "scan %v", scan)
	require.Equal(s.t, [2]uint32{expected.ItemCount, expected.DecodedBytes}, [2]uint32{actual.ItemCount, actual.DecodedBytes})
	if len(expected.ResumeKey) > 0 || actual.ItemCount < scan.MaxItems { // A full page need not know that it is the last.
		require.Equal(s.t, string(expected.ResumeKey), string(actual.ResumeKey), "scan %v", scan)
	}
	return actual
}

func TestCachedScansMatchUncachedOnes(t *testing.T) {
	directories := []string{"", "a/", "a/b/", "a\x00", strings.Repeat("d/", 20), "long/" + strings.Repeat("x", 60)}
	for seed := range uint64(12) {
		s, random := newStore(t), rand.New(rand.NewPCG(seed, 0))
		cache := listing.NewPageCache([]int64{40 << 10, 4 << 20}[seed%2])
		drawKey := func() []byte {
			return keys.Encode("bucket", directories[random.IntN(len(directories))]+fmt.Sprintf("%03d", 199-random.IntN(1+random.IntN(200))))
		}
		var scans []*wire.Scan
		for range 6 {
			prefix := keys.Encode("bucket", directories[random.IntN(len(directories))]+"1"[:random.IntN(4)/3])
			start := slices.Concat(prefix, []byte("15")[:random.IntN(3)])
			scans = append(scans, &wire.Scan{StartKey: start, Prefix: prefix, Delimiter: []byte("/")[:random.IntN(2)], SummaryOnly: random.IntN(4) == 0})
		}
		for step := range 1500 {
			switch choice := random.IntN(200); {
			case step < 600 || choice < 30:
				body := keys.AppendBody(nil, &zephyrv1.PutRequest{Location: make([]byte, []int{20, 3000}[random.IntN(100)/99])})
				s.applyWrites(1, &wire.Write{Key: drawKey(), Body: body, IsDelete: random.IntN(4) == 0})
			case choice == 30:
				require.NoError(t, s.Flush())
			case choice == 31:
				start := drawKey()
				require.NoError(t, s.engine.Commit(storage.Batch{DeletedSpans: []storage.Span{{Start: start, End: keys.GetPrefixEnd(start[:len(start)-1])}}}))
			case choice == 32:
				require.NoError(t, s.Flush())
				span := getInclusiveSpan(drawKey(), nil)
				span.End = keys.GetPrefixEnd(span.Start)
				ingestion := s.engine.NewIngestion(span)
				require.NoError(t, errors.Join(ingestion.Add(span.Start, encodeValue(uint64(step), "")), ingestion.Finish(), ingestion.Install([]storage.Span{span}, nil)))
			default:
				scan, rangeEnd := scans[random.IntN(len(scans))], []byte(keys.UserEnd)
				if scan.MaxItems = []uint32{1000, 1000, 60, 1 + random.Uint32N(100)}[random.IntN(4)]; choice < 45 {
					rangeEnd = drawKey()
				}
				s.requireCachedScan(scan, rangeEnd, cache)
			}
		}
	}
}

// newCachedDirectory returns a store with 500 keys, whose listing is in cache.
func newCachedDirectory(t *testing.T) (s *testStore, scan *wire.Scan, cache *listing.PageCache) {
	s, cache = newUnmergedStore(t), listing.NewPageCache(1<<20)
	for index := range 500 {
		s.applyWrites(1, &wire.Write{Key: formatKey(index), Body: keys.AppendBody(nil, &zephyrv1.PutRequest{Location: make([]byte, 200)})})
	}
	scan = &wire.Scan{StartKey: keys.Encode("bucket", "logs/"), Prefix: keys.Encode("bucket", "logs/"), MaxItems: 1000}
	for range 2 {
		s.requireCachedScan(scan, []byte(keys.UserEnd), cache)
	}
	return s, scan, cache
}

func TestCachedScanReadsOnlyWhatHasChanged(t *testing.T) {
	s, scan, cache := newCachedDirectory(t)
	engine := s.hookEngine()
	s.applyWrites(1, newPut("bucket\x00other/key", ""))
	require.NoError(t, s.Flush())
	require.NoError(t, s.ExpireRequests(time.Hour, testTime.Add(time.Hour)))
	engine.viewCount = 0
	hit, err := s.Scan(scan, []byte(keys.UserEnd), nil, cache)
	require.NoError(t, err)
	require.EqualValues(t, 500, hit.GetItemCount())
	require.Zero(t, engine.viewCount)
	require.Nil(t, s.TryScan(scan, []byte(keys.UserEnd), nil, cache), "the page exceeds maxLoopCopyBytes")

	for index := range 200 {
		s.applyWrites(1, &wire.Write{Key: formatKey(500 + index)})
		require.Nil(t, s.TryScan(scan, []byte(keys.UserEnd), nil, cache))
		page := s.requireCachedScan(scan, []byte(keys.UserEnd), cache)
		require.Less(t, page.Cost, 2*hit.Cost)
		require.Less(t, len(page.Items), len(hit.Items)+2000, "each object has a chunk of its own")
	}
}

func TestCachedScanHasAllOrNothingOfABatch(t *testing.T) {
	s, scan, cache := newCachedDirectory(t)
	s.applyWrites(1, &wire.Write{Key: formatKey(500)})
	engine := s.hookEngine()
	engine.beforeView = func() {
		engine.beforeView = nil
		s.applyWrites(1, &wire.Write{Key: formatKey(0), IsDelete: true}, &wire.Write{Key: formatKey(501)})
	}
	s.requireCachedScan(scan, []byte(keys.UserEnd), cache)
}

func TestRepeatedPageIsEncodedOnceThatPays(t *testing.T) {
	s, cache := newUnmergedStore(t), listing.NewPageCache(1<<20)
	for index := range 100 {
		s.applyWrites(1, &wire.Write{Key: formatKey(index), Body: keys.AppendBody(nil, &zephyrv1.PutRequest{Location: make([]byte, 200)})})
	}
	scan := &wire.Scan{StartKey: keys.Encode("bucket", "logs/"), Prefix: keys.Encode("bucket", "logs/"), MaxItems: 1000}
	var sizes []int
	for range 10 {
		sizes = append(sizes, len(s.requireCachedScan(scan, []byte(keys.UserEnd), cache).Items))
	}
	require.Equal(t, sizes[0], sizes[2])
	require.Less(t, sizes[9], sizes[0]/4)
	require.NotNil(t, s.TryScan(scan, []byte(keys.UserEnd), nil, cache))
}
