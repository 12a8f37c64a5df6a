// Package staging receives the files of imports, and deletes those that no entry can install any more.
//
// An importer uploads the same pages to every replica of a range, and then asks the leader for one
// entry that names the upload. A replica cannot tell whether that entry will come, and a timeout could
// delete the only copies of a committed one. So an upload is bound to a generation of its range, like the
// entry, and is kept until the local replica has applied a later generation. The entry itself starts
// one. If the importer has gone, the replica asks the leader to.
package staging

import (
	"cmp"
	"errors"
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/storage/diskerror"
	"github.com/zephyrline/zephyr/internal/store/apply"
	"github.com/zephyrline/zephyr/internal/store/worker"
)

const (
	// IdleTimeout is the time after its last chunk at which an upload counts as abandoned.
	IdleTimeout = 30 * time.Second
	// An unfinished upload holds about 2 MiB. A store admits one for each memoryBytesPerUpload, and at
	// least minUploadLimit.
	memoryBytesPerUpload = 32 << 20
	minUploadLimit       = 16
	// maxQueuedChunks is above the window of an importer.
	maxQueuedChunks = 32
)

var errAborted = errors.New("the importer has aborted the upload")

// Host is the store of a Receiver.
type Host interface {
	// FindDescriptor returns the applied descriptor of the local replica of a range, or nil.
	FindDescriptor(rangeID uint64) *wire.Descriptor
	// RequestGenerationEnd asks the leader of a range, without a guarantee, to end a generation.
	RequestGenerationEnd(d *wire.Descriptor, generation uint64)
	IsDiskFull() bool
	// IsReplaying reports whether a split from before the boot may yet create a replica.
	IsReplaying() bool
}

// Receiver has the uploads of one store. It belongs to the store's loop.
type Receiver struct {
	host         Host
	machine      *apply.StateMachine
	workers      *worker.Runner
	uploads      []*upload
	maxOpenCount int
	// activeTime counts down from the last chunk.
	activeTime time.Duration
}

type upload struct {
	*apply.Upload
	// queued has the chunks that no worker has taken, and chunkCount counts all that were accepted.
	queued     []receivedChunk
	chunkCount uint64
	// hasLastChunk is set before the store promises to keep the files.
	hasLastChunk bool
	isWriting    bool
	// isAborted is set while the deletion waits for a worker that is writing.
	isAborted bool
	idleTime  time.Duration
}

type receivedChunk struct {
	call rpc.IncomingCall
	*wire.UploadChunk
}

// NewReceiver returns a receiver with the uploads that machine has kept from before the boot.
// memoryBytes is that of the store.
func NewReceiver(host Host, machine *apply.StateMachine, workers *worker.Runner, memoryBytes int64) *Receiver {
	r := &Receiver{host: host, machine: machine, workers: workers, maxOpenCount: max(minUploadLimit, int(memoryBytes/memoryBytesPerUpload))}
	for _, finished := range machine.ListUploads() {
		r.uploads = append(r.uploads, &upload{Upload: finished, hasLastChunk: true})
	}
	return r
}

// HandleChunk writes a chunk for a range. The chunk with index 0 starts an upload.
func (r *Receiver) HandleChunk(call rpc.IncomingCall, rangeID uint64, chunk *wire.UploadChunk) {
	d, u := r.host.FindDescriptor(rangeID), r.findUpload(chunk.UploadId)
	switch {
	case chunk.IsAbort:
		r.abortUpload(u)
		call.Reply(&wire.Message{})
		return
	case d == nil || d.Generation > chunk.Generation:
		call.Fail(wire.Code_CODE_RANGE_MISMATCH, "the store has no replica of range %d at generation %d", rangeID, chunk.Generation)
		return
	case r.host.IsDiskFull():
		call.Shed("the store's disk is full")
		return
	case u == nil && r.countOpenUploads() >= r.maxOpenCount:
		call.Shed("the store has no capacity for another upload")
		return
	case u == nil && chunk.Index == 0:
		u = &upload{Upload: r.machine.NewUpload(apply.UploadLabel{ID: chunk.UploadId, RangeID: rangeID, Generation: chunk.Generation}, apply.GetSpans(d))}
		r.uploads = append(r.uploads, u)
	case u == nil || u.hasLastChunk || chunk.Index != u.chunkCount || len(u.queued) >= maxQueuedChunks:
		call.Fail(wire.Code_CODE_UNAVAILABLE, "upload %016x does not expect chunk %d", chunk.UploadId, chunk.Index)
		return
	}
	u.queued, u.hasLastChunk, u.idleTime = append(u.queued, receivedChunk{call, chunk}), chunk.IsLast, 0
	r.activeTime = IdleTimeout
	if u.chunkCount++; !u.isWriting {
		r.writeQueuedChunks(u)
	}
}

// abortUpload deletes u, which may be nil, as soon as no worker uses it.
func (r *Receiver) abortUpload(u *upload) {
	if u == nil {
		return
	}
	if u.isAborted = true; !u.isWriting {
		r.deleteUpload(u, errAborted)
	}
}

// IsActive reports whether the store has accepted a chunk within IdleTimeout.
func (r *Receiver) IsActive() bool { return r.activeTime > 0 }

func (r *Receiver) findUpload(id uint64) *upload {
	for _, u := range r.uploads {
		if u.ID == id {
			return u
		}
	}
	return nil
}

func (r *Receiver) countOpenUploads() (count int) {
	for _, u := range r.uploads {
		if !u.hasLastChunk {
			count++
		}
	}
	return count
}

func (r *Receiver) writeQueuedChunks(u *upload) {
	chunks := u.queued
	u.queued, u.isWriting = nil, true
	r.workers.Run(func() error { return u.writeChunks(chunks) }, func(err error) {
		if u.isWriting = false; err != nil || u.isAborted {
			u.queued = slices.Concat(chunks, u.queued)
			r.deleteUpload(u, cmp.Or(err, errAborted))
			return
		}
		for _, chunk := range chunks {
			chunk.call.Reply(&wire.Message{})
		}
		if len(u.queued) > 0 {
			r.writeQueuedChunks(u)
		}
	})
}

// writeChunks runs on a worker.
func (u *upload) writeChunks(chunks []receivedChunk) error {
	for _, chunk := range chunks {
		if err := u.AddChunk(chunk.Data); err != nil {
			return err
		}
	}
	if chunks[len(chunks)-1].IsLast {
		return u.Finish()
	}
	return nil
}

// deleteUpload fails the queued chunks with cause.
func (r *Receiver) deleteUpload(u *upload, cause error) {
	code := wire.Code_CODE_UNAVAILABLE
	if diskerror.IsExhaustion(cause) {
		code = wire.Code_CODE_RESOURCE_EXHAUSTED
	}
	for _, chunk := range u.queued {
		chunk.call.Fail(code, "write the files of an import: %v", cause)
	}
	r.uploads = slices.DeleteFunc(r.uploads, func(other *upload) bool { return other == u })
	r.workers.Run(func() error { u.Delete(); return nil }, func(error) {})
}

// Tick deletes obsolete uploads, and advances the timeouts of the others by elapsed.
func (r *Receiver) Tick(elapsed time.Duration) {
	r.activeTime = max(0, r.activeTime-elapsed)
	for _, u := range slices.Clone(r.uploads) {
		u.idleTime += elapsed
		switch d := r.host.FindDescriptor(u.RangeID); {
		case u.isWriting:
		case d == nil && r.host.IsReplaying():
		case d == nil || d.Generation > u.Generation:
			r.deleteUpload(u, nil)
		case u.idleTime < IdleTimeout:
		case u.hasLastChunk:
			u.idleTime = 0
			r.host.RequestGenerationEnd(d, u.Generation)
		default:
			r.deleteUpload(u, nil)
		}
	}
}

// Close deletes the unfinished uploads. It requires that no worker is running.
func (r *Receiver) Close() {
	for _, u := range r.uploads {
		if r.machine.FindUpload(u.ID) == nil {
			u.Delete()
		}
	}
}
