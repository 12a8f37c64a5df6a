package transport

import "time"

// ReadLoopClock returns the current time on the clock of Loop.Now. It may be called on any goroutine.
func ReadLoopClock() time.Duration { return time.Since(clockOrigin) }
