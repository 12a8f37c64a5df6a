package promises

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	lateBucket            = "late"
	meanLateWriteInterval = 100 * time.Millisecond
	// maxLateWriterCount keeps the load from growing when a slow machine answers late.
	maxLateWriterCount = 6
	// lateWriteTimeout outlasts most faults, so the response tells whether the write has applied after all.
	lateWriteTimeout = 10 * time.Second
)

// maxLateWriteMargins bound how long before the end of its retry window a late write is sent.
var maxLateWriteMargins = []time.Duration{5 * time.Millisecond, 25 * time.Millisecond, 250 * time.Millisecond}

// runLateWrites starts late writes until ctx ends. They overlap, so some are in flight when a fault begins.
func (e *environment) runLateWrites(ctx context.Context, random *rand.Rand) {
	var writers errgroup.Group
	writers.SetLimit(maxLateWriterCount)
	for ; ctx.Err() == nil; sleepFor(ctx, pickDuration(random, 2*meanLateWriteInterval)) {
		writerRandom := forkRandom(random)
		writers.TryGo(func() error {
			e.runLateWrite(writerRandom)
			return nil
		})
	}
	_ = writers.Wait() // None returns an error.
}

// runLateWrite puts a new key just before the write's retry window ends. The read after that end must tell the final outcome.
func (e *environment) runLateWrite(random *rand.Rand) {
	id, reader, writer := e.lastWriteID.Add(1), e.pickHTTPEndpoint(random), e.pickHTTPEndpoint(random)
	key := fmt.Sprintf("%012d", id)
	callGet(reader, readTimeout, lateBucket, key) // The cache then holds "not found".
	windowEnd := time.Now().Add(pickDuration(random, pickElement(random, maxLateWriteMargins)))
	request := &writeRequest{id: id, bucket: lateBucket, key: key, requestID: key, firstSentAt: windowEnd.Add(-retryWindow)}
	attempts := make(chan call)
	go func() { attempts <- callWrite(writer, lateWriteTimeout, request) }()
	time.Sleep(time.Until(windowEnd))
	settled, attempt := callGet(reader, readTimeout, lateBucket, key), <-attempts
	if settled.code.isRetryable() {
		return
	}
	if !attempt.code.isRetryable() && (attempt.code != codeOK || attempt.object != settled.object) {
		e.report.addFindings(newFinding(promiseSettled, "%s/%s was read after the retry window as %v, and its put got %v", lateBucket, key, settled, attempt))
	}
	e.ledger.addKeys(lateBucket, map[string]keyState{key: {current: settled.object}})
	e.report.addCount(groupOperations, "late write", 1)
	e.report.addCount(groupProbes, "late writes read as "+string(settled.code), 1)
}
