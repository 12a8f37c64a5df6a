package admission

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

// BenchmarkQueue times one Push and one start, behind a backlog of 10,000 items.
func BenchmarkQueue(b *testing.B) {
	const backlogCount, iterationCount = 10_000, 500
	for _, test := range []struct {
		name                    string
		accountCount, laneCount uint32
	}{{"OneFlow", 1, 1}, {"OneAccountWith100Lanes", 1, 100}, {"100Accounts", 100, 1}, {"OneItemPerAccount", math.MaxUint32, 1}} {
		b.Run(test.name, func(b *testing.B) {
			q, random := NewQueue(math.MaxInt, MaxStandingWait, func(*int, time.Duration) { b.Fatal("an item was shed") }), rand.NewPCG(1, 2)
			now, freeCount, item := time.Second, 0, new(int)
			tryStart := func(*int, time.Duration) Verdict {
				if freeCount--; freeCount < 0 {
					return ResourceFull
				}
				return Started
			}
			b.ReportAllocs()
			for b.Loop() {
				bits := random.Uint64()
				q.Push(Work{Account: uint32(bits) % test.accountCount, Lane: uint32(bits>>32) % test.laneCount, Cost: 1, Deadline: now + time.Hour}, item, now)
				if q.GetCost() == backlogCount+iterationCount {
					now, freeCount = now+time.Millisecond, iterationCount
					q.Serve(now, tryStart)
				}
			}
		})
	}
}
