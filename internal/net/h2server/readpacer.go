package h2server

import (
	"runtime"
	"time"
)

const (
	// A connection is not read while maxUnstartedCount of its handlers wait for a CPU. The run queue is first in, first
	// out, so other connections would otherwise wait behind all streams of a flood.
	maxUnstartedCount = 4
	// After pauses of readAheadDelay in total, a reader takes all streams that its client can have open. Their resets
	// follow them in the socket, so it would otherwise execute calls that were cancelled long ago.
	readAheadDelay = 250 * time.Millisecond
)

// yieldTurns has an element for each reader that is yielding. The other paused readers wait outside the run queue, so
// its length does not grow with the number of flooded connections.
var yieldTurns = make(chan struct{}, runtime.GOMAXPROCS(0))

// readPacer pauses the reader of one connection. journal/bugs/http-floods.md has the measurements.
type readPacer struct {
	pausedTime time.Duration
	// readAheadCount is the number of requests that may follow without a pause.
	readAheadCount int
}

// paceRequest follows the end of a request.
func (p *readPacer) paceRequest(unstartedCount int) {
	if p.readAheadCount > 0 {
		p.readAheadCount--
		return
	}
	if unstartedCount < maxUnstartedCount {
		return
	}
	startedAt := time.Now()
	yieldTurns <- struct{}{}
	runtime.Gosched()
	<-yieldTurns
	if p.pausedTime += time.Since(startedAt); p.pausedTime >= readAheadDelay {
		p.pausedTime, p.readAheadCount = 0, maxStreamCount
	}
}
