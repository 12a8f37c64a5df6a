package store

import (
	"log/slog"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/health"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/store/apply"
	"github.com/zephyrline/zephyr/internal/store/worker"
)

// resources is what the components of a store have in common. It holds no component: each of those
// names the others that it calls, and components.go connects them.
type resources struct {
	loop    event.Loop
	config  Config
	logger  *slog.Logger
	metrics *metrics
	monitor *health.Monitor
	// self has ID 0 until the store has joined a cluster.
	self      *wire.Member
	tickCount int

	// workers is halted by a fatal error or by Close. No callback of the store runs afterwards.
	workers  *worker.Runner
	engine   storage.Engine
	machine  *apply.StateMachine
	replicas *replicaSet
}
