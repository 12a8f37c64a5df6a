package cache

import (
	"slices"

	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/cache/entrytable"
)

// inheritance moves a cache entry from a tag that a split has ended to the tag that followed:
//
//	An entry at position p under the ended tag is also the key's state at the start of the next
//	tag, if two initialized witnesses report no write to the key above p under the ended tag.
//
// The cache knows of the split from an applied descriptor, so every write of the ended tag was
// committed, and thus witnessed, before it asked. The moved entry is at routing.InitialPosition,
// which is not above any real position, and is served only after an ordinary check.
type inheritance struct {
	// from is the zero value unless the attempt is an inheritance. Its candidate is then the entry.
	from, to routing.Tag
}

func (i *inheritance) isActive() bool { return i.from != routing.Tag{} }

// startInheritance reports whether the attempt has become an inheritance of entry, whose value is in
// r.valueBuffer. Another attempt follows, whatever the outcome.
func (r *read) startInheritance(entry entrytable.Entry) bool {
	lineage := r.target.lineage
	index := slices.Index(lineage[:len(lineage)-1], entry.Tag)
	if index < 0 || entry.Tag == r.lastInheritedTag || len(r.target.witnesses) == 0 {
		return false
	}
	r.inheritance, r.lastInheritedTag = inheritance{from: entry.Tag, to: lineage[index+1]}, entry.Tag
	r.candidate = candidate{position: entry.Position, value: entry.Value}
	r.queryWitnesses(witnessNotQueried) // A split keeps the witnesses.
	r.evaluateInheritance()
	return true
}

func (r *read) evaluateInheritance() {
	supportCount, awaitedCount := 0, 0
	for index, status := range r.check.statuses {
		if status == witnessAnswered && r.check.bounds[index] <= r.candidate.position {
			supportCount++
		} else if r.isAnswerExpected(index) {
			awaitedCount++
		}
	}
	if supportCount >= routing.WitnessQuorum {
		r.worker.entries.store(r.key, entrytable.Entry{Tag: r.inheritance.to, Position: routing.InitialPosition, Value: r.candidate.value})
	} else if supportCount+awaitedCount >= routing.WitnessQuorum {
		return
	}
	r.attempt++
	r.task.startAttempt()
}
