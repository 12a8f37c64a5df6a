package bootstrap

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

func newEmptyProbes(cell uint32) []*wire.ProbeResponse {
	return []*wire.ProbeResponse{
		{Address: "a:1", Cell: cell, Incarnation: 11},
		{Address: "b:1", Cell: cell, Incarnation: 12},
		{Address: "c:1", Cell: cell, Incarnation: 13},
	}
}

func TestConcurrentAttemptsChooseTheSameRecord(t *testing.T) {
	probes := newEmptyProbes(1)
	first, err := chooseRecord(probes, nil, nil)
	require.NoError(t, err)
	slices.Reverse(probes)
	second, err := chooseRecord(probes, nil, nil)
	require.NoError(t, err)
	require.True(t, first.EqualVT(second))

	probes[0].Incarnation++
	otherCluster, err := chooseRecord(probes, nil, nil)
	require.NoError(t, err)
	require.NotEqual(t, first.ClusterId, otherCluster.ClusterId)
}

func TestInterruptedAttemptIsCompletedExceptOnEmptiedDisk(t *testing.T) {
	probes := newEmptyProbes(1)
	accepted, err := chooseRecord(probes, nil, nil)
	require.NoError(t, err)
	probes[0].ClusterId, probes[0].Bootstrap = accepted.ClusterId, accepted
	probes[2].Incarnation++

	record, err := chooseRecord(probes, nil, nil)
	require.NoError(t, err)
	require.Same(t, accepted, record)
	require.False(t, needsRecord(probes[0], record))
	require.True(t, needsRecord(probes[1], record))
	require.False(t, needsRecord(probes[2], record))
}

func TestFurtherCellTakesTheClusterID(t *testing.T) {
	record, err := chooseRecord(newEmptyProbes(2), &wire.ProbeResponse{Cell: 1, ClusterId: 7}, []string{"j:1"})
	require.NoError(t, err)
	require.EqualValues(t, 7, record.ClusterId)
	require.Equal(t, []string{"j:1"}, record.JoinAddresses)
}

func TestUnsafeBootstrapIsRefused(t *testing.T) {
	founded, err := chooseRecord(newEmptyProbes(1), nil, nil)
	require.NoError(t, err)
	for expected, test := range map[string]struct {
		modify func(probes []*wire.ProbeResponse)
		joined *wire.ProbeResponse
	}{
		"listed twice":               {modify: func(probes []*wire.ProbeResponse) { probes[1] = probes[0] }},
		"is in cell 2":               {modify: func(probes []*wire.ProbeResponse) { probes[1].Cell = 2 }},
		"already belongs to cluster": {modify: func(probes []*wire.ProbeResponse) { probes[1].ClusterId = 7 }},
		"others belong to cluster": {modify: func(probes []*wire.ProbeResponse) {
			probes[0].Bootstrap, probes[1].ClusterId = founded, 7
		}},
		"founded without store d:1": {modify: func(probes []*wire.ProbeResponse) {
			probes[0].Bootstrap, probes[2].Address = founded, "d:1"
		}},
		"belongs to no cluster": {joined: &wire.ProbeResponse{Cell: 2}},
		"cell 1 already exists": {joined: &wire.ProbeResponse{Cell: 1, ClusterId: 7}},
	} {
		probes := newEmptyProbes(1)
		if test.modify != nil {
			test.modify(probes)
		}
		_, err := chooseRecord(probes, test.joined, nil)
		require.ErrorContains(t, err, expected)
	}
}

func TestRepetitionAfterTheReplacementOfAllFoundersChangesNothing(t *testing.T) {
	probes := newEmptyProbes(1)
	for _, probe := range probes {
		probe.ClusterId = 7
	}
	record, err := chooseRecord(probes, nil, nil)
	require.NoError(t, err)
	require.EqualValues(t, 7, record.ClusterId)
	require.False(t, slices.ContainsFunc(probes, func(probe *wire.ProbeResponse) bool { return needsRecord(probe, record) }))
	_, err = chooseRecord(probes, &wire.ProbeResponse{Cell: 2, ClusterId: 8}, nil)
	require.ErrorContains(t, err, "others belong to cluster")
}
