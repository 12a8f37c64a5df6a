package driver

import (
	"context"
	"crypto/rand"
	"fmt"
	"iter"
	mathrand "math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/timestamppb"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/bench/checker"
	"github.com/zephyrline/zephyr/internal/bench/keyspace"
	"github.com/zephyrline/zephyr/internal/bench/target"
)

const (
	bulkBatchSize = 256
	// preloadWindow and readBackWindow bound the requests in flight, of all streams together.
	preloadWindow  = 32768
	readBackWindow = 8192
	// A stream shrinks its window if a batch takes longer than maxBatchLatency, which leaves a
	// margin to the client's timeout for one attempt.
	maxBatchLatency = 400 * time.Millisecond
	// bulkRetryLimit ends retries within the service's deduplication window.
	bulkRetryLimit = 25 * time.Second
	bulkRetryDelay = 20 * time.Millisecond
	// sampledKeyCount is the number of random preloaded keys that the read-back adds.
	sampledKeyCount = 100_000
)

// bulkJob is one request for each of many keys, in a closed loop.
type bulkJob struct {
	name   string
	window int
	// The keys form streamCount sequences, which advance independently.
	streamCount int
	getKeys     func(stream keyspace.Share) iter.Seq[keyspace.Key]
	// send makes one attempt on the client's loop. firstSentAt is the same for all attempts.
	send func(client target.Client, key keyspace.Key, firstSentAt *timestamppb.Timestamp, done func(*wire.Error))

	completedCount atomic.Uint64
}

// Preload stores this generator's part of the preloaded keys: by import, or by puts if clients is nil.
func (d *Driver) Preload(ctx context.Context, clients *ImportClients) error {
	cellCount, err := d.beginPreload(ctx, clients.countCells)
	switch {
	case err != nil:
	case clients != nil:
		err = d.importKeys(ctx, clients, cellCount)
	default:
		err = d.putKeys(ctx)
	}
	if err != nil {
		return err
	}
	return d.endPreload()
}

func (d *Driver) putKeys(ctx context.Context) error {
	// Retries are deduplicated. Otherwise a late first attempt could undo a write of the run.
	requestID := rand.Text()
	return d.runBulkJob(ctx, &bulkJob{
		name: "preload", window: preloadWindow, streamCount: d.config.PreloadStreamCount,
		getKeys: func(stream keyspace.Share) iter.Seq[keyspace.Key] {
			return d.config.Dataset.GetPreloadedKeys(d.config.Share, stream)
		},
		send: func(client target.Client, key keyspace.Key, firstSentAt *timestamppb.Timestamp, done func(*wire.Error)) {
			request := key.GetPreloadWrite().NewRequest()
			request.RequestId, request.FirstSentAt = requestID, firstSentAt
			client.Put(request, bulkRetryLimit, func(_ *wire.WriteReply, failure *wire.Error) { done(failure) })
		},
	})
}

// ReadBack checks every key that the run wrote, and a sample of the preloaded keys. It returns
// the number of keys that it read.
func (d *Driver) ReadBack(ctx context.Context, check *checker.Checker) (readCount uint64, err error) {
	newJob := func(name string, getKeys func(keyspace.Share) iter.Seq[keyspace.Key]) *bulkJob {
		send := func(client target.Client, key keyspace.Key, _ *timestamppb.Timestamp, done func(*wire.Error)) {
			read := check.BeginRead(key)
			request := &zephyrv1.GetRequest{Bucket: key.GetBucket(), Key: key.GetText()}
			client.Get(request, d.config.Timeout, func(reply *wire.GetReply, failure *wire.Error) {
				if failure == nil {
					check.EndRead(read, reply.GetValue())
				}
				done(failure)
			})
		}
		return &bulkJob{name: name, window: readBackWindow, streamCount: len(d.workers), getKeys: getKeys, send: send}
	}
	written := newJob("read-back of written keys", check.GetWrittenKeys)
	sampled := newJob("read-back of sampled keys", d.samplePreloadedKeys)
	if err = d.runBulkJob(ctx, written); err == nil {
		err = d.runBulkJob(ctx, sampled)
	}
	return written.completedCount.Load() + sampled.completedCount.Load(), err
}

func (d *Driver) samplePreloadedKeys(stream keyspace.Share) iter.Seq[keyspace.Key] {
	return func(yield func(keyspace.Key) bool) {
		random := mathrand.New(mathrand.NewPCG(^d.config.Workload.Seed, d.getSequenceID(stream.Index)))
		total := max(sampledKeyCount, d.config.Dataset.CountPreloadedKeys())
		for _, space := range d.config.Dataset {
			for range space.PreloadKeyCount * sampledKeyCount / total / uint64(stream.Count*d.config.Share.Count) {
				account := space.SampleAccount(random)
				if !yield(account.GetKey(random.Uint32N(max(1, account.GetPreloadedCount())))) {
					return
				}
			}
		}
	}
}

func (d *Driver) runBulkJob(ctx context.Context, job *bulkJob) error {
	group, groupContext := errgroup.WithContext(ctx)
	for index := range job.streamCount {
		keys := job.getKeys(keyspace.Share{Index: index, Count: job.streamCount})
		group.Go(func() error { return job.runStream(groupContext, d.workers, keys) })
	}
	result := make(chan error)
	go func() { result <- group.Wait() }()

	startedAt, ticks := time.Now(), time.Tick(2*time.Second)
	for {
		select {
		case <-ticks:
			count := job.completedCount.Load()
			fmt.Fprintf(d.config.Progress, "%s: %d keys, %.0f per second\n",
				job.name, count, float64(count)/time.Since(startedAt).Seconds())
		case err := <-result:
			if err != nil {
				return fmt.Errorf("%s: %w", job.name, err)
			}
			fmt.Fprintf(d.config.Progress, "%s: %d keys in %.1f s\n", job.name, job.completedCount.Load(), time.Since(startedAt).Seconds())
			return nil
		}
	}
}

// batchWindow is the number of batches that a stream may have in flight. It adapts to their latency,
// so that any number of generators can share a cluster without overloading it.
type batchWindow struct {
	// size is between 1 and maxSize.
	size, maxSize float64
}

// recordLatency changes the size by one batch, or by half, for each full window of batches.
func (w *batchWindow) recordLatency(latency time.Duration) {
	if latency > maxBatchLatency {
		w.size = max(1, w.size-0.5)
	} else {
		w.size = min(w.maxSize, w.size+1/w.size)
	}
}

type batchResult struct {
	latency time.Duration
	err     error
}

// runStream sends keys in batches, each through a random worker.
func (job *bulkJob) runStream(ctx context.Context, workers []*worker, keys iter.Seq[keyspace.Key]) error {
	maxBatchCount := max(2, job.window/bulkBatchSize/job.streamCount)
	window := batchWindow{size: 1, maxSize: float64(maxBatchCount)}
	results, batchCount := make(chan batchResult, maxBatchCount), 0
	waitUntilBelow := func(limit int) (err error) {
		for ; batchCount >= limit && err == nil; batchCount-- {
			select {
			case result := <-results:
				window.recordLatency(result.latency)
				err = result.err
			case <-ctx.Done():
				err = context.Cause(ctx)
			}
		}
		return err
	}
	var batch []keyspace.Key
	postBatch := func() {
		keys, w := batch, workers[mathrand.IntN(len(workers))]
		w.loop.Post(func() { job.sendBatch(w, keys, results) })
		batch = make([]keyspace.Key, 0, bulkBatchSize)
		batchCount++
	}
	for key := range keys {
		if batch = append(batch, key); len(batch) == bulkBatchSize {
			postBatch()
			if err := waitUntilBelow(int(window.size)); err != nil {
				return err
			}
		}
	}
	if len(batch) > 0 {
		postBatch()
	}
	return waitUntilBelow(1)
}

// sendBatch runs on the worker's loop, and sends one result when every key has succeeded or has
// failed for good. The whole batch uses one client, so that it travels in few socket writes.
func (job *bulkJob) sendBatch(w *worker, keys []keyspace.Key, results chan<- batchResult) {
	client := w.clients[0]
	firstSentAt, startedAt := timestamppb.Now(), w.loop.Now()
	remainingCount := len(keys)
	var batchError error
	var attempt func(key keyspace.Key)
	attempt = func(key keyspace.Key) {
		job.send(client, key, firstSentAt, func(failure *wire.Error) {
			if failure != nil && isRetryable(failure.Code) && w.loop.Now()-startedAt < bulkRetryLimit {
				w.loop.After(bulkRetryDelay+time.Duration(w.loop.Rand().Int64N(int64(bulkRetryDelay))), func() { attempt(key) })
				return
			}
			if failure != nil {
				batchError = fmt.Errorf("%s: %s: %s", key, formatCode(failure.Code), failure.Message)
			}
			if remainingCount--; remainingCount == 0 {
				if batchError == nil {
					job.completedCount.Add(uint64(len(keys)))
				}
				results <- batchResult{latency: w.loop.Now() - startedAt, err: batchError}
			}
		})
	}
	for _, key := range keys {
		attempt(key)
	}
}

func isRetryable(code wire.Code) bool {
	return code == wire.Code_CODE_RESOURCE_EXHAUSTED || code == wire.Code_CODE_UNAVAILABLE || code == wire.Code_CODE_DEADLINE_EXCEEDED
}
