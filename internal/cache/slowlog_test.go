package cache

import (
	"bytes"
	"encoding/json"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

// takeSlowRequests decodes and empties a log in JSON.
func takeSlowRequests(t *testing.T, output *bytes.Buffer) (lines []map[string]any) {
	for text := range strings.Lines(output.String()) {
		var line map[string]any
		require.NoError(t, json.Unmarshal([]byte(text), &line))
		if line["msg"] == "slow request" {
			lines = append(lines, line)
		}
	}
	output.Reset()
	return lines
}

func TestSlowRequestIsLoggedWithItsStagesAtABoundedRate(t *testing.T) {
	const delay, toleranceMilliseconds = 300 * time.Millisecond, 30
	var output bytes.Buffer
	h := newHarness(t, Config{Logger: slog.New(slog.NewJSONHandler(&output, nil))})
	h.requireSuccess(h.startPut("fast"))
	require.Empty(t, takeSlowRequests(t, &output))

	putSlowly := func(keys ...string) {
		release := h.holdMessages(func(message *wire.Message) bool { return message.GetWriteRequest() != nil })
		var calls []*call
		for _, key := range keys {
			calls = append(calls, h.startPut(key))
		}
		h.world.RunFor(delay)
		release()
		for _, c := range calls {
			h.requireSuccess(c)
		}
	}
	putSlowly("a\nb", "second", "third")
	lines := takeSlowRequests(t, &output)
	require.Len(t, lines, 1)
	require.Equal(t, "put", lines[0]["call"])
	require.Equal(t, testBucket+`/a\nb`, lines[0]["key"])
	require.InDelta(t, delay.Milliseconds(), lines[0]["store_ms"], toleranceMilliseconds)

	h.world.RunFor(slowLogInterval)
	h.cache.workers[0].slowLog.threshold = 20 * time.Millisecond
	release := h.holdMessages(func(message *wire.Message) bool { return message.GetCheckRequest() != nil })
	get := h.startGet("fast")
	h.world.RunFor(delay)
	release()
	h.requireSuccess(get)
	lines = takeSlowRequests(t, &output)
	require.Len(t, lines, 1)
	require.EqualValues(t, 2, lines[0]["skipped"])
	require.InDelta(t, lines[0]["total_ms"], lines[0]["witnesses_ms"], toleranceMilliseconds)
}

func TestLatePollCountsForTheLoop(t *testing.T) {
	var times stageTimes
	times.addSample(waitForAdmission, 100*time.Millisecond)
	times.addSample(waitForStore, 120*time.Millisecond)
	times.addSample(waitForStore, time.Second)
	require.Equal(t, [len(waitStageNames)]uint16{waitForAdmission: 100, waitForStore: 48, waitForLoop: 852}, times.milliseconds)
}
