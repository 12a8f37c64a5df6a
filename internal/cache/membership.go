package cache

import (
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/control/member"
	"github.com/zephyrline/zephyr/internal/control/settings"
	"github.com/zephyrline/zephyr/internal/health"
)

const (
	// A draining cache keeps serving until the controller has unlisted it, or for unlistTimeout,
	// and then for drainGracePeriod, in which the change reaches the clients.
	unlistTimeout    = 1500 * time.Millisecond
	drainGracePeriod = 250 * time.Millisecond
	// rateInterval is the shortest period over which a heartbeat reports rates.
	rateInterval = time.Second
)

// membership connects the workers to the cell's controller. It runs on the first worker's loop.
type membership struct {
	loop    event.Loop
	node    *wire.Node
	logger  *slog.Logger
	link    *member.Link
	monitor *health.Monitor
	flaps   *health.FlapDetector
	workers []*worker
	// registration is with the cache's own cell, on link. registrar has those with other cells.
	registration *registration
	registrar    *registrar
	// routingChanged is signaled when the first worker has applied an update.
	routingChanged *event.Condition

	// routedWorkerCount counts the workers that have complete routing tables.
	routedWorkerCount atomic.Int32
	hasRegistered     atomic.Bool
	isStopping        atomic.Bool
	httpRefusals      *httpRefusals
	// isIsolated means that no store has answered for a long time.
	isIsolated atomic.Bool
	// isUnlisted means that a store is unreachable or the monitor has a fault, and that the controller lists other caches in place of this one.
	isUnlisted atomic.Bool
	// clusterID is 0 until the link has found the cluster, and then never changes.
	clusterID atomic.Uint64

	// report holds the rates of the period that ended at measuredAt with the totals in measured.
	report     wire.CacheReport
	measured   totals
	measuredAt time.Duration
	// names is memory for measuring a period.
	names nameCounts
}

func newMembership(workers []*worker, config *Config) *membership {
	m := &membership{loop: workers[0].loop, node: config.Node, logger: config.Logger, monitor: health.NewMonitor(), workers: workers}
	m.flaps = health.NewFlapDetector(m.loop)
	m.routingChanged = event.NewCondition(m.loop)
	m.registrar = &registrar{loop: m.loop, config: config, workers: workers}
	m.registration = newRegistration(workers, member.LinkConfig{
		Node:            config.Node,
		JoinAddresses:   config.JoinAddresses,
		ClusterID:       config.ClusterID,
		Logger:          config.Logger,
		Monitor:         m.monitor,
		FillHeartbeat:   m.fillHeartbeat,
		OnResponse:      m.distributeSettings,
		OnClusterFound:  m.bindWorkers,
		OnRoutingUpdate: m.distributeUpdate,

		GetFallbackAddresses: workers[0].router.listNodeAddresses,
		OnIsolationChange:    m.setIsolation,
	}, func() { m.hasRegistered.Store(true) })
	m.link = m.registration.link
	return m
}

func (m *membership) isServing() bool {
	return int(m.routedWorkerCount.Load()) == len(m.workers) && m.hasRegistered.Load() && !m.isStopping.Load()
}

func (m *membership) setIsolation(isIsolated bool) {
	m.isIsolated.Store(isIsolated)
	for _, w := range m.workers {
		w.loop.Post(func() { w.router.feed.setOutdated(isIsolated) })
	}
}

func (m *membership) fillHeartbeat(heartbeat *wire.Heartbeat, _ bool) {
	if elapsed := m.loop.Now() - m.measuredAt; elapsed >= rateInterval {
		current := sumTotals(m.workers, m.httpRefusals)
		m.report.ReadsPerSecond = float64(current.reads-m.measured.reads) / elapsed.Seconds()
		m.report.WritesPerSecond = float64(current.writes-m.measured.writes) / elapsed.Seconds()
		m.report.ShedPerSecond = float64(current.shed-m.measured.shed) / elapsed.Seconds()
		m.report.LimitedPerSecond = float64(current.limited-m.measured.limited) / elapsed.Seconds()
		m.report.HitRate = float64(current.hits-m.measured.hits) / float64(max(1, current.lookups-m.measured.lookups))
		m.report.ErrorsPerSecond = float64(current.errors-m.measured.errors) / elapsed.Seconds()
		m.report.LookupsPerSecond = float64(current.lookups-m.measured.lookups) / elapsed.Seconds()
		m.report.Accounts, m.report.Buckets, m.report.Keys = m.names.measureNames(m.workers, elapsed)
		m.measured, m.measuredAt = current, m.loop.Now()
		m.updateUnreachableStores()
	}
	m.report.IsServing, m.report.LimitUsages = m.isServing(), m.workers[0].limiter.usages
	heartbeat.Cache = proto.CloneOf(&m.report)
}

// distributeSettings passes the settings, and the usage of the limits in response, to the workers.
func (m *membership) distributeSettings(response *wire.HeartbeatResponse, _ time.Duration, _ time.Time) {
	current := m.link.GetSettings()
	m.httpRefusals.settings.Store(current)
	if len(current.GetLimits()) == 0 && response.Settings == nil {
		return
	}
	m.workers[0].limiter.update(current, response.LimitUsages, m.loop.Now())
	for _, w := range m.workers {
		w.loop.Post(func() { w.slowLog.threshold = settings.SlowRequestTime.Get(current, settings.SlowRequestTime.Default) })
	}
}

// bindWorkers gives the other loops the cluster ID that the link has given to its own.
func (m *membership) bindWorkers(clusterID uint64) {
	m.logger.Info("found the cluster", "cluster_id", event.FormatClusterID(clusterID))
	m.clusterID.Store(clusterID)
	for _, w := range m.workers[1:] {
		w.loop.Post(func() { w.loop.SetIdentity(event.Identity{ClusterID: clusterID}) })
	}
}

func (m *membership) distributeUpdate(update *wire.RoutingUpdate) {
	m.workers[0].router.spans.applyUpdate(update)
	if limits := m.workers[0].limiter; update.Settings != nil && limits.revision == 0 { // Later settings come with the heartbeat responses.
		limits.update(update.Settings, nil, m.loop.Now())
	}
	for _, w := range m.workers {
		w.loop.Post(func() {
			wasComplete := w.router.feed.isComplete
			w.router.applyUpdate(update)
			if w == m.workers[0] {
				m.routingChanged.Signal()
			}
			if !wasComplete && update.IsComplete && int(m.routedWorkerCount.Add(1)) == len(m.workers) {
				m.logger.Info("cache has its routing tables", "range_count", w.router.routes.Len())
				m.loop.Post(m.link.ScheduleHeartbeat)
			}
		})
	}
}

func (m *membership) drain(done func()) {
	m.isStopping.Store(true)
	m.link.ScheduleHeartbeat()
	m.routingChanged.Wait(m.loop.Now()+unlistTimeout, func() bool {
		return !slices.Contains(m.workers[0].router.cells.GetCell(m.node.Cell).GetCacheAddresses(), m.node.Address)
	}, func(bool) {
		m.loop.After(drainGracePeriod, func() { m.drainWorkers(done) })
	})
}

func (m *membership) drainWorkers(done func()) {
	runOnWorkers(m.workers, (*worker).drain, func() {
		m.registration.release(func() { m.registrar.releaseAll(done) })
	})
}

// close may be called from any goroutine.
func (m *membership) close() {
	m.isStopping.Store(true)
	m.loop.Post(m.link.Close)
	m.loop.Post(m.registrar.close)
	m.loop.Post(m.flaps.Close)
}
