package admission_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/base/admission"
)

// source is the load of one account. Rates are in cost per millisecond.
type source struct {
	rate, dueCost          float64
	laneCount, maxCost     int
	nextCost               int
	isQuiet                bool
	startedCost, shedCount int
}

type fairItem struct {
	work    admission.Work
	isEnded bool
}

// newRandomSources returns accounts that together ask for more than capacity. The quiet ones ask for up to 90% of an equal
// share, in requests of at most 50 ms of that share.
func newRandomSources(random *rand.Rand, capacity int) []*source {
	sources := make([]*source, 2+random.IntN(40))
	share := float64(capacity) / float64(len(sources))
	for index := range sources {
		s := &source{laneCount: 1 << random.IntN(8), maxCost: 1 << random.IntN(9), nextCost: 1}
		switch {
		case index == 0:
			s.rate = float64(capacity) * (1.5 + 2*random.Float64())
		case index == 1 || random.IntN(2) == 0:
			s.rate, s.isQuiet, s.maxCost = share*(0.3+0.6*random.Float64()), true, min(s.maxCost, max(1, int(50*share)))
		default:
			s.rate = share * (1 + 8*random.Float64())
		}
		sources[index] = s
	}
	return sources
}

// Some lanes of the heavy accounts are blocked at times, and their work is also charged and extracted.
func TestAccountBelowAnEqualShareIsNeverShed(t *testing.T) {
	const seedCount, duration, timeout = 15, 2 * time.Second, time.Second
	for seed := range uint64(seedCount) {
		random := rand.New(rand.NewPCG(seed, 0))
		capacity := 5 + random.IntN(100)
		sources, waitingCost := newRandomSources(random, capacity), 0
		description := fmt.Sprintf("seed=%d capacity=%d accountCount=%d", seed, capacity, len(sources))
		endItem := func(item *fairItem) *source {
			if item.isEnded {
				t.Fatalf("%s: %+v has ended twice", description, item.work)
			}
			item.isEnded, waitingCost = true, waitingCost-item.work.Cost
			return sources[item.work.Account]
		}
		maxCost := []int{math.MaxInt, 400 * capacity}[random.IntN(2)]
		queue := admission.NewQueue(maxCost, admission.MaxStandingWait, func(item *fairItem, _ time.Duration) { endItem(item).shedCount++ })
		freeCost, blockedLane := 0, uint32(0)
		for now := time.Millisecond; now <= duration || !queue.IsEmpty(); now += time.Millisecond {
			for account, s := range sources {
				for s.dueCost += s.rate; now <= duration && s.dueCost >= float64(s.nextCost); s.nextCost = 1 + random.IntN(s.maxCost) {
					work := admission.Work{Account: uint32(account), Lane: uint32(random.IntN(s.laneCount)), Cost: s.nextCost, Deadline: now + timeout}
					s.dueCost, waitingCost = s.dueCost-float64(work.Cost), waitingCost+work.Cost
					queue.Push(work, &fairItem{work: work}, now)
				}
			}
			if random.IntN(100) == 0 {
				blockedLane = 1 + random.Uint32N(8)
				queue.Charge(admission.Work{Lane: blockedLane, Cost: random.IntN(100)})
				for _, item := range queue.Extract(func(item *fairItem) bool { return item.work.Account == 0 && item.work.Lane == blockedLane }) {
					endItem(item)
				}
			}
			freeCost = min(freeCost, 0) + capacity
			queue.Serve(now, func(item *fairItem, _ time.Duration) admission.Verdict {
				switch {
				case freeCost <= 0:
					return admission.ResourceFull
				case item.work.Lane == blockedLane && blockedLane > 0 && !sources[item.work.Account].isQuiet:
					return admission.FlowBlocked
				}
				freeCost -= item.work.Cost
				endItem(item).startedCost += item.work.Cost
				return admission.Started
			})
			if queue.GetCost() != waitingCost || waitingCost > maxCost {
				t.Fatalf("%s: GetCost=%d waitingCost=%d maxCost=%d", description, queue.GetCost(), waitingCost, maxCost)
			}
		}
		require.Positive(t, sources[0].shedCount, description)
		startedCost := 0
		for account, s := range sources {
			require.False(t, s.isQuiet && s.shedCount > 0, "%s: account %d: %+v", description, account, *s)
			startedCost += s.startedCost
		}
		require.Greater(t, startedCost, capacity*int(duration/time.Millisecond)*95/100, description)
	}
}

// Each request has an account of its own, and the small ones alone are twice the capacity.
// See journal/bugs/small-accounts-starve-pages.md.
func TestOverloadBySmallAccountsStarvesNoCostlierRequest(t *testing.T) {
	const capacity, pageCost, stepCount, stepsPerPage = 20, 22, 3000, 7
	queue := admission.NewQueue(math.MaxInt, admission.MaxStandingWait, func(int, time.Duration) {})
	account, freeCost, startedPageCount := uint32(0), 0, 0
	for step := range stepCount {
		now := time.Duration(step+1) * time.Millisecond
		pushRequest := func(cost int) {
			account++
			queue.Push(admission.Work{Account: account, Cost: cost, Deadline: now + time.Second}, cost, now)
		}
		if step%stepsPerPage == 0 {
			pushRequest(pageCost)
		}
		for range 2 * capacity {
			pushRequest(1)
		}
		freeCost = min(freeCost, 0) + capacity
		queue.Serve(now, func(cost int, _ time.Duration) admission.Verdict {
			if freeCost <= 0 {
				return admission.ResourceFull
			}
			freeCost, startedPageCount = freeCost-cost, startedPageCount+cost/pageCost
			return admission.Started
		})
	}
	t.Logf("%d of %d pages have started", startedPageCount, stepCount/stepsPerPage)
	require.Greater(t, startedPageCount, stepCount/stepsPerPage/3)
}
