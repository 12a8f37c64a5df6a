// Package systemrange is the interface between a store and the controllers that it hosts.
//
// A store starts a controller when its replica of a system range has become leader and has
// applied an entry of its own term. It stops the controller when that term ends.
package systemrange

import (
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
)

// Record is one key of a system range.
type Record struct {
	// Key is relative to the start of the range.
	Key string
	// Value is empty in a deletion.
	Value []byte
}

// SpanPrefix starts the keys of the map from spans to cells, which can have millions of records.
const SpanPrefix = "span/"

// Range is one leadership term of a system range. Callbacks run on the loop in a later step, in
// the order of the calls. Those that are outstanding when the term ends never run.
type Range interface {
	// GetDescriptor returns the range's applied descriptor.
	GetDescriptor() *wire.Descriptor
	// Commit writes records atomically, and calls done once they are applied.
	Commit(records []Record, done func())
	// ConfirmLeadership calls done after a ReadIndex round that starts after this call.
	ConfirmLeadership(done func())
}

// Controller receives the Control messages that are addressed to it, and the close of every
// inbound connection of its store.
type Controller interface {
	event.Handler
	// Stop ends the controller's timers and closes its connections, the inbound ones too.
	Stop()
}

// Term is what a controller starts from.
type Term struct {
	// Cell is the cell to control, or 0 for the root controller.
	Cell uint32
	// Number is the Raft term. It is higher for each later controller of the range.
	Number uint64
	// Host is the store that runs the controller.
	Host  *wire.Member
	Range Range
	// IsAfterBoot means that no controller has answered the host since it started, so the whole cell may have been down.
	IsAfterBoot bool
	// LearnEpochs passes epochs to the host, which at once stops the controllers of earlier ones.
	LearnEpochs func(epochs *wire.SystemEpochs)
	// JoinAddresses are those of the host. They lead to the root when all remembered addresses are outdated.
	JoinAddresses []string
	// Bootstrap is the record that founded the cell, or the first cell for the root controller.
	Bootstrap *wire.Bootstrap
	// Records is everything that earlier controllers committed, in key order, except for the keys with SpanPrefix.
	Records []Record
	// ReadSpans reads those, and later calls done on the loop, unless the term has ended.
	ReadSpans func(done func(records []Record))
}

// StartFunc starts a controller on the store's loop.
type StartFunc func(term Term) Controller
