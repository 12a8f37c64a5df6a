package monitor

import (
	"context"
	"fmt"
	"io"
	"time"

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
	var boundaries []adminclient.Boundary
	var end adminclient.Boundary
	for _, space := range dataset {
		for index := range cells {
			if key, ok := space.FindFirstPreloadedKey(keyspace.Share{Index: index, Count: len(cells)}); ok {
				boundaries = append(boundaries, adminclient.Boundary{Bucket: key.GetBucket(), Key: key.GetText()})
			}
		}
		// A bucket's name continues with digits, which sort before letters.
		end.Bucket = max(end.Bucket, space.Name+"-a")
	}
	rangeCount, err := adminclient.Scatter(ctx, client, append(boundaries, end), cells)
	if err == nil {
		fmt.Fprintf(progress, "scattered %d ranges over %d cells in %.1f s\n", rangeCount, len(cells), time.Since(startedAt).Seconds())
	}
	return err
}
