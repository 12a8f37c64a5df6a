package main

import (
	"encoding/xml"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/bench/report"
)

const faultField = `,"faults":[{"action":"kill","target":"leader:web","injected_at_s":1,"for_s":1}]`

// writeResult returns the path of a result whose second 1 has no successful operation.
func writeResult(t *testing.T, goodput, getP99 float64, otherFields string) string {
	path := filepath.Join(t.TempDir(), "result.json")
	require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, `{
		"offered_ops":%[1]g, "goodput_ops":%[1]g, "limits":{"read_p99_ms":5, "other_p99_ms":20},
		"total":{"get":{"p50_ms":0.5, "p99_ms":%[2]g}},
		"timeline":[{"second":0, "total":{"get":{"ok":%[1]g, "p99_ms":%[2]g}}}, {"second":1}] %[3]s}`, goodput, getP99, otherFields), 0o600))
	return path
}

func TestFiguresAreSVGWithLabels(t *testing.T) {
	for label, arguments := range map[string][]string{
		"p99 limit":       {"latency", writeResult(t, 2000, 3, ""), writeResult(t, 1000, 2, "")},
		"kill leader:web": {"failure", writeResult(t, 2000, 3, faultField)},
	} {
		var output strings.Builder
		require.NoError(t, writeFigure(arguments, &output))
		var document struct {
			Labels []string `xml:"g>text"`
		}
		require.NoError(t, xml.Unmarshal([]byte(output.String()), &document))
		require.Contains(t, document.Labels, label)
	}
}

func TestAxesCoverTheResults(t *testing.T) {
	slow, err := readResult(writeResult(t, 400000, 700, ""))
	require.NoError(t, err)
	fast, err := readResult(writeResult(t, 100000, 2, ""))
	require.NoError(t, err)
	built, err := buildLatencyFigure([]*report.Result{slow, fast})
	require.NoError(t, err)
	gets := built[0][0]
	require.InDeltaSlice(t, []float64{0, 400, 0.1, 10000}, []float64{gets.X.Min, gets.X.Max, gets.Y.Min, gets.Y.Max}, 1e-9)
}

func TestInvalidInputNamesTheCause(t *testing.T) {
	valid := writeResult(t, 1000, 2, "")
	for cause, arguments := range map[string][]string{
		"usage":        {"histogram", valid},
		"two rates":    {"latency", valid},
		"mix workload": {"latency", valid, writeResult(t, 2000, 2, `,"version":"other"`)},
		"with faults":  {"failure", valid},
		"3 violations": {"failure", writeResult(t, 1000, 2, faultField+`,"violations":3`)},
		"no timeline":  {"failure", writeResult(t, 1000, 2, `,"timeline":[]`)},
	} {
		require.ErrorContains(t, writeFigure(arguments, io.Discard), cause)
	}
}
