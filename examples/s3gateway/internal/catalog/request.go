package catalog

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"github.com/zephyrline/zephyr/client"
)

// withTimeout also detaches ctx from its request: a write that is abandoned halfway would leave
// its outcome unknown.
func withTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(context.WithoutCancel(ctx), metadataTimeout)
}

// callWithTimeout makes one Zephyr call under withTimeout.
func callWithTimeout[Request, Result any](
	ctx context.Context, call func(context.Context, Request) (Result, error), request Request,
) (Result, error) {
	ctx, cancel := withTimeout(ctx)
	defer cancel()
	return call(ctx, request)
}

// sleep returns the error of ctx if that ends first.
func sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(duration):
		return nil
	}
}

// errConflict means that a concurrent request has changed a record since it was read. Nothing was written.
var errConflict = errors.New("a concurrent request has changed the record")

// retryConflicts repeats attempt while it fails with errConflict or client.ErrFailedPrecondition, for up to
// metadataTimeout after the first failure.
func retryConflicts(attempt func() error) error {
	var deadline time.Time
	for {
		err := attempt()
		switch {
		case !errors.Is(err, errConflict) && !errors.Is(err, client.ErrFailedPrecondition):
			return err
		case deadline.IsZero():
			deadline = time.Now().Add(metadataTimeout)
		case time.Now().After(deadline):
			return fmt.Errorf("each attempt within %v has had a conflict: %w", metadataTimeout, client.ErrDeadlineExceeded)
		}
	}
}

// ignoreConflict drops the error that means that another process has made the same change first.
func ignoreConflict(err error) error {
	if errors.Is(err, client.ErrFailedPrecondition) {
		return nil
	}
	return err
}

// readPages yields the items of a listing, and ends after an error. readPage returns the page at a token,
// and the token of the next.
func readPages[Item any](readPage func(token string) (items []Item, nextToken string, err error)) iter.Seq2[[]Item, error] {
	return func(yield func([]Item, error) bool) {
		for token, isFirst := "", true; isFirst || token != ""; isFirst = false {
			items, nextToken, err := readPage(token)
			if token = nextToken; !yield(items, err) || err != nil {
				return
			}
		}
	}
}

// visitItems calls visit for each item of pages, and stops at the first error.
func visitItems[Item any](pages iter.Seq2[[]Item, error], visit func(Item) error) error {
	for items, err := range pages {
		for index := 0; err == nil && index < len(items); index++ {
			err = visit(items[index])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// maintenanceAccountKey is the context key that withMaintenanceAccount sets.
type maintenanceAccountKey struct{}

// withMaintenanceAccount is for a pass over all buckets, which the limit on one bucket's account would delay for all.
func withMaintenanceAccount(ctx context.Context) context.Context {
	return context.WithValue(ctx, maintenanceAccountKey{}, true)
}

// getAccount returns the account of a call for the bucket with bucketName.
func getAccount(ctx context.Context, bucketName string) string {
	if ctx.Value(maintenanceAccountKey{}) != nil {
		return maintenanceAccount
	}
	return bucketName
}

// BlobWatchKey is the context key of an optional func(isWorking bool), which is called before and after a
// request works on blobs.
type BlobWatchKey struct{}

func watchBlobWork(ctx context.Context, work func() error) error {
	if watch, hasWatch := ctx.Value(BlobWatchKey{}).(func(bool)); hasWatch {
		watch(true)
		defer watch(false)
	}
	return work()
}
