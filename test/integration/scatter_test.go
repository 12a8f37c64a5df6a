package integration

import (
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/client"
	"github.com/zephyrline/zephyr/internal/bench/localcluster"
)

func TestScatterAssignsRangesToCellsRoundRobin(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{Cells: 3, Caches: 1})
	c := cluster.dialClient()
	_, err := c.Put(newContext(t), client.PutRequest{Bucket: "import", Key: "b1"})
	require.NoError(t, err)
	scatter := func(input string) (string, error) {
		command := exec.CommandContext(newContext(t), binaryPath,
			"scatter", "--endpoint", cluster.Endpoints()[0], "--certs-dir", cluster.CertificateDirectory())
		command.Stdin = strings.NewReader(input)
		output, err := command.CombinedOutput()
		return string(output), err
	}

	for range 2 {
		output, err := scatter("import/d\nimport/a\nimport/c\nimport/b\nimport/b\n")
		require.NoError(t, err, output)
		require.Equal(t, "scattered 3 ranges over 3 cells\n", output)
		for index, key := range []string{"a", "b", "c"} {
			require.EqualValues(t, index+1, cluster.findRange("import", key).Cell, key)
		}
	}
	_, err = c.Get(newContext(t), client.GetRequest{Bucket: "import", Key: "b1"})
	require.NoError(t, err)

	for input, expected := range map[string]string{"import/a\n": "at least 2", "import/a\nimport\n": "line 2"} {
		output, err := scatter(input)
		require.Error(t, err)
		require.Contains(t, output, expected)
	}
	cluster.runClientCommand("split", "import/b", "--cell", "3").requireSuccess(t)
	require.EqualValues(t, 3, cluster.findRange("import", "b").Cell)
	require.Contains(t, cluster.runClientCommand("split", "import/b", "--cell", "9").stderr, "no cell 9")
}

func TestSplitAcceptsEveryBoundaryThatRangesShows(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{Caches: 1})
	// In key order. Load splits create boundaries such as the second and the last.
	boundaries := []string{"(start)", "clips/", `"clips/a\n"`, `"clips/a "`, `clips/a\n`, "(after clips)"}
	for range 2 {
		for _, boundary := range boundaries {
			require.Contains(t, cluster.runClientCommand("split", boundary).requireSuccess(t), "starts at "+boundary+"\n")
		}
	}
	var shown []string
	for line := range strings.Lines(cluster.runClientCommand("ranges").requireSuccess(t)) {
		shown = append(shown, regexp.MustCompile(`  +`).Split(line, -1)[2])
	}
	require.Equal(t, append([]string{"START"}, boundaries...), shown)
	cluster.runClientCommand("split", "(after a/b)").requireFailure(t, 2, "bucket has byte")
}
