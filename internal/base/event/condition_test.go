package event_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

func TestConditionFinishesEachWaiterOnce(t *testing.T) {
	world := simloop.NewWorld(1)
	loop := world.StartProcess("node")
	condition, level, results := event.NewCondition(loop), 0, map[int][]bool{}
	for minLevel := range 4 {
		condition.Wait(loop.Now()+time.Duration(minLevel)*time.Second, func() bool { return level >= minLevel },
			func(isSatisfied bool) { results[minLevel] = append(results[minLevel], isSatisfied) })
	}
	require.Equal(t, map[int][]bool{0: {true}}, results)

	level = 1
	world.RunFor(100 * time.Millisecond)
	require.Len(t, results, 1, "a condition must not poll")
	loop.Post(condition.Signal)
	world.RunFor(100 * time.Millisecond)
	require.Equal(t, map[int][]bool{0: {true}, 1: {true}}, results)

	world.RunFor(2 * time.Second)
	condition.CancelWaiters()
	world.RunFor(2 * time.Second)
	require.Equal(t, map[int][]bool{0: {true}, 1: {true}, 2: {false}}, results)
}
