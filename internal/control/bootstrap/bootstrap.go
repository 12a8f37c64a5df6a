// Package bootstrap founds a cell on empty stores. It is the logic of `zephyr init`.
package bootstrap

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/control/member"
	"github.com/zephyrline/zephyr/internal/control/settings"
	"github.com/zephyrline/zephyr/internal/net/certs"
	"github.com/zephyrline/zephyr/internal/net/transport"
)

const (
	attemptTimeout = 3 * time.Second
	rootTimeout    = 30 * time.Second
	retryInterval  = 100 * time.Millisecond
)

// Config names the stores of a new cell.
type Config struct {
	// Credentials is nil for plaintext.
	Credentials *certs.Credentials
	// StoreAddresses are the native addresses of the 3 or 5 founding stores.
	StoreAddresses []string
	// JoinAddresses are stores of the cluster that the cell extends. Empty for the first cell.
	JoinAddresses []string
}

// Validate returns an error if the number or the form of the addresses is wrong.
func (c Config) Validate() error {
	if count := len(c.StoreAddresses); count != 3 && count != 5 {
		return fmt.Errorf("a cell is founded by 3 or 5 stores, not %d", count)
	}
	for _, address := range slices.Concat(c.StoreAddresses, c.JoinAddresses) {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return fmt.Errorf("store address is %q, expected HOST:PORT", address)
		}
	}
	return nil
}

// Result describes the cell.
type Result struct {
	ClusterID uint64
	Cell      uint32
	// IsNew is false if the cell had been founded before.
	IsNew bool
}

// FoundCell bootstraps the stores in config, and waits for those that are still starting. It is
// idempotent: it completes an interrupted attempt, and changes nothing in a running cell.
func FoundCell(ctx context.Context, config Config) (Result, error) {
	if err := config.Validate(); err != nil {
		return Result{}, err
	}
	loop, err := transport.NewLoop(transport.LoopConfig{Credentials: config.Credentials, Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		return Result{}, err
	}
	defer loop.Close()

	probes, err := probeStores(ctx, loop, config.StoreAddresses)
	if err != nil {
		return Result{}, err
	}
	var joined *wire.ProbeResponse
	if len(config.JoinAddresses) > 0 {
		if joined, err = probeJoinedCluster(ctx, loop, config.JoinAddresses); err != nil {
			return Result{}, err
		}
	}
	record, err := chooseRecord(probes, joined, config.JoinAddresses)
	if err != nil {
		return Result{}, err
	}
	isFirstAttempt := !slices.ContainsFunc(probes, func(probe *wire.ProbeResponse) bool { return probe.Bootstrap != nil || probe.ClusterId != 0 })
	if isFirstAttempt && joined != nil {
		if err := checkCellIsNew(ctx, loop, config.JoinAddresses, record.Cell); err != nil {
			return Result{}, err
		}
		if clusterversion.Decode(record.ClusterVersion) >= clusterversion.V5 { // Version 4 has no settings.
			if err := checkReplicaCount(ctx, loop, config); err != nil {
				return Result{}, err
			}
		}
	}
	result := Result{ClusterID: record.ClusterId, Cell: record.Cell}
	group, groupContext := errgroup.WithContext(ctx)
	for index, probe := range probes {
		if needsRecord(probe, record) {
			result.IsNew = true
			group.Go(func() error {
				request := &wire.StoreRequest{Operation: &wire.StoreRequest_Bootstrap{Bootstrap: record}}
				_, err := callAny(groupContext, loop, config.StoreAddresses[index:index+1], request)
				return err
			})
		}
	}
	return result, group.Wait()
}

// probeJoinedCluster binds loop to the cluster at joinAddresses, and probes one of its stores.
func probeJoinedCluster(ctx context.Context, loop *transport.Loop, joinAddresses []string) (*wire.ProbeResponse, error) {
	first, err := probeAny(ctx, loop, joinAddresses) // It waits for stores that are starting.
	if err != nil {
		return nil, err
	}
	failures := make(chan error, 1)
	loop.Post(func() {
		member.FindCluster(loop, joinAddresses, func(clusterID uint64, err error) {
			loop.SetIdentity(event.Identity{ClusterID: clusterID})
			failures <- err
		})
	})
	if err := <-failures; err != nil {
		return nil, err
	}
	if first.ClusterId == loop.GetIdentity().ClusterID {
		return first, nil
	}
	return probeAny(ctx, loop, joinAddresses)
}

// callRoot returns the root controller's response to control.
func callRoot(ctx context.Context, loop *transport.Loop, joinAddresses []string, control *wire.Control) (*wire.ControlResponse, error) {
	replies := make(chan *wire.Message, 1)
	loop.Post(func() {
		caller := member.NewCaller(loop, func(uint32) []string { return slices.Clone(joinAddresses) })
		caller.Call(control, rootTimeout, func(reply *wire.Message) { replies <- reply })
	})
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case reply := <-replies:
		if failure := reply.GetError(); failure != nil {
			return nil, errors.New(failure.Message)
		}
		return reply.GetControlResponse(), nil
	}
}

// checkCellIsNew asks the root controller. A second cell with the same number would issue the
// same node and range IDs as the first.
func checkCellIsNew(ctx context.Context, loop *transport.Loop, joinAddresses []string, cell uint32) error {
	response, err := callRoot(ctx, loop, joinAddresses, &wire.Control{Body: &wire.Control_ListCells{ListCells: &wire.ListCells{}}})
	if err != nil {
		return fmt.Errorf("list the cluster's cells: %w", err)
	}
	directory := response.GetListCells()
	if slices.ContainsFunc(directory.GetRecords(), func(record *wire.Cell) bool {
		return record.Id == cell && record.State == wire.CellState_CELL_STATE_REMOVED
	}) {
		return fmt.Errorf("cell %d was removed from the cluster, and its number cannot be used again; choose another --cell", cell)
	}
	if slices.Contains(directory.GetCells(), cell) {
		return newCellExistsError(cell)
	}
	return nil
}

// checkReplicaCount refuses a cell that could hold no range with the cluster's number of replicas.
func checkReplicaCount(ctx context.Context, loop *transport.Loop, config Config) error {
	response, err := callRoot(ctx, loop, config.JoinAddresses, &wire.Control{Body: &wire.Control_GetSettings{GetSettings: &wire.GetSettings{}}})
	if err != nil {
		return fmt.Errorf("read the cluster's settings: %w", err)
	}
	storeCount := len(config.StoreAddresses)
	if replicaCount := settings.ReplicaCount.Get(response.GetSettings(), storeCount); replicaCount > storeCount {
		return fmt.Errorf("the setting replicas is %d, and --stores lists %d stores, expected %[1]d", replicaCount, storeCount)
	}
	return nil
}

func probeStores(ctx context.Context, loop *transport.Loop, addresses []string) ([]*wire.ProbeResponse, error) {
	probes := make([]*wire.ProbeResponse, len(addresses))
	group, ctx := errgroup.WithContext(ctx)
	for index := range addresses {
		group.Go(func() (err error) {
			probes[index], err = probeAny(ctx, loop, addresses[index:index+1])
			return err
		})
	}
	return probes, group.Wait()
}

func probeAny(ctx context.Context, loop *transport.Loop, addresses []string) (*wire.ProbeResponse, error) {
	reply, err := callAny(ctx, loop, addresses, &wire.StoreRequest{Operation: &wire.StoreRequest_Probe{Probe: &wire.Probe{}}})
	if err == nil && reply.GetProbeResponse() == nil {
		err = fmt.Errorf("%v is not the native address of a store", addresses)
	}
	return reply.GetProbeResponse(), err
}

// callAny tries addresses in turn until a store answers or refuses request, or ctx ends.
func callAny(ctx context.Context, loop *transport.Loop, addresses []string, request *wire.StoreRequest) (*wire.Message, error) {
	var lastError error
	for attempt := 0; ctx.Err() == nil; attempt++ {
		address := addresses[attempt%len(addresses)]
		attemptContext, cancel := context.WithTimeout(ctx, attemptTimeout)
		reply, err := transport.Call(attemptContext, loop, address, &wire.Message{Body: &wire.Message_StoreRequest{StoreRequest: request}})
		cancel()
		if failure := reply.GetError(); failure != nil {
			err = errors.New(failure.Message)
			if failure.Code != wire.Code_CODE_UNAVAILABLE && failure.Code != wire.Code_CODE_DEADLINE_EXCEEDED {
				return nil, fmt.Errorf("%s refused the request: %w", address, err)
			}
		}
		if err == nil {
			return reply, nil
		}
		if lastError == nil || ctx.Err() == nil {
			lastError = fmt.Errorf("no answer from the store at %s: %w", address, err)
		}
		time.Sleep(retryInterval)
	}
	return nil, errors.Join(lastError, ctx.Err())
}
