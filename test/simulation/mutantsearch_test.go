package simulation

import (
	"context"
	"flag"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/test/mutation"
)

// mutantFailuresPath has the test and the seed that last caught each mutant. It only orders the search.
const mutantFailuresPath = "testdata/mutantfailures.txt"

// randomTestPrefix starts the name of every test that runs random seeds.
const randomTestPrefix = "TestRandomFaults"

var (
	runsMutants     = flag.Bool("mutants", false, "run TestMutantsFail, which rebuilds the tests once per mutant")
	recordsFailures = flag.Bool("record-failures", false, "write the tests that catch the mutants to "+mutantFailuresPath)
	searchTimeout   = flag.Duration("mutant-timeout", 30*time.Minute, "time for the tests of one mutant, after which it has no verdict")
)

// TestMutantsFail measures the strength of the tests: for every mutant, a script, one of the given
// seeds or a unit test must fail. It logs "caught", or fails with "survived" or "no verdict".
func TestMutantsFail(t *testing.T) {
	if !*runsMutants {
		t.Skip("needs -mutants")
	}
	failures, err := mutation.ReadFailures(mutantFailuresPath)
	require.NoError(t, err)
	var mutex sync.Mutex
	for _, m := range mutants {
		t.Run(m.name, func(t *testing.T) {
			recorded := failures[m.name] // No other subtest runs before t.Parallel.
			t.Parallel()
			failure, err := m.findFailure(t, recorded)
			if err != nil {
				t.Fatalf("no verdict: %v", err)
			} else if failure.Test == "" {
				t.Fatal("survived")
			}
			t.Logf("caught by %+v", failure)
			if *recordsFailures {
				mutex.Lock()
				defer mutex.Unlock()
				failures[m.name] = failure
				require.NoError(t, mutation.WriteFailures(mutantFailuresPath, failures))
			}
		})
	}
}

// listScopes orders the search: the recorded seed, the recorded test, and all tests of m.testPackage.
// The simulation's scripts take seconds, so they precede every search of random seeds.
func (m mutant) listScopes(recorded mutation.Failure) (scopes []mutation.Failure) {
	if recorded.Seed != 0 {
		scopes = append(scopes, recorded)
	}
	isRandom := strings.HasPrefix(recorded.Test, randomTestPrefix)
	if recorded.Test != "" && !isRandom {
		scopes = append(scopes, mutation.Failure{Test: recorded.Test})
	}
	if m.testPackage != simulationPackage {
		return append(scopes, mutation.Failure{Test: ".*"})
	}
	scopes = append(scopes, mutation.Failure{Test: "TestScript.*"})
	if isRandom {
		scopes = append(scopes, mutation.Failure{Test: recorded.Test})
	}
	return append(scopes, mutation.Failure{Test: randomTestPrefix + ".*"})
}

// findFailure returns the first failure in the scopes of m.
func (m mutant) findFailure(t *testing.T, recorded mutation.Failure) (failure mutation.Failure, _ error) {
	binary, err := mutation.BuildTests(t.Context(), t.TempDir(), m.testPackage, m.mutations...)
	if err != nil {
		return failure, err
	}
	ctx, cancel := context.WithTimeout(t.Context(), *searchTimeout)
	defer cancel()
	for _, scope := range m.listScopes(recorded) {
		if failure, err = binary.FindFailure(ctx, m.getTestArguments(scope)...); err != nil || failure.Test != "" {
			break
		}
	}
	if err != nil || failure.Test == "" || failure == recorded {
		return failure, err
	}
	return failure, m.checkPassesUnmutated(t, failure)
}

// checkPassesUnmutated keeps a test that fails anyway from catching every mutant of its package.
func (m mutant) checkPassesUnmutated(t *testing.T, failure mutation.Failure) error {
	binary, err := mutation.BuildTests(t.Context(), t.TempDir(), m.testPackage)
	if err != nil {
		return err
	}
	unmutated, err := binary.FindFailure(t.Context(), m.getTestArguments(failure)...)
	if unmutated.Test != "" {
		return fmt.Errorf("%+v also fails without the mutant", unmutated)
	}
	return err
}

// getTestArguments selects the tests that match scope.Test, and scope.Seed, or all seeds if that is 0.
func (m mutant) getTestArguments(scope mutation.Failure) []string {
	pattern, first, count := "^"+scope.Test+"$", *firstSeed, *seedCount
	if m.testPackage != simulationPackage {
		return []string{"-test.run=" + pattern}
	}
	if scope.Seed != 0 {
		first, count = scope.Seed, 1
	}
	return []string{"-test.run=" + pattern, fmt.Sprint("-first-seed=", first), fmt.Sprint("-seeds=", count), fmt.Sprint("-workers=", *workerCount)}
}
