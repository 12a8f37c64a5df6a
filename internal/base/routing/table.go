package routing

import (
	"bytes"

	"github.com/google/btree"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

// Table maps keys and range IDs to the newest known routes.
//
// Updates may arrive in any order. What remains of a partly overlapped older descriptor still
// answers for its other keys, so a key that once had a route always has one. A table is safe for
// concurrent readers while nothing updates or clones it.
type Table struct {
	byKey intervalMap[*wire.Route]
	// byID holds the routes that answer for their own start key. A range keeps its start key for
	// life, so any other route is outdated.
	byID    *btree.BTreeG[idEntry]
	version uint64
}

type idEntry struct {
	rangeID uint64
	route   *wire.Route
}

// NewTable returns an empty table.
func NewTable() *Table {
	return &Table{
		byKey: newIntervalMap[*wire.Route](),
		byID:  btree.NewG(treeDegree, func(a, b idEntry) bool { return a.rangeID < b.rangeID }),
	}
}

// Clone returns an independent copy in constant time.
func (t *Table) Clone() *Table { return &Table{byKey: t.byKey.clone(), byID: t.byID.Clone()} }

// Len returns the number of ranges.
func (t *Table) Len() int { return t.byID.Len() }

// Find returns the newest route that contains key, or nil.
func (t *Table) Find(key []byte) *wire.Route {
	found, _ := t.byKey.find(key)
	return found.value
}

// FindInterval is like Find, and also returns the run of keys around key that the route answers for.
func (t *Table) FindInterval(key []byte) (route *wire.Route, start, end []byte) {
	found, _ := t.byKey.find(key)
	return found.value, found.start, found.end
}

// GetVersion returns a number that rises with every change of this table.
func (t *Table) GetVersion() uint64 { return t.version }

// FindBefore returns the newest route that contains the keys just below key, or nil.
func (t *Table) FindBefore(key []byte) *wire.Route {
	found, _ := t.byKey.findBefore(key)
	return found.value
}

// Covers reports whether every key of span has a route of at least the span's generation, which no
// newer route overlaps. What remains of an outdated descriptor does not tell where its keys are.
func (t *Table) Covers(span *wire.Span) bool {
	cursor := span.StartKey
	t.byKey.ascend(cursor, func(part interval[*wire.Route]) bool {
		d := part.value.Range
		isWhole := bytes.Equal(part.start, d.StartKey) && bytes.Equal(part.end, d.EndKey)
		if bytes.Compare(part.start, cursor) > 0 || d.Generation < span.Generation || !isWhole {
			return false
		}
		cursor = part.end
		return bytes.Compare(cursor, span.EndKey) < 0
	})
	return bytes.Compare(cursor, span.EndKey) >= 0
}

// FindByID returns the newest route of a range, or nil if it is unknown or was merged away.
func (t *Table) FindByID(rangeID uint64) *wire.Route {
	entry, _ := t.byID.Get(idEntry{rangeID: rangeID})
	return entry.route
}

// Ascend visits the routes that answer for from and all later keys, in key order, until visit
// returns false. While the table has seen only a part of a split, it also visits the outdated
// descriptor, once for each run of keys that it answers for. visit must not update the table.
func (t *Table) Ascend(from []byte, visit func(*wire.Route) bool) {
	t.byKey.ascend(from, func(part interval[*wire.Route]) bool { return visit(part.value) })
}

// Export returns up to limit routes from the given key on, and the key at which to continue,
// which is nil at the end.
func (t *Table) Export(from []byte, limit int) (routes []*wire.Route, next []byte) {
	t.byKey.ascend(from, func(part interval[*wire.Route]) bool {
		if len(routes) == limit {
			next = part.start
			return false
		}
		routes = append(routes, part.value)
		return true
	})
	return routes, next
}

// Update adds route, which must not be modified afterwards, and reports whether the table changed.
// For each key the higher generation wins, and for each range the newer leader hint.
func (t *Table) Update(route *wire.Route) bool {
	isChanged, _ := t.Replace(route)
	return isChanged
}

// Replace is like Update, and also returns the ranges that route proves to be merged away.
func (t *Table) Replace(route *wire.Route) (isChanged bool, removedRangeIDs []uint64) {
	if route.GetRange() == nil {
		return false, nil
	}
	if known := t.FindByID(route.Range.RangeId); known != nil {
		if combined := combineRoutes(known, route); combined.Range.Generation == route.Range.Generation {
			route = combined
		} else if combined != known {
			// The outdated descriptor may still be the newest one for keys that were split off.
			t.overlayRoute(combined)
			isChanged = true
		}
	}
	isOverlaid, removedRangeIDs := t.overlayRoute(route)
	return isChanged || isOverlaid, removedRangeIDs
}

func (t *Table) overlayRoute(route *wire.Route) (isChanged bool, removedRangeIDs []uint64) {
	d := route.Range
	isChanged, overwritten := t.byKey.overlay(interval[*wire.Route]{d.StartKey, d.EndKey, route}, func(existing *wire.Route) bool {
		if existing.Range.Generation != d.Generation {
			return existing.Range.Generation < d.Generation
		}
		return existing.Range.RangeId == d.RangeId && hasNewerHint(route, existing)
	})
	for _, part := range overwritten {
		if old := part.value.Range; old.RangeId != d.RangeId && bytes.Equal(part.start, old.StartKey) {
			t.byID.Delete(idEntry{rangeID: old.RangeId})
			removedRangeIDs = append(removedRangeIDs, old.RangeId)
		}
	}
	if isChanged {
		t.version++
	}
	if isChanged && t.Find(d.StartKey) == route {
		t.byID.ReplaceOrInsert(idEntry{d.RangeId, route})
	}
	return isChanged, removedRangeIDs
}

// combineRoutes returns the newer descriptor of one range with the newer leader hint. It returns
// known if update adds nothing.
func combineRoutes(known, update *wire.Route) *wire.Route {
	newer, older := known, update
	if update.Range.Generation > known.Range.Generation {
		newer, older = update, known
	}
	if !hasNewerHint(older, newer) {
		return newer
	}
	return &wire.Route{Range: newer.Range, LeaderStoreId: older.LeaderStoreId, Term: older.Term}
}

// hasNewerHint reports whether a has a later term than b, or names the leader that b lacks.
func hasNewerHint(a, b *wire.Route) bool {
	return a.Term > b.Term || a.Term == b.Term && a.LeaderStoreId != 0 && b.LeaderStoreId == 0
}
