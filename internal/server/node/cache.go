package node

import (
	"connectrpc.com/connect"

	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
	"github.com/zephyrline/zephyr/internal/cache"
	"github.com/zephyrline/zephyr/internal/server/admin"
	"github.com/zephyrline/zephyr/internal/server/httpapi"
	"github.com/zephyrline/zephyr/internal/server/statuspage"
)

const (
	// maxAdminCallCount applies to each admin procedure. One call can dial every node, or list every range.
	maxAdminCallCount = 8
	// An ExportPart or a Split waits for only one node. A backup runs several for each store, and a scatter for each cell.
	memoryBytesPerBulkCall = 1 << 20
	// A compressor has a megabyte of state, which each garbage collection discards.
	minCompressedAdminBytes = 64 << 10
)

type cacheService struct{ *cache.Cache }

func openCacheService(env *environment) (service, error) {
	loops := env.getEventLoops()
	_, poolBytes := env.config.getPoolBytes()
	started, err := cache.New(loops, cache.Config{
		Node: env.description, JoinAddresses: env.config.JoinAddresses, ClusterID: env.config.ClusterID,
		MemoryBytes: env.config.getTableBytes(), MaxEntries: env.config.Cache.MaxEntries,
		MaxInFlightCost: env.config.Cache.MaxInFlightCost, PoolBytes: poolBytes, Logger: env.logger, Metrics: env.metrics,
		DisableDatagrams: env.config.Cache.DisableDatagrams,
	})
	if err != nil {
		return nil, err
	}
	env.apiBackend = started
	httpapi.Register(env.routes, started, zephyrv1connect.AdminServiceName)
	adminService := admin.NewService(loops[0], started.Link(), env.description, env.config.JoinAddresses)
	adminPath, adminHandler := zephyrv1connect.NewAdminServiceHandler(adminService, httpapi.WithStrictInput(), connect.WithCompressMinBytes(minCompressedAdminBytes),
		httpapi.WithConcurrencyLimits(maxAdminCallCount, map[string]int{
			zephyrv1connect.AdminServiceExportPartProcedure: int(env.config.MemoryBytes / memoryBytesPerBulkCall),
			zephyrv1connect.AdminServiceSplitProcedure:      int(env.config.MemoryBytes / memoryBytesPerBulkCall),
		}))
	env.adminRoutes.Handle(adminPath, httpapi.LimitBodies(adminHandler))
	env.adminRoutes.Handle("GET "+statuspage.Path, httpapi.LimitRendering(maxAdminCallCount, statuspage.New(adminService)))
	return cacheService{started}, nil
}

func (s cacheService) Close(done func()) {
	s.Cache.Close()
	done()
}

var _ httpapi.RefusalCounter = (*cache.Cache)(nil)
