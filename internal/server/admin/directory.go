package admin

import (
	"context"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

// listCells reads the directory from the cache's own controller. If that does not answer within
// half of probeTimeout, the root is asked too.
func (s *service) listCells(ctx context.Context, query *wire.ListCells, timeout time.Duration) (*wire.ListCellsResponse, error) {
	s.loop.Post(func() { s.topology.addFromLink(s.link.GetTopology()) }) // It runs before the calls below.
	type result struct {
		response *wire.ControlResponse
		err      error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan result, 2)
	askController := func(cell uint32, timeout time.Duration) {
		response, err := s.callController(ctx, &wire.Control{Cell: cell, Body: &wire.Control_ListCells{ListCells: query}}, timeout)
		results <- result{response, err}
	}
	go askController(s.self.Cell, timeout)
	go func() {
		delay := min(probeTimeout, timeout) / 2
		select {
		case <-ctx.Done():
			results <- result{err: connect.NewError(connect.CodeDeadlineExceeded, ctx.Err())}
		case <-time.After(delay):
			askController(0, timeout-delay)
		}
	}()
	first := <-results
	if first.err != nil {
		if second := <-results; second.err == nil {
			first = second
		}
	}
	if first.err != nil {
		return nil, first.err
	}
	s.topology.setCells(first.response.GetListCells().GetRecords())
	return first.response.GetListCells(), nil
}

// listCellsWith is listCells for a request that names cell, unless that is 0. If only the root knows the cell yet, it
// waits until the directory of the cache's own cell does too.
func (s *service) listCellsWith(ctx context.Context, query *wire.ListCells, cell uint32) (*wire.ListCellsResponse, error) {
	for {
		directory, err := s.listCells(ctx, query, electionTimeout)
		if err != nil || cell == 0 || findCell(directory, cell) != nil {
			return directory, err
		}
		response, err := s.callController(ctx, &wire.Control{Body: &wire.Control_ListCells{ListCells: &wire.ListCells{}}}, probeTimeout)
		if err != nil || findCell(response.GetListCells(), cell) == nil {
			return directory, nil
		}
		select {
		case <-ctx.Done():
			return nil, connect.NewError(connect.CodeUnavailable, fmt.Errorf("cell %d has joined, and cell %d has not learned of it yet", cell, s.self.Cell))
		case <-time.After(splitRetryDelay):
		}
	}
}

// discoverCells is listCells for any outage. Without a controller it lists the cells that the
// stores know, and no cell for key.
func (s *service) discoverCells(ctx context.Context, key []byte) *wire.ListCellsResponse {
	if directory, err := s.listCells(ctx, &wire.ListCells{Key: key}, getProbeTimeout(ctx)); err == nil {
		return directory
	}
	directory := &wire.ListCellsResponse{Cells: []uint32{s.self.Cell}, Records: s.collectCellStatus(ctx, s.self.Cell).ListCells()}
	s.topology.setCells(directory.Records)
	for _, record := range directory.Records {
		if record.State != wire.CellState_CELL_STATE_REMOVED {
			directory.Cells = append(directory.Cells, record.Id)
		}
	}
	directory.Cells = slices.Compact(slices.Sorted(slices.Values(directory.Cells)))
	return directory
}

// findCell returns the record of a cell, or nil.
func findCell(directory *wire.ListCellsResponse, cell uint32) *wire.Cell {
	if index := slices.IndexFunc(directory.GetRecords(), func(record *wire.Cell) bool { return record.Id == cell }); index >= 0 {
		return directory.Records[index]
	}
	return nil
}

func newUnknownCellError(cell uint32) error {
	return connect.NewError(connect.CodeNotFound, fmt.Errorf("the cluster has no cell %d", cell))
}
