package storage

import (
	"errors"
	"fmt"
)

var (
	// ErrCorrupt is wrapped by every error that a lost, truncated, altered or outdated file causes,
	// and by none for which diskerror.IsAccessFailure holds.
	ErrCorrupt = errors.New("the storage is corrupt")
	// ErrNotExist means that a directory has no engine to open read-only.
	ErrNotExist = errors.New("the storage does not exist")
)

// SpanError is damage that is local to Span. All other keys can still be read and written, and
// deleting or replacing the span removes the damage.
type SpanError struct {
	Span  Span
	Cause error
}

func (e *SpanError) Error() string {
	return fmt.Sprintf("%v in the span [%q, %q): %v", ErrCorrupt, e.Span.Start, e.Span.End, e.Cause)
}

// Unwrap returns ErrCorrupt and the cause.
func (e *SpanError) Unwrap() []error { return []error{ErrCorrupt, e.Cause} }

// ErrWouldBlock means that a call for an event loop has done nothing, and that a worker must make the blocking one.
var ErrWouldBlock = errors.New("the call would have to wait")
