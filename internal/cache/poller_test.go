package cache

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/net/method"
)

func TestFirstPollFollowsTheLatenessOfTheLoop(t *testing.T) {
	loop := &instantLoop{}
	for lateness, expected := range map[time.Duration]time.Duration{
		0: tickInterval, 3 * time.Millisecond: 9 * time.Millisecond, time.Minute: maxPollInterval,
	} {
		p := newPoller(loop)
		p.scheduledAt = loop.Now() - tickInterval - lateness
		p.pollOperations()
		p.add(&operation{operationState: operationState{request: request{method: method.Get.Method, deadline: time.Hour}}})
		require.Equal(t, loop.Now()+expected, p.entries[0].dueAt, "lateness %v", lateness)
	}
}
