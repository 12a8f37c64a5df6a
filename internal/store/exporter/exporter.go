// Package exporter writes the parts of a backup that a store is asked for.
package exporter

import (
	"context"
	"errors"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/backup"
	"github.com/zephyrline/zephyr/internal/backup/repository"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/store/apply"
	"github.com/zephyrline/zephyr/internal/store/worker"
)

// MaxHeapParts is the exporter's memory in multiples of the part size. Garbage records and fingerprints
// can each add half of that size to an export.
const MaxHeapParts = 2 * backup.MaxExportsPerStore

var errRangeChanged = errors.New("the range has split, is being merged, or has left the store")

// Exporter belongs to the store's loop.
type Exporter struct {
	loop           event.Loop
	workers        *worker.Runner
	machine        *apply.StateMachine
	openRepository repository.OpenFunc
	partBytes      int
	marks          markHistory

	// lifetime ends the calls to repositories, for which a closing store would otherwise wait.
	lifetime    context.Context
	endLifetime context.CancelFunc
	// slots has at most backup.MaxExportsPerStore elements, which also bounds the open views.
	slots []*slot
	// buffers has the memory of finished exports, until the backup seems to be over.
	buffers [][]byte
}

// Source is a replica that has applied every write that was acknowledged before the request.
type Source struct {
	ClusterID uint64
	State     *wire.RangeState
	IsStopped func() bool
}

// New returns an exporter whose base files have about partBytes.
func New(loop event.Loop, workers *worker.Runner, machine *apply.StateMachine, openRepository repository.OpenFunc, partBytes int) *Exporter {
	e := &Exporter{loop: loop, workers: workers, machine: machine, openRepository: openRepository, partBytes: partBytes}
	e.lifetime, e.endLifetime = context.WithCancel(context.Background())
	_ = e.recordMarks() // An export without a mark scans its span.
	e.scheduleMarks()
	return e
}

func (e *Exporter) scheduleMarks() {
	e.loop.After(markInterval, func() { e.workers.Run(e.recordMarks, func(error) { e.scheduleMarks() }) })
}

// recordMarks includes the followers, which may lead at the next backup.
func (e *Exporter) recordMarks() error {
	states, mark, err := e.machine.ReadMarkedStates()
	if err == nil {
		e.marks.addAll(states, mark)
	}
	return err
}

// Close makes the running exports fail soon.
func (e *Exporter) Close() { e.endLifetime() }

// Export answers request from source.
func (e *Exporter) Export(call rpc.IncomingCall, request *zephyrv1.ExportPartRequest, source Source) {
	if err := backup.ValidateRequest(request); err != nil {
		call.Fail(wire.Code_CODE_INVALID_ARGUMENT, "%v", err)
		return
	}
	files, err := e.openRepository(request.Location)
	if err = errors.Join(err, backup.CheckClusterID(request.ClusterId, source.ClusterID)); err != nil {
		call.Fail(wire.Code_CODE_FAILED_PRECONDITION, "%v", err)
		return
	}
	s := e.acquireSlot(request.RetainedView)
	if s == nil {
		call.Shed("the store is writing other parts of a backup")
		return
	}
	ctx, cancel := context.WithCancel(e.lifetime)
	e.loop.After(call.Deadline-e.loop.Now(), func() {
		if cancel(); !e.hasRunningExport() {
			e.buffers = nil
		}
	})
	export := &backup.Export{Request: request, Repository: files, PartBytes: e.partBytes, IsPaced: true, Buffer: e.takeBuffer()}
	e.run(ctx, export, source, s, func(reply *wire.Message) {
		cancel()
		if reply.GetExportPartResponse().GetIsViewRetained() {
			e.retainSlot(s)
		} else {
			e.releaseSlot(s)
		}
		e.buffers = append(e.buffers, export.Buffer)
		call.Reply(reply)
	})
}

func (e *Exporter) takeBuffer() (buffer []byte) {
	if last := len(e.buffers) - 1; last >= 0 {
		buffer, e.buffers = e.buffers[last], e.buffers[:last]
	}
	return buffer
}

func (e *Exporter) run(ctx context.Context, export *backup.Export, source Source, s *slot, done func(reply *wire.Message)) {
	e.workers.Run(func() error {
		rangeID := source.State.Range.RangeId
		if export.Prepare(ctx); s.snapshot == nil && export.CanPatch() {
			if isRead, err := e.readPatch(export, rangeID, s); err != nil || isRead && export.MergePatches(ctx) {
				return err
			}
		}
		return e.readReplica(export, rangeID, s)
	}, func(err error) {
		if source.IsStopped() {
			err = errRangeChanged // A view that overlaps the installation of a snapshot may lack any keys.
		}
		if err != nil {
			done(rpc.NewError(wire.Code_CODE_UNAVAILABLE, "read range %d: %v", source.State.Range.RangeId, err))
			return
		}
		response := &zephyrv1.ExportPartResponse{ClusterId: source.ClusterID, IsViewRetained: s.snapshot != nil}
		e.workers.Run(func() (err error) {
			response.Part, err = export.Write(ctx)
			return err
		}, func(err error) {
			switch {
			case err != nil && ctx.Err() != nil, errors.Is(err, repository.ErrTransient): // A retry may succeed.
				done(rpc.NewError(wire.Code_CODE_UNAVAILABLE, "%v", err))
			case err != nil:
				done(rpc.NewError(wire.Code_CODE_REPOSITORY_FAILED, "%v", err))
			default:
				done(&wire.Message{Body: &wire.Message_ExportPartResponse{ExportPartResponse: response}})
			}
		})
	})
}

// openView judges by the descriptor in the view, which may be newer than the source's. The keys of
// a frozen range may have newer values in the range that has absorbed it.
func (e *Exporter) openView(export *backup.Export, rangeID uint64, s *slot) (err error) {
	if s.snapshot == nil {
		if s.snapshot, err = e.machine.NewSnapshot(rangeID); err != nil {
			return err
		}
		e.marks.add(s.snapshot.GetState(), s.snapshot.GetView().GetChangeMark())
	}
	startKey, _ := backup.DecodeBound(export.Request.StartBound)
	if d := s.snapshot.GetState().Range; d.FrozenFor != nil || !routing.ContainsKey(d, startKey) {
		return errRangeChanged
	}
	return nil
}

// readPatch returns false if the part needs a scan.
func (e *Exporter) readPatch(export *backup.Export, rangeID uint64, s *slot) (isRead bool, err error) {
	defer s.closeView()
	since := e.marks.find(export.Request.Previous)
	if err := e.openView(export, rangeID, s); err != nil {
		return false, err
	}
	return export.ReadPatch(s.snapshot.GetView(), s.snapshot.GetState(), since)
}

func (e *Exporter) readReplica(export *backup.Export, rangeID uint64, s *slot) error {
	if err := e.openView(export, rangeID, s); err != nil {
		return err
	}
	if err := export.Read(s.snapshot.GetView(), s.snapshot.GetState()); err != nil {
		return err
	}
	if !export.Request.MayRetainView || !export.DividesKey() {
		s.closeView()
	}
	return nil
}
