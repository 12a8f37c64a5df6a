package workload

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestShippedWorkloadsAreValid(t *testing.T) {
	paths, err := filepath.Glob("../../../workloads/*.json")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		_, err := Load(path)
		require.NoError(t, err)
	}
}

func TestScaling(t *testing.T) {
	load, err := Load("../../../workloads/hot-prefix-random.json")
	require.NoError(t, err)
	require.Equal(t, 115_000.0, load.WithScaledRates(0.5).GetTotalRate())
	require.Equal(t, 230_000.0, load.GetTotalRate())

	load.ScaleKeys(0.01)
	require.EqualValues(t, 11_000, load.CountPreloadedKeys())
	require.EqualValues(t, 20, load.Tenants[0].AccountCount)
	require.EqualValues(t, 1, load.Tenants[1].AccountCount)

	fleet, err := Load("../../../workloads/main.json")
	require.NoError(t, err)
	fleet.ScaleKeys(100)
	require.NoError(t, fleet.Validate())
}

func TestErrorsNameTheField(t *testing.T) {
	valid, err := os.ReadFile("../../../workloads/warm-failover.json")
	require.NoError(t, err)
	for _, test := range []struct{ original, replacement, expected string }{
		{`"seed"`, `"sead"`, `unknown field "sead"`},
		{`"accounts": 1,`, `"accounts": "one",`, "accounts"},
		{`"accounts": 1,`, `"accounts": 0,`, "tenants[1].accounts"},
		{`"accounts": 1,`, `"keys_of": "others",`, "tenants[1].keys_of"},
		{`"duration_s": 55`, `"duration_s": 0`, "duration_s"},
		{`"name": "warm",`, `"name": "others",`, "tenants[1].name"},
		{`"rate_ops": 100000`, `"rate_ops": 1, "rate_share": 1`, "tenants[1].rate_share"},
		{`"get": 990`, `"head": 990`, `tenants[1].mix: "head"`},
		{`"get": 990`, `"get": -1`, "tenants[1].mix.get"},
		{`{seq:8}`, `{hex:8}`, "tenants[1].key_template"},
		{`"contenders": 3`, `"contenders": 300`, "tenants[1].contenders"},
		{`"kind": "zipf"`, `"kind": "uniform"`, "tenants[0].read_popularity.theta"},
		{`"read_after_write": 1`, `"read_after_write": 2`, "tenants[1].read_after_write"},
		{`"max_keys": 10,`, `"max_keys": 1001,`, "tenants[1].list.max_keys"},
		{`"pause"`, `"freeze"`, "faults[1].action"},
		{`leader:warm`, `leader:cold`, "faults[0].target"},
		{`leader:warm`, `any:router`, "faults[0].target"},
	} {
		_, err := Parse([]byte(strings.Replace(string(valid), test.original, test.replacement, 1)))
		require.ErrorContains(t, err, test.expected)
	}
}

func TestSyntaxErrorsNameTheLine(t *testing.T) {
	for text, expected := range map[string]string{
		"":                   "line 1, column 1: unexpected end",
		"{\n\"seed\": 1,\n}": "line 3, column 1: invalid character '}'",
		"\ufeff{\r\n\"name\": \"é\" \"seed\": 1}": "line 2, column 13: invalid character '\"'",
		"{\n\"name\": \"main\n}":                  "line 2, column 14: invalid character '\\n'",
		"{\n\"seed\": 1":                          "line 2, column 9: unexpected end",
		"{}\n\n{}":                                "line 3, column 1: invalid character '{' after top-level value",
		"\n\n{\n\"seed\": \"1\"}":                 "line 4, column 11: json: cannot unmarshal string",
	} {
		_, err := Parse([]byte(text))
		require.ErrorContains(t, err, expected)
	}
}

func TestByteOrderMarkIsIgnored(t *testing.T) {
	plain, err := os.ReadFile("../../../workloads/main.json")
	require.NoError(t, err)
	expected, err := Parse(plain)
	require.NoError(t, err)
	actual, err := Parse(append([]byte("\ufeff"), plain...))
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}
