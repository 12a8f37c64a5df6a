package monitor

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/bench/keyspace"
	"github.com/zephyrline/zephyr/internal/client/adminclient"
)

// SplitDataset divides the key space into rangeCount ranges with about equally many preloaded keys,
// and assigns them to the cells round-robin. Like all splits by command, the boundaries are exempt
// from merges for the stores' --split-pin.
func (a *Admin) SplitDataset(ctx context.Context, dataset keyspace.Dataset, rangeCount int, progress io.Writer) error {
	client, startedAt := a.clients[a.preferred.Load()], time.Now()
	cells, err := adminclient.ListCells(ctx, client)
	if err != nil || rangeCount == 1 {
		return err
	}
	var boundaries [][]byte
	for _, key := range dataset.FindQuantiles(rangeCount) {
		boundaries = append(boundaries, keys.Encode(key.GetBucket(), key.GetText()))
	}
	// The first range stays in the first cell, and Scatter does not move the last.
	cells = append(cells[1:], cells[0])
	last := len(boundaries) - 1
	if last > 0 {
		if _, err := adminclient.Scatter(ctx, client, boundaries, cells); err != nil {
			return err
		}
	}
	if err := adminclient.Split(ctx, client, boundaries[last], cells[last%len(cells)]); err != nil {
		return err
	}
	fmt.Fprintf(progress, "split the key space into %d ranges in %.1f s\n", rangeCount, time.Since(startedAt).Seconds())
	return nil
}
