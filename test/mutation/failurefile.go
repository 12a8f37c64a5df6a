package mutation

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
)

// ReadFailures reads a file with one line "MUTANT TEST SEED" for each mutant.
func ReadFailures(path string) (map[string]Failure, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	failures := map[string]Failure{}
	for line := range strings.Lines(string(content)) {
		var name string
		var failure Failure
		if _, err := fmt.Sscan(line, &name, &failure.Test, &failure.Seed); err != nil {
			return nil, fmt.Errorf("%s has the line %q, expected a mutant, a test and a seed: %w", path, line, err)
		}
		failures[name] = failure
	}
	return failures, nil
}

// WriteFailures replaces the file of ReadFailures.
func WriteFailures(path string, failures map[string]Failure) error {
	var content []byte
	for _, name := range slices.Sorted(maps.Keys(failures)) {
		content = fmt.Appendln(content, name, failures[name].Test, failures[name].Seed)
	}
	return os.WriteFile(path, content, 0o600)
}
