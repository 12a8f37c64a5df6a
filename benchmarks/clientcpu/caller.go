package main

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zephyrline/zephyr/client"
)

const (
	bucket                            = "clientcpu"
	metadataName                      = "m"
	directoryCount, directoryKeyCount = 8, 1000
	// The shares per thousand calls are those of workloads/main.json, and the rest are gets.
	missingShare, putShare, deleteShare, listShare = 60, 100, 60, 14
	// One page in largePageDivisor has directoryKeyCount objects, which gives the workload's mean of about 260.
	smallPageKeyCount, largePageDivisor = 100, 5
	preloadConcurrency                  = 256
	// meanCallInterval is that of one caller. It is well above the latency, so a call rarely delays the next.
	meanCallInterval = 20 * time.Millisecond
)

// dataset has all strings of the requests, so that a caller builds none.
type dataset struct {
	prefixes []string
	// Nothing changes storedKeys, which are in the order of a listing. Puts and deletes go to writtenKeys.
	storedKeys, writtenKeys, missingKeys []string
	template                             client.PutRequest
}

func newDataset(metadataBytes int) *dataset {
	d := &dataset{template: client.PutRequest{
		Bucket: bucket, Checksum: []byte(cryptorand.Text()[:16]), Location: []byte(cryptorand.Text()[:24]),
		UserMetadata: map[string]string{metadataName: strings.Repeat("x", metadataBytes-len(metadataName))},
	}}
	for directory := range directoryCount {
		d.prefixes = append(d.prefixes, fmt.Sprintf("events/dt=%06d/", directory))
		for index := range directoryKeyCount {
			key := fmt.Sprintf("%spart-%09d-%s", d.prefixes[directory], index, cryptorand.Text())
			d.storedKeys, d.writtenKeys, d.missingKeys = append(d.storedKeys, key), append(d.writtenKeys, "new/"+key), append(d.missingKeys, key+"~")
		}
	}
	return d
}

// put gives the object its index as the size.
func (d *dataset) put(ctx context.Context, c *client.Client, keys []string, index int) error {
	request := d.template
	request.Key, request.Size = keys[index], uint64(index)
	_, err := c.Put(ctx, request)
	return err
}

func (d *dataset) preload(ctx context.Context, c *client.Client) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(preloadConcurrency)
	for index := range d.storedKeys {
		group.Go(func() error { return d.put(ctx, c, d.storedKeys, index) })
	}
	return group.Wait()
}

func (d *dataset) checkObject(object *client.Object, index int) error {
	if object.Key != d.storedKeys[index] || object.Size != uint64(index) || len(object.UserMetadata) != 1 {
		return fmt.Errorf("got the object %+v, expected the key %q with the size %d and metadata", object, d.storedKeys[index], index)
	}
	return nil
}

// caller is one goroutine.
type caller struct {
	*dataset
	client    *client.Client
	callCount int
}

func (c *caller) callUntil(ctx context.Context, deadline time.Time) (err error) {
	ctx, cancel := context.WithCancel(ctx) // Each request of a server has a context of its own too.
	defer cancel()
	drawInterval := func() time.Duration { return time.Duration(rand.ExpFloat64() * float64(meanCallInterval)) }
	for next := time.Now().Add(drawInterval()); err == nil && next.Before(deadline); next = next.Add(drawInterval()) {
		time.Sleep(time.Until(next))
		if c.callCount++; c.client != nil {
			err = c.call(ctx)
		}
	}
	return err
}

func (c *caller) call(ctx context.Context) error {
	switch choice, index := rand.IntN(1000), rand.IntN(len(c.storedKeys)); {
	case choice < putShare:
		return c.put(ctx, c.client, c.writtenKeys, index)
	case choice < putShare+deleteShare:
		_, err := c.client.Delete(ctx, client.DeleteRequest{Bucket: bucket, Key: c.writtenKeys[index]})
		return err
	case choice < putShare+deleteShare+listShare:
		return c.listDirectory(ctx, index%directoryCount)
	case choice < putShare+deleteShare+listShare+missingShare:
		if _, err := c.client.Get(ctx, client.GetRequest{Bucket: bucket, Key: c.missingKeys[index]}); !errors.Is(err, client.ErrNotFound) {
			return errors.Join(fmt.Errorf("get %q: expected not_found", c.missingKeys[index]), err)
		}
		return nil
	default:
		object, err := c.client.Get(ctx, client.GetRequest{Bucket: bucket, Key: c.storedKeys[index]})
		if err != nil {
			return err
		}
		return c.checkObject(object, index)
	}
}

func (c *caller) listDirectory(ctx context.Context, directory int) error {
	request := client.ListRequest{Bucket: bucket, Prefix: c.prefixes[directory], MaxKeys: smallPageKeyCount}
	if rand.IntN(largePageDivisor) == 0 {
		request.MaxKeys = directoryKeyCount
	}
	page, err := c.client.List(ctx, request)
	for index := 0; err == nil && index < len(page.Objects); index++ {
		err = c.checkObject(&page.Objects[index], directory*directoryKeyCount+index)
	}
	return err
}
