package apply

import (
	"encoding/binary"
	"errors"
	"time"

	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/store/dedup"
)

// historyStore persists a dedup.History in parts, so that a change costs only its own size. Part 0
// has the spans, and each later part has writes.
type historyStore struct {
	committed dedup.History
	lastPart  uint64
	// horizon is the value of kindHorizon, or 0 once a commit has deleted it.
	horizon int64
}

func loadHistoryStore(reader *Reader) (*historyStore, error) {
	value, err := reader.Get(encodeLocalKey(kindHorizon))
	if err != nil {
		return nil, err
	}
	s := &historyStore{}
	s.horizon, _ = binary.Varint(value)
	var parts []dedup.History
	start, end := getLocalSpan(kindRequestHistory)
	scanErr := reader.visitSpan(start, end, func(key, value []byte) bool {
		var part dedup.History
		part, err = dedup.DecodeHistory(value)
		parts, s.lastPart = append(parts, part), getKeyComponent(key, 0)
		return err == nil
	})
	s.committed = s.committed.Merge(parts...)
	return s, errors.Join(scanErr, err)
}

// convertHorizon returns the history for data that has only the highest expired first-sent time.
// A horizon inside or after the window comes from a wrong clock, and would refuse current writes.
func convertHorizon(horizon int64, wallTime time.Time) dedup.History {
	return dedup.NewHistoryAt(min(horizon, wallTime.Add(-dedup.Window).UnixMilli()))
}

// commitBatch commits batch, which may be empty, together with what history adds to the stored one.
func (s *historyStore) commitBatch(engine storage.Engine, batch storage.Batch, history dedup.History) error {
	change := history.GetChange(s.committed)
	if change.DropsWrites {
		_, end := getLocalSpan(kindRequestHistory)
		batch.DeletedSpans = append(batch.DeletedSpans, storage.Span{Start: encodeLocalKey(kindRequestHistory, 1), End: end})
	}
	if change.Spans != nil {
		batch.Set(encodeLocalKey(kindRequestHistory, 0), change.Spans)
	}
	if change.Writes != nil {
		s.lastPart++
		batch.Set(encodeLocalKey(kindRequestHistory, s.lastPart), change.Writes)
	}
	if s.horizon != 0 {
		start, end := getLocalSpan(kindHorizon)
		batch.DeletedSpans = append(batch.DeletedSpans, storage.Span{Start: start, End: end})
	}
	if len(batch.Writes) == 0 && len(batch.DeletedSpans) == 0 {
		return nil
	}
	if err := engine.Commit(batch); err != nil {
		return err
	}
	s.committed, s.horizon = history, 0
	return nil
}
