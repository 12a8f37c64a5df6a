package client_test

import (
	"context"
	"errors"
	"fmt"

	"github.com/zephyrline/zephyr/client"
)

func Example() {
	endpoint, stop := startExampleCluster() // With `zephyr dev`, the endpoint is 127.0.0.1:7400.
	defer stop()

	ctx := context.Background()
	c, err := client.Dial(ctx, client.Config{Endpoints: []string{endpoint}})
	if err != nil {
		panic(err)
	}
	defer c.Close()

	_, err = c.Put(ctx, client.PutRequest{Bucket: "clips", Key: "a.mp4", Size: 1024, Location: []byte("volume-7/42")})
	if err != nil {
		panic(err)
	}
	object, err := c.Get(ctx, client.GetRequest{Bucket: "clips", Key: "a.mp4"})
	if err != nil {
		panic(err)
	}
	fmt.Println(object.Key, object.Size, string(object.Location))

	_, err = c.Get(ctx, client.GetRequest{Bucket: "clips", Key: "b.mp4"})
	fmt.Println(errors.Is(err, client.ErrNotFound))
	// Output:
	// a.mp4 1024 volume-7/42
	// true
}

// Of several writes that expect the same version, exactly one succeeds.
func ExampleClient_Put_conditional() {
	c, stop := dialExampleCluster()
	defer stop()

	ctx := context.Background()
	created, err := c.Put(ctx, client.PutRequest{Bucket: "state", Key: "lock.json", IfAbsent: true})
	if err != nil {
		panic(err)
	}
	for range 2 {
		_, err := c.Put(ctx, client.PutRequest{Bucket: "state", Key: "lock.json", IfVersion: &created.Object.Version})
		switch {
		case err == nil:
			fmt.Println("replaced")
		case errors.Is(err, client.ErrFailedPrecondition):
			fmt.Println("the version has changed")
		default:
			panic(err)
		}
	}
	// Output:
	// replaced
	// the version has changed
}

func ExampleClient_ListAll() {
	c, stop := dialExampleCluster()
	defer stop()

	ctx := context.Background()
	for _, key := range []string{"2027/b.gz", "2027/a.gz", "2026/z.gz"} {
		if _, err := c.Put(ctx, client.PutRequest{Bucket: "logs", Key: key}); err != nil {
			panic(err)
		}
	}
	for item, err := range c.ListAll(ctx, client.ListRequest{Bucket: "logs", Prefix: "2027/"}) {
		if err != nil {
			panic(err)
		}
		fmt.Println(item.Object.Key)
	}
	// Output:
	// 2027/a.gz
	// 2027/b.gz
}
