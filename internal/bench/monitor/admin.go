package monitor

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
	"github.com/zephyrline/zephyr/internal/bench/workload"
	"github.com/zephyrline/zephyr/internal/client/adminclient"
)

const adminTimeout = 2 * time.Second

// Admin calls the admin service through whichever cache answers. It is safe for concurrent use.
type Admin struct {
	clients []zephyrv1connect.AdminServiceClient
	// preferred is the index of the client that answered last.
	preferred atomic.Int64
}

// NewAdmin returns a client of the caches with the HTTP addresses endpoints.
func NewAdmin(endpoints []string, certificateDirectory string) (*Admin, error) {
	clients, err := adminclient.NewForEach(endpoints, certificateDirectory)
	return &Admin{clients: clients}, err
}

// ListRanges returns the user ranges.
func (a *Admin) ListRanges(ctx context.Context) ([]*zephyrv1.RangeStatus, error) {
	response, err := callAdmin(ctx, a, zephyrv1connect.AdminServiceClient.ListRanges)
	return response.GetRanges(), err
}

// ListNodes returns the nodes of all cells.
func (a *Admin) ListNodes(ctx context.Context) ([]Node, error) {
	response, err := callAdmin(ctx, a, zephyrv1connect.AdminServiceClient.GetStatus)
	var nodes []Node
	for _, cell := range response.GetCells() {
		if cell.Error != "" {
			return nil, errors.New(cell.Error)
		}
		for _, node := range cell.Nodes {
			nodes = append(nodes, Node{Role: node.Role, HTTPAddress: node.HttpAddress, Cell: int(cell.Cell)})
		}
	}
	return nodes, err
}

// CountMoves returns the number of replica moves in progress.
func (a *Admin) CountMoves(ctx context.Context) (count int, err error) {
	response, err := callAdmin(ctx, a, zephyrv1connect.AdminServiceClient.GetStatus)
	for _, cell := range response.GetCells() {
		count += int(cell.MovesInProgress)
	}
	return count, err
}

// callAdmin sends an empty request, and moves on to the next cache after a failure.
func callAdmin[Request, Response any](ctx context.Context, a *Admin,
	method func(zephyrv1connect.AdminServiceClient, context.Context, *connect.Request[Request]) (*connect.Response[Response], error),
) (*Response, error) {
	ctx, cancel := context.WithTimeout(ctx, adminTimeout)
	defer cancel()
	index := a.preferred.Load()
	response, err := method(a.clients[index], ctx, connect.NewRequest(new(Request)))
	if err != nil {
		a.preferred.CompareAndSwap(index, (index+1)%int64(len(a.clients)))
		return nil, err
	}
	return response.Msg, nil
}

// FilterRanges returns those of ranges that overlap the buckets of tenant.
func FilterRanges(ranges []*zephyrv1.RangeStatus, tenant *workload.Tenant) []*zephyrv1.RangeStatus {
	// A bucket's name continues with a digit, and ':' follows '9'.
	start, end := tenant.GetSpaceName()+"-0\x00", tenant.GetSpaceName()+"-:"
	var overlapping []*zephyrv1.RangeStatus
	for _, r := range ranges {
		if string(r.StartKey) < end && string(r.EndKey) > start {
			overlapping = append(overlapping, r)
		}
	}
	return overlapping
}
