package lsm

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/zephyrline/zephyr/internal/storage"
)

// referenceCount never rises from 0.
type referenceCount struct{ atomic.Int32 }

func (c *referenceCount) tryAcquire() bool {
	for count := c.Load(); count > 0; count = c.Load() {
		if c.CompareAndSwap(count, count+1) {
			return true
		}
	}
	return false
}

// version is the memtables and the tree at one moment. Only its first memtable still changes.
type version struct {
	number uint64
	// memTables is newest first. The version holds a reference to each.
	memTables []*memTable
	tree      tree
	// directory is that of tree.
	directory *fileDirectory
	// pins counts the short reads, plus 1 while the version is current.
	pins referenceCount
}

// spanPin keeps the files that one version has in some spans. Views and merges last long, and would
// keep the disk from being freed if they pinned all files of their version.
type spanPin struct {
	versionNumber uint64
	spans         []storage.Span
}

// versionSet has the current version, and finds the files and memtables that nobody reads any more.
type versionSet struct {
	memTables *memTablePool
	// onUnpin is called, without the mutex, when an obsolete file may have lost its last pin.
	onUnpin func()
	current atomic.Pointer[version]
	// hasObsoleteFiles mirrors obsoleteFiles.
	hasObsoleteFiles atomic.Bool

	// mutex guards the fields below and the replacement of current. It is never held for I/O.
	mutex sync.Mutex
	// retired has the earlier versions that may be pinned.
	retired  []*version
	spanPins []*spanPin
	// obsoleteFiles have no extent in the current tree.
	obsoleteFiles []*file
}

// pin returns the current version, which the caller must unpin soon. It never waits.
func (s *versionSet) pin() *version {
	for {
		if v := s.current.Load(); v.pins.tryAcquire() {
			return v
		}
	}
}

func (s *versionSet) unpin(v *version) {
	if v.pins.Add(-1) > 0 {
		return
	}
	for _, t := range v.memTables {
		s.memTables.release(t)
	}
	s.reportUnpin()
}

// pinSpans returns the current version, whose files in pin.spans stay until unpinSpans.
func (s *versionSet) pinSpans(pin *spanPin) *version {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	v := s.current.Load()
	pin.versionNumber, s.spanPins = v.number, append(s.spanPins, pin)
	return v
}

func (s *versionSet) unpinSpans(pin *spanPin) {
	s.mutex.Lock()
	s.spanPins = slices.DeleteFunc(s.spanPins, func(other *spanPin) bool { return other == pin })
	s.mutex.Unlock()
	if pin.versionNumber != s.current.Load().number {
		s.reportUnpin()
	}
}

func (s *versionSet) reportUnpin() {
	if s.hasObsoleteFiles.Load() {
		s.onUnpin()
	}
}

// publish makes a version current. added and removed are the differences of its tree from the current
// one. Calls must not overlap.
func (s *versionSet) publish(memTables []*memTable, t tree, directory *fileDirectory, added, removed []runExtent) {
	next := &version{memTables: memTables, tree: t, directory: directory}
	next.pins.Store(1)
	for _, table := range memTables {
		table.references.Add(1)
	}
	s.mutex.Lock()
	previous := s.current.Load()
	if previous != nil {
		next.number = previous.number + 1
		s.retired = append(slices.DeleteFunc(s.retired, func(v *version) bool { return v.pins.Load() == 0 }), previous)
	}
	s.countExtents(next.number, added, removed)
	s.current.Store(next)
	s.mutex.Unlock()
	if previous != nil {
		s.unpin(previous)
	}
}

func (s *versionSet) countExtents(versionNumber uint64, added, removed []runExtent) {
	for _, e := range added {
		if e.file.extentCount++; e.file.extentCount == 1 {
			e.file.addedAt = versionNumber
		}
	}
	for _, e := range removed {
		if e.file.extentCount--; e.file.extentCount == 0 {
			e.file.removedAt, s.obsoleteFiles = versionNumber, append(s.obsoleteFiles, e.file)
			s.hasObsoleteFiles.Store(true)
		}
	}
}

// takeUnusedFiles returns the obsolete files that are not pinned, and forgets them.
func (s *versionSet) takeUnusedFiles() (unused []*file) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var pinned []*file
	for _, f := range s.obsoleteFiles {
		if s.isPinned(f) {
			pinned = append(pinned, f)
		} else {
			unused = append(unused, f)
		}
	}
	s.obsoleteFiles = pinned
	s.hasObsoleteFiles.Store(len(pinned) > 0)
	return unused
}

func (s *versionSet) isPinned(f *file) bool {
	hasFile := func(versionNumber uint64) bool { return f.addedAt <= versionNumber && versionNumber < f.removedAt }
	return slices.ContainsFunc(s.retired, func(v *version) bool { return v.pins.Load() > 0 && hasFile(v.number) }) ||
		slices.ContainsFunc(s.spanPins, func(pin *spanPin) bool {
			return hasFile(pin.versionNumber) && slices.ContainsFunc(pin.spans, f.span.Overlaps)
		})
}
