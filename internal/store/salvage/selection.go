package salvage

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/store/apply"
)

// selection is a span with the newest copy that can read it.
type selection struct {
	storage.Span
	*rangeCopy
	// notCurrentCause is nil if the span has every acknowledged write.
	notCurrentCause error
}

func (s selection) lacksQueueRecords() bool { return slices.ContainsFunc(s.lostQueueSpans, s.Overlaps) }

// compareState orders state against another state of one of its keys. The generations of a key never fall.
func compareState(state *wire.RangeState, generation, position uint64) int {
	return cmp.Or(cmp.Compare(state.Range.Generation, generation), cmp.Compare(state.AppliedPosition, position))
}

// selectCopies fills s.selections. It reads each selected span once, so that no export meets damage halfway through a key.
func (s *Salvage) selectCopies(ctx context.Context) error {
	slices.SortStableFunc(s.copies, func(a, b *rangeCopy) int {
		return cmp.Or(compareState(b.state, a.state.Range.Generation, a.state.AppliedPosition), cmp.Compare(len(a.lostQueueSpans), len(b.lostQueueSpans)))
	})
	for _, c := range s.copies {
		if c.state.LacksKeys {
			continue
		}
		for _, span := range s.listUnselected(apply.GetSpan(c.state.Range)) {
			damaged, err := c.findDamage(ctx, span)
			if err != nil {
				return fmt.Errorf("read %s: %w", c.disk.path, err)
			}
			for _, readable := range subtractSpans(span, damaged) {
				s.selections = slices.Insert(s.selections, s.findSelection(readable.Start), selection{Span: readable, rangeCopy: c})
			}
		}
	}
	for index := range s.selections {
		s.selections[index].notCurrentCause = s.checkCurrency(index)
	}
	return nil
}

// findDamage returns the keys of span that have an unreadable record.
func (c *rangeCopy) findDamage(ctx context.Context, span storage.Span) (owners []storage.Span, _ error) {
	for _, keyspace := range keys.Keyspaces {
		if !keyspace.IsBackedUp {
			continue
		}
		stored := storage.Span{Start: keyspace.GetBound(span.Start), End: keyspace.GetBound(span.End)}
		damaged, err := c.disk.visitRecords(stored, c.state, func(_, _ []byte) error { return ctx.Err() })
		if err != nil {
			return nil, err
		}
		for _, stored := range damaged {
			owners = append(owners, apply.GetOwnerSpan(stored))
		}
	}
	return owners, nil
}

// findSelection returns the index of the first selection that ends after key.
func (s *Salvage) findSelection(key []byte) int {
	return sort.Search(len(s.selections), func(index int) bool { return bytes.Compare(s.selections[index].End, key) > 0 })
}

func (s *Salvage) listUnselected(span storage.Span) []storage.Span {
	var selected []storage.Span
	for index := s.findSelection(span.Start); index < len(s.selections) && s.selections[index].Overlaps(span); index++ {
		selected = append(selected, s.selections[index].Span)
	}
	return subtractSpans(span, selected)
}

// subtractSpans returns span without removed, whose elements overlap it. It sorts removed.
func subtractSpans(span storage.Span, removed []storage.Span) (remaining []storage.Span) {
	slices.SortFunc(removed, func(a, b storage.Span) int { return bytes.Compare(a.Start, b.Start) })
	for _, next := range removed {
		remaining, span.Start = append(remaining, storage.Span{Start: span.Start, End: next.Start}), storage.GetMaxKey(span.Start, next.End)
	}
	return slices.DeleteFunc(append(remaining, span), storage.Span.IsEmpty)
}

// checkCurrency returns the notCurrentCause of the selection with index. Those before it have theirs.
func (s *Salvage) checkCurrency(index int) error {
	selected := s.selections[index]
	d := selected.state.Range
	if err := s.checkVoters(d); err != nil {
		return err
	}
	if last := s.logs[d.RangeId].last; selected.state.AppliedPosition < uint64(last) {
		return fmt.Errorf("no readable replica reaches position %s", last)
	}
	for _, newer := range s.copies {
		if newer.state.Range.Generation > d.Generation && apply.GetSpan(newer.state.Range).Overlaps(selected.Span) {
			return fmt.Errorf("range %d has taken over the keys, and is unreadable", newer.state.Range.RangeId)
		}
	}
	if d.FrozenFor != nil && (index == 0 || !s.selections[index-1].excludesMerge(d)) {
		return fmt.Errorf("range %d may have absorbed it", d.FrozenFor.LeftRangeId)
	}
	if selected.lacksQueueRecords() {
		return errors.New("some of its garbage or change records are damaged")
	}
	return nil
}

// excludesMerge reports whether s proves that no range has absorbed frozen.
func (s selection) excludesMerge(frozen *wire.Descriptor) bool {
	left, intent := s.state.Range, frozen.FrozenFor
	return routing.IsMergeAborted(frozen, left) ||
		s.notCurrentCause == nil && (left.RangeId == frozen.RangeId || left.RangeId == intent.LeftRangeId && left.Generation == intent.LeftGeneration)
}
