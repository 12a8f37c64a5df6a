package promises

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/zephyrline/zephyr/client"
	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
)

const (
	changeWriterCount = 4
	// A consumer runs for up to maxConsumerRunTime. The next follows after up to maxConsumerPause, so faults and backups meet a backlog.
	maxConsumerRunTime, maxConsumerPause = 6 * time.Second, 4 * time.Second
)

// runChangeLoad writes and consumes changes until ctx ends, and then requires a complete pass.
func (e *environment) runChangeLoad(ctx context.Context, random *rand.Rand) {
	var writers sync.WaitGroup
	for index := range changeWriterCount {
		w := &changeWriter{environment: e, random: forkRandom(random), name: fmt.Sprint("writer-", index)}
		writers.Go(func() { w.writeKeys(ctx) })
	}
	consumerNumber := 1
	for ; ctx.Err() == nil; consumerNumber++ {
		runContext, stop := context.WithTimeout(ctx, pickDuration(random, maxConsumerRunTime))
		e.consumeChanges(runContext, random, consumerNumber, func() {})
		stop()
		sleepFor(ctx, pickDuration(random, maxConsumerPause))
	}
	writers.Wait()
	lastContext, stop := context.WithTimeout(context.Background(), progressTimeout)
	defer stop()
	if e.consumeChanges(lastContext, random, consumerNumber, stop); errors.Is(lastContext.Err(), context.DeadlineExceeded) {
		e.report.addFindings(newFinding(promiseProgress, "no pass over the changes has ended within %v", progressTimeout))
	}
}

func (e *environment) consumeChanges(ctx context.Context, random *rand.Rand, consumerNumber int, onCompletePass func()) {
	options := client.ConsumerOptions{Bucket: changeBucket, CompletePassInterval: time.Second, OnCompletePass: func(startedAt time.Time) {
		e.report.addFindings(e.changes.checkCompletePass(interval{startedAt.Sub(clockOrigin), readClock()})...)
		e.report.addCount(groupOperations, "complete pass over the changes", 1)
		onCompletePass()
	}}
	err := pickElement(random, e.nativeClients).ConsumeChanges(ctx, options, func(_ context.Context, changes []client.Change) error {
		e.report.addFindings(e.changes.checkHandled(changes, consumerNumber, readClock())...)
		e.report.addCount(groupProbes, "handled changes", len(changes))
		return nil
	})
	if !errors.Is(err, context.Canceled) && !errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
		e.report.addFindings(newFinding(promiseRetryableErrors, "the consumer has stopped: %v", err))
	}
}

// changeWriter writes one key at a time, with one write in flight.
type changeWriter struct {
	*environment
	random *rand.Rand
	name   string
}

// writeKeys leaves a key after a write of unknown outcome, and sometimes otherwise. It splits at each new one.
func (w *changeWriter) writeKeys(ctx context.Context) {
	for keyNumber := 0; ctx.Err() == nil; keyNumber++ {
		key := fmt.Sprintf("%s/%06d", w.name, keyNumber)
		_, _ = callAdmin(w.pickAdmin().Split, &zephyrv1.SplitRequest{Bucket: changeBucket, Key: key})
		for exists, isKnown := false, true; isKnown && ctx.Err() == nil && w.random.IntN(200) > 0; {
			exists, isKnown = w.writeKey(key, exists)
			sleepFor(ctx, pickDuration(w.random, 50*time.Millisecond))
		}
	}
}

// writeKey returns whether key exists after one write, and whether that is known.
func (w *changeWriter) writeKey(key string, existed bool) (exists, isKnown bool) {
	id, expectedCode, kind := w.lastWriteID.Add(1), codeOK, client.ChangePut
	request := &writeRequest{id: id, bucket: changeBucket, key: key, requestID: fmt.Sprint("request-", id), firstSentAt: time.Now(), changeLabel: "no effect"}
	hasEffect := true
	switch choice := w.random.IntN(6); {
	case choice == 0:
		request.isDelete, kind, hasEffect = true, client.ChangeDelete, existed
	case choice == 1 && existed:
		request.ifAbsent, expectedCode, hasEffect = true, codeFailedPrecondition, false
	case choice == 2 && existed:
		request.isUpdate, kind = true, client.ChangeUpdate
	}
	if hasEffect {
		request.changeLabel = w.changes.addWrite(key, kind, id)
	}
	// A write is also sent again after its answer, through another endpoint.
	for deadline := readClock() + maxRetryAge; readClock() < deadline && (!isKnown || w.random.IntN(10) == 0); {
		attempt := callWrite(pickElement(w.random, []endpoint{w.pickHTTPEndpoint(w.random), pickElement(w.random, w.nativeEndpoints)}), writeTimeout, request)
		switch {
		case attempt.code.isRetryable():
			time.Sleep(retryDelay)
		case attempt.code != expectedCode:
			w.report.addFindings(newFinding(promiseLinearizability, "%s/%s has one writer, which expected %s: %v", changeBucket, key, expectedCode, attempt))
			return false, false
		case hasEffect && !isKnown:
			w.changes.addAnswer(key, attempt.end)
			fallthrough
		default:
			isKnown = true
		}
	}
	w.report.addCount(groupOperations, "labelled write", 1)
	return !request.isDelete, isKnown
}

// checkChanges reads the queue of a restored cluster.
func (c restoreCheck) checkChanges(native *client.Client) error {
	var queue []client.Change
	for request, isDone := (client.ListChangesRequest{Bucket: changeBucket}), false; !isDone; {
		if err := waitUntil(progressTimeout, func() error {
			page, err := native.ListChanges(context.Background(), request)
			if err == nil {
				queue, request.PageToken, isDone = append(queue, page.Changes...), page.NextPageToken, page.NextPageToken == ""
			}
			return err
		}); err != nil {
			return fmt.Errorf("list the restored changes: %w", err)
		}
	}
	objects, err := listBucket(nativeEndpoint{native}, changeBucket)
	if err == nil {
		c.report.addFindings(c.changes.checkRestored(c.backup, queue, objects)...)
		c.report.addCount(groupProbes, "restored changes", len(queue))
	}
	return err
}
