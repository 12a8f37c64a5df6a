package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBlobsAreRetainedForAWeekUnlessRetentionIsSet(t *testing.T) {
	t.Setenv(accessKeyVariable, "access")
	t.Setenv(secretKeyVariable, "secret")
	parsed, err := parseOptions([]string{"--dir", "objects"})
	require.NoError(t, err)
	require.Equal(t, 168*time.Hour, parsed.maintenance.Retention)

	parsed, err = parseOptions([]string{"--dir", "objects", "--retention", "0"})
	require.NoError(t, err)
	require.Zero(t, parsed.maintenance.Retention)
}
