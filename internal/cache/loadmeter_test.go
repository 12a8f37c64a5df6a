package cache

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/base/batching"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/net/method"
)

func TestLoopOffersAffinityWhileItIsCrowdedAndItsMissesAreCheap(t *testing.T) {
	var meter loadMeter
	var now time.Duration
	paced := batching.CacheIntake.MaxInterval
	for _, step := range []struct {
		description        string
		rate, cheapPercent int
		pacingInterval     time.Duration
		isCrowded, offers  bool
	}{
		{"a moderate rate", 30_000, 100, paced, false, false},
		{"a single client", 50_000, 90, 0, false, false},
		{"some remote fetches", 50_000, 90, paced, true, false},
		{"only local fetches", 50_000, 100, paced, true, true},
		{"somewhat less of both", 30_000, 90, paced, true, true},
		{"data beyond memory", 50_000, 50, paced, true, false},
		{"a low rate", 20_000, 100, paced, false, false},
	} {
		for index := range 5 * step.rate {
			now += time.Second / time.Duration(step.rate)
			meter.fetchCount++
			if index%100 < step.cheapPercent {
				meter.cheapFetchCount++
			}
			meter.recordRequest(now, step.pacingInterval)
		}
		require.Equal(t, step.isCrowded, meter.isCrowded, step.description)
		require.Equal(t, step.offers, meter.affinityRate != 0, step.description)
		if step.offers {
			require.InEpsilon(t, step.rate, meter.affinityRate, 0.01)
		}
	}
}

type pacedLoop struct {
	event.Loop
	now, intakeLimit time.Duration
}

func (l *pacedLoop) Now() time.Duration                    { return l.now }
func (l *pacedLoop) GetPacingInterval() time.Duration      { return batching.CacheIntake.MaxInterval }
func (l *pacedLoop) SetIntakeInterval(limit time.Duration) { l.intakeLimit = limit }

func TestLoopHoldsRepliesToGetsOnlyIfOthersAreLikelyToJoinThem(t *testing.T) {
	var meter loadMeter
	loop, random, senders := &pacedLoop{}, rand.New(rand.NewPCG(1, 1)), make([]callbackReplier, 2000)
	for _, step := range []struct {
		rate, senderCount int
		isDense           bool
	}{{80_000, 2000, false}, {80_000, 230, false}, {80_000, 100, true}, {80_000, 200, true}, {80_000, 400, false}, {20_000, 10, false}} {
		for range 5 * step.rate {
			loop.now += time.Second / time.Duration(step.rate)
			meter.recordRequest(loop.now, loop.GetPacingInterval())
			meter.recordGet(loop, &senders[random.IntN(step.senderCount)])
		}
		require.Equal(t, step.isDense, loop.intakeLimit > 0, "%+v", step)
		require.Equal(t, step.isDense, meter.getReplyDelay(loop, &request{method: method.Get.Method, arrivedAt: loop.now}) > 0, "%+v", step)
		require.Zero(t, meter.getReplyDelay(loop, &request{method: method.Get.Method, arrivedAt: loop.now - 2*time.Millisecond}))
	}
	meter.isDense, meter.affinityRate = true, 80_000
	require.Zero(t, meter.getReplyDelay(loop, &request{method: method.Get.Method, arrivedAt: loop.now}), "the clients wait instead")
}

func TestLoopShortensItsDelaysDuringAFloodOfWrites(t *testing.T) {
	var meter loadMeter
	loop := &pacedLoop{}
	for _, step := range []struct {
		rate, writePercent int
		isFlooded          bool
	}{{20_000, 90, false}, {50_000, 90, true}, {50_000, 16, false}} {
		for index := range step.rate {
			loop.now += time.Second / time.Duration(step.rate)
			meter.recordRequest(loop.now, loop.GetPacingInterval())
			if index%100 < step.writePercent {
				meter.writeCount++
			}
		}
		require.Equal(t, step.isFlooded, meter.getIntakeInterval() == batching.DenseIntakeInterval, "%+v", step)
		require.Equal(t, step.isFlooded, meter.getReplyDelay(loop, &request{method: method.Put.Method}) == batching.FloodReplyDelay, "%+v", step)
	}
}

func TestLoopKeepsItsOfferThroughAStallAndItsBacklog(t *testing.T) {
	const rate = 100_000
	meter, loop, random, senders := loadMeter{}, &pacedLoop{}, rand.New(rand.NewPCG(1, 1)), make([]callbackReplier, 50)
	meter.cheapShare = 1
	sendGets := func(count, senderCount int, pacingInterval time.Duration) (hasAlwaysOffered bool) {
		hasAlwaysOffered = true
		for range count {
			loop.now += time.Second / rate
			meter.recordRequest(loop.now, pacingInterval)
			meter.recordGet(loop, &senders[random.IntN(senderCount)])
			hasAlwaysOffered = hasAlwaysOffered && meter.isDense && meter.affinityRate >= rate/2
		}
		return hasAlwaysOffered
	}
	sendGets(3*rate+rate/100, len(senders), loop.GetPacingInterval())
	loop.now += 300 * time.Millisecond
	require.True(t, sendGets(rate, len(senders), 0), "long iterations read each connection rarely")
	sendGets(rate, 1, 0)
	require.False(t, meter.isCrowded, "a single client remains")

	sendGets(3*rate, len(senders), loop.GetPacingInterval())
	loop.now += rateMemory
	sendGets(1, len(senders), loop.GetPacingInterval())
	require.False(t, meter.isCrowded, "the loop has been idle")
}
