package store

import (
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/control/splitpolicy"
)

const (
	// maxMovePause bounds how long the writes of a range wait for its move.
	maxMovePause = 1500 * time.Millisecond
	// maxPausedRangeBytes is what a store copies in a part of that time.
	maxPausedRangeBytes = 32 << 20
)

// startMove pauses the writes of a small, flooded range that leaves a saturated store. They wait in any case, and
// would take the CPU from the copy, add to it, and delay each of the move's entries. journal/fast-moves.md has the measurements.
func (q *requestDispatcher) startMove(l *leadership, c call, request *wire.Reconfigure) {
	wasMoving := l.IsMoving()
	l.execute(l.Reconfigure(c, request, l.load.readsPerSecond+l.load.writesPerSecond))
	isFlooded := l.load.writesPerSecond >= splitpolicy.MinHotWriteRate && q.load.saturation.getSaturatedWriteRate() > 0
	if request.GetIsForLoad() && !wasMoving && isFlooded && l.load.sizeBytes <= maxPausedRangeBytes {
		l.writes.pauseEnd = q.loop.Now() + maxMovePause
		q.loop.After(maxMovePause, func() { q.proposer.schedule(l) })
	}
}

// isPaused reports whether l proposes no writes because of startMove.
func (l *leadership) isPaused(now time.Duration) bool { return now < l.writes.pauseEnd && l.IsMoving() }
