package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
)

// runReport summarizes each run in a directory that has a copy of every machine's RESULT_DIRECTORY.
func runReport(arguments []string, output io.Writer) error {
	flags := flag.NewFlagSet("report", flag.ContinueOnError)
	saveDirectory := flags.String("save", "", "also write NAME.json for each run to `DIRECTORY`")
	if err := flags.Parse(arguments); err != nil {
		return err
	}
	machines, err := readMachines(flags.Arg(0))
	if err != nil {
		return err
	}
	writeSetupPhase(output, "start", machines)
	writeSetupPhase(output, "preload", machines)
	var runs []*run
	var failures []error
	periods := map[string]interval{}
	for _, m := range machines {
		maps.Copy(periods, m.readRunPeriods())
	}
	for name, period := range periods {
		if r, err := readRun(name, period, machines); err != nil {
			failures = append(failures, err)
		} else {
			runs = append(runs, r)
		}
	}
	slices.SortFunc(runs, func(a, b *run) int { return cmp.Compare(a.period.start, b.period.start) })
	for _, r := range runs {
		r.writeText(output)
		if *saveDirectory != "" {
			failures = append(failures, r.save(*saveDirectory))
		}
	}
	return errors.Join(failures...)
}

// writeSetupPhase describes a phase that the importers record, and all machines until 90% had finished.
func writeSetupPhase(output io.Writer, name string, machines []*machine) {
	intervals, starts := map[*machine]interval{}, []float64{}
	for _, m := range machines {
		if phase, exists := m.phases[name]; exists {
			intervals[m], starts = phase, append(starts, phase.start)
		}
	}
	for _, ranking := range rankByEnd("importers", intervals) {
		fmt.Fprintf(output, "%s:\n", name)
		ranking.writeText(output)
		writeUsages(output, measureUsageByRoles(interval{slices.Min(starts), slices.Min(starts) + ranking.Quantiles[1]}, machines))
	}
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
