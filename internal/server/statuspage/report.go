package statuspage

import (
	"encoding/json"
	"math"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
)

const (
	maxDegradedRangeCount = 50
	// minMemberCount is the fewest voters, and the fewest witnesses, of a healthy range.
	minMemberCount = 3
)

// report is what the page's script renders.
type report struct {
	// Status is a GetStatusResponse in protobuf JSON, with its zero values.
	Status      json.RawMessage `json:"status"`
	RangesError string          `json:"rangesError"`
	// DegradedRanges holds the first maxDegradedRangeCount. Status has the full counts.
	DegradedRanges []degradedRange `json:"degradedRanges"`
	// Rows and Columns are the key and time axes of the heat map.
	Rows                 []row    `json:"rows"`
	Columns              []column `json:"columns"`
	IntervalMilliseconds int64    `json:"intervalMilliseconds"`
}

type degradedRange struct {
	ID               uint64 `json:"id,string"`
	Cell             uint32 `json:"cell"`
	Start            string `json:"start"`
	Leader           string `json:"leader"`
	VoterCount       int    `json:"voterCount"`
	LiveVoterCount   int    `json:"liveVoterCount"`
	LiveWitnessCount int    `json:"liveWitnessCount"`
}

type row struct {
	Start      string `json:"start"`
	End        string `json:"end"`
	RangeCount int    `json:"rangeCount"`
}

type column struct {
	UnixMilliseconds int64 `json:"unixMilliseconds"`
	traffic
	// Reads and Writes are rounded rates per second, one per row.
	Reads  []float64 `json:"reads"`
	Writes []float64 `json:"writes"`
}

// traffic is the load on the whole cluster.
type traffic struct {
	ReadsPerSecond  float64 `json:"readsPerSecond"`
	WritesPerSecond float64 `json:"writesPerSecond"`
	ShedPerSecond   float64 `json:"shedPerSecond"`
	// HitRate is nil while there are no reads.
	HitRate *float64 `json:"hitRate"`
}

// sample is the part of an observation that is kept as history.
type sample struct {
	takenAt time.Time
	traffic traffic
	spans   []span
}

func newSample(takenAt time.Time, status *zephyrv1.GetStatusResponse, ranges []*zephyrv1.RangeStatus) sample {
	var total traffic
	var hitsPerSecond float64
	for _, cell := range status.Cells {
		for _, node := range cell.Nodes {
			// Every client request passes a cache, so the stores would count it twice.
			if node.Role == "cache" && isLive(node) {
				total.ReadsPerSecond += node.ReadsPerSecond
				total.WritesPerSecond += node.WritesPerSecond
				total.ShedPerSecond += node.ShedPerSecond
				hitsPerSecond += node.CacheHitRate * node.ReadsPerSecond
			}
		}
	}
	if total.ReadsPerSecond > 0 {
		total.HitRate = new(hitsPerSecond / total.ReadsPerSecond)
	}
	return sample{takenAt: takenAt, traffic: total, spans: groupRanges(ranges)}
}

func newReport(status *zephyrv1.GetStatusResponse, ranges []*zephyrv1.RangeStatus, history []sample) (*report, error) {
	encodedStatus, err := protojson.MarshalOptions{EmitUnpopulated: true}.Marshal(status)
	if err != nil {
		return nil, err
	}
	result := &report{
		Status: encodedStatus, DegradedRanges: findDegradedRanges(status, ranges), Rows: []row{},
		IntervalMilliseconds: sampleInterval.Milliseconds(),
	}
	// The rows are those of the newest sample that has ranges.
	var rows []span
	for index := len(history) - 1; index >= 0 && len(rows) == 0; index-- {
		rows = history[index].spans
	}
	for _, s := range rows {
		result.Rows = append(result.Rows, row{
			Start: keys.Format([]byte(s.start)), End: keys.Format([]byte(s.end)), RangeCount: s.rangeCount,
		})
	}
	for _, s := range history {
		reads, writes := projectLoad(s.spans, rows)
		for index := range rows {
			reads[index], writes[index] = math.Round(reads[index]), math.Round(writes[index])
		}
		result.Columns = append(result.Columns, column{
			UnixMilliseconds: s.takenAt.UnixMilli(), traffic: s.traffic, Reads: reads, Writes: writes,
		})
	}
	return result, nil
}

func findDegradedRanges(status *zephyrv1.GetStatusResponse, ranges []*zephyrv1.RangeStatus) []degradedRange {
	liveNames := map[string]bool{}
	for _, cell := range status.Cells {
		for _, node := range cell.Nodes {
			// A replaced node and its replacement can have the same name.
			liveNames[node.Name] = liveNames[node.Name] || isLive(node)
		}
	}
	countLive := func(names []string) (count int) {
		for _, name := range names {
			if liveNames[name] {
				count++
			}
		}
		return count
	}
	degraded := []degradedRange{}
	for _, r := range ranges {
		voterCount, liveVoterCount, liveWitnessCount := max(len(r.Voters), minMemberCount), countLive(r.Voters), countLive(r.Witnesses)
		isHealthy := r.Leader != "" && liveVoterCount == voterCount && liveWitnessCount >= minMemberCount
		if !isHealthy && len(degraded) < maxDegradedRangeCount {
			degraded = append(degraded, degradedRange{
				ID: r.Id, Cell: r.Cell, Start: keys.Format(r.StartKey), Leader: r.Leader,
				VoterCount: voterCount, LiveVoterCount: liveVoterCount, LiveWitnessCount: liveWitnessCount,
			})
		}
	}
	return degraded
}

func isLive(node *zephyrv1.NodeStatus) bool { return node.State != "suspect" && node.State != "dead" }
