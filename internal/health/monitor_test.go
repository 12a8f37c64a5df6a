package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

func TestSlowDiskExcludesTheWaitsOfABusyLoop(t *testing.T) {
	for _, test := range []struct {
		tickLag, syncLatency time.Duration
		isSlow               bool
	}{
		{0, 10 * time.Millisecond, false},
		{0, 30 * time.Millisecond, true},
		{15 * time.Millisecond, 50 * time.Millisecond, false},
		{15 * time.Millisecond, 500 * time.Millisecond, true},
	} {
		m, now, returnFalse := NewMonitor(), time.Duration(0), func() bool { return false }
		for storeID := range uint32(2) {
			heartbeat := &wire.StoreHeartbeat{HasReceivedHeartbeat: true, SyncLatencyNanoseconds: new(int64(time.Millisecond))}
			m.AddLink(storeID).RecordHeartbeat(heartbeat, time.Unix(0, 0))
		}
		runTicks := func(count int) {
			for range count {
				now += TickInterval + test.tickLag
				m.Tick(now, returnFalse, returnFalse)
			}
		}
		runTicks(20)
		startedAt := now
		m.Disk.StartSync(startedAt)
		runTicks(int(test.syncLatency / (TickInterval + test.tickLag)))
		m.Disk.FinishSync(startedAt + test.syncLatency)
		require.Equal(t, test.isSlow, m.HasSlowDisk(), "%+v", test)
	}
}
