// Command replicator keeps a bucket of a second cluster equal to one of the first. The writers of the
// bucket must give every write a change label. Run one replicator per bucket.
//
//	go run ./examples/replicator -from 127.0.0.1:7400 -to 127.0.0.1:7500 -bucket clips
package main

import (
	"context"
	"errors"
	"flag"
	"log"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zephyrline/zephyr/client"
)

// maxCopiesPerHandler keeps a page of 1,000 changes from flooding the destination.
const maxCopiesPerHandler = 32

func main() {
	from, to := flag.String("from", "127.0.0.1:7400", "HTTP address of a cache of the source"), flag.String("to", "", "HTTP address of a cache of the destination")
	bucket := flag.String("bucket", "", "the bucket to replicate")
	// A write of an earlier replicator can still apply within the retry window of 30 s, and would replace a newer one.
	startDelay := flag.Duration("start-delay", 35*time.Second, "wait for the writes of an earlier replicator to end; 0 if there was none")
	if flag.Parse(); *to == "" || *bucket == "" {
		log.Fatal("-to and -bucket are required")
	}
	time.Sleep(*startDelay)
	log.Fatal(replicateBucket(context.Background(), *from, *to, *bucket))
}

// replicateBucket runs until ctx ends or a copy fails. The changes that it has not copied stay in the queue.
func replicateBucket(ctx context.Context, sourceEndpoint, destinationEndpoint, bucket string) error {
	source, err := client.Dial(ctx, client.Config{Endpoints: []string{sourceEndpoint}})
	if err != nil {
		return err
	}
	defer source.Close()
	destination, err := client.Dial(ctx, client.Config{Endpoints: []string{destinationEndpoint}})
	if err != nil {
		return err
	}
	defer destination.Close()

	options := client.ConsumerOptions{Bucket: bucket, OnCompletePass: func(startedAt time.Time) {
		log.Print("the destination has every write that returned before ", startedAt.Format(time.RFC3339))
	}}
	return source.ConsumeChanges(ctx, options, func(ctx context.Context, changes []client.Change) error {
		copies, ctx := errgroup.WithContext(ctx)
		copies.SetLimit(maxCopiesPerHandler)
		for _, change := range slices.CompactFunc(slices.Clone(changes), func(a, b client.Change) bool { return a.Key == b.Key }) {
			copies.Go(func() error {
				return repeatWhileShed(ctx, func() error { return copyObject(ctx, source, destination, bucket, change.Key) })
			})
		}
		return copies.Wait()
	})
}

// repeatWhileShed repeats call after resource_exhausted, which has applied nothing. After another error a write can still apply,
// and would replace that of a repetition.
func repeatWhileShed(ctx context.Context, call func() error) error {
	for {
		err := call()
		failure, isService := errors.AsType[*client.Error](err)
		if !isService || failure.Code != client.CodeResourceExhausted {
			return err
		}
		select {
		case <-time.After(max(failure.RetryAfter, 100*time.Millisecond)):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// copyObject copies the current state of key and not that of a change, which may be older than an earlier copy after a restart.
func copyObject(ctx context.Context, source, destination *client.Client, bucket, key string) error {
	object, err := source.Get(ctx, client.GetRequest{Bucket: bucket, Key: key})
	if err != nil && !errors.Is(err, client.ErrNotFound) {
		return err
	}
	err = writeCopy(ctx, destination, bucket, key, object, 0)
	// A destination that was restored from a backup of the source has its histories. The copy then becomes the null version.
	if failure, isService := errors.AsType[*client.Error](err); isService && failure.Reason == client.ReasonHasVersions {
		return writeCopy(ctx, destination, bucket, key, object, client.VersioningSuspended)
	}
	return err
}

// writeCopy deletes key if object is nil.
func writeCopy(ctx context.Context, destination *client.Client, bucket, key string, object *client.Object, versioning client.Versioning) error {
	if object == nil {
		_, err := destination.Delete(ctx, client.DeleteRequest{Bucket: bucket, Key: key, Versioning: versioning})
		return err
	}
	// An object store would copy the bytes at object.Location here. The source keeps them until the change is acknowledged.
	_, err := destination.Put(ctx, client.PutRequest{
		Bucket: bucket, Key: key, Size: object.Size, Checksum: object.Checksum, Location: object.Location,
		UserMetadata: object.UserMetadata, Attributes: object.Attributes, ModifiedAt: object.ModifiedAt, Versioning: versioning,
	})
	return err
}
