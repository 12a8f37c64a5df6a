package main

import (
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/test/mutation"
)

func newOptions() options {
	return options{
		interfaces: []string{"native", "client", "grpc", "json"}, metadataSizes: []int{64, 8192},
		callerCount: 4, listCallerCount: 2, clientCount: 2, duration: 30 * time.Millisecond,
	}
}

func TestEveryOperationIsMeasuredOnEveryInterface(t *testing.T) {
	o := newOptions()
	o.binaryPath = filepath.Join(t.TempDir(), "zephyr")
	require.NoError(t, mutation.BuildBinary(t.Context(), o.binaryPath))
	var output strings.Builder
	require.NoError(t, runBenchmark(t.Context(), o, &output))
	for _, name := range o.interfaces {
		for _, size := range o.metadataSizes {
			for _, operation := range []string{"get", "list", "put", "delete"} {
				require.Regexp(t, fmt.Sprintf(`(?m)^%s +%d +%s +\d+( +[\d.]+){3}$`, name, size, operation), output.String())
			}
		}
	}
	require.Regexp(t, `(?ms)^grpc +8192 +batch .*^json +8192 +batch `, output.String())
}

func TestEveryFloodIsMeasured(t *testing.T) {
	o := newOptions()
	o.interfaces, o.metadataSizes, o.isOverload = []string{"native"}, []int{64}, true
	o.floodOperations, o.floodDuration = []string{"get", "put", "list"}, 150*time.Millisecond
	o.binaryPath = filepath.Join(t.TempDir(), "zephyr")
	require.NoError(t, mutation.BuildBinary(t.Context(), o.binaryPath))
	var output strings.Builder
	if err := runBenchmark(t.Context(), o, &output); err != nil { // The limits depend on real speed.
		require.ErrorIs(t, err, errOverloadRule)
	}
	for _, operation := range o.floodOperations {
		require.Regexp(t, fmt.Sprintf(`(?m)^native +64 +%s( +[\d.]+){9}$`, operation), output.String())
	}
}

func TestInvalidOptionsNameTheFlag(t *testing.T) {
	for flag, change := range map[string]func(*options){
		"--interface":      func(o *options) { o.interfaces = []string{"soap"} },
		"--metadata-bytes": func(o *options) { o.metadataSizes = []int{8193} },
		"--flood":          func(o *options) { o.floodOperations = []string{"scan"} },
		"--callers":        func(o *options) { o.callerCount = 1 },
		"--server-cpus":    func(o *options) { o.serverCPUs = "first" },
	} {
		o := newOptions()
		change(&o)
		require.ErrorContains(t, runBenchmark(t.Context(), o, io.Discard), flag)
	}
}

func TestWrongAnswersAreDetected(t *testing.T) {
	objects := newDataset("bucket", 1, 64)
	encodePage := func(keyNumbers ...int) []byte {
		page := &zephyrv1.ListResponse{}
		for _, number := range keyNumbers {
			page.Objects = append(page.Objects, &zephyrv1.Object{Key: formatKey(number), UserMetadata: map[string]string{metadataName: objects.getMetadataValue(number)}})
		}
		items, err := page.MarshalVT()
		require.NoError(t, err)
		return items
	}
	require.NoError(t, objects.checkPage(3, encodePage(3, 4, 5)))
	require.ErrorContains(t, objects.checkPage(3, encodePage(3, 5)), formatKey(4))
	require.ErrorContains(t, objects.checkPage(3, encodePage()), "empty")
	require.ErrorContains(t, objects.checkObject(3, nil), formatKey(3))
}
