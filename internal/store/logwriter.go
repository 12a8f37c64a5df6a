package store

import (
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/batching"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/store/liveness"
	"github.com/zephyrline/zephyr/internal/store/raft"
	"github.com/zephyrline/zephyr/internal/store/raftlog"
	"github.com/zephyrline/zephyr/internal/store/replica"
)

const (
	// lazyWriteTicks bounds how long commit indexes and peers' durable positions stay unwritten.
	lazyWriteTicks = 5
)

// logWriter is the group commit of all replicas: while one batch is being synced, the next one
// fills. Records reach the disk in the order of the calls.
type logWriter struct {
	*resources
	peers *liveness.Tracker
	// rounds aligns the syncs with the rounds of proposals.
	rounds *batching.Rounds

	file *raftlog.Log
	// trigger starts a write at the end of the iteration. timer does once the round's entries are overdue.
	trigger, timer *event.Trigger
	// onWriteStarted lets other work use the time of a sync.
	onWriteStarted func()
	// entryPool reuses no entry to which a batch may refer.
	entryPool *replica.EntryPool

	// open is the batch that is filling, and other the one that is, or last was, being written.
	open, other *logBatch
	isWriting   bool
	// syncedNumber is the number of the last batch that is durable.
	syncedNumber uint64

	// durablePosition is what the store advertises. It moves only with entries and votes: otherwise two
	// stores would keep syncing each other's durable positions for ever.
	durablePosition *wire.DurableLogPosition
	// onDurablePosition is called when durablePosition has moved, before anything that waits for the sync.
	onDurablePosition func()
	// handleSynced takes each message whose batch is durable.
	handleSynced func(r *localReplica, message *raft.Message) replica.Actions
	// stateGeneration is the newest generation of the state that a batch has recorded.
	stateGeneration uint64
	// bytesSinceCheckpoint counts what was written after the last checkpoint header.
	bytesSinceCheckpoint int
	onSegmentStarted     func()
}

type logBatch struct {
	raftlog.Batch
	number                  uint64
	advancesDurablePosition bool
	startsSegment           bool
	// messages and callbacks wait for the batch to be durable.
	messages  []waitingMessage
	callbacks []func()
}

type waitingMessage struct {
	replica *localReplica
	message raft.Message
}

func (b *logBatch) isAwaited() bool { return len(b.messages) > 0 || len(b.callbacks) > 0 }

func newLogWriter(
	shared *resources, peers *liveness.Tracker, rounds *batching.Rounds, file *raftlog.Log, bootPosition *wire.DurableLogPosition,
) *logWriter {
	w := &logWriter{resources: shared, peers: peers, rounds: rounds, file: file, durablePosition: bootPosition}
	w.open, w.other = &logBatch{number: 1}, &logBatch{}
	w.trigger = event.NewTrigger(w.loop, w.write)
	w.timer = event.NewTrigger(w.loop, func() {
		if w.open.isAwaited() {
			w.write()
		}
	})
	return w
}

func (w *logWriter) saveEntries(r *localReplica, entries []raft.Entry) {
	w.open.Append(r.getGroupID(), entries)
	w.markWritten(r)
}

func (w *logWriter) saveHardState(r *localReplica, state raft.HardState, mustSync bool) {
	w.open.SetHardState(r.getGroupID(), state)
	if mustSync {
		w.markWritten(r)
	}
}

func (w *logWriter) markWritten(r *localReplica) {
	r.lastWrite, w.open.advancesDurablePosition = w.open.number, true
}

func (w *logWriter) isSynced(number uint64) bool { return number <= w.syncedNumber }

// awaitBatch returns the batch with number, which must not be durable yet, and schedules its write.
func (w *logWriter) awaitBatch(number uint64) *logBatch {
	if number != w.open.number {
		return w.other
	}
	if !w.open.isAwaited() {
		w.scheduleWrite()
	}
	return w.open
}

// deliverAfterSync delivers message once r.lastWrite, which is not durable yet, is.
func (w *logWriter) deliverAfterSync(r *localReplica, message *raft.Message) {
	batch := w.awaitBatch(r.lastWrite)
	batch.messages = append(batch.messages, waitingMessage{r, *message})
}

func (w *logWriter) scheduleWrite() {
	if delay := w.rounds.GetSyncDelay(w.loop.WallTime()); delay > 0 {
		w.timer.ScheduleAfter(delay)
	} else {
		w.trigger.Schedule()
	}
}

func (w *logWriter) scheduleAwaitedWrite() {
	if w.open.isAwaited() {
		w.scheduleWrite()
	}
}

// finishEntriesOf follows the entries that the store with storeID, which may be this one, has added in a round.
func (w *logWriter) finishEntriesOf(storeID uint32) {
	w.rounds.RecordEntries(storeID, w.loop.WallTime())
	w.scheduleAwaitedWrite()
}

func (w *logWriter) write() {
	if w.isWriting {
		return
	}
	batch := w.open
	w.peers.SaveDurablePositions(batch.SetPeerDurablePosition)
	w.saveStateGeneration()
	w.open, w.other, w.isWriting = w.other, batch, true
	w.open.number = batch.number + 1
	if w.onSegmentStarted != nil {
		w.saveSegmentHeader()
	}
	// A power loss may destroy the blocks that are being written, on all stores at once.
	batch.EndsBlock = (batch.advancesDurablePosition || batch.startsSegment) && w.config.Identity.GetClusterVersion() >= clusterversion.V6
	w.writeBatch(batch)
	w.onWriteStarted()
}

// writeBatch may have to wait for disk space or file descriptors. Meanwhile the log is stalled, so
// the store acknowledges nothing and soon takes no part in Raft, which bounds the open batch.
func (w *logWriter) writeBatch(batch *logBatch) {
	w.monitor.Disk.StartSync(w.loop.Now())
	var durablePosition *wire.DurableLogPosition
	w.workers.MustRun("write the Raft log", func() (err error) {
		durablePosition, err = w.file.Write(&batch.Batch, batch.startsSegment)
		return err
	}, func() {
		w.metrics.logSyncSeconds.Observe(w.monitor.Disk.FinishSync(w.loop.Now()).Seconds())
		w.finishWrite(batch, durablePosition)
	})
}

func (w *logWriter) finishWrite(batch *logBatch, durablePosition *wire.DurableLogPosition) {
	w.syncedNumber, w.isWriting = batch.number, false
	w.entryPool.HandleBatchSynced()
	if batch.advancesDurablePosition {
		w.durablePosition = durablePosition
		w.bytesSinceCheckpoint += batch.GetLogBytes()
		w.onDurablePosition()
	}
	if batch.startsSegment {
		w.bytesSinceCheckpoint = 0
	}
	for index := range batch.messages {
		prefetchReplicas(batch.messages, index, func(waiting *waitingMessage) *localReplica { return waiting.replica })
		waiting := &batch.messages[index]
		waiting.replica.execute(w.handleSynced(waiting.replica, &waiting.message))
	}
	for _, callback := range batch.callbacks {
		callback()
	}
	batch.Clear()
	clear(batch.messages)
	clear(batch.callbacks)
	batch.messages = batch.messages[:0]
	batch.callbacks, batch.advancesDurablePosition, batch.startsSegment = batch.callbacks[:0], false, false
	w.scheduleAwaitedWrite()
}

// runAfterSync calls callback once all that has been saved is durable.
func (w *logWriter) runAfterSync(callback func()) {
	batch := w.awaitBatch(w.open.number)
	batch.callbacks = append(batch.callbacks, callback)
}

func (w *logWriter) tick() {
	if !w.isWriting && w.tickCount%lazyWriteTicks == 0 && (w.open.Len() > 0 || w.peers.HasUnsavedDurablePositions() || w.monitor.HasSlowDisk()) {
		w.scheduleWrite()
	}
}

func (w *logWriter) isStalled() bool { return w.monitor.Disk.IsStalled() }

// reset records that the log of r starts anew after base.
func (w *logWriter) reset(r *localReplica, base routing.Position) { w.open.Reset(r.getGroupID(), base) }

// saveStateGeneration makes a batch vouch for the snapshots that its records may continue.
func (w *logWriter) saveStateGeneration() {
	if generation := w.machine.GetGeneration(); generation > w.stateGeneration {
		w.open.SetStateGeneration(generation)
		w.stateGeneration = generation
	}
}

// startSegment calls done once a new segment is durable that holds all that the replicas need
// beyond their applied state.
func (w *logWriter) startSegment(done func()) {
	w.onSegmentStarted = done
	w.runAfterSync(func() {})
}

// saveSegmentHeader must fill an empty batch: an earlier record could continue entries that only
// an older segment has.
func (w *logWriter) saveSegmentHeader() {
	w.open.startsSegment = true
	for _, r := range w.replicas.list() {
		if r.GetID() == 0 {
			continue
		}
		w.open.Rebase(r.getGroupID(), r.GetApplied())
		w.open.Append(r.getGroupID(), r.GetLog().GetEntriesAfter(r.GetApplied().Index()))
		w.saveHardState(r, r.GetLog().HardState, false)
	}
	for _, id := range w.replicas.listUnclaimedLogs() {
		log := w.replicas.recoveredLogs[id]
		w.open.Rebase(id, log.Base)
		w.open.Append(id, log.Entries)
		w.open.SetHardState(id, log.HardState)
	}
	w.open.callbacks, w.onSegmentStarted = append(w.open.callbacks, w.onSegmentStarted), nil
}
