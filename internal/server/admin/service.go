// Package admin implements zephyr.v1.AdminService on a cache, by calls to the controllers.
package admin

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/control/member"
)

const (
	// queryTimeout covers the election of a controller and its wait for a silent store.
	queryTimeout     = 5 * time.Second
	operationTimeout = 30 * time.Second
	verifyTimeout    = 5 * time.Minute
	// splitRetryDelay is the pause before a key's cell is looked up again.
	splitRetryDelay    = 50 * time.Millisecond
	maxConcurrentCells = 32
)

type service struct{ controllers }

// NewService returns the service. link lives on loop, and the service's methods must be called
// from other goroutines.
func NewService(loop event.Loop, link *member.Link) zephyrv1connect.AdminServiceHandler {
	return service{controllers{loop: loop, link: link}}
}

func (s service) GetStatus(
	ctx context.Context, _ *connect.Request[zephyrv1.GetStatusRequest],
) (*connect.Response[zephyrv1.GetStatusResponse], error) {
	cells, err := s.getCellStatuses(ctx)
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(&zephyrv1.GetStatusResponse{Cells: cells}), nil
}

// getCellStatuses reports a cell that does not answer in that cell's status.
func (s service) getCellStatuses(ctx context.Context) ([]*zephyrv1.CellStatus, error) {
	return mapCells(ctx, s.controllers, func(cell uint32) (*zephyrv1.CellStatus, error) {
		response, err := s.call(ctx, &wire.Control{
			Cell: cell, Body: &wire.Control_GetStatus{GetStatus: &zephyrv1.GetStatusRequest{}},
		}, queryTimeout)
		if statuses := response.GetGetStatus().GetCells(); len(statuses) == 1 {
			return statuses[0], nil
		}
		return &zephyrv1.CellStatus{Cell: cell, Error: fmt.Sprint(err)}, nil
	})
}

func (s service) ListRanges(
	ctx context.Context, request *connect.Request[zephyrv1.ListRangesRequest],
) (*connect.Response[zephyrv1.ListRangesResponse], error) {
	lists, err := mapCells(ctx, s.controllers, func(cell uint32) ([]*zephyrv1.RangeStatus, error) {
		return s.listCellRanges(ctx, cell, request.Msg.IncludeSystem)
	})
	if err != nil {
		return nil, err
	}
	// A range that has just moved can be in the lists of two cells.
	ranges := slices.Concat(lists...)
	slices.SortFunc(ranges, func(a, b *zephyrv1.RangeStatus) int {
		return cmp.Or(bytes.Compare(a.StartKey, b.StartKey), cmp.Compare(b.Generation, a.Generation))
	})
	ranges = slices.CompactFunc(ranges, func(a, b *zephyrv1.RangeStatus) bool { return bytes.Equal(a.StartKey, b.StartKey) })
	return connect.NewResponse(&zephyrv1.ListRangesResponse{Ranges: ranges}), nil
}

func (s service) listCellRanges(ctx context.Context, cell uint32, includesSystem bool) (ranges []*zephyrv1.RangeStatus, err error) {
	query := &wire.ListRanges{}
	if !includesSystem {
		query.StartKey = []byte(keys.UserStart)
	}
	for {
		response, err := s.call(ctx, &wire.Control{Cell: cell, Body: &wire.Control_ListRanges{ListRanges: query}}, queryTimeout)
		if err != nil {
			return nil, err
		}
		page := response.GetListRanges()
		if ranges = append(ranges, page.GetRanges()...); len(page.GetNextKey()) == 0 {
			return ranges, nil
		}
		query = &wire.ListRanges{StartKey: page.NextKey}
	}
}

func (s service) Split(
	ctx context.Context, request *connect.Request[zephyrv1.SplitRequest],
) (*connect.Response[zephyrv1.SplitResponse], error) {
	split := request.Msg
	err := keys.ValidateBucket(split.Bucket)
	if err == nil && split.Key != "" { // An empty key splits at the start of the bucket.
		err = keys.ValidateKey(split.Key)
	}
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	for {
		directory, err := s.listCells(ctx, keys.Encode(split.Bucket, split.Key))
		if err != nil {
			return nil, err
		}
		if split.Cell != 0 && !slices.Contains(directory.Cells, split.Cell) {
			return nil, newUnknownCellError(split.Cell)
		}
		response, err := s.call(ctx, &wire.Control{Cell: directory.CellOfKey, Body: &wire.Control_Split{Split: split}}, operationTimeout)
		if err == nil {
			return connect.NewResponse(response.GetSplit()), nil
		}
		if !errors.Is(err, errOtherCell) {
			return nil, err
		}
		select {
		case <-ctx.Done():
			return nil, err
		case <-time.After(splitRetryDelay):
		}
	}
}

func (s service) Drain(
	ctx context.Context, request *connect.Request[zephyrv1.DrainRequest],
) (*connect.Response[zephyrv1.DrainResponse], error) {
	cell, err := s.findNodeCell(ctx, request.Msg.Node)
	if err != nil {
		return nil, err
	}
	response, err := s.call(ctx, &wire.Control{Cell: cell, Body: &wire.Control_Drain{Drain: request.Msg}}, operationTimeout)
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(response.GetDrain()), nil
}

// findNodeCell returns the cell of the only node with the given name or address.
func (s service) findNodeCell(ctx context.Context, name string) (uint32, error) {
	statuses, err := s.getCellStatuses(ctx)
	if err != nil {
		return 0, err
	}
	var cell uint32
	var addresses []string
	notFound := connect.NewError(connect.CodeNotFound, fmt.Errorf("no node has the name or address %q", name))
	for _, status := range statuses {
		if status.Error != "" {
			notFound = connect.NewError(connect.CodeUnavailable,
				fmt.Errorf("node %q may be in cell %d: %s", name, status.Cell, status.Error))
		}
		for _, node := range status.Nodes {
			if (node.Name == name || node.Address == name) && !slices.Contains(addresses, node.Address) {
				cell, addresses = status.Cell, append(addresses, node.Address)
			}
		}
	}
	switch len(addresses) {
	case 0:
		return 0, notFound
	case 1:
		return cell, nil
	}
	return 0, connect.NewError(connect.CodeInvalidArgument,
		fmt.Errorf("several nodes have the name %q; use one of the addresses %v", name, addresses))
}

func (s service) Verify(
	ctx context.Context, request *connect.Request[zephyrv1.VerifyRequest],
) (*connect.Response[zephyrv1.VerifyResponse], error) {
	response, err := s.callRangeCell(ctx, request.Msg.Cell, &wire.Control{Body: &wire.Control_Verify{Verify: request.Msg}}, verifyTimeout)
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(response.GetVerify()), nil
}

func (s service) Recover(
	ctx context.Context, request *connect.Request[zephyrv1.RecoverRequest],
) (*connect.Response[zephyrv1.RecoverResponse], error) {
	response, err := s.callRangeCell(ctx, request.Msg.Cell,
		&wire.Control{Body: &wire.Control_Recover{Recover: request.Msg}}, operationTimeout)
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(response.GetRecover()), nil
}

// callRangeCell sends a request about one range to the given cell. If that is 0 or does not have
// the range, which may have moved, it tries the other cells.
func (s service) callRangeCell(
	ctx context.Context, cell uint32, control *wire.Control, timeout time.Duration,
) (response *wire.ControlResponse, err error) {
	directory, err := s.listCells(ctx, nil)
	if err != nil {
		return nil, err
	}
	cells := directory.Cells
	if index := slices.Index(cells, cell); index >= 0 {
		cells[0], cells[index] = cells[index], cells[0]
	} else if cell != 0 {
		return nil, newUnknownCellError(cell)
	}
	var firstError error
	for _, candidate := range cells {
		response, err = s.call(ctx, &wire.Control{Cell: candidate, Body: control.Body}, timeout)
		if connect.CodeOf(err) != connect.CodeNotFound {
			return response, err
		}
		firstError = cmp.Or(firstError, err)
	}
	return nil, firstError
}

func newUnknownCellError(cell uint32) error {
	return connect.NewError(connect.CodeNotFound, fmt.Errorf("the cluster has no cell %d", cell))
}

// mapCells returns the results of query for every cell, in the order of the cells' numbers.
func mapCells[T any](ctx context.Context, c controllers, query func(cell uint32) (T, error)) ([]T, error) {
	directory, err := c.listCells(ctx, nil)
	if err != nil {
		return nil, err
	}
	results := make([]T, len(directory.Cells))
	var group errgroup.Group
	group.SetLimit(maxConcurrentCells)
	for index, cell := range directory.Cells {
		group.Go(func() (err error) {
			results[index], err = query(cell)
			return err
		})
	}
	return results, group.Wait()
}
