package batching

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// runIntake reads for a second from start, every 100 µs at most, while each of connectionCount
// connections has a request at every read.
func runIntake(intake *Intake, start time.Duration, connectionCount int) time.Duration {
	for now := start; now < start+time.Second; now = max(now+100*time.Microsecond, intake.GetNextReadAt()) {
		intake.RecordRead(now, connectionCount)
	}
	return intake.GetInterval()
}

func TestIntakeIntervalIsProportionalToTheArrivalRate(t *testing.T) {
	stage := Stage{MaxInterval: 2 * time.Millisecond, FullRate: 8000}
	require.Zero(t, runIntake(&Intake{Stage: stage}, 0, 1), "a single connection never waits")
	// 4 further connections per millisecond are half of FullRate.
	require.InEpsilon(t, time.Millisecond, runIntake(&Intake{Stage: stage}, 0, 5), 0.01)
	require.Equal(t, stage.MaxInterval, runIntake(&Intake{Stage: stage}, 0, 100))
	require.Zero(t, runIntake(&Intake{}, 0, 100))
}

func TestIntakeForgetsItsLoadWhileIdle(t *testing.T) {
	intake := Intake{Stage: CacheIntake}
	runIntake(&intake, 0, 100)
	intake.RecordRead(2*time.Second, 1)
	require.Equal(t, 2*time.Second, intake.GetNextReadAt())
}
