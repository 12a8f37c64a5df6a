package main

import (
	"testing"
	"time"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/store/dedup"
)

func TestWriteCommandsSetBothIdentityFields(t *testing.T) {
	now := time.Date(2030, 1, 2, 3, 4, 5, 0, time.UTC)
	parseIdentity := func(arguments ...string) (string, time.Time) {
		command := &cobra.Command{}
		identity := addIdentityFlags(command)
		require.NoError(t, command.ParseFlags(arguments))
		requestID, firstSentAt := identity.getIdentity(now)
		return requestID, firstSentAt.AsTime()
	}
	requestID, firstSentAt := parseIdentity()
	require.NotEmpty(t, requestID)
	require.Equal(t, now, firstSentAt)

	requestID, firstSentAt = parseIdentity("--request-id", "r", "--first-sent-at", "2030-01-02T03:04:00Z")
	require.Equal(t, "r", requestID)
	require.Equal(t, now.Add(-5*time.Second), firstSentAt)

	// A repetition at the end of the window expires no later than the record of the first attempt.
	_, firstSentAt = parseIdentity("--request-id", "r")
	require.Equal(t, now.Add(dedup.MinRetention-dedup.Window), firstSentAt.Add(dedup.Window))
}
