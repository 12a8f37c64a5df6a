// Package controller implements the two levels of control. Each controller is the leader of a
// system range, runs on that store's loop, and lasts for one Raft term.
//
// A cell controller persists the cell's members and a copy of the directory, grants leases,
// rebuilds the table of ranges from the stores' reports, and carries out the plans of package
// placement. The root controller persists the directory, which lists the cells and assigns key
// spans to them, and pairs the cells that should exchange ranges.
//
// A deposed controller may keep running for a while. That is harmless: whatever it tells a node
// has been committed, a lease needs a ReadIndex round, and every request to change a range names
// the generation or carries the evidence that makes it valid.
package controller

import (
	"cmp"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/control/member"
	"github.com/zephyrline/zephyr/internal/control/placement"
	"github.com/zephyrline/zephyr/internal/control/settings"
	"github.com/zephyrline/zephyr/internal/control/systemrange"
)

// MinDeadTimeout is the lowest Config.DeadTimeout.
const MinDeadTimeout = settings.MinDeadTimeout

// DefaultLeaseDuration is the default of Config.LeaseDuration.
const DefaultLeaseDuration = 10 * time.Second

// Config configures the controllers that one store may run. A zero field means the default.
// A cluster-wide setting overrides its field.
type Config struct {
	// SuspectTimeout is the silence after which a node receives no new work. Default: 3 s.
	SuspectTimeout time.Duration
	// DeadTimeout is the silence after which a store's replicas are rebuilt. A witness is revoked
	// after half as long, or at once if it blocks writes. At least MinDeadTimeout.
	// Default: 30 s.
	DeadTimeout time.Duration
	// LeaseDuration is the length of a witness's or cache's lease. Default: 10 s.
	LeaseDuration time.Duration
	// VerifyInterval is the time in which every range's checksums are compared once. A negative
	// value disables it. Default: 24 h.
	VerifyInterval time.Duration
	// MigrationCooldown keeps a range in its new cell until the caches are warm. Default: 10 s.
	MigrationCooldown time.Duration
	// SplitPinDuration is how long a manual split is exempt from merges. Default: 1 h.
	SplitPinDuration time.Duration
	// MergeMaxRate is the most operations per second of a range that may be merged. Default: 20.
	MergeMaxRate float64
	// Policy holds the thresholds of balancing and merging.
	Policy placement.Policy

	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

// NewStarter returns the function with which a store starts controllers on loop. It registers
// the metrics, so a process calls it once.
func NewStarter(loop event.Loop, config Config) systemrange.StartFunc {
	config.SuspectTimeout = cmp.Or(config.SuspectTimeout, 3*time.Second)
	config.DeadTimeout = cmp.Or(config.DeadTimeout, member.DefaultDeadTimeout)
	config.LeaseDuration = cmp.Or(config.LeaseDuration, DefaultLeaseDuration)
	config.MigrationCooldown = cmp.Or(config.MigrationCooldown, 10*time.Second)
	config.SplitPinDuration = cmp.Or(config.SplitPinDuration, settings.SplitPinDuration.Default)
	config.MergeMaxRate = cmp.Or(config.MergeMaxRate, settings.MergeMaxRate.Default)
	config.Policy.MergeDelay = cmp.Or(config.Policy.MergeDelay, settings.MergeDelay.Default)
	config.VerifyInterval = cmp.Or(config.VerifyInterval, settings.VerifyInterval.Default)
	config.Logger = cmp.Or(config.Logger, slog.Default())
	metrics, lastHandOff := newMetrics(config.Metrics), &handOff{}
	return func(term systemrange.Term) systemrange.Controller {
		records := term.Records
		term.Records = nil
		env := &environment{
			loop: &termLoop{Loop: loop}, term: term, hostConfig: config, config: config, metrics: metrics, lastHandOff: lastHandOff,
			logger: config.Logger.With("controller", term.Cell, "term", term.Number), storage: &storage{target: term.Range},
		}
		return startHost(env, records)
	}
}

// environment is what all parts of one controller share.
type environment struct {
	loop *termLoop
	term systemrange.Term
	// config is hostConfig with the overrides in settings. Both change during the term, and settings may be nil.
	hostConfig, config Config
	settings           *wire.Settings
	logger             *slog.Logger
	metrics            *metrics
	storage            *storage
	// lastHandOff is shared by all controllers of the store.
	lastHandOff *handOff
}

// getAddresses returns the stores of the controller's own system range, its host first.
func (e *environment) getAddresses() []string {
	return getStoreAddresses(e.term.Range.GetDescriptor(), e.term.Host.Id)
}
