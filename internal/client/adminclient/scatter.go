package adminclient

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
	"github.com/zephyrline/zephyr/internal/base/keys"
)

const (
	// A split with its migration takes about 0.3 s, nearly all of it in round trips and fsyncs.
	concurrentSplitsPerCell = 16
	maxConcurrentSplits     = 1024
	maxSplitAttempts        = 3
	splitRetryDelay         = 250 * time.Millisecond
)

// ErrRetryTimeout marks the error of a client that makes its own retries, so that Split adds none.
var ErrRetryTimeout = errors.New("every attempt has failed")

// ListCells returns the numbers of the cells in service, including those whose controller does not answer. It omits
// those without a running store, which may be lost for good, unless there are no others.
func ListCells(ctx context.Context, client zephyrv1connect.AdminServiceClient) (cells []uint32, err error) {
	response, err := client.GetStatus(ctx, connect.NewRequest(&zephyrv1.GetStatusRequest{}))
	if err != nil {
		return nil, err
	}
	var stoppedCells []uint32
	for _, status := range response.Msg.Cells {
		switch {
		case status.IsDraining:
		case status.Error != "" && !slices.ContainsFunc(status.Nodes, isRunningStore):
			stoppedCells = append(stoppedCells, status.Cell)
		default:
			cells = append(cells, status.Cell)
		}
	}
	if len(cells) == 0 {
		return stoppedCells, nil
	}
	return cells, nil
}

func isRunningStore(node *zephyrv1.NodeStatus) bool { return node.Role == "store" && node.IsUp }

// Scatter prepares a bulk load. It starts a range at each of boundaries, which are storage keys in any
// order, and assigns those ranges to cells round-robin in key order. Cell 0 leaves a range where it is.
// The highest boundary only ends the last range, so no key outside the boundaries moves. Scatter is
// idempotent, and returns the number of ranges.
func Scatter(ctx context.Context, client zephyrv1connect.AdminServiceClient, boundaries [][]byte, cells []uint32) (int, error) {
	boundaries = slices.CompactFunc(slices.SortedFunc(slices.Values(boundaries), bytes.Compare), bytes.Equal)
	if len(boundaries) < 2 || len(cells) == 0 {
		return 0, errors.New("scattering needs at least 2 distinct boundaries and 1 cell")
	}
	rangeCount := len(boundaries) - 1
	if string(boundaries[rangeCount]) != keys.UserEnd {
		if err := Split(ctx, client, boundaries[rangeCount], 0); err != nil {
			return 0, err
		}
	}
	// Each step splits a span in the middle and moves the upper half, and both halves continue in
	// parallel. So the source cell changes with every step, and the time is logarithmic.
	cellCount := len(slices.Compact(slices.Sorted(slices.Values(cells))))
	group, ctx := errgroup.WithContext(ctx)
	slots := semaphore.NewWeighted(int64(min(maxConcurrentSplits, concurrentSplitsPerCell*cellCount)))
	var scatterSpan func(start, end int)
	scatterSpan = func(start, end int) {
		if start == end {
			return
		}
		group.Go(func() error {
			if err := slots.Acquire(ctx, 1); err != nil {
				return err
			}
			defer slots.Release(1)
			middle := (start + end) / 2
			if err := Split(ctx, client, boundaries[middle], cells[middle%len(cells)]); err != nil {
				return err
			}
			scatterSpan(start, middle)
			scatterSpan(middle+1, end)
			return nil
		})
	}
	scatterSpan(0, rangeCount)
	return rangeCount, group.Wait()
}

// Split starts a range at boundary, with retries. Unless cell is 0, it also moves that range to cell.
func Split(ctx context.Context, client zephyrv1connect.AdminServiceClient, boundary []byte, cell uint32) error {
	request := &zephyrv1.SplitRequest{StartKey: boundary, Cell: cell}
	for attempt := 1; ; attempt++ {
		_, err := client.Split(ctx, connect.NewRequest(request))
		if err == nil {
			return nil
		}
		if attempt == maxSplitAttempts || !IsRetryable(err) || errors.Is(err, ErrRetryTimeout) || ctx.Err() != nil {
			return fmt.Errorf("split at %s: %w", keys.Format(boundary), err)
		}
		time.Sleep(splitRetryDelay)
	}
}
