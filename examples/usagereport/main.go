// Command usagereport prints the number and the size of the objects of each bucket, noncurrent versions included, by
// the first byte of their attributes. The stores add them up, so no object crosses the network.
//
//	go run ./examples/usagereport -endpoint 127.0.0.1:7400
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zephyrline/zephyr/client"
)

const (
	workerCount = 16
	// maxAttemptCount lets a page wait for spare capacity for about ten minutes.
	maxAttemptCount = 100
)

func main() {
	endpoint := flag.String("endpoint", "127.0.0.1:7400", "HTTP address of a cache")
	flag.Parse()
	if err := printReport(context.Background(), *endpoint, os.Stdout); err != nil {
		log.Fatal(err)
	}
}

// report has the totals by their line's first columns: the bucket and the class.
type report struct {
	mutex  sync.Mutex
	totals map[string]client.Usage
}

// printReport scans the spans of all keys in parallel. They stay valid while ranges split, merge and move.
func printReport(ctx context.Context, endpoint string, output io.Writer) error {
	c, err := client.Dial(ctx, client.Config{Endpoints: []string{endpoint}})
	if err != nil {
		return err
	}
	defer c.Close()
	var spans []client.Span
	for request := (client.ListSpansRequest{}); len(spans) == 0 || request.PageToken != ""; {
		page, err := callWithRetries(ctx, c.ListSpans, request)
		if err != nil {
			return err
		}
		spans, request.PageToken = append(spans, page.Spans...), page.NextPageToken
	}
	r := &report{totals: map[string]client.Usage{}}
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(workerCount)
	for _, span := range spans {
		workers.Go(func() error { return r.addSpan(ctx, c, span) })
	}
	if err := workers.Wait(); err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(r.totals)) {
		if _, err := fmt.Fprintf(output, "%s objects=%d bytes=%d\n", name, r.totals[name].ObjectCount, r.totals[name].TotalBytes); err != nil {
			return err
		}
	}
	return nil
}

func (r *report) addSpan(ctx context.Context, c *client.Client, span client.Span) error {
	for request := (client.ScanRequest{Span: &span, IncludesHistory: true, Aggregate: true}); ; {
		page, err := callWithRetries(ctx, c.Scan, request)
		if err != nil {
			return err
		}
		r.mutex.Lock()
		for _, usage := range page.Usage {
			name := fmt.Sprintf("%s class=%q", usage.Bucket, usage.AttributeClass)
			r.totals[name] = client.Usage{ObjectCount: r.totals[name].ObjectCount + usage.ObjectCount, TotalBytes: r.totals[name].TotalBytes + usage.TotalBytes}
		}
		r.mutex.Unlock()
		if request.PageToken = page.NextPageToken; request.PageToken == "" {
			return nil
		}
	}
}

// callWithRetries repeats a page, which is background work and so the first to be refused under load.
func callWithRetries[Request, Page any](ctx context.Context, call func(context.Context, Request) (Page, error), request Request) (Page, error) {
	for attemptCount := 1; ; attemptCount++ {
		page, err := call(ctx, request)
		isRetryable := errors.Is(err, client.ErrResourceExhausted) || errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrDeadlineExceeded)
		if !isRetryable || attemptCount == maxAttemptCount || ctx.Err() != nil {
			return page, err
		}
		time.Sleep(time.Second)
	}
}
