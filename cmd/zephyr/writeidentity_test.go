package main

import (
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
)

func TestWriteCommandsSetBothIdentityFields(t *testing.T) {
	now := time.Date(2030, 1, 2, 3, 4, 5, 0, time.UTC)
	parseIdentity := func(arguments ...string) (string, time.Time) {
		command := &cobra.Command{}
		identity := addIdentityFlags(command)
		require.NoError(t, command.ParseFlags(arguments))
		requestID, firstSentAt, err := identity.getIdentity(now)
		require.NoError(t, err)
		return requestID, firstSentAt.AsTime()
	}
	requestID, firstSentAt := parseIdentity()
	require.NotEmpty(t, requestID)
	require.Equal(t, now, firstSentAt)

	requestID, firstSentAt = parseIdentity("--request-id", "r", "--first-sent-at", "2030-01-02T03:04:00Z")
	require.Equal(t, "r", requestID)
	require.Equal(t, now.Add(-5*time.Second), firstSentAt)
}

func TestWriteCommandsRefuseFlagsThatWeakenTheWrite(t *testing.T) {
	const date = " --first-sent-at 2030-01-02T03:04:00Z"
	for commandLine, expected := range map[string]string{
		"put b/k --request-id r":                       "needs --first-sent-at",
		"delete b/k --request-id r":                    "needs --first-sent-at",
		"put b/k --request-id=" + date:                 "--request-id is empty",
		"put b/k --request-id r --request-id s" + date: "must not be repeated",
		"put b/k" + date + date:                        "must not be repeated",
		"put b/k --if-version 9 --if-version 2":        "must not be repeated",
		"delete b/k --if-version 9 --if-version 2":     "must not be repeated",
		"put b/k --if-absent --if-absent=false":        "must not be repeated",
		"put b/k --metadata a=1 --metadata a=2":        "more than once",
	} {
		exitCode, _, stderr := captureCommand(t, strings.Fields(commandLine+" --endpoint 127.0.0.1:0")...)
		require.Equal(t, exitUsage, exitCode, commandLine)
		require.Contains(t, stderr, expected, commandLine)
	}
}

func TestLeadingZerosDoNotMakeAFlagOctal(t *testing.T) {
	for commandName, flagName := range map[string]string{"put": "size", "delete": "if-version", "restore": "number"} {
		for text, expected := range map[string]string{"0100": "100", "0009": "9", "00": "0", "100": "100", "0x10": "16"} {
			command, _, err := newRootCommand().Find([]string{commandName})
			require.NoError(t, err)
			require.NoError(t, command.ParseFlags([]string{"--" + flagName, text}))
			require.Equal(t, expected, command.Flag(flagName).Value.String())
		}
	}
}
