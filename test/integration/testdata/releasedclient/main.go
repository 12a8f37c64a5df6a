// This program is compiled against the Go client of the previous release. It makes every call and checks the
// answers, prints a line after each round, and ends with its standard input or with its first failure.
//
// Usage: releasedclient CERTIFICATE_DIRECTORY ENDPOINT...
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"time"

	"github.com/zephyrline/zephyr/client"
)

const (
	bucket = "released-client"
	// roundTimeout only turns a hang into a failure.
	roundTimeout = 20 * time.Second
)

func main() {
	zephyr, err := client.Dial(context.Background(), client.Config{CertificateDirectory: os.Args[1], Endpoints: os.Args[2:]})
	if err != nil {
		log.Fatal(err)
	}
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin)
		os.Exit(0)
	}()
	for round := uint64(1); ; round++ {
		if err := runRound(zephyr, round); err != nil {
			log.Fatalf("round %d: %v", round, err)
		}
		if err := collectRelocations(zephyr); err != nil {
			log.Fatalf("round %d: %v", round, err)
		}
		fmt.Println(round)
		time.Sleep(10 * time.Millisecond)
	}
}

// collectRelocations reads and collects objects that have fields of a later release.
func collectRelocations(zephyr *client.Client) error {
	const relocatedBucket = "relocated"
	ctx, cancel := context.WithTimeout(context.Background(), roundTimeout)
	defer cancel()
	page, err := zephyr.ListGarbage(ctx, client.ListGarbageRequest{Bucket: relocatedBucket})
	if err != nil || len(page.Entries) == 0 {
		return err
	}
	if object, err := zephyr.Get(ctx, client.GetRequest{Bucket: relocatedBucket, Key: "key"}); err != nil || object.Size != 5 {
		return fmt.Errorf("get of the relocated object returned %v, %w", object, err)
	}
	if listed, err := zephyr.List(ctx, client.ListRequest{Bucket: relocatedBucket}); err != nil || len(listed.Objects) != 1 || listed.Objects[0].Size != 5 {
		return fmt.Errorf("list of the relocated object returned %v, %w", listed, err)
	}
	return zephyr.AckGarbage(ctx, client.AckGarbageRequest{Entries: page.Entries})
}

func runRound(zephyr *client.Client, round uint64) error {
	ctx, cancel := context.WithTimeout(context.Background(), roundTimeout)
	defer cancel()
	key := fmt.Sprint("key-", round%8)
	put, err := zephyr.Put(ctx, client.PutRequest{Bucket: bucket, Key: key, Size: round, Location: []byte(key), IfAbsent: true})
	if err != nil {
		return fmt.Errorf("put: %w", err)
	}
	version := put.Object.Version
	if object, err := zephyr.Get(ctx, client.GetRequest{Bucket: bucket, Key: key}); err != nil || object.Version != version || object.Size != round {
		return fmt.Errorf("get returned %v, %w", object, err)
	}
	var listedVersions []uint64
	for item, err := range zephyr.ListAll(ctx, client.ListRequest{Bucket: bucket}) {
		if err != nil {
			return fmt.Errorf("list: %w", err)
		}
		listedVersions = append(listedVersions, item.Object.Version)
	}
	if len(listedVersions) != 1 || listedVersions[0] != version {
		return fmt.Errorf("list returned versions %v, expected %d", listedVersions, version)
	}
	if _, err := zephyr.Delete(ctx, client.DeleteRequest{Bucket: bucket, Key: key, IfVersion: &version, EnqueuePrevious: true}); err != nil {
		return fmt.Errorf("delete: %w", err)
	}
	if _, err := zephyr.Get(ctx, client.GetRequest{Bucket: bucket, Key: key}); !errors.Is(err, client.ErrNotFound) {
		return fmt.Errorf("get after the delete returned %w", err)
	}
	page, err := zephyr.ListGarbage(ctx, client.ListGarbageRequest{Bucket: bucket})
	if err != nil || len(page.Entries) != 1 || page.Entries[0].Object.Version != version {
		return fmt.Errorf("list garbage returned %v, %w", page, err)
	}
	return zephyr.AckGarbage(ctx, client.AckGarbageRequest{Entries: page.Entries})
}
