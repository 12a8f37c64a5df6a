package node

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestShutdownDelayFollowsPeriodicHealthChecks(t *testing.T) {
	for name, testCase := range map[string]struct {
		// checkAges has the seconds since each check, by host.
		checkAges     map[string][]float64
		expectedDelay time.Duration
	}{
		"no checker":              {nil, 0},
		"two single checks":       {map[string][]float64{"a": {20, 0}}, 0},
		"wait for the start":      {map[string][]float64{"a": {60.5, 60.25, 60}}, 0},
		"wait and a later check":  {map[string][]float64{"a": {60.5, 60.25, 60, 1}}, 0},
		"load balancer":           {map[string][]float64{"a": {5, 3, 1}}, 7 * time.Second},
		"one check was missed":    {map[string][]float64{"a": {9, 7, 5}}, 7 * time.Second},
		"checker has stopped":     {map[string][]float64{"a": {11, 9, 7}}, 0},
		"slowest of two checkers": {map[string][]float64{"a": {3, 2, 1}, "b": {9, 5, 1}}, 14 * time.Second},
		"bounded":                 {map[string][]float64{"a": {22, 11.5, 1}}, maxShutdownDelay},
		"checker is too slow":     {map[string][]float64{"a": {51, 26, 1}}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			var history healthCheckHistory
			now := time.Now()
			for host, ages := range testCase.checkAges {
				for port, age := range ages {
					history.recordCheck(&http.Request{RemoteAddr: fmt.Sprint(host, ":", port)}, now.Add(-time.Duration(age*float64(time.Second))))
				}
			}
			require.Equal(t, testCase.expectedDelay, history.getShutdownDelay(now))
		})
	}
}

func TestHealthCheckHistoryIsBoundedAndReplacesStoppedCheckers(t *testing.T) {
	var history healthCheckHistory
	now := time.Now()
	for index := range 2 * maxCheckerCount {
		history.recordCheck(&http.Request{RemoteAddr: fmt.Sprint(index, ":1")}, now)
	}
	require.Len(t, history.checkTimes, maxCheckerCount)
	now = now.Add(maxShutdownDelay)
	for range 2 * checkHistoryLength {
		now = now.Add(2 * time.Second)
		history.recordCheck(&http.Request{RemoteAddr: "balancer:1"}, now)
	}
	require.Len(t, history.checkTimes[checkerID{host: "balancer"}], checkHistoryLength)
	require.Equal(t, 7*time.Second, history.getShutdownDelay(now))
}
