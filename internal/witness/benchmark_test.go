package witness

import (
	"encoding/binary"
	"fmt"
	"math"
	"testing"

	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

// BenchmarkHitRate models an unbounded cache in front of 64 ranges for 36 million writes, which is
// 6 minutes at 100,000 per second. It compares the hit rate with that of perfect invalidation.
// Reads follow Zipf(0.9) over 20 million keys. One write in ten does too, and the rest go to new keys.
func BenchmarkHitRate(b *testing.B) {
	for _, variant := range []struct {
		memoryMiB int64
		maxSlots  int
	}{{512, 0}, {128, 0}, {32, 0}, {512, 1}} {
		b.Run(fmt.Sprintf("MiB=%d/slots=%d", variant.memoryMiB, variant.maxSlots), func(b *testing.B) {
			for b.Loop() {
				actual, perfect := measureHitRates(newTestTagSet(variant.memoryMiB<<20, variant.maxSlots))
				b.ReportMetric(100*actual, "hit%")
				b.ReportMetric(100*perfect, "perfect%")
			}
		})
	}
}

func measureHitRates(tags *tagSet) (actual, perfect float64) {
	const rangeCount, keyCount, writeCount, readsPerWrite, theta = 64, 20_000_000, 36_000_000, 5, 0.9
	zipfScale := math.Pow(keyCount, 1-theta) - 1
	drawKey := func() uint64 { return uint64(math.Pow(1+zipfScale*tags.random.Float64(), 1/(1-theta))) }
	locateKey := func(key uint64) (*tagState, uint64) {
		var encoded [8]byte
		binary.LittleEndian.PutUint64(encoded[:], key)
		return tags.findOrCreate(routing.Tag{RangeID: key % rangeCount}), keys.Hash(encoded[:])
	}
	// Both hold the number of the write at which a key was filled, or 0.
	filledAt, perfectlyFilledAt := make([]uint32, keyCount+1), make([]uint32, keyCount+1)
	for now := uint32(1); now <= writeCount; now++ {
		key := keyCount + uint64(now)
		if now%10 == 0 {
			key = drawKey()
			perfectlyFilledAt[key] = 0
		}
		state, keyHash := locateKey(key)
		recordKeys(tags, state, routing.Position(now), keyHash)
		for range readsPerWrite {
			key := drawKey()
			if state, keyHash := locateKey(key); filledAt[key] != 0 && routing.Position(filledAt[key]) >= state.getBound(keyHash) {
				actual++
			} else {
				filledAt[key] = now
			}
			if perfectlyFilledAt[key] != 0 {
				perfect++
			}
			perfectlyFilledAt[key] = now
		}
	}
	return actual / (writeCount * readsPerWrite), perfect / (writeCount * readsPerWrite)
}

// BenchmarkFullTable measures the time per key in 64 tables that fill the default budget.
func BenchmarkFullTable(b *testing.B) {
	const rangeCount, batchSize = 64, 32
	s := newServer(simloop.NewWorld(1).StartProcess("witness"), Config{MemoryBytes: defaultMemoryBytes})
	tags, position := s.tags, routing.InitialPosition
	announceKey := func() {
		position++
		state := tags.findOrCreate(routing.Tag{RangeID: tags.random.Uint64N(rangeCount)})
		state.isInitialized = true
		state.renewedAt, _ = s.loop.ReadClocks()
		recordKeys(tags, state, position, tags.random.Uint64())
	}
	for !tags.arena.isFull() {
		announceKey()
	}
	b.Run("announce", func(b *testing.B) {
		for b.Loop() {
			announceKey()
		}
	})
	b.Run("check", func(b *testing.B) {
		request := newCheck(1, 0, make([]uint64, batchSize)...)
		var bounds []uint64
		for b.Loop() {
			for i := range batchSize {
				request.RangeIds[i], request.KeyHashes[i] = tags.random.Uint64N(rangeCount), tags.random.Uint64()
			}
			bounds = s.readBounds(request, bounds)
		}
		b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*batchSize), "ns/key")
	})
}
