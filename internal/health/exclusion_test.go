package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type exclusionDriver struct {
	Exclusion
	now time.Duration
}

func (d *exclusionDriver) runFor(duration time.Duration, isFaulty bool) {
	for deadline := d.now + duration; d.now < deadline; d.now += time.Second {
		d.Update(isFaulty, d.now)
	}
}

// measureHold injects a lasting fault, and returns for how long the exclusion outlasts it.
func (d *exclusionDriver) measureHold() (hold time.Duration) {
	for d.runFor(10*time.Second, true); d.IsActive(); hold += time.Second {
		d.runFor(time.Second, false)
	}
	return hold
}

func newExclusionDriver() *exclusionDriver {
	return &exclusionDriver{Exclusion: NewExclusion(5*time.Second, 3*time.Second), now: time.Hour}
}

func TestOnlyAFaultThatPrevailsExcludes(t *testing.T) {
	for faultySeconds, isExcluded := range map[int]bool{1: false, 2: false, 3: true} {
		d := newExclusionDriver()
		for range 20 {
			d.runFor(time.Duration(faultySeconds)*time.Second, true)
			d.runFor(2*time.Second, false)
		}
		require.Equal(t, isExcluded, d.IsActive(), "faultySeconds=%d", faultySeconds)
	}
}

func TestHoldDoublesWithEachRelapseAndIsResetByALongRecovery(t *testing.T) {
	d := newExclusionDriver()
	for _, expectedSeconds := range []int{3, 6, 12, 24, 48, 96, 160, 160} {
		require.Equal(t, time.Duration(expectedSeconds)*time.Second, d.measureHold())
	}
	d.runFor(relapseWindow+maxRelapseHold, false)
	require.Equal(t, 3*time.Second, d.measureHold())
}

func TestCancelledRelapseHoldLeavesTheFirstHold(t *testing.T) {
	d := newExclusionDriver()
	for range 4 {
		d.measureHold()
	}
	d.runFor(10*time.Second, true)
	d.CancelRelapseHold()
	d.runFor(2*time.Second, false)
	require.True(t, d.IsActive())
	d.runFor(time.Second, false)
	require.False(t, d.IsActive())
}
