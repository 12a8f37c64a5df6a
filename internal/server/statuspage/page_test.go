package statuspage

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
)

type fakeSource struct {
	nodes       []*zephyrv1.NodeStatus
	otherCells  []*zephyrv1.CellStatus
	ranges      []*zephyrv1.RangeStatus
	gaps        []*zephyrv1.RangeStatus
	statusError error
	callCount   int
	lastQuery   *zephyrv1.ListRangesRequest
}

func (s *fakeSource) GetStatus(context.Context, *connect.Request[zephyrv1.GetStatusRequest]) (*connect.Response[zephyrv1.GetStatusResponse], error) {
	s.callCount++
	cells := append([]*zephyrv1.CellStatus{{Cell: 1, Nodes: s.nodes}}, s.otherCells...)
	return connect.NewResponse(&zephyrv1.GetStatusResponse{Cells: cells}), s.statusError
}

func (s *fakeSource) ListRanges(
	_ context.Context, request *connect.Request[zephyrv1.ListRangesRequest],
) (*connect.Response[zephyrv1.ListRangesResponse], error) {
	s.lastQuery = request.Msg
	return connect.NewResponse(&zephyrv1.ListRangesResponse{Ranges: s.ranges, UnreportedSpans: s.gaps}), nil
}

func newRange(start, end string, writesPerSecond float64) *zephyrv1.RangeStatus {
	return &zephyrv1.RangeStatus{Id: 1, State: "healthy", StartKey: keys.Encode("b", start), EndKey: keys.Encode("b", end), WritesPerSecond: writesPerSecond}
}

func requestFile(page *Page, name string) *httptest.ResponseRecorder {
	recorder := httptest.NewRecorder()
	page.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, Path+name, nil))
	return recorder
}

func requestReport(t *testing.T, page *Page) (decoded report) {
	t.Helper()
	response := requestFile(page, "report.json")
	require.Equal(t, http.StatusOK, response.Code, response.Body)
	require.NoError(t, json.Unmarshal(response.Body.Bytes(), &decoded))
	return decoded
}

func TestFilesAreServedWithContentSecurityPolicy(t *testing.T) {
	page := New(&fakeSource{})
	for name, contentType := range map[string]string{"": "text/html", "main.js": "javascript", "style.css": "text/css", "report.json": "application/json"} {
		response := requestFile(page, name)
		require.Equal(t, http.StatusOK, response.Code, name)
		require.Contains(t, response.Header().Get("Content-Type"), contentType)
		require.Contains(t, response.Header().Get("Content-Security-Policy"), "require-trusted-types-for 'script'")
	}
	require.Equal(t, http.StatusNotFound, requestFile(page, "page.go").Code)
}

func TestViewersShareSamplesAndHistoryIsBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := &fakeSource{}
		page := New(source)
		const sampleCount = 200
		for range sampleCount {
			time.Sleep(sampleInterval)
			requestReport(t, page)
			requestReport(t, page)
		}
		require.Equal(t, sampleCount, source.callCount)
		require.Len(t, requestReport(t, page).Columns, int(historyLength/sampleInterval)+1)
	})
}

func TestHistoryFollowsSplitsAndMerges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := &fakeSource{ranges: []*zephyrv1.RangeStatus{newRange("a", "c", 100), newRange("c", "d", 1), newRange("d", "e", 2)}}
		page := New(source)
		requestReport(t, page)
		time.Sleep(sampleInterval)
		source.ranges = []*zephyrv1.RangeStatus{newRange("a", "b<i>\n", 90), newRange("b<i>\n", "c", 10), newRange("c", "e", 0)}
		decoded := requestReport(t, page)
		require.Equal(t, row{Start: `"b/b<i>\n"`, End: "b/c", RangeCount: 1, Buckets: []string{}}, decoded.Rows[1])
		require.Equal(t, []float64{50, 50, 3}, decoded.Columns[0].Writes)
		require.Equal(t, []float64{90, 10, 0}, decoded.Columns[1].Writes)
	})
}

func TestTrafficCountsLiveCachesOnly(t *testing.T) {
	page := New(&fakeSource{nodes: []*zephyrv1.NodeStatus{
		{Role: "cache", IsUp: true, ReadsPerSecond: 100, LookupsPerSecond: 300, CacheHitRate: 1, ShedPerSecond: 5, LimitedPerSecond: 3},
		{Role: "cache", IsUp: true, ReadsPerSecond: 300, LookupsPerSecond: 100, WritesPerSecond: 20, ErrorsPerSecond: 7},
		{Role: "cache", ReadsPerSecond: 1000},
		{Role: "store", IsUp: true, ReadsPerSecond: 100, WritesPerSecond: 20},
	}})
	expected := traffic{ReadsPerSecond: new(400.0), WritesPerSecond: new(20.0), ShedPerSecond: new(5.0), LimitedPerSecond: new(3.0), ErrorsPerSecond: new(7.0), HitRate: new(0.75)}
	require.Equal(t, expected, requestReport(t, page).Columns[0].traffic)
}

func TestUnknownFiguresAreNotZeros(t *testing.T) {
	gap := &zephyrv1.RangeStatus{StartKey: keys.Encode("b", "b"), EndKey: keys.Encode("b", "c"), State: "unreported", IsLoadUnknown: true}
	lost := newRange("c", "d", 9)
	lost.State = "unavailable"
	decoded := requestReport(t, New(&fakeSource{
		otherCells: []*zephyrv1.CellStatus{{Cell: 2, Error: "no controller", Nodes: []*zephyrv1.NodeStatus{{Role: "cache", IsUp: true}}}},
		ranges:     []*zephyrv1.RangeStatus{newRange("a", "b", 5), lost}, gaps: []*zephyrv1.RangeStatus{gap},
	}))
	require.Equal(t, traffic{IsPartial: true}, decoded.Columns[0].traffic)
	require.Equal(t, []bool{false, true, true}, decoded.Columns[0].IsUnknown)
	require.Len(t, decoded.HotRanges, 1)
	require.Len(t, decoded.DegradedRanges, 2)
	require.Nil(t, decoded.DegradedRanges[1].WritesPerSecond)
}

func TestDegradedRangesAreCountedAndTheWorstAreListed(t *testing.T) {
	source := &fakeSource{}
	for index := range 2 * maxDegradedRangeCount {
		r := newRange(fmt.Sprintf("%03d", index), fmt.Sprintf("%03d", index+1), 0)
		r.State = "under-replicated"
		source.ranges = append(source.ranges, r)
	}
	last := source.ranges[len(source.ranges)-1]
	source.ranges[0].State, last.State, last.Id, last.DownNodes = "healthy", "unavailable", 1<<63+1, []string{"x", "y"}
	decoded := requestReport(t, New(source))
	require.Equal(t, 2*maxDegradedRangeCount-1, decoded.DegradedRangeCount)
	require.Len(t, decoded.DegradedRanges, maxDegradedRangeCount)
	require.Equal(t, last.Id, decoded.DegradedRanges[0].ID)
	require.Equal(t, last.DownNodes, decoded.DegradedRanges[0].DownNodes)
}

func TestHotRangeIsNamedAfterTheBusyBucketBetweenItsBounds(t *testing.T) {
	newCache := func(loads ...*zephyrv1.NamedLoad) *zephyrv1.NodeStatus {
		return &zephyrv1.NodeStatus{Role: "cache", IsUp: true, Accounts: loads, Buckets: loads}
	}
	hot, warm := &zephyrv1.NamedLoad{Name: "c", WritesPerSecond: 1500}, &zephyrv1.NamedLoad{Name: "a", ReadsPerSecond: 2000}
	decoded := requestReport(t, New(&fakeSource{
		nodes: []*zephyrv1.NodeStatus{newCache(warm, hot), newCache(hot)},
		ranges: []*zephyrv1.RangeStatus{
			{Id: 1, StartKey: []byte(keys.UserStart), EndKey: keys.Encode("b", "x"), ReadsPerSecond: 10},
			{Id: 2, StartKey: keys.Encode("b", "x"), EndKey: []byte(keys.UserEnd), WritesPerSecond: 3000},
		},
	}))
	require.Equal(t, []NamedLoad{{"c", 0, 3000}, {"a", 2000, 0}}, decoded.HotAccounts)
	require.EqualValues(t, 2, decoded.HotRanges[0].ID)
	require.Equal(t, []string{"c"}, decoded.HotRanges[0].Buckets)
	require.Equal(t, []string{"a"}, decoded.Rows[0].Buckets)
}

func TestRangeOfAKeyIsLookedUp(t *testing.T) {
	source := &fakeSource{}
	page := New(source)
	require.Equal(t, http.StatusBadRequest, requestFile(page, "range.json?name=").Code)
	require.Contains(t, requestFile(page, "range.json?name=b/a").Body.String(), "no reachable store")
	source.ranges = []*zephyrv1.RangeStatus{newRange("a", "c", 0)}
	require.Contains(t, requestFile(page, "range.json?name=b/a%2Fb").Body.String(), `"start":"b/a"`)
	require.Equal(t, []string{"b", "a/b"}, []string{source.lastQuery.Bucket, source.lastQuery.Key})
}

func TestSourceErrorsAreReported(t *testing.T) {
	response := requestFile(New(&fakeSource{statusError: errors.New("no controller")}), "report.json")
	require.Equal(t, http.StatusServiceUnavailable, response.Code)
	require.Contains(t, response.Body.String(), "no controller")
}

func TestGroupRangesBoundsSpansAndKeepsLoad(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		ranges := make([]*zephyrv1.RangeStatus, rapid.IntRange(1, 1000).Draw(t, "rangeCount"))
		hotIndex := rapid.IntRange(0, len(ranges)-1).Draw(t, "hotIndex")
		var expectedLoad, actualLoad float64
		for index := range ranges {
			load := float64(rapid.IntRange(0, 100).Draw(t, "load"))
			if index == hotIndex {
				load = 20_000
			}
			ranges[index] = newRange(fmt.Sprintf("%04d", index), fmt.Sprintf("%04d", index+1), load)
			expectedLoad += load
		}
		spans := groupRanges(ranges)
		for _, s := range spans {
			actualLoad += s.writesPerSecond
		}
		require.LessOrEqual(t, len(spans), maxSpanCount)
		require.Equal(t, expectedLoad, actualLoad)
		hot := ranges[hotIndex]
		require.Contains(t, spans, span{start: string(hot.StartKey), end: string(hot.EndKey), rangeCount: 1, writesPerSecond: 20_000})
	})
}

func TestWriterIsNamedAmongBusierCachedReaders(t *testing.T) {
	cache := &zephyrv1.NodeStatus{Role: "cache", IsUp: true, Buckets: []*zephyrv1.NamedLoad{{Name: "writer", WritesPerSecond: 200}}}
	cache.Keys = []*zephyrv1.NamedLoad{{Name: "writer/a\nb", WritesPerSecond: 100}}
	for index := range maxHotCount {
		cache.Buckets = append(cache.Buckets, &zephyrv1.NamedLoad{Name: fmt.Sprint("reader", index), ReadsPerSecond: 300})
	}
	hot := &zephyrv1.RangeStatus{Id: 1, State: "healthy", StartKey: []byte(keys.UserStart), EndKey: []byte(keys.UserEnd), WritesPerSecond: 200}
	decoded := requestReport(t, New(&fakeSource{nodes: []*zephyrv1.NodeStatus{cache}, ranges: []*zephyrv1.RangeStatus{hot}}))
	require.Equal(t, "writer", decoded.HotRanges[0].Buckets[0])
	require.Contains(t, decoded.HotBuckets, NamedLoad{Name: "writer", WritesPerSecond: 200})
	require.Equal(t, []NamedLoad{{Name: `"writer/a\nb"`, WritesPerSecond: 100}}, decoded.HotKeys)
}

func TestRangeIsBlamedOnlyOnTheBucketsThatItsLeaderNames(t *testing.T) {
	cache := &zephyrv1.NodeStatus{Role: "cache", IsUp: true, Buckets: []*zephyrv1.NamedLoad{{Name: "cached", ReadsPerSecond: 9000}}}
	decoded := requestReport(t, New(&fakeSource{nodes: []*zephyrv1.NodeStatus{cache}, ranges: []*zephyrv1.RangeStatus{
		{Id: 1, StartKey: []byte(keys.UserStart), EndKey: keys.Encode("cached", "m"), ReadsPerSecond: 2},
		{Id: 2, StartKey: keys.Encode("cached", "m"), EndKey: []byte(keys.UserEnd), ReadsPerSecond: 500, BusyBuckets: []string{"uncached", "other"}},
	}}))
	require.Equal(t, []string{"uncached", "other"}, decoded.HotRanges[0].Buckets)
	require.Empty(t, decoded.HotRanges[1].Buckets)
	require.Equal(t, []string{"uncached", "other"}, decoded.Rows[1].Buckets)
}

func TestLookupAcceptsABoundaryAsItIsShown(t *testing.T) {
	for _, key := range []string{`a"b`, `a\b`, "a\u202e", "a ", "a"} {
		source := &fakeSource{ranges: []*zephyrv1.RangeStatus{newRange(key, "z", 1)}}
		page := New(source)
		requestFile(page, "range.json?name="+url.QueryEscape(requestReport(t, page).HotRanges[0].Start))
		require.Equal(t, key, source.lastQuery.Key)
	}
}

func TestAccountCannotReverseTheText(t *testing.T) {
	cache := &zephyrv1.NodeStatus{Role: "cache", IsUp: true, Accounts: []*zephyrv1.NamedLoad{{Name: "a\u202eb"}}}
	require.Equal(t, `"a\u202eb"`, requestReport(t, New(&fakeSource{nodes: []*zephyrv1.NodeStatus{cache}})).HotAccounts[0].Name)
}

func TestGapThatNoCellConfirmsIsShownOnlyIfItPersists(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gap := &zephyrv1.RangeStatus{StartKey: keys.Encode("b", "b"), EndKey: keys.Encode("b", "c"), State: "unreported", IsLoadUnknown: true}
		page := New(&fakeSource{ranges: []*zephyrv1.RangeStatus{newRange("a", "b", 5)}, gaps: []*zephyrv1.RangeStatus{gap}})
		require.Empty(t, requestReport(t, page).DegradedRanges)
		time.Sleep(sampleInterval)
		require.Len(t, requestReport(t, page).DegradedRanges, 1)
	})
}

func TestLeaderlessRangeIsCriticalOnlyIfItPersistsOrANodeIsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, second := newRange("a", "b", 0), newRange("b", "c", 0)
		source := &fakeSource{ranges: []*zephyrv1.RangeStatus{first, second}}
		page := New(source)
		isSettling := func(firstState, secondState string) bool {
			time.Sleep(sampleInterval)
			first.State, second.State = firstState, secondState
			return requestReport(t, page).IsSettling
		}
		require.True(t, isSettling("leaderless", "healthy"))
		require.True(t, isSettling("healthy", "unavailable"))
		require.False(t, isSettling("healthy", "leaderless"))
		source.nodes = []*zephyrv1.NodeStatus{{Role: "store", State: "suspect"}}
		require.False(t, isSettling("leaderless", "healthy"))
	})
}
