package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

func TestResponsesReportRecoveryUntilTheFilesAreIndexed(t *testing.T) {
	engine, gate := openIndexingEngine(t)
	r := &reader{store: &Store{engine: engine, metrics: newMetrics(nil)}}
	reportsRecovery := func() bool {
		item := &read{request: &wire.ReadRequest{}}
		r.reply(item)
		return item.response.IsRecovering
	}
	reportedWhileIndexing := reportsRecovery()
	close(gate)
	require.True(t, reportedWhileIndexing)
	require.Eventually(t, func() bool { return !reportsRecovery() }, time.Minute, time.Millisecond)
}
