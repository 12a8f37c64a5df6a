package readpath

import (
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/storage/blockio"
)

const (
	// maxLoopReads bounds the lookups that one iteration makes itself. The rest queue for workers.
	maxLoopReads = 256
	// A point read waits while its connection has maxLookupBacklogBytes unsent. Scans stop before that.
	maxLookupBacklogBytes = 2 * maxScanBacklogBytes
)

// Reader performs the reads of one loop, on which all its methods must be called.
type Reader struct {
	source *Source
	loop   event.Loop
	// isOnStoreLoop means that loop is Config.Loop.
	isOnStoreLoop bool

	trigger *event.Trigger
	// loopBatch has the point reads of this iteration, and spareBatch is memory for the next.
	loopBatch, spareBatch lookupBatch
	waiting               waitSet
	queue                 *jobQueue
	// load is nil on the store's loop, which reports each read.
	load     *LoadSampler
	isClosed bool
}

// NewReader returns a reader for loop, on which it must be called.
func (s *Source) NewReader(loop event.Loop) *Reader {
	r := &Reader{source: s, loop: loop, isOnStoreLoop: loop == s.config.Loop}
	r.trigger = event.NewTrigger(loop, func() {
		r.runLoopReads()
		r.queue.startJobs()
	})
	r.waiting.initialize(r)
	if !r.isOnStoreLoop {
		r.load = NewLoadSampler(loop, s.postSamples)
	}
	r.queue = newJobQueue(r)
	return r
}

// FindReplica is Source.FindReplica.
func (r *Reader) FindReplica(rangeID uint64) *Replica { return r.source.FindReplica(rangeID) }

// GetIterationCapacity returns how many lookups that need the disk the caller may start per iteration without a growing
// backlog, if the disk keeps up. It is never 0, because a slow disk must not hold up the work that does not need it.
func (r *Reader) GetIterationCapacity() int {
	lookups := &r.queue.lookups
	return max(blockio.LoopQueueDepth/4, 2*blockio.LoopQueueDepth-lookups.runningCost-lookups.GetCost())
}

// Start performs item as soon as its replica has caught up. It may end the read before it returns.
func (r *Reader) Start(item *Read) {
	if !r.TryStart(item) {
		r.waiting.add(item)
	}
}

// TryStart is like Start, but does nothing and returns false if the replica has yet to catch up.
func (r *Reader) TryStart(item *Read) bool {
	request, state := item.Request, item.replica.state.Load()
	d, applied := state.descriptor, state.getPosition()
	switch {
	case r.isClosed || !item.replica.isReadable.Load() || d.WitnessEpoch > request.WitnessEpoch:
		r.fail(item, ErrMismatch)
	case d.WitnessEpoch < request.WitnessEpoch || uint64(applied) < request.MinPosition || applied.Index() < item.MinIndex:
		if r.loop.Now() < item.WaitDeadline {
			return false
		}
		item.Response.Position = uint64(applied)
		r.fail(item, ErrLagging)
	case d.RestoringCell != 0:
		r.fail(item, routing.ErrRestoring)
	case slices.ContainsFunc(GetKeys(request), func(key []byte) bool { return !state.servesKey(key) }):
		r.fail(item, ErrMismatch)
	default:
		item.Response.Position, item.rangeEnd = uint64(applied), d.EndKey
		r.trigger.Schedule()
		if request.Scan != nil || item.NeedsDisk || len(r.loopBatch.lookups)+len(request.Keys) > maxLoopReads || item.hasReplyBacklog() {
			request.Scan, item.rangeVersion = r.applyMinAge(request.Scan), clusterversion.GetRangeVersion(d)
			r.queue.admit(item)
		} else {
			r.loopBatch.addRead(item)
		}
	}
	return true
}

// applyMinAge returns scan, which may be nil, or a copy whose cutoff also holds by this process's clock. That of the
// cache may be ahead.
func (r *Reader) applyMinAge(scan *wire.Scan) *wire.Scan {
	if scan.GetQueue().GetMinAgeNanoseconds() > 0 {
		scan = scan.CloneVT()
		garbage := scan.Queue
		garbage.MaxReplacedUnixNanoseconds = min(garbage.MaxReplacedUnixNanoseconds, r.loop.WallTime().UnixNano()-garbage.MinAgeNanoseconds)
	}
	return scan
}

// runLoopReads answers the point reads of this iteration that do not need the disk, and queues the
// others. A lookup costs less than handing it to a worker, and its reply leaves an iteration sooner.
func (r *Reader) runLoopReads() {
	if len(r.loopBatch.reads) == 0 {
		return
	}
	r.loopBatch, r.spareBatch = r.spareBatch, r.loopBatch // A callback may start another read.
	batch := &r.spareBatch
	batch.readCached(r.source.config.Engine)
	for _, item := range batch.reads {
		if hasPendingLookup(item.memory.lookups) {
			item.copyValues()
			r.queue.admit(item)
			continue
		}
		for _, key := range item.Request.Keys {
			r.recordLoad(item.replica.rangeID, key, 1, false)
		}
		r.finish(item)
	}
	batch.reset()
}

// finish follows the read of the engine.
func (r *Reader) finish(item *Read) {
	switch {
	case item.replica.GetPosition(item.Request.WitnessEpoch) == 0: // The second check.
		r.fail(item, ErrMismatch)
	case item.Err != nil:
		r.source.config.Errors.Inc()
		r.fail(item, item.Err)
	default:
		r.deliverResponse(item)
	}
}

func (r *Reader) deliverResponse(item *Read) {
	r.source.config.Reads.Add(float64(len(item.Request.Accounts) - len(item.Response.ShedIndexes)))
	item.Response.Values = item.memory.values
	for _, lookup := range item.memory.lookups {
		item.Response.Values = append(item.Response.Values, lookup.Value)
	}
	if page := item.Response.Page; page != nil {
		r.queue.scanCosts.recordCost(item.Request.Accounts[0], int(page.Cost))
		r.recordLoad(item.replica.rangeID, item.Request.Scan.StartKey, int(page.Cost), true)
	}
	item.onDone(item)
	item.recycle()
}

func (r *Reader) recordLoad(rangeID uint64, key []byte, cost int, isShared bool) {
	if r.isOnStoreLoop {
		r.source.config.OnLoad(rangeID, key, cost, isShared)
	} else {
		r.load.Record(rangeID, key, cost)
	}
}

func (r *Reader) shed(item *Read) {
	r.source.config.CountShed(len(item.Request.Accounts) - len(item.Response.ShedIndexes))
	r.fail(item, ErrShed)
}

func (r *Reader) fail(item *Read, err error) {
	item.Err = err
	item.onDone(item)
	item.recycle()
}

// Close ends the reads that have not reached the engine with ErrMismatch, as it does all later ones. It calls done
// once the reader has stopped using the engine.
func (r *Reader) Close(done func()) {
	r.isClosed = true
	r.waiting.retryAll()
	for _, item := range r.loopBatch.reads {
		r.fail(item, ErrMismatch)
	}
	r.loopBatch.reset()
	r.queue.close(done)
}
