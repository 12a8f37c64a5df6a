package store

import (
	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/store/exporter"
)

func (q *requestDispatcher) handleExportPart(c call, r *localReplica, request *zephyrv1.ExportPartRequest) {
	q.awaitCurrentState(c, r, func() {
		if r.GetDescriptor().RestoringCell != 0 { // The backup would supersede the keys that the range has yet to load.
			c.Fail(wire.Code_CODE_UNAVAILABLE, "%v", routing.ErrRestoring)
			return
		}
		q.exporter.Export(c, request, exporter.Source{ClusterID: q.loop.GetIdentity().ClusterID, State: r.GetState(), IsStopped: r.IsStopped})
	})
}

// Restorer loads the files of a backup into the ranges that the store leads. It has connections of its own, and so
// cannot be part of the protocol code.
type Restorer interface {
	HandleRequest(call rpc.IncomingCall, request *wire.LoadParts)
	Close()
}

// absentRestorer makes the command read the files itself.
type absentRestorer struct{}

func (absentRestorer) HandleRequest(call rpc.IncomingCall, _ *wire.LoadParts) {
	call.Fail(wire.Code_CODE_REPOSITORY_FAILED, "the store has no Config.NewRestorer")
}

func (absentRestorer) Close() {}
