package driver

import (
	"bytes"
	"context"
	"fmt"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/bench/target"
)

// Markers are objects in which a cluster remembers what the benchmark has done to it. They tell
// the checker what it may assume about keys that the run has not written yet.
const (
	markerBucket = "zephyr-bench"
	// dirtyMarker exists if the buckets may hold anything but one preload. Its size is the common start time, in
	// nanoseconds, if only the generators of that one run have written since the preload.
	dirtyMarker = "dirty"
	// datasetMarker has the digest of the latest preload that started as its checksum, and its number of cells as its size.
	datasetMarker = "dataset"
	// preloadMarker, followed by a generator's index, says that its part of the preload is
	// complete. The checksum is the dataset's digest, and the size is the number of parts.
	preloadMarker = "preload/"

	markerPollInterval       = 500 * time.Millisecond
	maxConcurrentMarkerReads = 32
)

// IsDirty reports whether another dataset, or another run than that with the common start time startAt, has written to the cluster.
func (d *Driver) IsDirty(startAt time.Time) (bool, error) {
	marker, err := d.readMarker(dirtyMarker)
	return marker != nil && (startAt.IsZero() || marker.Size != uint64(startAt.UnixNano())), err
}

// MarkDirty must precede the first write of a run. cleanStartAt is the run's common start time, or zero if it
// has none or IsDirty was true.
func (d *Driver) MarkDirty(cleanStartAt time.Time) error {
	request := &zephyrv1.PutRequest{Key: dirtyMarker}
	if !cleanStartAt.IsZero() {
		request.Size = uint64(cleanStartAt.UnixNano())
	}
	return d.writeMarker(request)
}

// beginPreload marks the cluster as dirty if it has seen the preload of another dataset. Other generators than the first
// wait until the first has done so. All get the first one's cellCount, because they divide the keys by it, and a busy
// cluster may list fewer cells to some.
func (d *Driver) beginPreload(ctx context.Context, countCells func(context.Context) (int, error)) (cellCount int, err error) {
	digest := d.config.Workload.GetDatasetDigest()
	if d.config.Share.Index > 0 {
		return d.waitForDatasetMarker(ctx, digest)
	}
	marker, err := d.readMarker(datasetMarker)
	if err != nil || bytes.Equal(marker.GetChecksum(), digest) { // Others may have begun with that marker.
		return getCellCount(marker), err
	}
	if marker != nil {
		err = d.MarkDirty(time.Time{})
	}
	if err == nil {
		cellCount, err = countCells(ctx)
	}
	if err != nil {
		return 0, err
	}
	return cellCount, d.writeMarker(&zephyrv1.PutRequest{Key: datasetMarker, Checksum: digest, Size: uint64(cellCount)})
}

func getCellCount(marker *zephyrv1.Object) int { return max(1, int(marker.GetSize())) }

func (d *Driver) waitForDatasetMarker(ctx context.Context, digest []byte) (cellCount int, err error) {
	for attempt := 0; ; attempt++ {
		marker, err := d.readMarker(datasetMarker)
		if err != nil || bytes.Equal(marker.GetChecksum(), digest) {
			return getCellCount(marker), err
		}
		if attempt == 0 {
			fmt.Fprintln(d.config.Progress, "waiting until generator 0 has begun its preload")
		}
		if err := SleepUntil(ctx, time.Now().Add(markerPollInterval)); err != nil {
			return 0, fmt.Errorf("wait for generator 0: %w", err)
		}
	}
}

// endPreload records that this generator's part of the preload is complete.
func (d *Driver) endPreload() error {
	return d.writeMarker(&zephyrv1.PutRequest{
		Key:      preloadMarker + strconv.Itoa(d.config.Share.Index),
		Checksum: d.config.Workload.GetDatasetDigest(), Size: uint64(d.config.Share.Count),
	})
}

// IsPreloaded reports whether every part of the workload's preload is complete.
func (d *Driver) IsPreloaded() (bool, error) {
	digest := d.config.Workload.GetDatasetDigest()
	first, err := d.readMarker(preloadMarker + "0")
	if first == nil {
		return false, err
	}
	var group errgroup.Group
	var isMissing atomic.Bool
	group.SetLimit(maxConcurrentMarkerReads)
	for index := range int(first.Size) {
		group.Go(func() error {
			marker, err := d.readMarker(preloadMarker + strconv.Itoa(index))
			if marker == nil || !bytes.Equal(marker.Checksum, digest) || marker.Size != first.Size {
				isMissing.Store(true)
			}
			return err
		})
	}
	err = group.Wait()
	return !isMissing.Load(), err
}

// readMarker returns nil if the marker does not exist.
func (d *Driver) readMarker(key string) (*zephyrv1.Object, error) {
	var value []byte
	err := d.call("read marker "+key, func(client target.Client, done func(*wire.Error)) {
		client.Get(&zephyrv1.GetRequest{Bucket: markerBucket, Key: key}, bulkRetryLimit, func(reply *wire.GetReply, failure *wire.Error) {
			value = bytes.Clone(reply.GetValue())
			done(failure)
		})
	})
	if len(value) == 0 {
		return nil, err
	}
	marker := &zephyrv1.Object{}
	return marker, marker.UnmarshalVT(value)
}

func (d *Driver) writeMarker(request *zephyrv1.PutRequest) error {
	request.Bucket = markerBucket
	return d.call("write marker "+request.Key, func(client target.Client, done func(*wire.Error)) {
		client.Put(request, bulkRetryLimit, func(_ *wire.WriteReply, failure *wire.Error) { done(failure) })
	})
}

// call runs send on the loop of one client and waits for its outcome.
func (d *Driver) call(description string, send func(client target.Client, done func(*wire.Error))) error {
	w, outcome := d.workers[0], make(chan *wire.Error, 1)
	w.loop.Post(func() { send(w.clients[0], func(failure *wire.Error) { outcome <- failure }) })
	if failure := <-outcome; failure != nil {
		return fmt.Errorf("%s: %s: %s", description, formatCode(failure.Code), failure.Message)
	}
	return nil
}
