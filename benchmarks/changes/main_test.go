package main

import (
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/test/mutation"
)

func newOptions() options {
	return options{
		parts: []string{"cost", "steady", "poll"}, interfaces: []string{"client", "json"}, metadataSizes: []int{64},
		keyCount: 10, callerCount: 1, rangeCount: 3, rate: 100, roundCount: 1, duration: 30 * time.Millisecond, steadyDuration: 200 * time.Millisecond,
	}
}

func TestEveryPartIsMeasured(t *testing.T) {
	o := newOptions()
	o.binaryPath = filepath.Join(t.TempDir(), "zephyr")
	require.NoError(t, mutation.BuildBinary(t.Context(), o.binaryPath))
	var output strings.Builder
	require.NoError(t, runBenchmark(t.Context(), o, &output))
	for _, name := range o.interfaces {
		for _, phase := range phaseNames {
			require.Regexp(t, fmt.Sprintf(`(?m)^%s +64 +%s +\d+ `, name, phase), output.String())
		}
	}
	require.Regexp(t, `(?s)changes/s for .*complete pass.*single changes`, output.String())
}

func TestInvalidOptionsNameTheFlag(t *testing.T) {
	for flag, change := range map[string]func(*options){
		"--part":           func(o *options) { o.parts = []string{"all"} },
		"--interface":      func(o *options) { o.interfaces = []string{"soap"} },
		"--metadata-bytes": func(o *options) { o.metadataSizes = []int{8193} },
		"--rate":           func(o *options) { o.rate = 0 },
	} {
		o := newOptions()
		change(&o)
		require.ErrorContains(t, runBenchmark(t.Context(), o, io.Discard), flag)
	}
}
