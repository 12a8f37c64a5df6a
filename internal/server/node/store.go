package node

import (
	"errors"
	"fmt"

	"github.com/zephyrline/zephyr/internal/store/upgrade"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/cpuset"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/cache"
	"github.com/zephyrline/zephyr/internal/control/controller"
	"github.com/zephyrline/zephyr/internal/control/member"
	"github.com/zephyrline/zephyr/internal/control/placement"
	"github.com/zephyrline/zephyr/internal/server/restorer"
	"github.com/zephyrline/zephyr/internal/storage/blockio"
	"github.com/zephyrline/zephyr/internal/store"
)

// storeService runs a store, and replaces it with a new one when its ID is retired.
type storeService struct {
	*environment
	storeConfig store.Config
	// store is nil while a retired store closes.
	store *store.Store
	// onClosed is set if Close was called while store was nil.
	onClosed func()
	// cache is the one in this process, or nil. It is attached to store.
	cache *cache.Cache
}

func openStoreService(env *environment) (service, error) {
	if err := upgrade.CheckSpace(env.getDataFS(), env.config.DataDirectory); err != nil {
		return nil, err
	}
	identity, err := env.openIdentity()
	if err != nil {
		return nil, err
	}
	env.metrics.MustRegister(deviceCollector{env.config.DataDirectory})
	s := &storeService{environment: env}
	settings := env.config.Store
	s.storeConfig = store.Config{
		Node: env.description, Identity: identity, FS: env.getDataFS(), Directory: env.config.DataDirectory,
		JoinAddresses: env.config.JoinAddresses, ClusterID: env.config.ClusterID, CPUCount: usableCPUCount,
		MemoryBytes: env.config.MemoryBytes, EngineBytes: env.config.getTableBytes(), OnBorrow: env.process.memoryLimiter.borrowedBytes.Store,
		MaxRangeBytes: uint64(settings.MaxRangeBytes), DisableLoadSplits: settings.DisableLoadSplits, DeadTimeout: settings.DeadTimeout,
		NewRestorer: s.newRestorer, GetStealPercent: new(cpuset.StealMeter).GetPercent,
		AppliesOnLoop: env.config.hasColocatedCache(),
		StartController: controller.NewStarter(env.loops[0], controller.Config{
			DeadTimeout: settings.DeadTimeout, LeaseDuration: settings.WitnessLease,
			SplitPinDuration: settings.SplitPinDuration, MergeMaxRate: float64(settings.MergeMaxRate),
			Policy: placement.Policy{
				MaxRangeBytes: uint64(settings.MaxRangeBytes), DisableLoadSplits: settings.DisableLoadSplits, MergeDelay: settings.MergeDelay,
			},
			Logger: env.logger, Metrics: env.metrics,
		}),
		// The store reports from within its own callbacks, where it cannot be closed.
		OnFatal: func(err error) { env.loops[0].Post(func() { s.handleFatal(err) }) },
		Logger:  env.logger,
	}
	if err := s.openStore(); err != nil {
		return nil, errors.Join(err, identity.Close())
	}
	return s, nil
}

func (e *environment) getDataFS() vfs.FS {
	return blockio.BadSectorFS{FS: e.wrapWithSyncDelay(vfs.Default), Directory: e.config.DataDirectory, Logger: e.logger}
}

func (e *environment) openIdentity() (*member.IdentityFile, error) {
	identity, err := member.OpenIdentity(e.getDataFS(), e.config.DataDirectory, e.description, e.loops[0].Rand())
	if err != nil {
		return nil, err
	}
	if stored, expected := identity.Get().ClusterId, e.config.ClusterID; stored != 0 && expected != 0 && stored != expected {
		err := fmt.Errorf("data directory %s belongs to cluster %016x, but --cluster-id is %016x", e.config.DataDirectory, stored, expected)
		return nil, errors.Join(err, identity.Close())
	}
	return identity, nil
}

func (s *storeService) openStore() (err error) {
	registry := prometheus.NewRegistry()
	s.storeConfig.Metrics = registry
	if s.store, err = store.Open(s.loops[0], s.storeConfig); err != nil {
		return fmt.Errorf("open the store in %s: %w", s.config.DataDirectory, err)
	}
	s.storeMetrics.Store(registry)
	s.attachCache(s.cache)
	return nil
}

// attachCache lets attached, unless it is nil, read the current store and its successors.
func (s *storeService) attachCache(attached *cache.Cache) {
	s.cache = attached
	if attached != nil && s.store != nil {
		attached.AttachStore(s.store.GetReadSource())
	}
}

func (s *storeService) handleFatal(cause error) {
	if !errors.Is(cause, store.ErrRetired) {
		s.process.reportFatal(cause)
		return
	}
	if s.store == nil {
		return // Close came first.
	}
	s.logger.Warn("rejoining as a new store", "cause", cause)
	s.closeStore(func() {
		if s.onClosed != nil {
			s.onClosed()
		} else if err := s.openStore(); err != nil {
			s.process.reportFatal(err)
		}
	})
}

func (s *storeService) closeStore(done func()) {
	closing := s.store
	s.store = nil
	s.storeMetrics.Store(nil)
	if s.cache == nil {
		closing.Close(done)
		return
	}
	s.cache.DetachStore(func() { s.loops[0].Post(func() { closing.Close(done) }) })
}

func (s *storeService) Handlers() []event.Handler { return []event.Handler{s} }

func (s *storeService) HandleMessage(conn event.Conn, message *wire.Message) {
	if s.store == nil {
		conn.Close()
		return
	}
	s.store.HandleMessage(conn, message)
}

func (s *storeService) HandleClose(conn event.Conn, err error) {
	if s.store != nil {
		s.store.HandleClose(conn, err)
	}
}

func (s *storeService) IsReady() bool { return s.store != nil && s.store.IsReady() }

func (s *storeService) AnnounceStop() {
	if s.store != nil {
		s.store.AnnounceStop()
	}
}

func (s *storeService) Drain(done func()) {
	if s.store == nil {
		done()
		return
	}
	s.store.Drain(done)
}

func (s *storeService) Close(done func()) {
	s.onClosed = func() {
		s.storeConfig.Identity.Close()
		done()
	}
	if s.store != nil {
		s.closeStore(s.onClosed)
	}
}

func (s *storeService) newRestorer(findLedRange func(key []byte) (uint64, *wire.Member)) store.Restorer {
	return restorer.New(s.loops[0], restorer.Config{Credentials: s.credentials, MemoryBytes: s.config.MemoryBytes, FindLedRange: findLedRange})
}
