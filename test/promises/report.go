package promises

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/zephyrline/zephyr/internal/bench/localcluster"
)

// maxDetailedFindings bounds the output, since one bug can cause thousands of findings.
const maxDetailedFindings = 20

// The groups of a report's counters.
const (
	groupOperations = "operations"
	groupResponses  = "responses"
	groupFaults     = "faults"
	groupEvents     = "cluster events"
	groupCommands   = "commands"
	groupProbes     = "probes"
)

// report collects the counts and findings of a run. It is safe for concurrent use.
type report struct {
	logf func(format string, arguments ...any)
	// directory receives the details of findings.
	directory string

	mutex    sync.Mutex
	counts   map[string]map[string]int // by group and name
	findings []finding
}

func newReport(directory string, logf func(string, ...any)) *report {
	return &report{logf: logf, directory: directory, counts: map[string]map[string]int{}}
}

func (r *report) addCount(group, name string, count int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.counts[group] == nil {
		r.counts[group] = map[string]int{}
	}
	r.counts[group][name] += count
}

func (r *report) getCount(group, name string) int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.counts[group][name]
}

// countHistory counts the operations and responses of a checked history.
func (r *report) countHistory(h *history) {
	responses := map[code]int{}
	for _, read := range h.reads {
		responses[read.code]++
	}
	retriedCount, unresolvedCount, refusedCount, shedCount, pageCount := 0, 0, 0, 0, 0
	for _, w := range h.writes {
		for _, attempt := range w.attempts {
			responses[attempt.code]++
		}
		if _, isStarted := w.findStart(); w.requiredCode != "" {
			refusedCount++
		} else if !isStarted {
			shedCount++
		} else if w.isUnresolved() {
			unresolvedCount++
		} else if len(w.attempts) > 1 {
			retriedCount++
		}
	}
	for _, l := range h.listings {
		pageCount += len(l.pages)
		for _, p := range l.pages {
			responses[p.code]++
		}
	}
	for name, count := range map[string]int{
		"get": len(h.reads), "list page": pageCount, "write sent once": len(h.writes) - retriedCount - unresolvedCount - refusedCount - shedCount,
		"write retried": retriedCount, "write unresolved": unresolvedCount, "write refused": refusedCount, "write shed": shedCount,
	} {
		r.addCount(groupOperations, name, count)
	}
	for name, count := range responses {
		r.addCount(groupResponses, string(name), count)
	}
}

func (r *report) addFindings(findings ...finding) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, f := range findings {
		if r.findings = append(r.findings, f); len(r.findings) > maxDetailedFindings {
			continue
		}
		r.logf("FINDING %d (%s): %s", len(r.findings), f.promise, f.summary)
		path := filepath.Join(r.directory, fmt.Sprintf("finding-%d.txt", len(r.findings)))
		if err := os.WriteFile(path, []byte(f.summary+"\n"+f.details), 0o600); err != nil {
			r.logf("write the finding's details: %v", err)
		}
	}
}

func (r *report) addCrash(_ localcluster.Node, err error) {
	r.addFindings(newFinding(promiseNoCrash, "%v", err))
}

func (r *report) getFindings() []finding {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clone(r.findings)
}

// String returns one line per group of counters, and the number of findings.
func (r *report) String() string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var text strings.Builder
	for _, group := range []string{groupOperations, groupResponses, groupFaults, groupEvents, groupCommands, groupProbes} {
		var parts []string
		total := 0
		for _, name := range slices.Sorted(maps.Keys(r.counts[group])) {
			total += r.counts[group][name]
			parts = append(parts, fmt.Sprintf("%s %d", name, r.counts[group][name]))
		}
		fmt.Fprintf(&text, "%s: %d (%s)\n", group, total, strings.Join(parts, ", "))
	}
	fmt.Fprintf(&text, "findings: %d", len(r.findings))
	return text.String()
}
