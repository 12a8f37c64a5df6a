package simloop

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSuspensionStopsAllClocksAndTimers(t *testing.T) {
	w := NewWorld(1)
	p := w.StartProcess("process")
	hasFired := false
	p.After(2*time.Second, func() { hasFired = true })
	w.RunFor(time.Second)
	now := p.Now()
	sinceBoot, wallTime := p.ReadClocks()

	p.Suspend()
	w.RunFor(time.Minute)
	p.Wake()
	laterSinceBoot, laterWallTime := p.ReadClocks()
	require.Equal(t, []any{now, sinceBoot, wallTime}, []any{p.Now(), laterSinceBoot, laterWallTime})

	w.RunFor(900 * time.Millisecond)
	require.False(t, hasFired)
	w.RunFor(200 * time.Millisecond)
	require.True(t, hasFired)

	p.SynchronizeWallClock()
	require.Equal(t, wallEpoch.Add(w.Now()), p.WallTime())
}
