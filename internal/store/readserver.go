package store

import (
	"errors"

	"github.com/zeebo/xxh3"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/store/readpath"
)

// readServer connects package readpath to the store's Raft state, and answers the reads of other processes.
type readServer struct {
	*resources
	readIndexBatcher *readIndexBatcher
	applier          *applier
	load             *loadMonitor

	source *readpath.Source
	reader *readpath.Reader
	// onDone is reply, bound once. response and responseBody are memory for it.
	onDone       func(*readpath.Read)
	response     wire.Message
	responseBody wire.Message_ReadResponse
}

func newReadServer(shared *resources, readIndexBatcher *readIndexBatcher, applier *applier, load *loadMonitor) *readServer {
	s := &readServer{resources: shared, readIndexBatcher: readIndexBatcher, applier: applier, load: load}
	memoryBytes := s.config.MemoryBytes
	s.machine.SeedPassIDs(xxh3.HashString(s.self.Address) + uint64(s.loop.WallTime().UnixNano()))
	s.source = readpath.NewSource(readpath.Config{
		Loop: s.loop, Engine: s.engine, Machine: s.machine, WorkerCount: s.config.WorkerCount,
		MaxLookupBytes: getMaxLookupBytes(memoryBytes), MaxPageBytes: getMaxPageBytes(memoryBytes), PageCacheBytes: getPageCacheBytes(memoryBytes),
		OnWait: s.expediteApply, OnLoad: load.recordOwnRead, LookupWaits: &load.lookupWaits,
		CountShed: s.metrics.countShed, Reads: s.metrics.reads, Errors: s.metrics.readErrors, Logger: s.logger,
	})
	s.reader, s.onDone = s.source.NewReader(s.loop), s.reply
	return s
}

func (s *readServer) handleRequest(c call, request *wire.ReadRequest) {
	r := s.replicas.getAndPrefetch(request.RangeId)
	switch {
	case len(request.Accounts) != len(readpath.GetKeys(request)) || request.Scan != nil && len(request.Keys) > 0:
		c.Fail(wire.Code_CODE_INVALID_ARGUMENT, "a read needs keys or a scan, and one account for each")
	case r == nil:
		s.redirect(c, request, wire.Code_CODE_RANGE_MISMATCH)
	case !r.CanRead():
		c.Fail(wire.Code_CODE_UNAVAILABLE, "the replica of range %d on %s is not in service", request.RangeId, s.self.Address)
	case request.UseReadIndex:
		s.confirmAndRead(r, c, request)
	default:
		s.startRead(r, readpath.NewRead(r.published, request, c, s.onDone))
	}
}

func (s *readServer) startRead(r *localReplica, item *readpath.Read) {
	isStarted := s.reader.TryStart(item)
	switch {
	case isStarted:
	case item.Request.Scan != nil && r.IsTrailing(routing.Position(item.Request.MinPosition)):
		s.redirect(item.Call, item.Request, wire.Code_CODE_NOT_LEADER)
	default:
		s.reader.Start(item)
	}
}

func (s *readServer) confirmAndRead(r *localReplica, c call, request *wire.ReadRequest) {
	switch l := r.leader; {
	case l == nil:
		s.redirect(c, request, wire.Code_CODE_NOT_LEADER)
	case l.readIndex.isFull():
		s.metrics.countShed(len(request.Accounts))
		c.Shed(readpath.ErrShed.Error())
	default:
		item := readpath.NewRead(r.published, request, c, s.onDone)
		s.readIndexBatcher.confirm(l, func(result confirmation) {
			item.MinIndex = max(result.CommitIndex, l.writes.findLateWrite(item.Request, s.loop.WallTime()))
			if result.isConfirmed() {
				s.reader.Start(item)
			} else {
				s.redirect(c, item.Request, wire.Code_CODE_NOT_LEADER)
			}
		})
	}
}

func (s *readServer) redirect(c call, request *wire.ReadRequest, code wire.Code) {
	s.replicas.redirect(c, code, request.RangeId, readpath.GetKeys(request)...)
}

func (s *readServer) reply(item *readpath.Read) {
	switch err, rangeID := item.Err, item.Request.RangeId; {
	case err == nil:
		s.responseBody.ReadResponse, s.response.Body = &item.Response, &s.responseBody
		item.Call.Reply(&s.response)
		if page := item.Response.Page; page != nil {
			s.loop.RecycleBuffer(page.Items)
		}
	case errors.Is(err, readpath.ErrMismatch):
		s.redirect(item.Call, item.Request, wire.Code_CODE_RANGE_MISMATCH)
	case errors.Is(err, readpath.ErrLagging):
		item.Call.Fail(wire.Code_CODE_DEADLINE_EXCEEDED, "range %d has applied only up to %s", rangeID, routing.Position(item.Response.Position))
	case errors.Is(err, readpath.ErrShed):
		item.Call.Shed(err.Error())
	default:
		item.Call.Fail(wire.Code_CODE_UNAVAILABLE, "read range %d on %s: %v", rangeID, s.self.Address, err)
	}
}

// expediteApply is readpath.Config.OnWait.
func (s *readServer) expediteApply(rangeID, index uint64) {
	if r := s.replicas.get(rangeID); r != nil && r.CanRead() {
		r.execute(r.AwaitCommit(index))
		s.applier.schedule(r)
	}
}
