package main

import (
	"os"
	"syscall"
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

func TestStartToleratesOnlyALackOfSpaceForItsClaim(t *testing.T) {
	for _, errorNumber := range []syscall.Errno{syscall.ENOSPC, syscall.EDQUOT, syscall.EACCES} {
		err := ignoreLackOfSpace(&os.LinkError{Op: "symlink", Err: errorNumber})
		require.Equal(t, errorNumber == syscall.EACCES, err != nil, errorNumber)
	}
}
