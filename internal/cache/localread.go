package cache

import (
	"errors"
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/admission"
	"github.com/zephyrline/zephyr/internal/base/batching"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/store/readpath"
)

const (
	// localWaitTimeout is how long the local replica may take to reach a barrier. It is a few times the latency of
	// a write, so only a replica that lags or is cut off misses it.
	localWaitTimeout = 25 * time.Millisecond
	// lagPenalty is how long no read waits for the local replica after that.
	lagPenalty = time.Second
)

var errNoLocalResult = &wire.Error{Code: wire.Code_CODE_UNAVAILABLE}

// localReader performs fetches at the store in the cache's process, without a message. Their results are
// those that the store would have sent, and pass the same test against the barrier.
type localReader struct {
	fetcher *fetcher
	// reader is nil unless a store is attached.
	reader *readpath.Reader
	// postponed holds the reads that start after the checks of their iteration have left.
	postponed []*readpath.Read
	// scans wait for others to share a worker's job with, until scanStarter fires.
	scans       []*readpath.Read
	scanStarter *event.Trigger
	// request is memory for newRead. The functions are methods, bound once.
	request          wire.ReadRequest
	onDone           func(*readpath.Read)
	onIterationStart func()
}

// AttachStore lets the cache read the replicas of the store in its process. No store may be attached.
func (c *Cache) AttachStore(source *readpath.Source) {
	for _, w := range c.workers {
		w.loop.Post(func() {
			l := &w.fetcher.local
			l.fetcher, l.reader, l.onDone, l.onIterationStart = w.fetcher, source.NewReader(w.loop), l.finishRead, l.startPostponed
			l.scanStarter = event.NewTrigger(w.loop, l.startScans)
		})
	}
}

// DetachStore undoes AttachStore, and calls done on the first loop once no loop uses the store.
func (c *Cache) DetachStore(done func()) {
	runOnWorkers(c.workers, func(w *worker, finish func()) {
		l := &w.fetcher.local
		l.startPostponed()
		l.startScans()
		closing := l.reader
		l.reader = nil
		closing.Close(finish)
	}, done)
}

// tryStart is startFetch at the local replica. It reports whether that is usable.
func (l *localReader) tryStart(r *read, minPosition routing.Position) bool {
	if l.reader == nil || r.hasFailedLocally {
		return false
	}
	f, target := l.fetcher, r.target
	replica, now := l.findReplica(target), f.worker.loop.Now()
	position := replica.GetPosition(target.tag.WitnessEpoch)
	if position == 0 || position < minPosition && now < target.lagPenaltyEnd {
		return false
	}
	store := l.findStore(target, replica)
	if !store.health.CheckHealth(now) {
		return false
	}
	started := f.beginFetch(r, store, minPosition)
	started.callCount++
	item := l.newRead(replica, started, now)
	item.NeedsDisk = r.hasMissedMemory && minPosition == 0
	switch {
	case r.scan != nil && f.worker.load.isDense:
		l.scans = append(l.scans, item)
		l.scanStarter.ScheduleAfter(batching.DenseScanDelay)
	case minPosition != 0:
		l.reader.Start(item)
	default:
		if len(l.postponed) == 0 {
			f.worker.loop.Post(l.onIterationStart)
		}
		l.postponed = append(l.postponed, item)
	}
	return true
}

// isIterationFull reports whether this iteration has produced as many reads as the next one can submit to the disk. Further
// gets would only lengthen it, which lowers the rate of disk reads, and then wait where they cost more than in the admitter.
func (l *localReader) isIterationFull() bool {
	return l.reader != nil && len(l.postponed) >= l.reader.GetIterationCapacity()
}

func (l *localReader) isStoreFlooded() bool { return l.reader != nil && l.reader.IsStoreFlooded() }

// hasReached reports whether the local replica has applied position. Reading it then costs less than any message.
func (l *localReader) hasReached(target *rangeState, position routing.Position) bool {
	return l.findReplica(target).GetPosition(target.tag.WitnessEpoch) >= position
}

// findReplica returns the replica of target in this process if findStore accepts it, and otherwise nil.
func (l *localReader) findReplica(target *rangeState) *readpath.Replica {
	if l.reader == nil {
		return nil
	}
	if target.localReader == l.reader && target.localReplica.GetPosition(target.tag.WitnessEpoch) != 0 {
		return target.localReplica
	}
	replica := l.reader.FindReplica(target.tag.RangeID)
	if replica == nil || l.findStore(target, replica) == nil {
		return nil
	}
	target.localReader, target.localReplica = l.reader, replica
	return replica
}

// findStore returns the store of replica if a remote fetch could go there too, and otherwise nil. Range IDs
// and store IDs repeat in other clusters, and a store that has lost its disk can join another than its cache.
func (l *localReader) findStore(target *rangeState, replica *readpath.Replica) *storeClient {
	owner := replica.GetOwner()
	index := slices.IndexFunc(target.replicas, func(store *storeClient) bool { return store.id == owner.StoreID })
	if index < 0 || owner.ClusterID != l.fetcher.worker.getClusterID() {
		return nil
	}
	return target.replicas[index]
}

func (l *localReader) newRead(replica *readpath.Replica, pending *fetch, now time.Duration) *readpath.Read {
	request := &l.request
	request.RangeId, request.WitnessEpoch, request.MinPosition = pending.target.tag.RangeID, pending.target.tag.WitnessEpoch, uint64(pending.minPosition)
	request.Keys, request.Scan, request.Accounts = request.Keys[:0], pending.scan, append(request.Accounts[:0], pending.work.Account)
	if pending.scan == nil {
		request.Keys = append(request.Keys, pending.key)
	}
	item := readpath.NewRead(replica, request, rpc.IncomingCall{Deadline: now + readTimeout, IsBackground: pending.work.Class == admission.ClassBackground}, l.onDone)
	item.Context, item.WaitDeadline = pending, now+localWaitTimeout
	return item
}

func (l *localReader) startPostponed() { l.startReads(&l.postponed) }

func (l *localReader) startScans() { l.startReads(&l.scans) }

func (l *localReader) startReads(items *[]*readpath.Read) {
	for _, item := range *items {
		l.reader.Start(item)
	}
	*items = resetSlice(*items)
}

func (l *localReader) finishRead(item *readpath.Read) {
	f, pending := l.fetcher, item.Context.(*fetch)
	result := candidate{position: routing.Position(item.Response.Position), page: item.Response.Page}
	var failure *wire.Error
	switch {
	case item.Err == nil:
		f.worker.stats.localReads.Add(1)
		pending.target.mismatchCount = 0
		pending.target.recordPosition(result.position)
		if pending.scan == nil {
			result.value = item.Response.Values[0]
		}
		if !item.HasNeededJob() && pending.scan == nil {
			f.worker.load.cheapFetchCount++
		}
	case errors.Is(item.Err, readpath.ErrShed):
		failure = errShedKey
	case errors.Is(item.Err, readpath.ErrLagging):
		failure, pending.target.lagPenaltyEnd = errNoLocalResult, f.worker.loop.Now()+lagPenalty
	default:
		failure = errNoLocalResult
	}
	if item.Err == nil && pending.minPosition == 0 { // Otherwise the store's penalty would only ever grow.
		pending.store.health.RecordReply(pending.sentAt, f.worker.loop.Now())
	}
	if item.Call.QueueWait > 0 {
		pending.recordQueueWait(item.Call.QueueWait)
	}
	f.finishCall(pending, pending.store, result, failure)
}
