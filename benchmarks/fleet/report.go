package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/zephyrline/zephyr/internal/bench/report"
)

// run is the summary of one measured interval.
type run struct {
	Name string `json:"name"`
	// start and end are in Unix seconds.
	start, end int64
	// EchoMilliseconds has the p50 and the p99.
	EchoMilliseconds [2]float64 `json:"echo_ms"`
	// Machines has the figures of the machines, by their roles.
	Machines map[string]*machineGroup `json:"machines"`
	Result   *report.Result           `json:"result"`
}

// machineGroup has the means per machine and second.
type machineGroup struct {
	Count           int                `json:"count"`
	BusyCores       float64            `json:"busy_cores"`
	StealCores      float64            `json:"steal_cores"`
	MaxStealCores   float64            `json:"max_steal_cores"`
	SentPackets     map[string]float64 `json:"sent_packets"`
	ReceivedPackets map[string]float64 `json:"received_packets"`
	DroppedPackets  float64            `json:"dropped_packets"`
}

// addMachine adds the machine whose interval lasted from first to last.
func (g *machineGroup) addMachine(first, last *sample) {
	g.Count++
	seconds := float64(last.UnixSeconds - first.UnixSeconds)
	addToMean := func(mean, change float64) float64 { return mean + (change/seconds-mean)/float64(g.Count) }
	g.BusyCores = addToMean(g.BusyCores, last.BusyTime-first.BusyTime)
	g.StealCores = addToMean(g.StealCores, last.StealTime-first.StealTime)
	g.MaxStealCores = max(g.MaxStealCores, (last.StealTime-first.StealTime)/seconds)
	g.DroppedPackets = addToMean(g.DroppedPackets, last.DroppedPacketCount-first.DroppedPacketCount)
	for name := range last.SentPacketCount {
		g.SentPackets[name] = math.Round(addToMean(g.SentPackets[name], float64(last.SentPacketCount[name]-first.SentPacketCount[name])))
		g.ReceivedPackets[name] = math.Round(addToMean(g.ReceivedPackets[name], float64(last.ReceivedPacketCount[name]-first.ReceivedPacketCount[name])))
	}
}

// findFiles returns the files with pattern in the machines' directories.
func findFiles(directory, pattern string) []string {
	paths, _ := filepath.Glob(filepath.Join(directory, "*", pattern)) // A malformed pattern finds nothing.
	return paths
}

// readSamples returns the samples of each machine. It skips a line that a crash has cut off.
func readSamples(directory string) (machines [][]*sample, err error) {
	for _, path := range findFiles(directory, "samples.jsonl") {
		content, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		var samples []*sample
		for line := range strings.Lines(string(content)) {
			if s := new(sample); json.Unmarshal([]byte(line), s) == nil {
				samples = append(samples, s)
			}
		}
		machines = append(machines, samples)
	}
	return machines, nil
}

func (r *run) addSamples(machines [][]*sample) {
	var roundTrips []int64
	for _, samples := range machines {
		samples = slices.DeleteFunc(slices.Clone(samples), func(s *sample) bool { return s.UnixSeconds < r.start || s.UnixSeconds > r.end })
		if len(samples) < 2 {
			continue
		}
		roles := samples[0].Roles
		r.Machines[roles] = cmp.Or(r.Machines[roles], &machineGroup{SentPackets: map[string]float64{}, ReceivedPackets: map[string]float64{}})
		r.Machines[roles].addMachine(samples[0], samples[len(samples)-1])
		for _, s := range samples[1:] {
			roundTrips = append(roundTrips, s.EchoMicroseconds...)
		}
	}
	if slices.Sort(roundTrips); len(roundTrips) > 0 {
		r.EchoMilliseconds = [2]float64{float64(roundTrips[len(roundTrips)/2]) / 1e3, float64(roundTrips[len(roundTrips)*99/100]) / 1e3}
	}
}

func readRun(directory, intervalPath string) (*run, error) {
	r := &run{Name: strings.TrimSuffix(filepath.Base(intervalPath), ".interval"), Machines: map[string]*machineGroup{}}
	content, err := os.ReadFile(intervalPath)
	if err == nil {
		_, err = fmt.Sscan(string(content), &r.start, &r.end)
	}
	if err != nil {
		return nil, err
	}
	paths := findFiles(directory, r.Name+".json.gz")
	if len(paths) == 0 {
		return nil, fmt.Errorf("run %s has no result file", r.Name)
	}
	measurement, err := report.MergeFiles(paths)
	if err != nil {
		return nil, fmt.Errorf("run %s: %w", r.Name, err)
	}
	r.Result = measurement.Summarize()
	return r, nil
}

func (r *run) writeText(output io.Writer) {
	result, total := r.Result, r.Result.Total
	fmt.Fprintf(output, "%s: goodput %.0f of %.0f, errors %v, %d violations, meets limits: %t\n",
		r.Name, result.Goodput, result.OfferedRate, result.ErrorCounts, result.ViolationCount, result.MeetsLimits)
	fmt.Fprintf(output, "  p50/p99/p99.9 ms: get %.1f/%.0f/%.0f, write %.0f/%.0f/%.0f, list %.0f/%.0f/%.0f, echo %.1f/%.0f, send delay p99 %.0f\n",
		total.Get.P50, total.Get.P99, total.Get.P999, total.Write.P50, total.Write.P99, total.Write.P999,
		total.List.P50, total.List.P99, total.List.P999, r.EchoMilliseconds[0], r.EchoMilliseconds[1], result.SendDelayP99)
	fmt.Fprintf(output, "  per operation: %.1f µs in servers, %.1f in generators, %.1f in proxies, %.2f socket writes; %.0f%% hits, %d elections\n",
		result.CPUMicroseconds, result.ClientCPUMicroseconds, result.ProxyCPUMicroseconds, result.WritesPerOperation, 100*result.CacheHitRate, result.ElectionCount)
	for _, roles := range slices.Sorted(maps.Keys(r.Machines)) {
		g := r.Machines[roles]
		fmt.Fprintf(output, "  %d x %s: %.2f cores busy, %.2f stolen (at most %.2f); packets/s sent %v, received %v, dropped %.0f\n",
			g.Count, roles, g.BusyCores, g.StealCores, g.MaxStealCores, g.SentPackets, g.ReceivedPackets, g.DroppedPackets)
	}
	for _, second := range result.Timeline {
		if total := second.Total; total.Get.Errors+total.Write.Errors+total.List.Errors > 0 {
			fmt.Fprintf(output, "  second %d: %d errors, get p99 %.0f ms\n", second.Second, total.Get.Errors+total.Write.Errors+total.List.Errors, total.Get.P99)
		}
	}
}

// runReport summarizes each run in a directory that has a copy of every machine's RESULT_DIRECTORY.
func runReport(arguments []string, output io.Writer) error {
	flags := flag.NewFlagSet("report", flag.ContinueOnError)
	saveDirectory := flags.String("save", "", "also write NAME.json for each run to `DIRECTORY`")
	if err := flags.Parse(arguments); err != nil {
		return err
	}
	directory := flags.Arg(0)
	machines, err := readSamples(directory)
	if err != nil {
		return err
	} else if len(machines) == 0 {
		return fmt.Errorf("no subdirectory of %q has a samples.jsonl", directory)
	}
	var runs []*run
	var failures []error
	for _, path := range findFiles(directory, "*.interval") {
		if r, err := readRun(directory, path); err != nil {
			failures = append(failures, err)
		} else {
			runs = append(runs, r)
		}
	}
	slices.SortFunc(runs, func(a, b *run) int { return cmp.Compare(a.start, b.start) })
	for _, r := range runs {
		r.addSamples(machines)
		r.writeText(output)
		if *saveDirectory != "" {
			failures = append(failures, r.save(*saveDirectory))
		}
	}
	return errors.Join(failures...)
}

// save leaves out the timeline's classes, which are most of a result's bytes.
func (r *run) save(directory string) error {
	for index := range r.Result.Timeline {
		r.Result.Timeline[index].Classes = nil
	}
	encoded, err := json.Marshal(r)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(directory, r.Name+".json"), append(encoded, '\n'), 0o644)
}
