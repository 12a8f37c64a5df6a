package driver

import (
	"bytes"
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/bench/keyspace"
	"github.com/zephyrline/zephyr/internal/client/adminclient"
	"github.com/zephyrline/zephyr/internal/client/importer"
)

// Imported objects look like those of an old store: neighbours were written at unrelated times.
const (
	importedAge          = 3 * 365 * 24 * time.Hour
	importedVersionRange = 1 << 26
)

// ImportClients has the connections for a preload by import.
type ImportClients struct {
	Admin  zephyrv1connect.AdminServiceClient
	Loader *importer.Loader
}

// countCells accepts nil, for a preload by puts, which ignores cells.
func (c *ImportClients) countCells(ctx context.Context) (cellCount int, err error) {
	if c == nil {
		return 1, nil
	}
	err = adminclient.CallWithRetries(ctx, c.Loader.Timeout, func(ctx context.Context) error {
		cells, err := adminclient.ListCells(ctx, c.Admin)
		cellCount = len(cells)
		return err
	})
	return cellCount, err
}

// importKeys stores this generator's preloaded keys.
func (d *Driver) importKeys(ctx context.Context, clients *ImportClients, cellCount int) error {
	streamCount, generator := d.config.PreloadStreamCount, d.config.Share
	return importer.ReportProgress(d.config.Progress, "preload: imported", 0, func(count *atomic.Int64) error {
		group, ctx := errgroup.WithContext(ctx)
		for index := range streamCount {
			stream := generator.Subdivide(keyspace.Share{Index: index, Count: streamCount})
			group.Go(func() error {
				return importSlices(ctx, clients, d.config.Dataset.GetSlicesByCell(cellCount, stream), count)
			})
		}
		return group.Wait()
	})
}

// importSlices starts a range at the first key of each slice, so that no two streams share one.
func importSlices(ctx context.Context, clients *ImportClients, slices []keyspace.Slice, count *atomic.Int64) error {
	for _, slice := range slices {
		if first, ok := slice.FindFirstKey(); ok {
			err := adminclient.CallWithRetries(ctx, clients.Loader.Timeout, func(ctx context.Context) error {
				return adminclient.Split(ctx, clients.Admin, keys.Encode(first.GetBucket(), first.GetText()), 0)
			})
			if err != nil {
				return err
			}
		}
	}
	for _, slice := range slices {
		if err := clients.Loader.Load(ctx, importer.Stream{Source: newPreloadSource(slice), LoadedCount: count}); err != nil {
			return err
		}
	}
	return nil
}

func newPreloadSource(slice keyspace.Slice) importer.Source {
	return func(start []byte, visit func(key, value []byte) error) error {
		var bodies keyspace.BodyEncoder
		var storageKey, value []byte
		now := time.Now().UnixNano()
		for key := range slice.ListKeys {
			if storageKey = key.AppendText(keys.Append(storageKey[:0], key.GetBucket(), "")); bytes.Compare(storageKey, start) < 0 {
				continue
			}
			value = keys.AppendValue(value[:0], 1+rand.Uint64N(importedVersionRange), now-int64(rand.N(importedAge)), bodies.Encode(key.GetPreloadWrite()))
			if err := visit(storageKey, value); err != nil {
				return err
			}
		}
		return nil
	}
}
