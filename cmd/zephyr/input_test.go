package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

// closedEndpoint fails every command that gets as far as a call.
const closedEndpoint = "--endpoint=127.0.0.1:1"

// listCommands returns the commands at and below parent that isSelected accepts.
func listCommands(parent *cobra.Command, isSelected func(*cobra.Command) bool) (selected []*cobra.Command) {
	if isSelected(parent) {
		selected = append(selected, parent)
	}
	for _, command := range parent.Commands() {
		selected = append(selected, listCommands(command, isSelected)...)
	}
	return selected
}

func requireUsageError(t *testing.T, expected string, command *cobra.Command, arguments ...string) {
	t.Helper()
	arguments = slices.Concat(strings.Fields(command.CommandPath())[1:], arguments, []string{closedEndpoint})
	exitCode, _, stderr := captureCommand(t, arguments...)
	require.Equal(t, exitUsage, exitCode, "%q: %s", arguments, stderr)
	require.Contains(t, stderr, expected, "%q", arguments)
}

func writeInputFile(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "input")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func TestEveryAttachmentFlagFollowsTheJSONAPI(t *testing.T) {
	commands := listCommands(newRootCommand(), func(command *cobra.Command) bool { return command.Flags().Lookup("attachment") != nil })
	require.NotEmpty(t, commands)
	for _, command := range commands {
		for field, expected := range map[string]string{
			`"if_revision":null`: "if_revision is null", `"if_exists":null`: "if_exists is null", `"location":"disk7/0042"`: "expected base64",
		} {
			requireUsageError(t, expected, command, "--attachment", `{"name":"lock","action":"ATTACHMENT_ACTION_PUT",`+field+`}`)
		}
	}
}

func TestNoCommandTakesAnEmptyBucketForAllBuckets(t *testing.T) {
	commands := listCommands(newRootCommand(), func(command *cobra.Command) bool { return strings.Contains(command.Use, " [BUCKET") })
	require.NotEmpty(t, commands)
	for _, command := range commands {
		requireUsageError(t, "bucket", command, "")
		requireUsageError(t, "bucket", command, "/")
	}
	requireUsageError(t, "--ack needs BUCKET or --span", newRootCommand(), "changes", "list", "--ack")
	requireUsageError(t, "--key is empty", newRootCommand(), "attachments", "list", "clips", "--key", "")
	_, _, stderr := captureCommand(t, "changes", "list", "--ack", "--span=01-02", closedEndpoint)
	require.Contains(t, stderr, "connection to 127.0.0.1:1 refused")
}

func TestBatchReadsUTF16(t *testing.T) {
	text, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(`{"operations":[{"get":{"bucket":"b","key":"é"}}]}`)
	require.NoError(t, err)
	request, err := readBatchRequest(writeInputFile(t, text), nil)
	require.NoError(t, err)
	require.Equal(t, "é", request.Operations[0].GetGet().Key)
}
