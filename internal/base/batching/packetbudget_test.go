package batching

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// budgetFixture has senders that always have a request, and a machine whose queue grows with their packets.
type budgetFixture struct {
	budget PacketBudget
	now    time.Duration
	// A sender's packets are at least minGap apart.
	senderCount int
	minGap      time.Duration
	// requestRate is that of all senders together, per second.
	requestRate float64
	// getWait returns the wait of the call with index.
	getWait func(packetRate float64, index int) time.Duration
}

// runFor returns the shortest and the longest send interval of its second half.
func (f *budgetFixture) runFor(duration time.Duration) (shortest, longest time.Duration) {
	shortest = time.Hour
	for index, end := 0, f.now+duration; f.now < end; index++ {
		gap := max(f.minGap, f.budget.GetSendInterval()) / time.Duration(f.senderCount)
		f.now += gap
		f.budget.RecordWait(f.getWait(1/gap.Seconds(), index))
		for range int(f.requestRate * gap.Seconds()) {
			f.budget.RecordRequest()
		}
		f.budget.RecordPacket(f.now)
		if f.now >= end-duration/2 {
			shortest, longest = min(shortest, f.budget.GetSendInterval()), max(longest, f.budget.GetSendInterval())
		}
	}
	return shortest, longest
}

func newQueue(capacity float64) func(float64, int) time.Duration {
	return func(packetRate float64, _ int) time.Duration {
		return time.Duration(float64(time.Millisecond) / max(1-packetRate/capacity, 0.01))
	}
}

func TestSendIntervalSettlesAtTheCapacityAndEndsWithTheOverload(t *testing.T) {
	f := &budgetFixture{senderCount: 1000, minGap: 25 * time.Millisecond, getWait: newQueue(10_000)}
	shortest, longest := f.runFor(10 * time.Second)
	assert.Greater(t, shortest, 80*time.Millisecond)
	assert.Less(t, longest, 140*time.Millisecond)
	assert.Positive(t, f.budget.GetReplyDelay())
	assert.Equal(t, maxIntakeInterval, f.budget.GetIntakeInterval())

	f.getWait = newQueue(100_000)
	_, longest = f.runFor(6 * time.Second)
	assert.Zero(t, longest)
	assert.Zero(t, f.budget.GetReplyDelay()+f.budget.GetIntakeInterval())
}

func TestOneSlowPeerOfThreeCausesNoSendInterval(t *testing.T) {
	f := &budgetFixture{senderCount: 1000, minGap: 25 * time.Millisecond, getWait: func(_ float64, index int) time.Duration {
		return time.Second * time.Duration(index%3/2)
	}}
	_, longest := f.runFor(2 * time.Second)
	assert.Zero(t, longest)
}

func TestWaitThatNoIntervalShortensCausesABoundedOne(t *testing.T) {
	const wait = 10 * time.Millisecond
	for senderCount, limit := range map[int]time.Duration{1: wait * 5 / 4, 1000: intervalPerWait * wait} {
		f := &budgetFixture{senderCount: senderCount, minGap: time.Millisecond, getWait: func(float64, int) time.Duration { return wait }}
		_, longest := f.runFor(10 * time.Second)
		assert.LessOrEqual(t, longest, limit, "%d senders", senderCount)
	}
}

func TestSendIntervalEndsInAPauseOfAllClients(t *testing.T) {
	f := &budgetFixture{senderCount: 1000, minGap: 25 * time.Millisecond, getWait: newQueue(10_000)}
	f.runFor(time.Second)
	f.budget.RecordPacket(f.now + time.Minute)
	assert.Zero(t, f.budget.GetSendInterval())
}

func TestBusySendersGetAnIntervalOnlyAfterMoreThanAPause(t *testing.T) {
	f := &budgetFixture{budget: PacketBudget{HasBusySenders: true}, senderCount: 40, minGap: time.Millisecond, getWait: newQueue(100_000)}
	f.runFor(time.Second)
	f.getWait = newQueue(10_000)
	_, longest := f.runFor(maxPause / 2)
	assert.Zero(t, longest)
	_, longest = f.runFor(maxPause)
	assert.Positive(t, longest)
}

func TestBusySendersGetNoIntervalInAPauseSoonAfterAnEarlierInterval(t *testing.T) {
	f := &budgetFixture{budget: PacketBudget{HasBusySenders: true}, senderCount: 40, minGap: time.Millisecond, getWait: newQueue(10_000)}
	_, longest := f.runFor(3 * maxPause)
	assert.Positive(t, longest)
	f.getWait = newQueue(100_000)
	for f.budget.GetSendInterval() > 0 {
		f.runFor(maxPause)
	}
	f.getWait = newQueue(10_000)
	_, longest = f.runFor(maxPause / 2)
	assert.Zero(t, longest)
}

func TestBacklogGivesBusySendersOnlyTheIntervalThatHalvesTheirPackets(t *testing.T) {
	const minGap, requestRate = 2 * time.Millisecond, 100_000
	f := &budgetFixture{budget: PacketBudget{HasBusySenders: true}, senderCount: 40, minGap: minGap, requestRate: requestRate, getWait: newQueue(100_000)}
	f.runFor(time.Second)
	f.getWait = func(float64, int) time.Duration { return 10 * time.Millisecond }
	f.runFor(maxPause + 4*minBudgetPeriod)
	shortest, longest := f.runFor(maxPause / 2)
	assert.Positive(t, shortest)
	assert.Less(t, longest, 4*minGap)

	_, longest = f.runFor(4 * timelyRateMemory)
	assert.Greater(t, longest, 10*minGap, "the machine has become slower for good")
}
