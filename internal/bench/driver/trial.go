package driver

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"sync"
	"time"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/bench/checker"
	"github.com/zephyrline/zephyr/internal/bench/keyspace"
	"github.com/zephyrline/zephyr/internal/bench/report"
	"github.com/zephyrline/zephyr/internal/bench/workload"
)

const (
	// maxInFlight bounds the generator's memory. Arrivals beyond it are counted as unsent.
	maxInFlight = 1 << 19
	// An arrival that is later than the timeout divided by sendDelayDivisor is unsent too. An
	// overloaded generator would otherwise send only requests that are about to time out.
	sendDelayDivisor = 5
	// maxArrivalsPerTick lets a worker that is behind its schedule handle replies in between. It
	// exceeds the arrivals of one iteration on a starved machine, or the worker could never catch up.
	maxArrivalsPerTick = 4096
	// maxTickInterval bounds how late an idle worker hands over a second that has ended.
	maxTickInterval = 50 * time.Millisecond
	progressDelay   = 3 * maxTickInterval
	// minRampShare is the share of the rate at which a ramp-up starts.
	minRampShare = 0.05
)

// Trial is one warm-up and one measured interval.
type Trial struct {
	// Workload is the driver's workload, possibly with other rates.
	Workload *workload.Workload
	Checker  *checker.Checker
	Check    *report.Check
	// Origin is the end of the warm-up.
	Origin time.Time
	// RampUp is the first part of the warm-up, in which the rate rises linearly.
	RampUp time.Duration
}

// RunTrial offers the load, waits for the last answers, and returns the counts. It adds the checked
// answers to trial.Check. After an error the driver can only be closed.
func (d *Driver) RunTrial(ctx context.Context, trial Trial) (*report.Traffic, error) {
	load := trial.Workload
	results := &collector{traffic: report.NewTraffic(len(d.classes), load.CountSeconds()), recent: map[int]report.Row{}}
	var running sync.WaitGroup
	var generators []*generator
	for _, w := range d.workers {
		g := d.newGenerator(w, trial, results)
		g.onFinish = running.Done
		generators = append(generators, g)
		running.Add(1)
		w.loop.Post(g.start)
	}
	for second := -int(load.Warmup); second < int(load.Duration); second++ {
		if err := SleepUntil(ctx, trial.Origin.Add(time.Duration(second+1)*time.Second+progressDelay)); err != nil {
			return nil, err
		}
		fmt.Fprintf(d.config.Progress, "%4d s %s\n", second, results.takeRecent(second).FormatProgress())
	}
	running.Wait() // Every operation has a timeout.
	for _, g := range generators {
		trial.Check.OperationCount += g.check.OperationCount
		trial.Check.CrossCacheCount += g.check.CrossCacheCount
	}
	return results.traffic, nil
}

// generator is one worker's part of a trial. Times count from the end of the warm-up.
type generator struct {
	*worker
	share    keyspace.Share
	timeout  time.Duration
	origin   time.Time
	checker  *checker.Checker
	recorder recorder
	onFinish func()

	rampStart, rampEnd time.Duration

	streams []stream
	// tick is g.sendArrivals, bound once.
	tick                       func()
	inFlightCount, maxInFlight int
	writeCount                 uint64
	check                      report.Check
	// The requests are reused by all point reads and deletes.
	getRequest    zephyrv1.GetRequest
	deleteRequest zephyrv1.DeleteRequest
	freeGets      []*pendingGet
	freeWrites    []*pendingWrite
}

// stream is the Poisson process of one class on one worker.
type stream struct {
	class *class
	// meanGap is in nanoseconds.
	meanGap float64
	// next is the time of the next arrival, or never.
	next, stop time.Duration
}

const never = time.Duration(math.MaxInt64)

func (d *Driver) newGenerator(w *worker, trial Trial, results *collector) *generator {
	load := trial.Workload
	g := &generator{
		worker: w, share: d.config.Share, timeout: d.config.Timeout, origin: trial.Origin,
		checker: trial.Checker, maxInFlight: maxInFlight / len(d.workers),
		rampStart: -load.Warmup.ToDuration(), rampEnd: trial.RampUp - load.Warmup.ToDuration(),
		recorder: recorder{
			collector: results, duration: load.Duration.ToDuration(),
			totals: report.NewTraffic(len(d.classes), 0), row: make(report.Row, len(d.classes)),
		},
	}
	g.tick = g.sendArrivals
	// A worker's rate follows its number of clients, so that all clients carry the same load.
	var clientCount int
	for _, other := range d.workers {
		clientCount += len(other.clients)
	}
	rateShare := cmp.Or(d.config.RateWeight, 1) * float64(len(w.clients)) / float64(clientCount*g.share.Count)
	for index, class := range d.classes {
		start, stop := -load.Warmup, load.Duration
		if class.Start != nil {
			start = max(start, *class.Start)
		}
		if class.Stop != nil {
			stop = min(stop, *class.Stop)
		}
		g.streams = append(g.streams, stream{
			class: class, next: start.ToDuration(), stop: stop.ToDuration(),
			meanGap: float64(time.Second) / (rateShare * load.GetTenantRate(&load.Tenants[index])),
		})
	}
	return g
}

// readClock is exact, unlike the loop's clock, which would hide the time spent in an iteration.
func (g *generator) readClock() time.Duration { return time.Since(g.origin) }

func (g *generator) start() {
	g.loop.After(max(0, -g.readClock()), func() { g.takeLongestAttempt() }) // discards the warm-up
	for i := range g.streams {
		g.scheduleNext(&g.streams[i])
	}
	g.sendArrivals()
}

func (g *generator) scheduleNext(s *stream) {
	gap := g.random.ExpFloat64() * s.meanGap
	if s.next < g.rampEnd {
		gap /= max(minRampShare, float64(s.next-g.rampStart)/float64(g.rampEnd-g.rampStart))
	}
	if gap < float64(s.stop-s.next) {
		s.next += time.Duration(gap + 0.5)
	} else {
		s.next = never
	}
}

// sendArrivals starts the operations that are due, and sets the timer for the next one.
func (g *generator) sendArrivals() {
	now := g.readClock()
	g.recorder.advanceTo(now)
	due := g.findEarliestStream()
	for sentCount := 0; due.next <= now && sentCount < maxArrivalsPerTick; {
		o := operation{class: due.class, scheduledAt: due.next, clientIndex: g.random.IntN(len(g.clients))}
		name := due.class.mix.sampleOperation(g.random)
		if g.recorder.isMeasured(o.scheduledAt) {
			g.recorder.totals.SendDelay.Record(now - o.scheduledAt)
		}
		if g.inFlightCount >= g.maxInFlight || now-o.scheduledAt >= g.timeout/sendDelayDivisor {
			g.recorder.recordError(o, getKind(name), now, "unsent")
		} else {
			g.startOperation(o, name)
			sentCount++
		}
		g.scheduleNext(due)
		due = g.findEarliestStream()
	}
	switch {
	case due.next != never:
		g.loop.After(min(due.next-now, maxTickInterval), g.tick)
	case g.inFlightCount > 0 || now < g.recorder.duration:
		g.loop.After(maxTickInterval, g.tick)
	default:
		g.recorder.totals.LongestAttempt = g.takeLongestAttempt()
		g.recorder.finish()
		g.onFinish()
	}
}

func (g *generator) findEarliestStream() *stream {
	earliest := &g.streams[0]
	for i := range g.streams {
		if g.streams[i].next < earliest.next {
			earliest = &g.streams[i]
		}
	}
	return earliest
}
