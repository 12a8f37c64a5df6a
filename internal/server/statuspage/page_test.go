package statuspage

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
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
	nodes                    []*zephyrv1.NodeStatus
	ranges                   []*zephyrv1.RangeStatus
	statusError, rangesError error
	callCount                int
}

func (s *fakeSource) GetStatus(context.Context, *connect.Request[zephyrv1.GetStatusRequest]) (*connect.Response[zephyrv1.GetStatusResponse], error) {
	s.callCount++
	return connect.NewResponse(&zephyrv1.GetStatusResponse{Cells: []*zephyrv1.CellStatus{{Cell: 1, Nodes: s.nodes}}}), s.statusError
}

func (s *fakeSource) ListRanges(context.Context, *connect.Request[zephyrv1.ListRangesRequest]) (*connect.Response[zephyrv1.ListRangesResponse], error) {
	return connect.NewResponse(&zephyrv1.ListRangesResponse{Ranges: s.ranges}), s.rangesError
}

func newRange(start, end string, writesPerSecond float64) *zephyrv1.RangeStatus {
	return &zephyrv1.RangeStatus{StartKey: keys.Encode("b", start), EndKey: keys.Encode("b", end), WritesPerSecond: writesPerSecond}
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
		require.Equal(t, row{Start: `b/b<i>\n`, End: "b/c", RangeCount: 1}, decoded.Rows[1])
		require.Equal(t, []float64{50, 50, 3}, decoded.Columns[0].Writes)
		require.Equal(t, []float64{90, 10, 0}, decoded.Columns[1].Writes)
	})
}

func TestTrafficCountsLiveCachesOnly(t *testing.T) {
	page := New(&fakeSource{nodes: []*zephyrv1.NodeStatus{
		{Role: "cache", State: "live", ReadsPerSecond: 300, CacheHitRate: 1, ShedPerSecond: 5},
		{Role: "cache", State: "live", ReadsPerSecond: 100, WritesPerSecond: 20},
		{Role: "cache", State: "dead", ReadsPerSecond: 1000},
		{Role: "store", State: "live", ReadsPerSecond: 100, WritesPerSecond: 20},
	}})
	expected := traffic{ReadsPerSecond: 400, WritesPerSecond: 20, ShedPerSecond: 5, HitRate: new(0.75)}
	require.Equal(t, expected, requestReport(t, page).Columns[0].traffic)
}

func TestRangeWithDeadVoterIsDegraded(t *testing.T) {
	source := &fakeSource{nodes: []*zephyrv1.NodeStatus{{Name: "x", State: "dead"}}}
	live := []string{"a", "b", "c"}
	for _, name := range live {
		source.nodes = append(source.nodes, &zephyrv1.NodeStatus{Name: name, State: "live"})
	}
	source.ranges = []*zephyrv1.RangeStatus{
		{Id: 1, Leader: "a", Voters: live, Witnesses: live},
		{Id: 1<<63 + 1, Leader: "a", Voters: []string{"a", "b", "x"}, Witnesses: live},
	}
	expected := []degradedRange{{ID: 1<<63 + 1, Leader: "a", VoterCount: 3, LiveVoterCount: 2, LiveWitnessCount: 3}}
	require.Equal(t, expected, requestReport(t, New(source)).DegradedRanges)
}

func TestSourceErrorsAreReported(t *testing.T) {
	response := requestFile(New(&fakeSource{statusError: errors.New("no controller")}), "report.json")
	require.Equal(t, http.StatusServiceUnavailable, response.Code)
	require.Contains(t, response.Body.String(), "no controller")

	decoded := requestReport(t, New(&fakeSource{rangesError: errors.New("cell 2 is down")}))
	require.Equal(t, "cell 2 is down", decoded.RangesError)
	require.Contains(t, string(decoded.Status), `"cell":1`)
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
