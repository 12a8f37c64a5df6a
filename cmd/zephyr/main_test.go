package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func captureCommand(t *testing.T, arguments ...string) (exitCode int, stdout, stderr string) {
	var output, errorOutput strings.Builder
	exitCode = runCommand(t.Context(), arguments, &output, &errorOutput)
	return exitCode, output.String(), errorOutput.String()
}

func TestEveryCommandHasHelp(t *testing.T) {
	for _, command := range newRootCommand().Commands() {
		exitCode, stdout, _ := captureCommand(t, command.Name(), "--help")
		require.Zero(t, exitCode)
		require.Contains(t, stdout, "zephyr "+command.Name())
		require.NotEmpty(t, command.Short)
	}
}

func TestBadUsageNamesTheCause(t *testing.T) {
	for commandLine, expected := range map[string]string{
		"stauts":                               "unknown command",
		"get":                                  "accepts 1 arg",
		"get clips":                            "expected BUCKET/KEY",
		"get clips/":                           "key is empty",
		"get b/k --jsno":                       "unknown flag",
		"get b/k --endpoint http://h:1":        "expected HOST:PORT",
		"get b/k --timeout 0s":                 "--timeout",
		"put b/k --if-version 0":               "if_version is 0",
		"put b/k --metadata owner":             "expected NAME=VALUE",
		"delete b/k --if-version 0":            "if_version is 0",
		"list b --max-keys 0":                  "positive integer",
		"recover first":                        "RANGE_ID",
		"dev --stores 2":                       "at least 3",
		"dev --caches 0":                       "positive integer",
		"dev --port 70000":                     "port is 70000",
		"init --stores a:1,b:1":                "3 or 5 stores",
		"certs --roles client --hosts h":       "--hosts applies only to the node certificate",
		"certs --roles root":                   "expected node, client, admin or proxy",
		"store":                                "--data-dir is required",
		"store --data-dir d --cell 0":          "--cell is 0",
		"store --dead-timeout 1s --data-dir d": "revokes healthy witnesses",
		"store --data-dir d --memory 1X":       "expected a size",
		"store --data-dir d --memory 100":      "at least 16 MiB",
		"store --data-dir d --listen :1":       "--insecure",
		"cache":                                "--join is required",
	} {
		exitCode, stdout, stderr := captureCommand(t, strings.Fields(commandLine)...)
		require.Equal(t, exitUsage, exitCode, commandLine)
		require.Contains(t, stderr, expected, commandLine)
		require.Empty(t, stdout, commandLine)
	}
}

func TestByteSize(t *testing.T) {
	for text, expected := range map[string]byteSize{"4096": 4096, "512MiB": 512 << 20, "1.5GB": 1_500_000_000, "2g": 2 << 30} {
		var size byteSize
		require.NoError(t, size.Set(text))
		require.Equal(t, expected, size)
	}
	for _, text := range []string{"", "GiB", "-1", "NaN", "Inf", "1e30", "1 parsec"} {
		require.Error(t, new(byteSize).Set(text), text)
	}
}

func TestUntrustedTextCannotControlTheTerminal(t *testing.T) {
	for text, expected := range map[string]string{
		"2027/été a.mp4": "2027/été a.mp4",
		"a\x1b[2J":       `"a\x1b[2J"`,
		"a\nb":           `"a\nb"`,
		"a\u202eb":       `"a\u202eb"`,
		"a\xff":          `"a\xff"`,
		"a ":             `"a "`,
		`"a"`:            `"\"a\""`,
	} {
		require.Equal(t, expected, quoteIfUnsafe(text))
	}
	require.Equal(t, "key a\\x1b\nline", escapeMessage("key a\x1b\nline"))
}
