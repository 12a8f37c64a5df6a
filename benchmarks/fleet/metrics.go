package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
)

// series maps a metric's name with its labels, as on a metrics page, to a value.
type series map[string]float64

func parseSeries(page string) series {
	values := series{}
	for line := range strings.Lines(page) {
		if index := strings.LastIndexByte(line, ' '); index > 0 && line[0] != '#' {
			values[line[:index]], _ = strconv.ParseFloat(strings.TrimSpace(line[index:]), 64) // A cut line counts as 0.
		}
	}
	return values
}

// addIncrease adds the rise of each counter between two pages. It adds nothing if one is missing.
func (s series) addIncrease(beforePage, afterPage string) {
	if beforePage == "" {
		return
	}
	before := parseSeries(beforePage)
	for key, value := range parseSeries(afterPage) {
		if value >= before[key] { // Otherwise the process has restarted.
			value -= before[key]
		}
		s[key] += value
	}
}

// sumByLabel sums the series of the metric name that contain filter, by their value of label.
func (s series) sumByLabel(name, filter, label string) map[string]float64 {
	sums := map[string]float64{}
	for key, value := range s {
		if value != 0 && strings.HasPrefix(key, name+"{") && strings.Contains(key, filter) {
			_, rest, _ := strings.Cut(key, label+`="`)
			labelValue, _, _ := strings.Cut(rest, `"`)
			sums[labelValue] += value
		}
	}
	return sums
}

func parseBound(bound string) float64 {
	value, _ := strconv.ParseFloat(bound, 64) // The exporter has formatted it.
	return value
}

func sortBounds(counts map[string]float64) []string {
	return slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return cmp.Compare(parseBound(a), parseBound(b)) })
}

// getQuantileMilliseconds interpolates within a bucket of the histogram name, whose bounds double.
func (s series) getQuantileMilliseconds(name, filter string, quantile float64) (milliseconds float64, isKnown bool) {
	counts := s.sumByLabel(name+"_bucket", filter, "le")
	rank, previousCount := quantile*counts["+Inf"], 0.0
	delete(counts, "+Inf")
	for _, bound := range sortBounds(counts) {
		milliseconds = 1e3 * parseBound(bound)
		if counts[bound] >= rank {
			return milliseconds * (1 + (rank-previousCount)/(counts[bound]-previousCount)) / 2, true
		}
		previousCount = counts[bound]
	}
	return milliseconds, len(counts) > 0
}

// stageMeans has the mean milliseconds of some calls in each stage that the proxy measures.
type stageMeans map[string]float64

// getStageMeans describes the calls of kind between two quantiles of their latency.
func (s series) getStageMeans(kind string, lowQuantile, highQuantile float64) stageMeans {
	filter := `kind="` + kind + `"`
	counts, means := s.sumByLabel("zephyr_proxy_sampled_calls_total", filter, "max_ms"), stageMeans{}
	var totalCount, fasterCount float64
	for _, count := range counts {
		totalCount += count
	}
	low, high := lowQuantile*totalCount, highQuantile*totalCount
	for _, bound := range sortBounds(counts) {
		if overlap := min(high, fasterCount+counts[bound]) - max(low, fasterCount); overlap > 0 {
			for stage, seconds := range s.sumByLabel("zephyr_proxy_sampled_stage_seconds_total", filter+`,max_ms="`+bound+`"`, "stage") {
				means[stage] += 1e3 * seconds / counts[bound] * overlap / (high - low)
			}
		}
		fasterCount += counts[bound]
	}
	return means
}

func (m stageMeans) String() string {
	return fmt.Sprintf("queue %.1f, retry %.1f, network %.1f, witness %.1f, store %.1f", m["queue"], m["retry"], m["network"], m["witness"], m["store"])
}
