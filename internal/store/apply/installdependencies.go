package apply

import (
	"sync/atomic"

	"github.com/zephyrline/zephyr/internal/storage"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

// installDependencies tells whether a snapshot can be installed without a flush.
//
// An ingestion is durable at once, and sorts below the memtables. So these must first be flushed:
//
//   - The keys and records of the replicas that it replaces, which would hide its own.
//   - The split or removal that vacated its span. A deleted span would hide its keys, and a crash
//     would restore an overlapping replica.
//   - Its deduplication records and history, without which a retry would apply again after a crash.
//   - The format version, without which the data would not open.
type installDependencies struct {
	// changeCount counts the committed batches that created, changed or destroyed a descriptor, and
	// the write of the format version.
	changeCount atomic.Int64
	// flushedChangeCount is a sum of changeCount and the commits of the deduplication history that is
	// known to be durable.
	flushedChangeCount atomic.Int64
}

// flushDependencies flushes the memtables if they may hold a dependency of the snapshot.
func (w *SnapshotWriter) flushDependencies(replaced []*wire.Descriptor) error {
	d := &w.machine.dependencies
	changeCount := d.changeCount.Load() + w.machine.requests.getHistoryCommitCount()
	if len(replaced) == 0 && !w.hasRequestRecords && changeCount == d.flushedChangeCount.Load() {
		return nil
	}
	if err := w.machine.engine.Flush(storage.Urgent); err != nil {
		return err
	}
	// If a concurrent call has stored a higher value, this only causes another flush.
	d.flushedChangeCount.Store(changeCount)
	return nil
}
