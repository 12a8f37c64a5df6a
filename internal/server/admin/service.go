// Package admin implements zephyr.v1.AdminService on a cache. It calls the controllers and, where a
// cell has none, the cell's nodes.
package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/control/member"
)

const (
	operationTimeout = 30 * time.Second
	verifyTimeout    = 5 * time.Minute
	// splitRetryDelay is the pause before a key's cell is looked up again.
	splitRetryDelay = 50 * time.Millisecond
	// directoryTimeout is how long the directory may take to show a migration. While the root is down, only the target knows of it.
	directoryTimeout = 2 * time.Second
)

type service struct {
	caller
	self          *wire.Node
	joinAddresses []string
	topology      *topology
}

// NewService returns the service of the cache self. link lives on loop, and the service's methods
// must be called from other goroutines.
func NewService(loop event.Loop, link *member.Link, self *wire.Node, joinAddresses []string) zephyrv1connect.AdminServiceHandler {
	topology := newTopology()
	return &service{caller: newCaller(loop, link, topology.getSeeds), self: self, joinAddresses: joinAddresses, topology: topology}
}

func (s *service) Split(
	ctx context.Context, request *connect.Request[zephyrv1.SplitRequest],
) (*connect.Response[zephyrv1.SplitResponse], error) {
	split := request.Msg
	if err := keys.ValidateSplit(split); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	key := keys.GetSplitKey(split)
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	control := &wire.Control_Split{Split: split}
	var leftAt time.Time // when the cell that the directory names first denied having the key
	for {
		directory, err := s.listCellsWith(ctx, &wire.ListCells{Key: key, BriefForCell: &split.Cell}, split.Cell)
		if err != nil {
			return nil, err
		}
		if split.Cell != 0 && !slices.Contains(directory.Cells, split.Cell) {
			return nil, newUnknownCellError(split.Cell)
		}
		if findCell(directory, split.Cell).GetState() == wire.CellState_CELL_STATE_DRAINING {
			return nil, connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("cell %d is draining", split.Cell))
		}
		response, err := s.callController(ctx, &wire.Control{Cell: directory.CellOfKey, Body: control}, operationTimeout)
		if errors.Is(err, errOtherCell) && leftAt.IsZero() {
			leftAt = time.Now()
		} else if errors.Is(err, errOtherCell) && split.Cell != 0 && time.Since(leftAt) >= directoryTimeout {
			response, err = s.callController(ctx, &wire.Control{Cell: split.Cell, Body: control}, operationTimeout)
		}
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

func (s *service) Verify(
	ctx context.Context, request *connect.Request[zephyrv1.VerifyRequest],
) (*connect.Response[zephyrv1.VerifyResponse], error) {
	response, err := s.callRangeCell(ctx, request.Msg.Cell, &wire.Control{Body: &wire.Control_Verify{Verify: request.Msg}}, verifyTimeout)
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(response.GetVerify()), nil
}

func (s *service) Recover(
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
func (s *service) callRangeCell(
	ctx context.Context, cell uint32, control *wire.Control, timeout time.Duration,
) (response *wire.ControlResponse, err error) {
	directory, err := s.listCellsWith(ctx, &wire.ListCells{}, cell)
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
		response, err = s.callController(ctx, &wire.Control{Cell: candidate, Body: control.Body}, timeout)
		if connect.CodeOf(err) != connect.CodeNotFound {
			return response, err
		}
		firstError = cmp.Or(firstError, err)
	}
	return nil, firstError
}
