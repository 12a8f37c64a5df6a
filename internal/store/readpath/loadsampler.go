package readpath

import (
	"bytes"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/intmap"
)

const (
	// meanSampleCost is the mean cost of the reads that one sample of a busy range stands for.
	meanSampleCost = 64
	// closedSampleInterval is far below the interval at which a store evaluates its load.
	closedSampleInterval = 50 * time.Millisecond
	// openSampleInterval is longer, because each range that has been read has an open sample.
	openSampleInterval = 250 * time.Millisecond
)

// LoadSampler condenses the reads of one loop into samples. Only their keys are random: the costs of a range's samples sum
// to those of its reads, so a range with a single read has load too.
type LoadSampler struct {
	loop    event.Loop
	deliver func([]*wire.ReadSample)
	// remainingCost is what passes before a read closes the open sample of its range.
	remainingCost int
	// open has the newest sample of each of openRangeIDs, to which the next reads add their cost.
	open         intmap.Map[*wire.ReadSample]
	openRangeIDs []uint64
	closed       []*wire.ReadSample

	closedFlusher, openFlusher *event.Trigger
}

// NewLoadSampler returns a sampler that calls deliver on loop. deliver takes ownership of the samples.
func NewLoadSampler(loop event.Loop, deliver func([]*wire.ReadSample)) *LoadSampler {
	s := &LoadSampler{loop: loop, deliver: deliver}
	s.closedFlusher, s.openFlusher = event.NewTrigger(loop, s.flushClosed), event.NewTrigger(loop, s.flushOpen)
	return s
}

// Record counts reads at key that cost as much as cost lookups. It does not retain key.
func (s *LoadSampler) Record(rangeID uint64, key []byte, cost int) {
	s.remainingCost -= cost
	switch sample := s.open.Get(rangeID); {
	case sample == nil:
		s.openRangeIDs = append(s.openRangeIDs, rangeID)
		s.openFlusher.ScheduleAfter(openSampleInterval)
	case s.remainingCost >= 0:
		sample.Cost += uint32(cost)
		return
	default:
		s.closed = append(s.closed, sample)
		s.closedFlusher.ScheduleAfter(closedSampleInterval)
	}
	s.open.Set(rangeID, &wire.ReadSample{RangeId: rangeID, Key: bytes.Clone(key), Cost: uint32(cost)})
	if s.remainingCost < 0 { // The distance varies, or it could alias with a periodic access pattern.
		s.remainingCost = s.loop.Rand().IntN(2*meanSampleCost - 1)
	}
}

func (s *LoadSampler) flushOpen() {
	for _, rangeID := range s.openRangeIDs {
		s.closed = append(s.closed, s.open.Get(rangeID))
		s.open.Set(rangeID, nil)
	}
	s.openRangeIDs = s.openRangeIDs[:0]
	s.flushClosed()
}

func (s *LoadSampler) flushClosed() {
	if samples := s.closed; len(samples) > 0 {
		s.closed = nil
		s.deliver(samples)
	}
}
