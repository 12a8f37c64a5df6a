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

// ScatterDataset gives each cell one range with an equal share of each space's preloaded keys, as
// an operator would before an import. It does nothing in a cluster of one cell.
func (a *Admin) ScatterDataset(ctx context.Context, dataset keyspace.Dataset, progress io.Writer) error {
	client, startedAt := a.clients[a.preferred.Load()], time.Now()
	cells, err := adminclient.ListCells(ctx, client)
	if err != nil || len(cells) == 1 || dataset.CountPreloadedKeys() == 0 {
		return err
	}
	var boundaries [][]byte
	var endBucket string
	for _, space := range dataset {
		for index := range cells {
			if key, ok := space.GetSlice(keyspace.Share{Index: index, Count: len(cells)}).FindFirstKey(); ok {
				boundaries = append(boundaries, keys.Encode(key.GetBucket(), key.GetText()))
			}
		}
		// A bucket's name continues with digits, which sort before letters.
		endBucket = max(endBucket, space.Name+"-a")
	}
	rangeCount, err := adminclient.Scatter(ctx, client, append(boundaries, keys.Encode(endBucket, "")), cells)
	if err == nil {
		fmt.Fprintf(progress, "scattered %d ranges over %d cells in %.1f s\n", rangeCount, len(cells), time.Since(startedAt).Seconds())
	}
	return err
}
