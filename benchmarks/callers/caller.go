package main

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"strings"
	"time"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/bench/target"
	"github.com/zephyrline/zephyr/internal/net/listing"
	"github.com/zephyrline/zephyr/internal/net/transport"
)

const (
	// preloadedKeyCount is the number of keys of each caller that gets and lists read.
	preloadedKeyCount = 10
	pageKeyCount      = 100
	batchKeyCount     = 100
	metadataName      = "m"
	// metadataVariantCount distinct values keep pages from compressing.
	metadataVariantCount = 1 << 16
	requestTimeout       = 30 * time.Second
	retryDelay           = 20 * time.Millisecond
	// maxRetryCount is for one caller and phase.
	maxRetryCount = 10000
)

// dataset defines the object of each key number.
type dataset struct {
	bucket                  string
	callerCount, valueBytes int
	randomText              string
}

func newDataset(bucket string, callerCount, metadataBytes int) *dataset {
	var text strings.Builder
	for text.Len() < metadataVariantCount+metadataBytes {
		text.WriteString(rand.Text())
	}
	return &dataset{bucket, callerCount, metadataBytes - len(metadataName), text.String()}
}

func formatKey(keyNumber int) string { return fmt.Sprintf("key:%012d", keyNumber) }

func (d *dataset) getMetadataValue(keyNumber int) string {
	return d.randomText[keyNumber%metadataVariantCount:][:d.valueBytes]
}

// checkObject returns an error unless the encoded zephyr.v1.Object has the metadata of keyNumber.
func (d *dataset) checkObject(keyNumber int, object []byte) error {
	var value []byte
	for reader := (keys.FieldReader{Rest: object}); reader.ReadNext(); {
		if reader.Number == keys.UserMetadataField {
			_, value, _ = keys.DecodeMapEntry(reader.Data)
		}
	}
	if expected := d.getMetadataValue(keyNumber); len(object) == 0 || string(value) != expected {
		return fmt.Errorf("%s is %q, expected the metadata %q", formatKey(keyNumber), object, expected)
	}
	return nil
}

// checkPage returns an error unless items has the objects of consecutive keys from firstKeyNumber on.
func (d *dataset) checkPage(firstKeyNumber int, items []byte) error {
	response, err := listing.AppendResponse(nil, items)
	if err == nil && len(response) == 0 {
		return fmt.Errorf("the page that starts at %s is empty", formatKey(firstKeyNumber))
	}
	reader := keys.FieldReader{Rest: response}
	for keyNumber := firstKeyNumber; err == nil && reader.ReadNext(); keyNumber++ {
		err = d.checkObject(keyNumber, reader.Data)
	}
	return err
}

// phase is one operation that all callers repeat.
type phase struct {
	send           func(*caller)
	shouldContinue func(*caller) bool
	// results receives nil or an error from each caller when it stops.
	results chan error
}

type counts struct{ okCount, retryCount int }

// caller has one request in flight. During a phase it belongs to its loop.
type caller struct {
	*dataset
	*phase
	counts
	index  int
	loop   *transport.Loop
	client target.Client
	// keyCount is the number of the caller's keys that exist.
	keyCount int
}

// getKeyNumber interleaves the keys of all callers, so that the preloaded ones are consecutive.
func (c *caller) getKeyNumber(keyIndex int) int { return keyIndex*c.callerCount + c.index }

func (c *caller) getKey() {
	keyNumber := c.getKeyNumber(c.okCount % preloadedKeyCount)
	request := &zephyrv1.GetRequest{Bucket: c.bucket, Key: formatKey(keyNumber)}
	c.client.Get(request, requestTimeout, func(reply *wire.GetReply, failure *wire.Error) {
		c.handleReply(failure, 0, func() error { return c.checkObject(keyNumber, reply.Value) })
	})
}

// getBatch reads batchKeyCount consecutive keys in one call.
func (c *caller) getBatch() {
	requests, firstNumber := make([]*zephyrv1.GetRequest, batchKeyCount), c.index*batchKeyCount+c.okCount
	getKeyNumber := func(index int) int { return (firstNumber + index) % (preloadedKeyCount * c.callerCount) }
	for index := range requests {
		requests[index] = &zephyrv1.GetRequest{Bucket: c.bucket, Key: formatKey(getKeyNumber(index))}
	}
	c.client.(target.BatchGetter).GetBatch(requests, requestTimeout, func(replies *[]*wire.GetReply, failure *wire.Error) {
		c.handleReply(failure, 0, func() (err error) {
			if len(*replies) != len(requests) {
				return fmt.Errorf("a batch of %d gets has %d results", len(requests), len(*replies))
			}
			for index, reply := range *replies {
				err = cmp.Or(err, c.checkObject(getKeyNumber(index), reply.Value))
			}
			return err
		})
	})
}

func (c *caller) listKeys() {
	keyNumber := c.getKeyNumber(c.okCount % (preloadedKeyCount - 1))
	request := &zephyrv1.ListRequest{Bucket: c.bucket, StartAfter: formatKey(keyNumber), MaxKeys: pageKeyCount}
	c.client.List(request, requestTimeout, func(reply *wire.ListReply, failure *wire.Error) {
		c.handleReply(failure, 0, func() error { return c.checkPage(keyNumber+1, reply.Items) })
	})
}

func (c *caller) putKey() {
	keyNumber := c.getKeyNumber(c.keyCount)
	request := &zephyrv1.PutRequest{
		Bucket: c.bucket, Key: formatKey(keyNumber), UserMetadata: map[string]string{metadataName: c.getMetadataValue(keyNumber)},
	}
	c.client.Put(request, requestTimeout, func(_ *wire.WriteReply, failure *wire.Error) { c.handleReply(failure, 1, nil) })
}

func (c *caller) deleteKey() {
	request := &zephyrv1.DeleteRequest{Bucket: c.bucket, Key: formatKey(c.getKeyNumber(c.keyCount - 1))}
	c.client.Delete(request, requestTimeout, func(_ *wire.WriteReply, failure *wire.Error) { c.handleReply(failure, -1, nil) })
}

// handleReply repeats a request that was shed. After a success it runs checkReply, which may be nil,
// and sends the next request.
func (c *caller) handleReply(failure *wire.Error, keyCountChange int, checkReply func() error) {
	var err error
	switch code := failure.GetCode(); {
	case code == wire.Code_CODE_RESOURCE_EXHAUSTED && c.retryCount < maxRetryCount:
		c.retryCount++
		c.loop.After(retryDelay, func() { c.send(c) })
		return
	case failure != nil:
		err = fmt.Errorf("%v: %s", failure.Code, failure.Message)
	case checkReply != nil:
		err = checkReply()
	}
	c.okCount++
	c.keyCount += keyCountChange
	if err == nil && c.shouldContinue(c) {
		c.send(c)
	} else {
		c.results <- err
	}
}
