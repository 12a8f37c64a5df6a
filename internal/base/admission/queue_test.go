package admission

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/base/keys"
)

const queueTimeout = 3 * time.Second

// queueFixture is a queue of accounts before a resource that starts a fixed cost per millisecond.
type queueFixture struct {
	*Queue[Work]
	now time.Duration
	// The counts are by account.
	startedCosts, shedCosts     map[uint32]int
	longestWaits, reportedWaits map[uint32]time.Duration
	blockedLane                 uint32
}

func newQueueFixture(maxCost int, maxWait time.Duration) *queueFixture {
	f := &queueFixture{now: time.Second, startedCosts: map[uint32]int{}, shedCosts: map[uint32]int{}, longestWaits: map[uint32]time.Duration{}, blockedLane: 99}
	f.reportedWaits = map[uint32]time.Duration{}
	f.Queue = NewQueue(maxCost, maxWait, func(work Work, _ time.Duration) { f.shedCosts[work.Account] += work.Cost })
	return f
}

func (f *queueFixture) push(count int, work Work) {
	work.Cost, work.Deadline = max(1, work.Cost), f.now+queueTimeout
	for range count {
		f.Push(work, work, f.now)
	}
}

// runFor calls arrive, and then serves capacity, once per millisecond.
func (f *queueFixture) runFor(duration time.Duration, capacity int, arrive func()) {
	freeCost := 0
	for range duration / time.Millisecond {
		arrive()
		freeCost = min(freeCost, 0) + capacity
		f.Serve(f.now, func(work Work, wait time.Duration) Verdict {
			if freeCost <= 0 {
				return ResourceFull
			} else if work.Lane == f.blockedLane {
				return FlowBlocked
			}
			freeCost -= work.Cost
			f.startedCosts[work.Account] += work.Cost
			f.longestWaits[work.Account] = max(f.longestWaits[work.Account], f.now+queueTimeout-work.Deadline)
			f.reportedWaits[work.Account] += wait
			return Started
		})
		f.now += time.Millisecond
	}
}

func TestHeavyAccountsShareWhatAQuietOneLeaves(t *testing.T) {
	f := newQueueFixture(math.MaxInt, MaxStandingWait)
	f.runFor(2*time.Second, 100, func() {
		f.push(300, Work{Account: 1})
		f.push(2, Work{Account: 2, Cost: 60})
		f.push(10, Work{Account: 3})
	})
	require.InEpsilon(t, 2000*45, f.startedCosts[1], 0.02)
	require.InEpsilon(t, 2000*45, f.startedCosts[2], 0.02)
	require.Zero(t, f.shedCosts[3])
	require.Less(t, f.longestWaits[3], 5*time.Millisecond)
	require.Less(t, f.longestWaits[1], MaxStandingWait+2*SweepInterval)
}

func TestOnlyAHeavyFlowIsToldOfItsWaitForASlowResource(t *testing.T) {
	f := newQueueFixture(math.MaxInt, math.MaxInt64)
	f.push(20, Work{Account: 1, Cost: 100})
	for range 5 {
		f.push(1, Work{Account: 2})
		f.runFor(100*time.Millisecond, 0, func() {})
		f.runFor(time.Millisecond, 50, func() {})
	}
	require.Greater(t, f.longestWaits[2], queueTarget)
	require.Zero(t, f.reportedWaits[2])
	require.Greater(t, f.reportedWaits[1], 500*time.Millisecond)
}

func TestClassesAreServedInOrderAndBackgroundIsShedFirst(t *testing.T) {
	f := newQueueFixture(1000, MaxStandingWait)
	f.push(500, Work{Account: 3, Class: ClassBackground})
	f.push(900, Work{Account: 2, Class: ClassForeground})
	f.push(50, Work{Account: 1, Class: ClassControl})
	f.runFor(time.Millisecond, 100, func() {})
	require.Equal(t, map[uint32]int{1: 50, 2: 50}, f.startedCosts)
	require.Equal(t, map[uint32]int{3: 350}, f.shedCosts)
}

func TestFullQueueShedsTheHeaviestAccount(t *testing.T) {
	f := newQueueFixture(1000, MaxStandingWait)
	f.push(200, Work{Account: 1})
	f.push(2000, Work{Account: 2})
	f.push(200, Work{Account: 3})
	f.runFor(time.Millisecond, 0, func() {})
	require.Equal(t, map[uint32]int{2: 1400}, f.shedCosts)
}

func TestOverloadByAccountsWithOneRequestEachIsShed(t *testing.T) {
	f, account := newQueueFixture(math.MaxInt, MaxStandingWait), uint32(0)
	f.runFor(2*time.Second, 1, func() {
		for range 4 {
			account++
			f.push(1, Work{Account: account})
		}
	})
	require.Less(t, f.GetCost(), 4*300)
}

func TestBurstIsServedWholeBySlowResource(t *testing.T) {
	f := newQueueFixture(math.MaxInt, MaxStandingWait)
	f.push(keys.MaxBatchOperations/2, Work{Account: 1, Cost: 2})
	f.runFor(100*time.Millisecond, 1, func() {})
	f.push(keys.MaxBatchOperations/2, Work{Account: 1, Cost: 2})
	f.runFor(2500*time.Millisecond, 1, func() {
		if f.now%(20*time.Millisecond) == 0 {
			f.push(1, Work{Account: 2})
		}
	})
	require.Empty(t, f.shedCosts)
	require.Equal(t, 2*keys.MaxBatchOperations, f.startedCosts[1])
}

func TestPauseShedsNothing(t *testing.T) {
	f := newQueueFixture(math.MaxInt, MaxStandingWait)
	f.runFor(time.Second, 0, func() { f.push(5, Work{Account: 1}) })
	f.runFor(time.Second, 100, func() { f.push(5, Work{Account: 1}) })
	require.Empty(t, f.shedCosts)
	require.True(t, f.IsEmpty())
}

func TestBlockedLaneDelaysNoOtherAndEndsAtItsDeadline(t *testing.T) {
	f := newQueueFixture(math.MaxInt, MaxStandingWait)
	f.push(100, Work{Account: 1, Lane: f.blockedLane})
	f.runFor(2*time.Second, 10, func() { f.push(5, Work{Account: 1}) })
	require.Zero(t, f.longestWaits[1])
	require.Empty(t, f.shedCosts)
	f.runFor(1100*time.Millisecond, 10, func() {})
	require.Equal(t, 100, f.shedCosts[1])
}

func TestBacklogShortensOnceWorkHasReachedItsDeadline(t *testing.T) {
	f := newQueueFixture(math.MaxInt, math.MaxInt64)
	flood := func() { f.push(4, Work{Account: 1}) }
	f.runFor(3*time.Second, 1, flood)
	require.Empty(t, f.shedCosts)
	f.runFor(2*time.Second, 1, flood)
	require.InDelta(t, 4*1000, f.GetCost(), 100)
}

func TestChargeCountsAgainstTheShareOfAFlow(t *testing.T) {
	f := newQueueFixture(math.MaxInt, math.MaxInt64)
	f.push(1000, Work{Account: 1})
	f.push(1000, Work{Account: 2})
	f.Charge(Work{Account: 1, Cost: 200})
	f.runFor(400*time.Millisecond, 1, func() {})
	require.InDelta(t, 100, f.startedCosts[1], quantum)
}

func TestExtractKeepsTheRest(t *testing.T) {
	f := newQueueFixture(math.MaxInt, MaxStandingWait)
	f.push(3, Work{Account: 1})
	f.push(2, Work{Account: 2})
	f.push(1, Work{Account: 2, Cost: 5})
	require.Len(t, f.Extract(func(work Work) bool { return work.Cost == 1 }), 5)
	f.runFor(time.Millisecond, 100, func() {})
	require.Equal(t, map[uint32]int{2: 5}, f.startedCosts)
	require.Nil(t, f.table)
}

func TestMajorityAccountIsFoundInAnyOrder(t *testing.T) {
	for _, accounts := range [][]uint32{{7}, {1, 7, 7}, {7, 1, 7, 2, 7}, {7, 7, 7, 1, 1}} {
		require.EqualValues(t, 7, FindMajorityAccount(len(accounts), func(index int) uint32 { return accounts[index] }))
	}
}

func TestEarlyDeadlineIsFoundBehindOtherWork(t *testing.T) {
	q := NewQueue(100, time.Hour, func(int, time.Duration) {})
	q.Push(Work{Account: 1, Cost: 1, Deadline: 3 * time.Second}, 0, 0)
	q.Push(Work{Account: 2, Cost: 1, Deadline: 3 * time.Second}, 0, 0)
	require.False(t, q.hasDeadlineBefore(2*time.Second))
	q.Push(Work{Account: 2, Cost: 1, Deadline: time.Second}, 1, 0)
	require.True(t, q.hasDeadlineBefore(2*time.Second))
	require.False(t, q.hasDeadlineBefore(time.Second))
}

func TestFullQueueRefusesOnlyTheHeaviestAccountsOnArrival(t *testing.T) {
	const floodAccount, quietAccount, maxCost = 1, 2, 1000
	q := NewQueue(maxCost, MaxStandingWait, func(int, time.Duration) {})
	newWork := func(account uint32) Work {
		return Work{Account: account, Class: ClassForeground, Cost: 1, Deadline: time.Second}
	}
	for index := range uint32(maxCost / 2) {
		q.Push(newWork(floodAccount), 0, 0)
		q.Push(newWork(quietAccount+index), 0, 0)
	}
	q.Push(newWork(quietAccount), 0, 0)
	require.Equal(t, BacklogFull, q.GetBacklog(newWork(floodAccount)))
	require.Equal(t, BacklogWaiting, q.GetBacklog(newWork(quietAccount)))
}
