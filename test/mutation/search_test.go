package mutation

import (
	"context"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func buildSample(t *testing.T, result string) (TestBinary, error) {
	const samplePackage = "test/mutation/testdata/sample"
	return BuildTests(t.Context(), t.TempDir(), samplePackage, Mutation{samplePackage, `"correct"`, result})
}

func findSampleFailure(ctx context.Context, t *testing.T, result string) (Failure, error) {
	binary, err := buildSample(t, result)
	require.NoError(t, err)
	return binary.FindFailure(ctx, "-test.parallel=2")
}

func TestSearchEndsAtTheFirstFailure(t *testing.T) {
	for result, expected := range map[string]Failure{`"correct"`: {}, `"wrong"`: {"TestResult", 0}, `"seed"`: {"TestResult", 7}} {
		actual, err := findSampleFailure(t.Context(), t, result)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func TestBuildFailureExitAndTimeoutAreNoVerdict(t *testing.T) {
	_, err := buildSample(t, "undeclared")
	require.ErrorContains(t, err, "undeclared")
	_, err = findSampleFailure(t.Context(), t, `"exit"`)
	require.ErrorContains(t, err, "exit status 3")
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	_, err = findSampleFailure(ctx, t, `"hang"`)
	require.ErrorIs(t, err, context.DeadlineExceeded)
}

func TestFailuresSurviveTheirFile(t *testing.T) {
	path, expected := filepath.Join(t.TempDir(), "failures"), map[string]Failure{"a": {"TestA", 0}, "b": {"TestB", 7}}
	require.NoError(t, WriteFailures(path, expected))
	actual, err := ReadFailures(path)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}
