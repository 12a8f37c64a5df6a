package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
)

func TestStatusNamesCriticalDomains(t *testing.T) {
	var output strings.Builder
	cell := &zephyrv1.CellStatus{RangeCount: 8}
	require.NoError(t, printCell(&output, cell))
	require.NotContains(t, output.String(), "AT RISK")

	cell.AtRiskRangeCount = 5
	cell.CriticalDomains = []*zephyrv1.CriticalDomain{{Name: "m1", RangeCount: 2}, {IsZone: true, Name: "a", RangeCount: 5}}
	require.NoError(t, printCell(&output, cell))
	require.Contains(t, output.String(), "AT RISK: 5 ranges would stop after the loss of one of: machine m1 (2), zone a (5)\n")
}
