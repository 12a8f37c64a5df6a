// Package bulkjob runs the long steps of an import, a backup or a restore.
package bulkjob

import (
	"context"
	"fmt"
	"io"
	"time"

	"golang.org/x/sync/errgroup"
)

const progressInterval = 2 * time.Second

// ForEach calls work for each of items, in order and concurrency at a time, until a call fails.
func ForEach[Item any](ctx context.Context, items []Item, concurrency int, work func(context.Context, Item) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrency)
	for _, item := range items {
		group.Go(func() error {
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			return work(ctx, item)
		})
	}
	return group.Wait()
}

// ReportProgress prints a line from format at intervals, while work runs.
func ReportProgress(output io.Writer, format func() string, work func() error) error {
	result := make(chan error)
	go func() { result <- work() }()
	for ticks := time.Tick(progressInterval); ; {
		select {
		case <-ticks:
			fmt.Fprintln(output, format())
		case err := <-result:
			return err
		}
	}
}
