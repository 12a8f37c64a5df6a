package witness

import (
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/intmap"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

const (
	// A history ends after historyLifetime or maxHistoryKeyCount keys. The witnesses of a range that is
	// being read initialize its tag within milliseconds.
	historyLifetime    = time.Minute
	maxHistoryKeyCount = 8 << 10
)

// writeHistory has the hash of every key that the leader's log writes under one tag.
type writeHistory struct {
	witnessEpoch uint32
	// gate identifies the leader's term. A later term may have entries that this store never announced.
	gate      *Gate
	keyHashes []uint64
}

// historyTable holds the write histories of the new tags that a store leads. With a history, a
// witness initializes a tag without a floor, which would invalidate the entries that caches have
// carried over a split.
type historyTable struct {
	loop    event.Loop
	byRange intmap.Map[*writeHistory]
}

// record is called for each entry that a leader announces, in log order. announcement may be nil.
func (t *historyTable) record(rangeID uint64, gate *Gate, index uint64, announcement *wire.Announcement) {
	if index == routing.InitialPosition.Index()+1 {
		t.start(rangeID, &writeHistory{witnessEpoch: 1, gate: gate})
	}
	switch history := t.byRange.Get(rangeID); {
	case announcement.GetIsSplit():
		t.start(rangeID, &writeHistory{witnessEpoch: announcement.WitnessEpoch + 1, gate: gate})
	case history == nil || announcement == nil:
	case announcement.RaisesFloor || len(history.keyHashes)+len(announcement.KeyHashes) > maxHistoryKeyCount:
		t.end(rangeID, history)
	default:
		history.keyHashes = append(history.keyHashes, announcement.KeyHashes...)
	}
}

func (t *historyTable) start(rangeID uint64, history *writeHistory) {
	t.byRange.Set(rangeID, history)
	t.loop.After(historyLifetime, func() { t.end(rangeID, history) })
}

func (t *historyTable) end(rangeID uint64, history *writeHistory) {
	if history.keyHashes = nil; t.byRange.Get(rangeID) == history {
		t.byRange.Set(rangeID, nil)
	}
}

// find returns the history of a tag in the current term of its leader, or nil.
func (t *historyTable) find(tag routing.Tag) *writeHistory {
	if history := t.byRange.Get(tag.RangeID); history != nil && history.witnessEpoch == tag.WitnessEpoch && !history.gate.isClosed {
		return history
	}
	return nil
}
