// Command rates runs a workload at several rates, each on a new cluster, and prints one line per run.
// Arguments after "--" go to "zephyr bench", and override the flags of a scored run.
package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"slices"
	"syscall"

	"github.com/spf13/pflag"

	"github.com/zephyrline/zephyr/internal/bench/report"
)

// scoredRunFlags are those of a scored run, shortened to 30 s.
var scoredRunFlags = []string{"--workload", "workloads/main.json", "--import", "--ramp-up", "5s", "--warmup", "15s", "--duration", "30s"}

// Latencies are p99/p99.9 of the worst class in milliseconds, and CPU times are microseconds per operation.
const rowFormat = "%7v %4v %8v %6v %11v %11v %11v %6v %6v %5v %5v %6v %6v %10v\n"

var columnNames = []any{
	"rate", "seed", "per_core", "limits", "get_ms", "write_ms", "list_ms", "server", "client", "late", "hits", "steal", "errors", "violations",
}

type options struct {
	binaryPath, serverCPUs string
	rates, seeds           []int
	benchFlags             []string
}

func main() {
	var o options
	pflag.StringVar(&o.binaryPath, "zephyr-binary", "bin/zephyr", "executable `FILE` of the generator and the nodes")
	pflag.StringVar(&o.serverCPUs, "server-cpus", "0-11", "`LIST` of the CPUs of all nodes, or empty to pin nothing")
	pflag.IntSliceVar(&o.rates, "rates", []int{300_000}, "arrivals per second of each run")
	pflag.IntSliceVar(&o.seeds, "seeds", []int{1}, "seeds with which each rate runs")
	pflag.Parse()
	o.benchFlags = pflag.Args()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runRates(ctx, o, os.Stdout)
	if stop(); err != nil {
		fmt.Fprintln(os.Stderr, "rates:", err)
		os.Exit(1)
	}
}

// runRates stops at the first run with a wrong answer or a failure.
func runRates(ctx context.Context, o options, output io.Writer) error {
	fmt.Fprintf(output, rowFormat, columnNames...)
	for _, rate := range o.rates {
		for _, seed := range o.seeds {
			result, err := runBenchmark(ctx, o, rate, seed)
			if result != nil {
				fmt.Fprint(output, formatRow(result))
			}
			if err != nil {
				return fmt.Errorf("rate %d, seed %d: %w", rate, seed, err)
			}
		}
	}
	return nil
}

// runBenchmark returns both a result and an error if the run had a violation or a failure.
func runBenchmark(ctx context.Context, o options, rate, seed int) (result *report.Result, err error) {
	runFlags := []string{"bench", "--local", "--json", "--rate", fmt.Sprint(rate), "--seed", fmt.Sprint(seed)}
	if o.serverCPUs != "" {
		runFlags = append(runFlags, "--server-cpus", o.serverCPUs)
	}
	command := exec.CommandContext(ctx, o.binaryPath, slices.Concat(runFlags, scoredRunFlags, o.benchFlags)...)
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) } // It then deletes its cluster.
	output, err := command.Output()
	if exit, hasExited := errors.AsType[*exec.ExitError](err); hasExited {
		lines := slices.Collect(bytes.Lines(exit.Stderr))
		err = fmt.Errorf("%w, after:\n%s", err, bytes.Join(lines[max(0, len(lines)-5):], nil))
	}
	if len(output) > 0 {
		err = errors.Join(err, json.Unmarshal(output, &result))
	}
	return result, err
}

func formatRow(r *report.Result) string {
	var gets, writes, lists []report.TotalResult
	for _, class := range r.Classes {
		gets, writes, lists = append(gets, class.Get), append(writes, class.Write), append(lists, class.List)
	}
	verdict := "missed"
	if r.MeetsLimits {
		verdict = "met"
	}
	return fmt.Sprintf(rowFormat, int(r.OfferedRate), r.Seed, int(r.GoodputPerCore), verdict,
		formatWorstTail(gets), formatWorstTail(writes), formatWorstTail(lists),
		fmt.Sprintf("%.1f", r.CPUMicroseconds), fmt.Sprintf("%.1f", r.ClientCPUMicroseconds), fmt.Sprintf("%.2f", r.SendDelayP99),
		fmt.Sprintf("%.0f%%", 100*r.CacheHitRate), fmt.Sprintf("%.1f%%", 100*r.StealShare),
		r.Total.Get.Errors+r.Total.Write.Errors+r.Total.List.Errors, r.ViolationCount)
}

func formatWorstTail(classes []report.TotalResult) string {
	var p99, p999 float64
	for _, class := range classes {
		p99, p999 = max(p99, class.P99), max(p999, class.P999)
	}
	return fmt.Sprintf("%.1f/%.1f", p99, p999)
}
