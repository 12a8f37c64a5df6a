package main

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"

	"github.com/zephyrline/zephyr/internal/bench/report"
)

const throughputLabel = "thousand operations per second"

// buildLatencyFigure has a panel for each kind of operation, with a point for each result.
func buildLatencyFigure(results []*report.Result) (figure, error) {
	if len(results) < 2 {
		return nil, errors.New("latency needs the results of at least two rates")
	}
	first := results[0]
	for _, result := range results {
		if result.Workload != first.Workload || result.Version != first.Version {
			return nil, fmt.Errorf("the results mix workload %q of version %q with workload %q of version %q",
				first.Workload, first.Version, result.Workload, result.Version)
		}
	}
	slices.SortFunc(results, func(a, b *report.Result) int { return cmp.Compare(a.OfferedRate, b.OfferedRate) })

	buildPanel := func(title string, limit float64, getTotal func(*report.Result) report.TotalResult) *plot.Plot {
		var p50, p99, p999 plotter.XYs
		for _, result := range results {
			x, total := result.Goodput/1000, getTotal(result)
			p50, p99, p999 = appendPoint(p50, x, total.P50), appendPoint(p99, x, total.P99), appendPoint(p999, x, total.P999)
		}
		panel := newLatencyPanel(title, curve{"p99.9", p999, 0}, curve{"p99", p99, limit}, curve{"p50", p50, 0})
		panel.X.Min, panel.X.Label.Text, panel.Legend.Left = 0, throughputLabel, true
		return panel
	}
	return figure{{
		buildPanel("Get latency, ms", first.Limits.ReadP99, func(r *report.Result) report.TotalResult { return r.Total.Get }),
		buildPanel("Write latency, ms", first.Limits.OtherP99, func(r *report.Result) report.TotalResult { return r.Total.Write }),
		buildPanel("List latency, ms", first.Limits.OtherP99, func(r *report.Result) report.TotalResult { return r.Total.List }),
	}}, nil
}

// buildFailureFigure has the timeline of one result, with its faults shaded.
func buildFailureFigure(results []*report.Result) (figure, error) {
	result := results[0]
	if len(results) > 1 || len(result.Faults) == 0 {
		return nil, errors.New("failure needs the result of exactly one run, with faults")
	}
	var goodput, errorRate, getP99, writeP99 plotter.XYs
	for _, second := range result.Timeline {
		x, total := float64(second.Second)+0.5, second.Total
		goodput = appendPoint(goodput, x, float64(total.Get.OK+total.List.OK+total.Write.OK)/1000)
		errorRate = appendPoint(errorRate, x, float64(total.Get.Errors+total.List.Errors+total.Write.Errors)/1000)
		getP99, writeP99 = appendPoint(getP99, x, total.Get.P99), appendPoint(writeP99, x, total.Write.P99)
	}
	throughput := newLinearPanel("Throughput, "+throughputLabel, curve{"succeeded", goodput, 0}, curve{"failed", errorRate, 0})
	latency := newLatencyPanel("p99 latency of each second, ms",
		curve{"write", writeP99, result.Limits.OtherP99}, curve{"get", getP99, result.Limits.ReadP99})
	latency.X.Label.Text = "seconds"

	duration := float64(len(result.Timeline))
	for _, fault := range result.Faults {
		start, end := float64(fault.InjectedAt), duration
		if fault.For != nil {
			end = min(end, start+float64(*fault.For))
		}
		throughput.Add(band{start, end, fault.Action + " " + fault.Target})
		latency.Add(band{start, end, ""})
	}
	throughput.X.Min, throughput.X.Max, latency.X.Min, latency.X.Max = 0, duration, 0, duration
	return figure{{throughput}, {latency}}, nil
}

func appendPoint(points plotter.XYs, x, y float64) plotter.XYs {
	return append(points, plotter.XY{X: x, Y: y})
}
