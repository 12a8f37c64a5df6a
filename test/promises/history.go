package promises

import (
	"fmt"
	"time"

	"github.com/zephyrline/zephyr/client"
)

// code is an error code of the API, or one of codeOK and codeNoResponse.
type code string

const (
	codeOK                 code = "ok"
	codeNotFound           code = "not_found"
	codeFailedPrecondition code = "failed_precondition"
	codeInvalidArgument    code = "invalid_argument"
	codeResourceExhausted  code = "resource_exhausted"
	codeUnavailable        code = "unavailable"
	codeDeadlineExceeded   code = "deadline_exceeded"
	// codeNoResponse is a failed or timed-out HTTP connection.
	codeNoResponse code = "no_response"
)

// isRetryable reports whether a fault may cause c.
func (c code) isRetryable() bool {
	return c == codeResourceExhausted || c == codeUnavailable || c == codeDeadlineExceeded || c == codeNoResponse
}

var clockOrigin = time.Now()

// readClock returns the monotonic time that all records use.
func readClock() time.Duration { return time.Since(clockOrigin) }

// object is what a response says about a key. The zero value means that the key does not exist.
type object struct {
	// writeID identifies the last Put or Update. It is unique within a run.
	writeID uint64
	// version is the revision, which after a Put is also the object's version.
	version uint64
	// putID and putVersion are the writeID and version of the Put. They are 0 unless an Update has followed it.
	putID, putVersion uint64
	modifiedAt        int64
	// isCorrupt is set if the key or the payload is not that of the Put.
	isCorrupt bool
}

func (o object) exists() bool { return o != object{} }

// result is the comparable part of a response to Get, Put, Update or Delete.
type result struct {
	// reason is that of codeFailedPrecondition. Version 4 gives none.
	reason           client.Reason
	code             code
	object, previous object
}

// call is one request and its response.
type call struct {
	start, end time.Duration
	// endpoint names the client or cache that was used.
	endpoint string
	result
	message string
}

func (c call) String() string {
	return fmt.Sprintf("[%v, %v] via %s: %+v %s", c.start, c.end, c.endpoint, c.result, c.message)
}

type read struct {
	key string
	call
}

// writeRequest is a Put, Update or Delete. All its attempts send the same fields.
type writeRequest struct {
	changeLabel                         string
	id                                  uint64
	bucket, key                         string
	isDelete, ifAbsent, returnsPrevious bool
	enqueuesPrevious                    bool
	ifVersion                           uint64 // 0 for none
	// usesRevision sends ifVersion as if_revision. isUpdate makes the write an Update with if_exists.
	usesRevision, isUpdate bool
	requestID              string
	firstSentAt            time.Time // zero to omit the field
	// requiredCode, if set, is the only answer besides a retryable error, and the write must never
	// apply: it is older than the retry window, lacks first_sent_at, or reuses a request ID.
	requiredCode code
}

type write struct {
	writeRequest
	attempts []call
}

// findAnswer returns the earliest attempt that tells the outcome, or nil.
func (w *write) findAnswer() (answer *call) {
	for index := range w.attempts {
		attempt := &w.attempts[index]
		if (attempt.code == codeOK || attempt.code == codeFailedPrecondition) && (answer == nil || attempt.end < answer.end) {
			answer = attempt
		}
	}
	return answer
}

// findStart returns the start of the earliest attempt that may have applied. ok is false if the
// API promises that none did.
func (w *write) findStart() (start time.Duration, ok bool) {
	for _, attempt := range w.attempts {
		if w.requiredCode == "" && attempt.code != codeResourceExhausted && (!ok || attempt.start < start) {
			start, ok = attempt.start, true
		}
	}
	return start, ok
}

// mayHaveApplied reports whether the API allows the write's effect to be visible.
func (w *write) mayHaveApplied() bool {
	_, isStarted := w.findStart()
	answer := w.findAnswer()
	return isStarted && (answer == nil || answer.code == codeOK)
}

// isUnresolved reports whether the write may still apply.
func (w *write) isUnresolved() bool { return w.mayHaveApplied() && w.findAnswer() == nil }

type listRequest struct {
	bucket, prefix, delimiter, startAfter string
	maxKeys                               int
}

type listedObject struct {
	key string
	object
}

type page struct {
	call
	objects        []listedObject
	commonPrefixes []string
	nextPageToken  string
}

// listing is a sequence of pages, each requested with the token of the last successful one.
type listing struct {
	listRequest
	pages []page
}

// keyState is the state of a key between two writes.
type keyState struct {
	current object
	// maxVersion is the highest version that the key is known to have had.
	maxVersion uint64
}

// history is the record of one round.
type history struct {
	bucket string
	// keys is sorted. No other key has their common prefix.
	keys []string
	// initial may omit keys that were never written.
	initial  map[string]keyState
	reads    []read
	writes   []*write
	listings []listing
	// garbageListings is written only by the collector. The last one starts after all answers to writes.
	garbageListings []garbageListing
}
