package batching

import "time"

const (
	// A call is late after a wait of minLateWait, plus the time in which lateArrivalCount packets of clients arrive,
	// plus 1/intervalPerWait of the send interval.
	minLateWait, lateArrivalCount, intervalPerWait = 3 * time.Millisecond, 4, 5
	// A period lasts for half of the send interval, in which half of the clients learn of a change, within these bounds.
	minBudgetPeriod, maxBudgetPeriod = 40 * time.Millisecond, 250 * time.Millisecond
	// A period in which all calls are late raises the interval by maxIntervalRise, and one without any lowers it by
	// about maxIntervalFall. Larger steps make it oscillate.
	maxIntervalRise, maxIntervalFall = 0.2, 0.08
	// maxPause covers a garbage collection and the backlog that it leaves. An interval would outlast those by a second.
	maxPause = 500 * time.Millisecond
	// The rates of timely periods decay with the time constant timelyRateMemory. A higher one has the weight 1/timelyRateSmoothing.
	timelyRateMemory, timelyRateSmoothing = 2 * time.Second, 4
	// While the requests have usualRequestShare of their timely rate, an interval leaves the packets minPacketShare of theirs.
	usualRequestShare, minPacketShare = 0.8, 0.5
	// maxSendInterval lets a client average less than one packet per second.
	maxSendInterval = 1500 * time.Millisecond
	// The delays of replies and of the intake are fractions of the send interval, up to a maximum.
	intervalPerReplyDelay, maxReplyDelay = 4, 25 * time.Millisecond
	intervalPerIntake, maxIntakeInterval = 2, 8 * time.Millisecond
)

// PacketBudget decides how often each client may send a packet to one loop of a cache.
//
// With many clients, a machine runs out of CPU for packets long before it does for requests, and a refusal takes as many
// packets as an answer. How many it can handle depends on the kernel, the network device and the host, so the budget is
// measured: the loop's own calls to witnesses and stores pass the same queues as its clients' packets. The interval rises
// while most of those calls are late, and otherwise falls to 0. That median ignores a pause, and one slow peer.
//
// The interval stays in proportion to the wait that it is to shorten, because a host or a slow link can cause a wait too.
// It stays shorter with a few senders, since few of their packets arrive during a wait. It also falls, and quickly, once the usual
// load arrives in far fewer packets than the machine has just carried in time. A wait is then the backlog of a stall.
// journal/packet-budget.md has the measurements.
// The zero value is ready for use.
type PacketBudget struct {
	// HasBusySenders means that the clients form batches by themselves. Their packets are then unlikely to be why calls
	// are late, so an interval begins only after maxPause.
	HasBusySenders bool

	interval time.Duration
	// timelyAt is the end of the last period in which most calls were not late.
	timelyAt time.Duration
	// timelyPacketRate and timelyRequestRate are about the highest recent rates of such periods, per second.
	timelyPacketRate, timelyRequestRate float64
	// lateWait is the wait from which a call of this period is late. It is 0 in the first period, when none is.
	lateWait                  time.Duration
	periodStart, periodEnd    time.Duration
	packetCount, requestCount int
	callCount, lateCount      int
	shortestLateWait          time.Duration
}

// GetSendInterval returns the least time between two packets of a client, in whole milliseconds.
func (b *PacketBudget) GetSendInterval() time.Duration { return b.interval.Truncate(time.Millisecond) }

// GetReplyDelay returns how long a reply waits for those to the other requests of its packet.
func (b *PacketBudget) GetReplyDelay() time.Duration {
	return min(b.GetSendInterval()/intervalPerReplyDelay, maxReplyDelay)
}

// GetIntakeInterval returns the time between two reads of the clients, each of which causes packets to witnesses and
// stores. It is 0 unless it exceeds that of CacheIntake.
func (b *PacketBudget) GetIntakeInterval() time.Duration {
	if interval := b.GetSendInterval() / intervalPerIntake; interval > CacheIntake.MaxInterval {
		return min(interval, maxIntakeInterval)
	}
	return 0
}

// RecordPacket records that a client's connection has delivered requests. It reports whether a period has ended.
func (b *PacketBudget) RecordPacket(now time.Duration) (hasPeriodEnded bool) {
	b.packetCount++
	if now < b.periodEnd {
		return false
	}
	b.finishPeriod(now)
	return true
}

// RecordRequest records one request of a client's packet. Without such calls, an interval always falls slowly.
func (b *PacketBudget) RecordRequest() { b.requestCount++ }

// RecordWait records a call of the loop: its round trip, less that of the idle path and the time for which the peer held it.
func (b *PacketBudget) RecordWait(wait time.Duration) {
	b.callCount++
	if b.lateWait > 0 && wait > b.lateWait {
		b.lateCount++
		b.shortestLateWait = min(b.shortestLateWait, wait)
	}
}

func (b *PacketBudget) finishPeriod(now time.Duration) {
	packetGap, interval := (now-b.periodStart)/time.Duration(b.packetCount), b.interval
	// excess is 1 if all calls were late, and -1 if none was.
	excess := 2*float64(b.lateCount)/float64(max(1, b.callCount)) - 1
	if excess <= 0 {
		b.timelyAt = now
	}
	packetShare := b.compareRates(now-b.periodStart, excess <= 0 && b.callCount > 0 && b.lateWait > 0)
	switch {
	case b.GetSendInterval() == 0 && b.HasBusySenders && now-b.timelyAt < maxPause:
		interval = 0 // The rest of an earlier interval takes 8 s to decay.
	case excess > 0:
		interval = min(max(time.Duration(float64(interval)*(1+maxIntervalRise*excess)), b.shortestLateWait), maxSendInterval)
	case b.lateCount == 0 && packetGap*lateArrivalCount > 2*interval: // Too few clients are left to need it.
		interval /= 2
	default:
		interval = time.Duration(float64(interval) / (1 - maxIntervalFall*excess))
	}
	// While calls are late, sparse senders may need more, because the machine may have lost CPU time.
	if packetShare < 1 && b.interval > 0 && (b.HasBusySenders || b.lateCount == 0) {
		interval = min(interval, time.Duration(float64(b.interval)*max(0.5, packetShare/minPacketShare)))
	}
	if now-b.periodEnd > maxSendInterval {
		interval = 0
	}
	*b = PacketBudget{
		HasBusySenders: b.HasBusySenders, timelyAt: b.timelyAt, timelyPacketRate: b.timelyPacketRate, timelyRequestRate: b.timelyRequestRate,
		interval: interval, lateWait: minLateWait + lateArrivalCount*packetGap + interval/intervalPerWait,
		periodStart: now, periodEnd: now + min(max(interval/2, minBudgetPeriod), maxBudgetPeriod), shortestLateWait: maxSendInterval,
	}
}

// compareRates ends a period of length elapsed. It returns the packet rate as a share of the timely one, or 1 if the clients
// send less than usual, as when they avoid a slow machine.
func (b *PacketBudget) compareRates(elapsed time.Duration, isTimely bool) (packetShare float64) {
	seconds := max(elapsed, minBudgetPeriod).Seconds()
	packetRate, requestRate := float64(b.packetCount)/seconds, float64(b.requestCount)/seconds
	decay := max(0, 1-seconds/timelyRateMemory.Seconds())
	b.timelyPacketRate, b.timelyRequestRate = decay*b.timelyPacketRate, decay*b.timelyRequestRate
	if isTimely {
		b.timelyPacketRate += max(0, packetRate-b.timelyPacketRate) / timelyRateSmoothing
		b.timelyRequestRate += max(0, requestRate-b.timelyRequestRate) / timelyRateSmoothing
	}
	if requestRate <= usualRequestShare*b.timelyRequestRate || packetRate >= b.timelyPacketRate {
		return 1
	}
	return packetRate / b.timelyPacketRate
}
