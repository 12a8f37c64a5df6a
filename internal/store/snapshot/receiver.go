package snapshot

import (
	"errors"
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/store/apply"
	"github.com/zephyrline/zephyr/internal/store/worker"
)

const (
	maxIncomingSnapshots = 8
	// idleTimeout ends a transfer whose sender has gone silent.
	idleTimeout = 10 * time.Second
	// noSpaceRetryDelay follows a transfer that did not fit, and leaves the space to compactions and smaller ranges.
	noSpaceRetryDelay = 5 * time.Second
)

var (
	// ErrNotNeeded refuses a snapshot in a way that its sender counts as a success.
	ErrNotNeeded = errors.New("the replica already has the snapshot's position")
	// ErrNoCapacity refuses a snapshot because of load or a full disk.
	ErrNoCapacity = errors.New("the store has no capacity for another snapshot")
	// ErrDraining means that the store accepts no learner, so that a repetition is useless.
	ErrDraining = errors.New("the store is draining")

	errAborted = errors.New("the transfer of the snapshot has ended")
)

// ReceiverConfig connects a [Receiver] to its store.
type ReceiverConfig struct {
	Machine *apply.StateMachine
	Workers *worker.Runner
	// CheckOffer returns why the store refuses a snapshot with state, or nil. It reserves nothing.
	CheckOffer func(state *wire.RangeState) error
	// HasSpace reports whether the disk allows a snapshot of d to start, or to continue if hasStarted.
	HasSpace func(d *wire.Descriptor, hasStarted bool) bool
	// OnNoSpace receives the state of a snapshot that has been refused because of HasSpace.
	OnNoSpace func(state *wire.RangeState)
	// AwaitInstall calls done with nil at a moment at which Install is permitted, or else with the reason.
	AwaitInstall func(state *wire.RangeState, done func(err error))
	// Install takes ownership of writer, and calls done once the new replica runs.
	Install func(writer *apply.SnapshotWriter, done func())
	// OnWriteFailure receives the errors of the disk.
	OnWriteFailure func(err error)
}

// Receiver writes incoming snapshots to files.
type Receiver struct {
	loop      event.Loop
	config    ReceiverConfig
	transfers []*incomingTransfer
	// oversizedRangeIDs has the ranges that wait for noSpaceRetryDelay, oldest first.
	oversizedRangeIDs []uint64
}

type receivePhase uint8

const (
	// receiveWaiting means that the next chunk has yet to arrive.
	receiveWaiting receivePhase = iota
	// receiveWriting means that a worker has the writer.
	receiveWriting
	// receiveAborting is receiveWriting for a transfer that ends when the worker returns.
	receiveAborting
	// receiveInstalling follows the last chunk. The transfer no longer depends on its sender.
	receiveInstalling
)

type incomingTransfer struct {
	conn   event.Conn
	state  *wire.RangeState
	phase  receivePhase
	writer *apply.SnapshotWriter
	// chunkCount counts the chunks that have been passed to a worker, and waiting has the later ones.
	chunkCount int
	waiting    []receivedChunk
}

type receivedChunk struct {
	call  rpc.IncomingCall
	chunk *wire.SnapshotChunk
}

// NewReceiver returns a receiver without transfers.
func NewReceiver(loop event.Loop, config ReceiverConfig) *Receiver {
	return &Receiver{loop: loop, config: config}
}

// IsReceiving reports whether matches holds for the descriptor of a snapshot that is in transit or being installed.
func (r *Receiver) IsReceiving(matches func(d *wire.Descriptor) bool) bool {
	return slices.ContainsFunc(r.transfers, func(t *incomingTransfer) bool { return matches(t.state.Range) })
}

// IsReceivingRange is IsReceiving for the range with rangeID.
func (r *Receiver) IsReceivingRange(rangeID uint64) bool {
	return r.IsReceiving(func(d *wire.Descriptor) bool { return d.RangeId == rangeID })
}

// HandleOffer starts a transfer on the connection of call.
func (r *Receiver) HandleOffer(call rpc.IncomingCall, offer *wire.OfferSnapshot) {
	if self := r.loop.GetIdentity(); offer.GetState().GetRange() == nil || offer.ToStoreId != self.NodeID || offer.ClusterId != self.ClusterID {
		call.Fail(wire.Code_CODE_INVALID_ARGUMENT, "the snapshot is not addressed to store %d", self.NodeID)
		return
	}
	err := r.config.CheckOffer(offer.State)
	hasSpace := err == nil && r.checkSpace(offer.State, false) && !slices.Contains(r.oversizedRangeIDs, offer.State.Range.RangeId)
	if err == nil && (!hasSpace || len(r.transfers) >= maxIncomingSnapshots || r.findTransfer(call.Conn) != nil) {
		err = ErrNoCapacity
	}
	if err != nil {
		refuseSnapshot(call, offer.State, err)
		return
	}
	transfer := &incomingTransfer{conn: call.Conn, state: offer.State.CloneVT()}
	r.transfers = append(r.transfers, transfer)
	r.abortWhenIdle(transfer)
	version := r.loop.GetIdentity().ClusterVersion
	r.runWrite(call, transfer, func() (err error) {
		transfer.writer, err = r.config.Machine.NewSnapshotWriter(transfer.state, version)
		return err
	}, func() { call.Reply(&wire.Message{}) })
}

func (r *Receiver) checkSpace(state *wire.RangeState, hasStarted bool) (hasSpace bool) {
	if hasSpace = r.config.HasSpace(state.Range, hasStarted); !hasSpace {
		r.config.OnNoSpace(state)
	}
	return hasSpace
}

func refuseSnapshot(call rpc.IncomingCall, offered *wire.RangeState, err error) {
	switch {
	case errors.Is(err, ErrNotNeeded):
		call.Reply(&wire.Message{Body: &wire.Message_RangeState{RangeState: offered}})
	case errors.Is(err, ErrNoCapacity):
		call.Shed(err.Error())
	case errors.Is(err, ErrDraining):
		call.Fail(wire.Code_CODE_PERMISSION_DENIED, "%v", err)
	default:
		call.Fail(wire.Code_CODE_FAILED_PRECONDITION, "%v", err)
	}
}

// HandleChunk continues the transfer on the connection of call.
func (r *Receiver) HandleChunk(call rpc.IncomingCall, chunk *wire.SnapshotChunk) {
	transfer := r.findTransfer(call.Conn)
	if transfer == nil || len(transfer.waiting) >= windowChunks || chunk == nil {
		call.Fail(wire.Code_CODE_FAILED_PRECONDITION, "no snapshot on this connection expects a chunk")
		return
	}
	if transfer.waiting = append(transfer.waiting, receivedChunk{call, chunk}); transfer.phase == receiveWaiting {
		r.writeNextChunk(transfer)
	}
}

func (r *Receiver) writeNextChunk(transfer *incomingTransfer) {
	call, chunk := transfer.waiting[0].call, transfer.waiting[0].chunk
	transfer.waiting = slices.Delete(transfer.waiting, 0, 1)
	if !r.checkSpace(transfer.state, true) {
		r.oversizedRangeIDs = append(r.oversizedRangeIDs, transfer.state.Range.RangeId)
		r.loop.After(noSpaceRetryDelay, func() { r.oversizedRangeIDs = r.oversizedRangeIDs[1:] })
		refuseSnapshot(call, transfer.state, ErrNoCapacity)
		r.discardTransfer(transfer)
		return
	}
	transfer.chunkCount++
	r.runWrite(call, transfer, func() error { return transfer.writer.Add(chunk) }, func() {
		if chunk.IsLast {
			r.install(call, transfer)
		} else if call.Reply(&wire.Message{}); len(transfer.waiting) > 0 {
			r.writeNextChunk(transfer)
		}
	})
}

// runWrite runs the work of one request of transfer, and then done if it succeeded.
func (r *Receiver) runWrite(call rpc.IncomingCall, transfer *incomingTransfer, work func() error, done func()) {
	transfer.phase = receiveWriting
	r.config.Workers.Run(work, func(err error) {
		if err != nil {
			r.config.OnWriteFailure(err)
		} else if transfer.phase == receiveAborting {
			err = errAborted
		}
		if transfer.phase = receiveWaiting; err != nil {
			call.Fail(wire.Code_CODE_UNAVAILABLE, "write the snapshot: %v", err)
			r.discardTransfer(transfer)
			return
		}
		done()
	})
}

func (r *Receiver) install(call rpc.IncomingCall, transfer *incomingTransfer) {
	transfer.phase = receiveInstalling
	r.config.AwaitInstall(transfer.state, func(err error) {
		if err != nil {
			refuseSnapshot(call, transfer.state, err)
			r.discardTransfer(transfer)
			return
		}
		writer := transfer.writer
		transfer.writer = nil
		r.config.Install(writer, func() {
			r.discardTransfer(transfer)
			call.Reply(&wire.Message{})
		})
	})
}

// HandleClose ends the transfer on conn, if there is one.
func (r *Receiver) HandleClose(conn event.Conn) {
	if transfer := r.findTransfer(conn); transfer != nil {
		r.abortTransfer(transfer)
	}
}

// Close deletes the files of unfinished transfers. It requires that the workers are halted and idle.
func (r *Receiver) Close() {
	for _, transfer := range r.transfers {
		if transfer.writer != nil {
			transfer.writer.Abort()
		}
	}
	r.transfers = nil
}

func (r *Receiver) findTransfer(conn event.Conn) *incomingTransfer {
	for _, transfer := range r.transfers {
		if transfer.conn == conn {
			return transfer
		}
	}
	return nil
}

func (r *Receiver) abortWhenIdle(transfer *incomingTransfer) {
	seenCount := -1
	event.Every(r.loop, idleTimeout, func() bool {
		isRunning := slices.Contains(r.transfers, transfer)
		if isRunning && seenCount == transfer.chunkCount {
			r.abortTransfer(transfer)
		}
		seenCount = transfer.chunkCount
		return isRunning
	})
}

func (r *Receiver) abortTransfer(transfer *incomingTransfer) {
	switch transfer.phase {
	case receiveWaiting:
		r.discardTransfer(transfer)
	case receiveWriting:
		transfer.phase = receiveAborting
	}
}

func (r *Receiver) discardTransfer(transfer *incomingTransfer) {
	if r.config.Workers.IsHalted() {
		return // Close deletes its files.
	}
	r.transfers = slices.DeleteFunc(r.transfers, func(other *incomingTransfer) bool { return other == transfer })
	for _, waiting := range transfer.waiting {
		waiting.call.Fail(wire.Code_CODE_UNAVAILABLE, "%v", errAborted)
	}
	if transfer.writer != nil {
		r.config.Workers.Run(func() error { transfer.writer.Abort(); return nil }, func(error) {})
	}
}
