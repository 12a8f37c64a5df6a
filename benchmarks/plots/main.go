// Command plots draws the figures of docs/performance.md from the results of `zephyr bench --json`,
// and prints them as SVG. It is a module of its own, so that the service does not depend on gonum.
package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/zephyrline/zephyr/internal/bench/report"
)

var errUsage = errors.New(`usage:
  plots latency RESULT.json RESULT.json...   latency against throughput, from runs at several rates
  plots failure RESULT.json                  throughput and latency over time, from a run with faults`)

func main() {
	if err := writeFigure(os.Args[1:], os.Stdout); err != nil {
		fmt.Fprintln(os.Stderr, "plots:", err)
		os.Exit(1)
	}
}

func writeFigure(arguments []string, output io.Writer) error {
	builders := map[string]func([]*report.Result) (figure, error){"latency": buildLatencyFigure, "failure": buildFailureFigure}
	if len(arguments) < 2 || builders[arguments[0]] == nil {
		return errUsage
	}
	var results []*report.Result
	for _, path := range arguments[1:] {
		result, err := readResult(path)
		if err != nil {
			return fmt.Errorf("read %s: %w", path, err)
		}
		results = append(results, result)
	}
	built, err := builders[arguments[0]](results)
	if err != nil {
		return err
	}
	return built.writeSVG(output)
}

func readResult(path string) (*report.Result, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	result := &report.Result{}
	switch err := json.Unmarshal(content, result); {
	case err != nil:
		return nil, err
	case len(result.Timeline) == 0:
		return nil, errors.New("it has no timeline; expected the output of zephyr bench --json")
	case result.ViolationCount > 0 || len(result.Failures) > 0:
		return nil, fmt.Errorf("the run is invalid: it has %d violations and the failures %q", result.ViolationCount, result.Failures)
	}
	return result, nil
}
