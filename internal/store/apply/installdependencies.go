package apply

import (
	"slices"
	"sync"

	"github.com/zephyrline/zephyr/internal/storage"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

// installDependencies tells whether a snapshot can be installed without a flush, which takes a busy store seconds.
//
// An ingestion is durable at once, and sorts below the memtables. So these must first be flushed:
//
//   - The keys and records of the replicas that it replaces, which would hide its own.
//   - The split or removal that vacated its span. A deleted span would hide its keys, and a crash
//     would restore an overlapping replica.
//   - Its deduplication records and history, unless it has a receivedRequests of them.
//   - The format version, without which the data would not open.
type installDependencies struct {
	mutex sync.Mutex
	// changes has the committed descriptors that only a memtable may have.
	changes []descriptorChange
}

// descriptorChange is the creation, change or destruction of a replica.
type descriptorChange struct {
	rangeID uint64
	span    storage.Span
	// memTableNumber is at least that of the memtable with the change.
	memTableNumber uint64
}

func newDescriptorChange(d *wire.Descriptor) descriptorChange {
	return descriptorChange{rangeID: d.RangeId, span: GetSpan(d)}
}

// addChanges follows the commit of changes to engine.
func (d *installDependencies) addChanges(engine storage.Engine, changes ...descriptorChange) {
	status := engine.GetStatus()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if len(d.changes) > 0 && d.changes[0].memTableNumber < status.OldestMemTableNumber {
		d.changes = slices.DeleteFunc(d.changes, func(c descriptorChange) bool { return c.memTableNumber < status.OldestMemTableNumber })
	}
	for _, change := range changes {
		change.memTableNumber = status.NewestMemTableNumber
		d.changes = append(d.changes, change)
	}
}

// hasUnflushedChange reports whether only a memtable may have a change of the range with descriptor, or in its span.
func (d *installDependencies) hasUnflushedChange(engine storage.Engine, descriptor *wire.Descriptor) bool {
	oldestNumber, span := engine.GetStatus().OldestMemTableNumber, GetSpan(descriptor)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.ContainsFunc(d.changes, func(c descriptorChange) bool {
		return c.memTableNumber >= oldestNumber && (c.rangeID == descriptor.RangeId || c.span.Overlaps(span))
	})
}

// flushDependencies flushes the memtables if they may hold a dependency of the snapshot.
func (w *SnapshotWriter) flushDependencies(replaced []*wire.Descriptor) error {
	m := w.machine
	if len(replaced) > 0 || w.requests.isIncomplete || m.dependencies.hasUnflushedChange(m.engine, w.state.Range) {
		return m.engine.Flush(storage.Urgent)
	}
	return nil
}
