package readpath

import (
	"bytes"
	"time"

	"github.com/zephyrline/zephyr/internal/base/event"
)

const (
	// meanSampleCost is the mean cost of the reads that one sample stands for.
	meanSampleCost = 64
	// sampleInterval is far below the interval at which a store evaluates its load.
	sampleInterval = 50 * time.Millisecond
)

// loadSampler passes the load of a Reader to Config.OnLoad. From another loop than the store's, it passes a sample.
type loadSampler struct {
	reader *Reader
	// remainingCost is what passes before the next sample.
	remainingCost int
	samples       []loadSample
	flusher       *event.Trigger
}

type loadSample struct {
	rangeID uint64
	key     []byte
	cost    int
}

func (s *loadSampler) initialize(reader *Reader) {
	s.reader, s.flusher = reader, event.NewTrigger(reader.loop, s.flushSamples)
}

func (s *loadSampler) record(item *Read, key []byte, cost int, isShared bool) {
	s.recordInRange(item.replica.rangeID, key, cost, isShared)
}

func (s *loadSampler) recordInRange(rangeID uint64, key []byte, cost int, isShared bool) {
	if s.reader.isOnStoreLoop {
		s.reader.source.config.OnLoad(rangeID, key, cost, isShared)
		return
	}
	s.remainingCost -= cost
	sampledCost := 0
	for s.remainingCost < 0 {
		// The distance varies, or it could alias with a periodic access pattern.
		s.remainingCost += 1 + s.reader.loop.Rand().IntN(2*meanSampleCost-1)
		sampledCost += meanSampleCost
	}
	if sampledCost > 0 {
		s.samples = append(s.samples, loadSample{rangeID, bytes.Clone(key), sampledCost})
		s.flusher.ScheduleAfter(sampleInterval)
	}
}

// flushSamples reports all as shared, because the caches beside the other replicas read those.
func (s *loadSampler) flushSamples() {
	config, samples := &s.reader.source.config, s.samples
	s.samples = nil
	config.Loop.Post(func() {
		for _, sample := range samples {
			config.OnLoad(sample.rangeID, sample.key, sample.cost, true)
		}
	})
}
