package main

import (
	"fmt"
	"io"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/zephyrline/zephyr/internal/bench/report"
)

var callKinds = []string{"lookup", "write", "page"}

// run is the summary of one measured interval.
type run struct {
	Name   string `json:"name"`
	period interval
	// EchoMilliseconds has the p50 and the p99.
	EchoMilliseconds [2]float64 `json:"echo_ms"`
	// Machines has the figures of the machines, by their roles.
	Machines map[string]*usage `json:"machines"`
	// Stages has, by the kind of call, the calls from the 40th to the 60th percentile and the slowest 1%.
	Stages map[string][2]stageMeans `json:"stages_ms,omitempty"`
	// Counters has the rise of some counters of all servers.
	Counters map[string]uint64 `json:"counters"`
	Rankings []*ranking        `json:"rankings"`
	Result   *report.Result    `json:"result"`
}

// counterPrefixes selects run.Counters.
var counterPrefixes = []string{
	"zephyr_cache_shed_total", "zephyr_cache_fallbacks_total", "zephyr_cache_retries_total", "zephyr_cache_hedged_fetches_total", "zephyr_cache_forwards_total",
	"zephyr_store_shed_total", "zephyr_store_splits_total", "zephyr_store_snapshots_installed_total", "zephyr_store_snapshot_sent_bytes_total",
	"zephyr_transport_missed_datagrams_total",
}

func readRun(name string, period interval, machines []*machine) (*run, error) {
	r := &run{Name: name, period: period}
	if err := r.addGenerators(machines); err != nil {
		return nil, fmt.Errorf("run %s: %w", r.Name, err)
	}
	r.addServers(machines)
	r.addSamples(machines)
	return r, nil
}

func convertToUnixSeconds(at time.Time) float64 { return float64(at.UnixMicro()) / 1e6 }

func (r *run) getPeriod(float64) interval { return r.period }

func (r *run) addGenerators(machines []*machine) error {
	var paths []string
	var latencies, errorCounts []rankedItem
	connects, readBacks, proxyMetrics := map[*machine]interval{}, map[*machine]interval{}, series{}
	for _, m := range machines {
		phase, hasResult := m.phases[r.Name]
		if !hasResult {
			continue
		}
		paths = append(paths, filepath.Join(m.directory, r.Name+".json.gz"))
		measurement, err := report.Load(paths[len(paths)-1])
		if err != nil {
			return err
		}
		connects[m] = interval{phase.start, convertToUnixSeconds(measurement.ConnectedAt)}
		if measurement.Check.ReadBackKeyCount > 0 {
			readBacks[m] = interval{r.period.end, phase.end}
		}
		proxyMetrics.addIncrease(measurement.ProxyMetrics[0], measurement.ProxyMetrics[1])
		result := measurement.Summarize()
		item := rankedItem{machine: m, Value: result.Total.Get.P99, Detail: fmt.Sprintf("send delay p99 %.0f ms, errors %v", result.SendDelayP99, result.ErrorCounts)}
		latencies = append(latencies, item)
		if item.Value = float64(countErrors(result)); item.Value > 0 {
			errorCounts = append(errorCounts, item)
		}
	}
	if len(paths) == 0 {
		return fmt.Errorf("no machine's phases.txt has a line for %s", r.Name)
	}
	merged, err := report.MergeFiles(paths)
	if err != nil {
		return err
	}
	r.Result, r.Stages = merged.Summarize(), map[string][2]stageMeans{}
	for _, kind := range callKinds {
		if typical := proxyMetrics.getStageMeans(kind, 0.4, 0.6); len(typical) > 0 {
			r.Stages[kind] = [2]stageMeans{typical, proxyMetrics.getStageMeans(kind, 0.99, 1)}
		}
	}
	r.Rankings = slices.Concat(rankByEnd("connect", connects), rankMachines("generator's get p99, ms", latencies, r.getPeriod),
		rankMachines("generator's errors, if any", errorCounts, r.getPeriod), rankByEnd("read-back", readBacks))
	return nil
}

func countErrors(result *report.Result) uint64 {
	return result.Total.Get.Errors + result.Total.Write.Errors + result.Total.List.Errors
}

func (r *run) addServers(machines []*machine) {
	var gets, puts, syncs []rankedItem
	r.Counters = map[string]uint64{}
	for _, m := range machines {
		metrics := series{}
		paths, _ := filepath.Glob(filepath.Join(m.directory, "????-"+r.Name+"-before.metrics")) // A malformed pattern finds nothing.
		for _, path := range paths {
			prefix := strings.TrimSuffix(filepath.Base(path), "before.metrics")
			metrics.addIncrease(m.readOptionalFile(prefix+"before.metrics"), m.readOptionalFile(prefix+"after.metrics"))
		}
		for key, value := range metrics {
			if value > 0 && slices.ContainsFunc(counterPrefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) }) {
				r.Counters[strings.TrimPrefix(key, "zephyr_")] += uint64(value)
			}
		}
		addItem := func(items *[]rankedItem, histogram, filter string) {
			if value, isKnown := metrics.getQuantileMilliseconds(histogram, filter, 0.99); isKnown {
				rate := metrics.sumByLabel(histogram+"_bucket", filter, "le")["+Inf"] / (r.period.end - r.period.start)
				*items = append(*items, rankedItem{machine: m, Value: value, Detail: fmt.Sprintf("%.0f/s", rate)})
			}
		}
		addItem(&gets, "zephyr_cache_request_duration_seconds", `operation="get"`)
		addItem(&puts, "zephyr_cache_request_duration_seconds", `operation="put"`)
		addItem(&syncs, "zephyr_store_log_sync_seconds", "")
	}
	r.Rankings = slices.Concat(r.Rankings, rankMachines("cache's get p99, ms", gets, r.getPeriod),
		rankMachines("cache's put p99, ms", puts, r.getPeriod), rankMachines("store's fsync p99, ms", syncs, r.getPeriod))
}

func (r *run) addSamples(machines []*machine) {
	r.Machines = measureUsageByRoles(r.period, machines)
	var roundTrips []int64
	for _, m := range machines {
		for index, s := range m.getSamples(r.period) {
			if index > 0 {
				roundTrips = append(roundTrips, s.EchoMicroseconds...)
			}
		}
	}
	if slices.Sort(roundTrips); len(roundTrips) > 0 {
		r.EchoMilliseconds = [2]float64{float64(roundTrips[len(roundTrips)/2]) / 1e3, float64(roundTrips[len(roundTrips)*99/100]) / 1e3}
	}
}

func (r *run) writeText(output io.Writer) {
	result, total := r.Result, r.Result.Total
	fmt.Fprintf(output, "%s: goodput %.0f of %.0f, errors %v, %d violations, %d keys read back, meets limits: %t %v\n",
		r.Name, result.Goodput, result.OfferedRate, result.ErrorCounts, result.ViolationCount, result.ReadBackKeyCount, result.MeetsLimits, result.Failures)
	fmt.Fprintf(output, "  p50/p99/p99.9 ms: get %.1f/%.0f/%.0f, write %.0f/%.0f/%.0f, list %.0f/%.0f/%.0f, echo %.1f/%.0f, send delay p99 %.0f\n",
		total.Get.P50, total.Get.P99, total.Get.P999, total.Write.P50, total.Write.P99, total.Write.P999,
		total.List.P50, total.List.P99, total.List.P999, r.EchoMilliseconds[0], r.EchoMilliseconds[1], result.SendDelayP99)
	fmt.Fprintf(output, "  per operation: %.1f µs in servers, %.1f in generators, %.1f in proxies, %.2f socket writes; %.0f%% hits, %d elections, %d ranges\n",
		result.CPUMicroseconds, result.ClientCPUMicroseconds, result.ProxyCPUMicroseconds, result.WritesPerOperation,
		100*result.CacheHitRate, result.ElectionCount, result.RangeCount)
	for _, kind := range callKinds {
		if stages, exists := r.Stages[kind]; exists {
			fmt.Fprintf(output, "  %s, ms in and behind the proxy: typical %v; slowest 1%% %v\n", kind, stages[0], stages[1])
		}
	}
	writeUsages(output, r.Machines)
	fmt.Fprintf(output, "  counters: %v\n", r.Counters)
	for _, ranking := range r.Rankings {
		ranking.writeText(output)
	}
	for _, second := range result.Timeline {
		errorCounts := map[string]uint64{}
		for name, class := range second.Classes {
			if count := class.Get.Errors + class.Write.Errors + class.List.Errors; count > 0 {
				errorCounts[name] = count
			}
		}
		if len(errorCounts) > 0 {
			fmt.Fprintf(output, "  second %d: errors %v, get p99 %.0f ms\n", second.Second, errorCounts, second.Total.Get.P99)
		}
	}
}

func writeUsages(output io.Writer, usages map[string]*usage) {
	for _, roles := range slices.Sorted(maps.Keys(usages)) {
		u := usages[roles]
		fmt.Fprintf(output, "  %d x %s of %.1f cores: %v; most steal %.1f cores\n", u.Count, roles, u.Cores, u, u.MaxSteal)
	}
}
