package cache

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/zephyrline/zephyr/internal/base/batching"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/net/method"
)

const (
	loadWindow = 100 * time.Millisecond
	// A loop is crowded from crowdedRate requests per second of many clients on, and until they fall below uncrowdedRate.
	crowdedRate, uncrowdedRate = 40_000, 25_000
	// A loop offers affinity from when offerShare of its point fetches are cheap, and until withdrawalShare are.
	// Any other miss costs several times what affinity saves.
	offerShare, withdrawalShare = 0.95, 0.8
	// A crowded loop is dense from when the sender of a typical get sends denseSenderRate per second, and until that
	// falls below sparseSenderRate. A held reply is then likely to be joined by another.
	denseSenderRate, sparseSenderRate = 450, 300
	// One get in senderSampleStride selects the sender whose gets are counted.
	senderSampleStride = 512
	// The rate of a crowded loop falls by at most its whole value per rateMemory. One stall would otherwise end the
	// clients' affinities, and so double the packets while the loop has a backlog. journal/stall-recovery.md has the measurements.
	rateMemory = time.Second
	// A loop has many clients if the sender of a typical get has at most 1/manySendersDivisor of its requests.
	manySendersDivisor = 4
	// shareSmoothing is the inverse weight of a window in cheapShare and senderRate.
	shareSmoothing = 8
)

// loadMeter decides when a loop trades latency and hits for fewer packets, which are half of a crowded loop's work.
type loadMeter struct {
	loadWindowState
	// assumesDenseLoad is that of Config.
	assumesDenseLoad bool
	// requestRate is that of the last window, per second.
	requestRate float64
	packets     batching.PacketBudget
	// publishedSendInterval is that of packets, for other threads.
	publishedSendInterval atomic.Int64
	// A request from lastSender at lastRequestAt is in the same packet as the previous one.
	lastSender    event.Conn
	lastRequestAt time.Duration
}

type loadWindowState struct {
	windowStart time.Duration
	// These count since windowStart. A point fetch is cheap if the store in this process has the key in memory.
	// One for a range that this store lacks does not count, because a hint sends the next to another cache.
	requestCount, writeCount, fetchCount, cheapFetchCount, hintCount int
	cheapShare                                                       float64

	// sampledGetCount counts the gets of sampledSender since windowStart, and getCount all.
	sampledSender             replier
	getCount, sampledGetCount int
	senderRate                float64

	isCrowded, isDense bool
	// isFlooded is set if the loop is crowded, and mostly by writes. They form their batches in the stores' rounds, and are
	// answered together, so the loop's other delays would only slow the remaining tenants.
	isFlooded bool
	// affinityRate is wire.Message.affinity_request_rate.
	affinityRate uint32
}

// recordRequest takes the loop's time and pacing interval.
func (m *loadMeter) recordRequest(now, pacingInterval time.Duration) {
	m.requestCount++
	m.packets.RecordRequest()
	if now-m.windowStart >= loadWindow {
		m.finishWindow(now, pacingInterval)
	}
}

// recordSender counts the packets of clients, and keeps the intake of loop in step with their budget.
func (m *loadMeter) recordSender(loop event.Loop, sender event.Conn) {
	if now := loop.Now(); sender != m.lastSender || now != m.lastRequestAt {
		m.lastSender, m.lastRequestAt = sender, now
		if hasPeriodEnded := m.packets.RecordPacket(now); hasPeriodEnded {
			m.publishedSendInterval.Store(int64(m.packets.GetSendInterval()))
			loop.SetIntakeInterval(m.getIntakeInterval())
		}
	}
}

// recordGet estimates senderRate, and keeps the intake of loop in step with isDense.
func (m *loadMeter) recordGet(loop event.Loop, sender replier) {
	if m.getCount%senderSampleStride == 0 {
		m.sampledSender = sender
		loop.SetIntakeInterval(m.getIntakeInterval())
	} else if sender == m.sampledSender {
		m.sampledGetCount++
	}
	m.getCount++
}

func (m *loadMeter) getIntakeInterval() time.Duration {
	if m.isDense || m.isFlooded {
		return cmp.Or(m.packets.GetIntakeInterval(), batching.DenseIntakeInterval)
	}
	return m.packets.GetIntakeInterval()
}

// getReplyDelay returns how long the reply to r may wait for another to share a packet with.
func (m *loadMeter) getReplyDelay(loop event.Loop, r *request) time.Duration {
	switch isGet := r.method.Kind == method.KindLookup; {
	case isGet && m.isDense && m.affinityRate == 0: // After an offer the clients wait instead.
		return batching.GetDenseReplyDelay(r.arrivedAt, loop.Now())
	case isGet:
		return 0
	case m.isFlooded:
		return batching.FloodReplyDelay
	case m.isCrowded:
		return 2 * loop.GetPacingInterval()
	default:
		// A datagram costs more than the rest of a get, and the next batch probably has a get of this client.
		return loop.GetPacingInterval()
	}
}

func (m *loadMeter) finishWindow(now, pacingInterval time.Duration) {
	rate, minRate, minShare := float64(m.requestCount)/(now-m.windowStart).Seconds(), float64(crowdedRate), offerShare
	// Only the requests of different clients make a loop pace its intake, but the long iterations of a backlog do not.
	hasManySenders := pacingInterval >= batching.CacheIntake.MaxInterval/2
	if m.isCrowded {
		rate, minRate = max(rate, m.requestRate*(1-float64(now-m.windowStart)/float64(rateMemory))), uncrowdedRate
		hasManySenders = hasManySenders || m.senderRate > 0 && manySendersDivisor*m.senderRate <= rate
	}
	m.requestRate = rate
	if m.affinityRate != 0 {
		minShare = withdrawalShare
	}
	if m.fetchCount > 0 {
		m.cheapShare += (float64(m.cheapFetchCount)/float64(m.fetchCount) - m.cheapShare) / shareSmoothing
	}
	m.senderRate += (float64(m.sampledGetCount)/(now-m.windowStart).Seconds() - m.senderRate) / shareSmoothing
	hasMostlyWrites := 2*m.writeCount > m.requestCount
	isDense := m.senderRate >= denseSenderRate || m.isDense && m.senderRate >= sparseSenderRate
	m.loadWindowState = loadWindowState{windowStart: now, cheapShare: m.cheapShare, senderRate: m.senderRate}
	m.isCrowded = rate >= minRate && hasManySenders || m.assumesDenseLoad
	m.isDense = m.isCrowded && isDense || m.assumesDenseLoad
	m.isFlooded = m.isCrowded && hasMostlyWrites
	m.packets.HasBusySenders = m.isDense
	if m.isCrowded && m.cheapShare >= minShare {
		m.affinityRate = uint32(rate)
	}
}
