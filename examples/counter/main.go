// Command counter increments one counter from several goroutines with conditional writes, and then
// lists its bucket. Start a cluster with `zephyr dev`, and run `go run ./examples/counter`.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"strconv"

	"golang.org/x/sync/errgroup"

	"github.com/zephyrline/zephyr/client"
)

const (
	bucket      = "example"
	key         = "counters/visits"
	writerCount = 10
)

func main() {
	endpoint := flag.String("endpoint", "127.0.0.1:7400", "HTTP `HOST:PORT` of any cache")
	certificateDirectory := flag.String("certs-dir", "", "use TLS with the client certificate in `DIR`")
	flag.Parse()
	if err := run(context.Background(), client.Config{Endpoints: []string{*endpoint}, CertificateDirectory: *certificateDirectory}); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context, config client.Config) error {
	zephyr, err := client.Dial(ctx, config)
	if err != nil {
		return err
	}
	defer zephyr.Close()

	var writers errgroup.Group
	for range writerCount {
		writers.Go(func() error { return incrementCounter(ctx, zephyr) })
	}
	if err := writers.Wait(); err != nil {
		return err
	}
	for item, err := range zephyr.ListAll(ctx, client.ListRequest{Bucket: bucket, Prefix: "counters/"}) {
		if err != nil {
			return err
		}
		fmt.Printf("%s = %s (version %d)\n", item.Object.Key, item.Object.UserMetadata["count"], item.Object.Version)
	}
	return nil
}

// incrementCounter loses no update: of the writers that read the same version, exactly one
// succeeds, and the others read again.
func incrementCounter(ctx context.Context, zephyr *client.Client) error {
	for {
		request, count := client.PutRequest{Bucket: bucket, Key: key}, 0
		switch current, err := zephyr.Get(ctx, client.GetRequest{Bucket: bucket, Key: key}); {
		case errors.Is(err, client.ErrNotFound):
			request.IfAbsent = true
		case err != nil:
			return err
		default:
			request.IfVersion = &current.Version
			if count, err = strconv.Atoi(current.UserMetadata["count"]); err != nil {
				return err
			}
		}
		request.UserMetadata = map[string]string{"count": strconv.Itoa(count + 1)}
		if _, err := zephyr.Put(ctx, request); !errors.Is(err, client.ErrFailedPrecondition) {
			return err
		}
	}
}
