package event_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

func TestEverySkipsMissedCallsAndStops(t *testing.T) {
	world := simloop.NewWorld(1)
	process := world.StartProcess("node")
	callCount := 0
	event.Every(process, time.Second, func() bool {
		callCount++
		return callCount < 3
	})
	process.Pause()
	world.RunFor(time.Minute)
	process.Resume()
	world.RunFor(time.Second / 2)
	require.Equal(t, 1, callCount)
	world.RunFor(time.Minute)
	require.Equal(t, 3, callCount)
}

func TestTriggerCoalescesRequests(t *testing.T) {
	world := simloop.NewWorld(1)
	callCount := 0
	trigger := event.NewTrigger(world.StartProcess("node"), func() { callCount++ })
	trigger.Schedule()
	trigger.ScheduleAfter(0)
	world.RunFor(time.Second)
	require.Equal(t, 1, callCount)

	trigger.ScheduleAfter(time.Minute)
	trigger.Schedule()
	world.RunFor(time.Second)
	require.Equal(t, 1, callCount, "the pending request wins")
	world.RunFor(time.Hour)
	require.Equal(t, 2, callCount)
}
