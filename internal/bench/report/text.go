package report

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
)

// totalName labels the sum of all classes. No class has a space in its name.
const totalName = "all classes"

// figure is a labelled line of the summary.
type figure struct{ Label, Text string }

// classLine is a row of the table of latencies.
type classLine struct {
	Class string
	Kind  Kind
	TotalResult
}

func (r *Result) getFigures() []figure {
	var figures []figure
	add := func(label, format string, arguments ...any) {
		figures = append(figures, figure{Label: label, Text: fmt.Sprintf(format, arguments...)})
	}
	add("workload", "%s, seed %d, %d preloaded keys, %d clients, %g s",
		r.Workload, r.Seed, r.PreloadKeyCount, r.ClientCount, r.DurationSeconds)
	if r.Version != "" {
		add("build", "generator %s, servers %s", r.Version, cmp.Or(strings.Join(r.Cluster.Versions, " and "), "unknown"))
	}
	if r.Interface != "" {
		add("interface", "%s", r.Interface)
	}
	if r.Cluster.CellCount > 0 {
		add("cluster", "cells: %d; %s", r.Cluster.CellCount, r.Cluster.formatNodes())
		add("ranges", "%d at the end, %d of them with load", r.RangeCount, r.ActiveRangeCount)
	}
	add("goodput", "%.0f ops/s at %.0f arrivals/s", r.Goodput, r.OfferedRate)
	if r.HitRateSource != HitRateUnknown {
		add("cache hit rate", "%.1f%%, counted by the %s", 100*r.CacheHitRate, r.HitRateSource)
	}
	if len(r.LimitMisses) == 0 {
		add("limits", "met")
	} else {
		add("limits", "missed: %s", strings.Join(r.LimitMisses, "; "))
	}
	if len(r.ErrorCounts) > 0 {
		add("errors", "%s", formatMap(r.ErrorCounts, "%d"))
	}
	if r.MaxAttemptMilliseconds > 0 {
		add("longest attempt", "%.0f ms", r.MaxAttemptMilliseconds)
	}
	add("checker", "%d violations in %d operations, %d cross-cache checks, %d keys read back",
		r.ViolationCount, r.CheckedCount, r.CrossCacheCheckCount, r.ReadBackKeyCount)
	if r.ViolationCount > 0 {
		add("violations", "%s", formatMap(r.ViolationCounts, "%d"))
	}
	if r.CPUMicroseconds > 0 {
		add("server", "%.0f ops/s per core on %.1f cores, %.1f of them used", r.GoodputPerCore, r.CoreCount, r.UsedCoreCount)
		add("server CPU", "%.1f µs/op", r.CPUMicroseconds)
	}
	if len(r.CPUMicrosecondsByRole) > 0 {
		add("CPU by role", "%s", formatMap(r.CPUMicrosecondsByRole, "%.1f"))
		add("server traffic", "%.2f messages and %.2f socket writes per op, %d elections",
			r.MessagesPerOperation, r.WritesPerOperation, r.ElectionCount)
		add("network", "%.0f bytes into the caches per op", r.NetworkBytesPerOperation)
		if r.DiskReadsPerOperation != nil {
			add("disk", "%.3f reads per op", *r.DiskReadsPerOperation)
		}
		add("storage", "%.0f disk bytes per key and replica, %.0f memory bytes per key, compaction debt %.0f, %.0f, %.0f MB",
			r.DiskBytesPerKey, r.MemoryBytesPerKey,
			r.CompactionDebtBytes[0]/1e6, r.CompactionDebtBytes[1]/1e6, r.CompactionDebtBytes[2]/1e6)
	}
	add("generator", "%.1f µs/op, send delay p99 %.2f ms, %.1f%% steal", r.ClientCPUMicroseconds, r.SendDelayP99, 100*r.StealShare)
	if r.ProxyCPUMicroseconds > 0 {
		add("proxy", "%.1f µs/op", r.ProxyCPUMicroseconds)
	}
	for _, fault := range r.Faults {
		recovery := "not within the limits again"
		if fault.RecoverySeconds != nil {
			recovery = fmt.Sprintf("within the limits after %.1f s", *fault.RecoverySeconds)
		}
		add("fault", "%s %s (%s) at %.1f s: %d errors, %s",
			fault.Action, fault.Target, strings.Join(fault.Nodes, ", "), fault.InjectedAt, fault.ErrorCount, recovery)
		add("", "slowest get %.0f ms (uncontended %.0f), write %.0f ms; worst p99 after its end: get %.1f, write %.1f ms",
			fault.MaxReadMilliseconds, fault.MaxUncontendedGetMilliseconds, fault.MaxWriteMilliseconds, fault.ReturnGetP99, fault.ReturnWriteP99)
	}
	for _, trial := range r.Trials {
		add("trial", "%s", trial)
	}
	for _, failure := range r.Failures {
		add("failure", "%s", failure)
	}
	return figures
}

func (c Cluster) formatNodes() string {
	security := "plaintext"
	if c.UsesTLS {
		security = "TLS"
	}
	return "nodes by role: " + formatMap(c.NodeCounts, "%d") + "; " + security
}

func (t Trial) String() string {
	verdict := "met the limits"
	if len(t.LimitMisses) > 0 {
		verdict = fmt.Sprintf("missed %d limits, first: %s", len(t.LimitMisses), t.LimitMisses[0])
	}
	return fmt.Sprintf("%.0f arrivals/s gave %.0f ops/s and %s", t.OfferedRate, t.Goodput, verdict)
}

func (r *Result) getClassLines() []classLine {
	var lines []classLine
	addLines := func(name string, class ByKind[TotalResult]) {
		for kind, total := range [KindCount]TotalResult{class.Get, class.List, class.Write} {
			if total.OK+total.Errors > 0 {
				lines = append(lines, classLine{Class: name, Kind: Kind(kind), TotalResult: total})
			}
		}
	}
	if len(r.Classes) > 1 {
		addLines(totalName, r.Total)
	}
	for _, name := range slices.Sorted(maps.Keys(r.Classes)) {
		addLines(name, r.Classes[name])
	}
	return lines
}

// WriteText writes the result for a terminal, without the timeline.
func (r *Result) WriteText(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "class\toperation\tok\terrors\tp50 ms\tp99 ms\tp99.9 ms\tmax ms")
	for _, line := range r.getClassLines() {
		fmt.Fprintf(table, "%s\t%s\t%d\t%d\t%.2f\t%.2f\t%.2f\t%.2f\n",
			line.Class, line.Kind, line.OK, line.Errors, line.P50, line.P99, line.P999, line.Max)
	}
	fmt.Fprintln(table)
	for _, figure := range r.getFigures() {
		fmt.Fprintf(table, "%s\t%s\n", figure.Label, figure.Text)
	}
	return table.Flush()
}

// FormatProgress describes one second of all classes in one line.
func (r Row) FormatProgress() string {
	sum := r.Sum()
	okCount, errorCount := sum.CountOperations()
	getP99 := func(kind Kind) float64 { return sum.Kinds[kind].Latency.GetMilliseconds(0.99) }
	line := fmt.Sprintf("%8d ok %6d errors  p99 ms: get %6.1f  list %6.1f  write %6.1f",
		okCount, errorCount, getP99(KindGet), getP99(KindList), getP99(KindWrite))
	if sum.CacheHitCount > 0 { // Not every interface reports hits.
		line += fmt.Sprintf("  hit rate %5.1f%%", 100*sum.GetHitRate())
	}
	return line
}

func formatMap[T any](values map[string]T, valueFormat string) string {
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(values)) {
		parts = append(parts, name+" "+fmt.Sprintf(valueFormat, values[name]))
	}
	return strings.Join(parts, ", ")
}
