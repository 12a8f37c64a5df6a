package store

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/admission"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/store/worker"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

func TestImportWaitsForTheMergesInOrderAndForABoundedTime(t *testing.T) {
	const recordBytes = 100 << 10
	world := simloop.NewWorld(1)
	loop := world.StartProcess("store")
	p := &proposer{resources: &resources{loop: loop, workers: worker.NewRunner(loop, slog.New(slog.DiscardHandler), nil)}, throttle: newWriteThrottle(1 << 30)}
	p.waiting = admission.NewQueue(1000, admission.MaxStandingWait, p.shedWrites)
	p.server, p.timer = event.NewTrigger(loop, p.serveWaiting), event.NewTrigger(loop, p.serveWaiting)
	var started []int
	submitSteps := func(count int) {
		started = nil
		for index := range count {
			request := &wire.StoreRequest{Operation: &wire.StoreRequest_Import{Import: &wire.Import{Records: make([]byte, recordBytes)}}}
			require.True(t, isBulkStep(request))
			p.admitBulkStep(request, func() { started = append(started, index) })
		}
	}
	submitSteps(3)
	require.Equal(t, []int{0, 1, 2}, started)

	p.throttle.merges.SetRate(20*recordBytes, loop.Now())
	submitSteps(2)
	world.RunFor(40 * time.Millisecond)
	require.Equal(t, []int{0}, started)
	world.RunFor(100 * time.Millisecond)
	require.Equal(t, []int{0, 1}, started)

	p.throttle.merges.Charge(1000 * recordBytes)
	submitSteps(3)
	world.RunFor(maxBulkWait - admission.SweepInterval)
	require.Empty(t, started)
	world.RunFor(3 * admission.SweepInterval)
	require.Equal(t, []int{0, 1, 2}, started)
}
