package bootstrap

import (
	"testing"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

func TestCellIsFoundedAtTheVersionThatAllCanRun(t *testing.T) {
	requireVersion := func(expected uint32, probes []*wire.ProbeResponse, joined *wire.ProbeResponse) {
		t.Helper()
		record, err := chooseRecord(probes, joined, nil)
		require.NoError(t, err)
		require.Equal(t, expected, record.ClusterVersion)
	}
	unfinalized := &wire.ProbeResponse{Cell: 1, ClusterId: 7, SupportedVersion: 5}
	finalized := &wire.ProbeResponse{Cell: 1, ClusterId: 7, SupportedVersion: 5, ClusterVersion: 5}
	probes := newEmptyProbes(2)
	probes[0].SupportedVersion, probes[2].SupportedVersion = 5, 5
	requireVersion(0, probes, nil)
	_, err := chooseRecord(probes, finalized, nil)
	require.ErrorContains(t, err, "store b:1 runs a release of version 4, and the cluster is finalized at version 5")

	probes[1].SupportedVersion = 5
	requireVersion(5, probes, nil)
	requireVersion(5, probes, finalized)
	requireVersion(0, probes, unfinalized)
}
