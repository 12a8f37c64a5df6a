package controller

import (
	"bytes"
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

// coverage tells whether the controller knows every range of its cell. Reports alone cannot: a
// range whose stores are all down is in none of them. The directory says which keys to expect.
type coverage struct {
	cell *cellController
	// The spans from nextKey on have not been examined yet. It is nil once all have been.
	nextKey []byte
	// missing holds spans of the cell whose keys lacked a route when last checked.
	missing []*wire.Span
}

func newCoverage(c *cellController) *coverage {
	v := &coverage{cell: c, nextKey: []byte(keys.UserStart)}
	for _, cell := range []uint32{c.term.Cell, rootCell} {
		start, end := keys.GetSystemSpan(cell)
		v.missing = append(v.missing, &wire.Span{StartKey: start, EndKey: end})
	}
	return v
}

// examineDirectory reads one chunk of the directory per iteration.
func (v *coverage) examineDirectory() {
	var spans []*wire.Span
	spans, v.nextKey = v.cell.directory.ExportSpans(v.nextKey)
	v.expect(spans)
	if v.nextKey != nil {
		v.cell.loop.Post(v.examineDirectory)
	} else {
		v.cell.checkReports()
		v.cell.scheduler.requestPlan()
	}
}

// expect adds those of spans that belong to the cell.
func (v *coverage) expect(spans []*wire.Span) {
	for _, span := range spans {
		if span.Cell == v.cell.term.Cell && !v.isCovered(span) {
			v.missing = append(v.missing, span)
		}
	}
}

// expectKeys adds the keys from start to end, if there are any.
func (v *coverage) expectKeys(start, end []byte) {
	if bytes.Compare(start, end) < 0 {
		v.expect([]*wire.Span{{StartKey: start, EndKey: end, Cell: v.cell.term.Cell}})
	}
}

// check drops the missing spans, from both ends, up to one that still lacks a route.
func (v *coverage) check() {
	for len(v.missing) > 1 && v.isCovered(v.missing[len(v.missing)-1]) {
		v.missing = v.missing[:len(v.missing)-1]
	}
	for len(v.missing) > 0 && v.isCovered(v.missing[0]) {
		if v.missing = v.missing[1:]; len(v.missing) == 0 {
			v.cell.scheduler.requestPlan()
		}
	}
}

// isCovered ignores the parts of span that the directory has since assigned to other cells.
func (v *coverage) isCovered(span *wire.Span) bool {
	c := v.cell
	if keys.IsSystem(span.StartKey) {
		return c.ranges.routes.Covers(span) || keys.GetSystemCell(span.StartKey) == rootCell && !c.mayHostRoot()
	}
	return !slices.ContainsFunc(c.directory.FindOverlaps(span.StartKey, span.EndKey), func(current *wire.Span) bool {
		current.StartKey = slices.MaxFunc([][]byte{current.StartKey, span.StartKey}, bytes.Compare)
		current.EndKey = slices.MinFunc([][]byte{current.EndKey, span.EndKey}, bytes.Compare)
		return current.Cell == c.term.Cell && !c.ranges.routes.Covers(current)
	})
}

// isComplete reports whether every key of the cell has a route that is not known to be outdated.
func (v *coverage) isComplete() bool {
	return v.cell.directory.header.Version > 0 && v.nextKey == nil && len(v.missing) == 0
}

// lacksKeys reports whether keys that are or may be in the cell are known to have no route. After a rebuild, a key without a
// span may be in any cell.
func (v *coverage) lacksKeys() bool {
	c := v.cell
	return len(v.missing) > 0 || c.getEpoch() > 0 && !c.directory.hasAllSpans()
}

func (v *coverage) mayLackRanges() bool { return !v.isComplete() || v.lacksKeys() }

// isFinal reports whether the table has every range that a member can report. The keys without a route, if there
// are any, are then only on stores that are no longer members.
func (v *coverage) isFinal() bool {
	c := v.cell
	return v.isComplete() || c.rootClient.isDirectoryCurrent && v.nextKey == nil &&
		!slices.ContainsFunc(c.members.nodes, func(n *node) bool { return n.isStore() && !n.hasCurrentReport() })
}

// isConfirmed reports whether the table proves which stores hold each key of the cell. A complete
// table does not: its only report of a range may be from a store that has missed splits and moves.
// It examines every route.
func (v *coverage) isConfirmed() bool { return v.isComplete() && v.areRoutesConfirmed() }

// areRoutesConfirmed is isConfirmed for the keys that have a route. It requires isFinal.
func (v *coverage) areRoutesConfirmed() bool {
	c := v.cell
	isConfirmed := c.rootClient.isDirectoryCurrent
	c.ranges.routes.Ascend(nil, func(route *wire.Route) bool {
		isConfirmed = isConfirmed && (c.ranges.isHeldByQuorum(route.Range) || !v.isExpected(route))
		return isConfirmed
	})
	return isConfirmed
}

// isExpected reports whether route answers for keys of the cell. It requires isFinal.
func (v *coverage) isExpected(route *wire.Route) bool {
	c, d := v.cell, route.Range
	if routing.IsSystem(d) {
		return d.Cell == c.term.Cell
	}
	return c.ranges.routes.Covers(newSpan(d)) && (c.ranges.find(d.RangeId) != nil ||
		slices.ContainsFunc(c.directory.FindOverlaps(d.StartKey, d.EndKey), func(span *wire.Span) bool { return span.Cell == c.term.Cell }))
}
