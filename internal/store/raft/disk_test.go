package raft

import "slices"

// testDisk has only what a node has saved. Like a store's log, it writes one batch while the next one
// fills, and a batch that only has commit indexes may stay unwritten.
type testDisk struct {
	// synced is the log that survives a crash.
	synced Log
	// writes and waiting are the records and messages that wait for a sync. The batch in flight has the
	// first writingCount and releasedCount of them.
	writes                      []diskWrite
	waiting                     []Message
	writingCount, releasedCount int
}

// diskWrite has entries, or else a hard state.
type diskWrite struct {
	entries  []Entry
	state    HardState
	mustSync bool
}

// startSync extends the batch in flight to all that has been saved.
func (d *testDisk) startSync() {
	if slices.ContainsFunc(d.writes, func(write diskWrite) bool { return write.mustSync }) {
		d.writingCount = len(d.writes)
	}
	d.releasedCount = len(d.waiting)
}

// finishSync makes the batch in flight durable, and returns the messages that have waited for it.
func (d *testDisk) finishSync() (released []Message) {
	for _, write := range d.writes[:d.writingCount] {
		if d.synced.append(write.entries); write.entries == nil {
			d.synced.HardState = write.state
		}
	}
	released = d.waiting[:d.releasedCount]
	*d = testDisk{synced: d.synced, writes: d.writes[d.writingCount:], waiting: d.waiting[d.releasedCount:]}
	return released
}

// hasSynced reports whether entry, or a snapshot that covers it, is durable.
func (d *testDisk) hasSynced(entry Entry) bool {
	return d.synced.Contains(entry.Position) || entry.Position.Index() < d.synced.base.Index()
}
