package simulation

import (
	"context"
	"iter"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/client/importer"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

const (
	// ImporterAddress is that of the process of an [Importer].
	ImporterAddress   = "importer"
	importCallTimeout = time.Second
)

// Importer runs the product's loader as a coroutine of the simulation, and implements importer.Network for it.
type Importer struct {
	Loader *importer.Loader
	// Err is the result of the last call of Start, once IsRunning is false.
	Err       error
	IsRunning bool

	cluster *Cluster
	process *simloop.Process
	stores  *rpc.Pool
	// suspend returns false if the cluster is being closed.
	suspend func(struct{}) bool
	resume  func() (struct{}, bool)
	stop    func()
	// onImportFiles, unless it is nil, is called with each request that installs an upload.
	onImportFiles func()
}

// NewImporter returns the cluster's one importer. It uploads parts of minUploadBytes or more as files.
func (c *Cluster) NewImporter(minUploadBytes int) *Importer {
	process := c.startBoundProcess(ImporterAddress)
	c.importer = &Importer{cluster: c, process: process, stores: rpc.NewPool(process), stop: func() {}}
	c.importer.Loader = &importer.Loader{Network: c.importer, Timeout: time.Hour, MinUploadBytes: minUploadBytes}
	return c.importer
}

// Start runs work until its first wait. The simulation's events run the rest.
func (i *Importer) Start(work func(ctx context.Context) error) {
	i.resume, i.stop = iter.Pull(func(suspend func(struct{}) bool) {
		i.suspend, i.IsRunning = suspend, true
		i.Err = work(context.Background())
		i.IsRunning = false
	})
	i.resume()
}

// FindLeader implements importer.Network.
func (i *Importer) FindLeader(_ context.Context, key []byte) (uint64, *wire.Member, error) {
	route := i.cluster.Ranges.Find(key)
	if leader := routing.FindReplicaOnStore(route.GetRange(), route.GetLeaderStoreId()); leader != nil {
		return route.Range.RangeId, leader.Store, nil
	}
	// The store refuses the call.
	return 0, i.cluster.GetNodes(1, RoleStore)[0].GetMember(), nil
}

// StartCall implements importer.Network.
func (i *Importer) StartCall(store *wire.Member, request *wire.StoreRequest) func() *wire.Message {
	if request.GetImport().GetFiles() != nil && i.onImportFiles != nil {
		i.onImportFiles()
	}
	var reply *wire.Message
	i.stores.GetMember(store).Call(&wire.Message{Body: &wire.Message_StoreRequest{StoreRequest: request}}, importCallTimeout, func(received *wire.Message) {
		reply = received.CloneVT()
		i.resume()
	})
	return func() *wire.Message {
		for reply == nil {
			if !i.suspend(struct{}{}) {
				return rpc.NewError(wire.Code_CODE_PERMISSION_DENIED, "the cluster is closed")
			}
		}
		return reply
	}
}

// Sleep implements importer.Network.
func (i *Importer) Sleep(duration time.Duration) {
	hasElapsed := false
	i.process.After(duration, func() {
		hasElapsed = true
		i.resume()
	})
	for !hasElapsed && i.suspend(struct{}{}) {
	}
}

// NewUploadID implements importer.Network.
func (i *Importer) NewUploadID() uint64 { return i.process.Rand().Uint64() }

// Now implements importer.Network.
func (i *Importer) Now() time.Time { return i.process.WallTime() }

// Close implements importer.Network. It fails the running work.
func (i *Importer) Close() { i.stop() }
