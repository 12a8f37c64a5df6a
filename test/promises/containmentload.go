package promises

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zephyrline/zephyr/internal/base/admission"
)

// The flood's counts are per access path. Every caller is sequential, so the memory that they hold does not depend on the machine's speed.
const (
	floodCallerCount, floodBatchSize = 40, 50
	// refusedFloodDelay keeps the callers that are refused from taking the CPUs.
	refusedFloodDelay = 300 * time.Millisecond
	// No budget can tell that a call is stranded before its first attempt has ended, which takes up to 0.9 s. With these
	// times the callers fill a budget only if it holds their calls for the whole timeout.
	strandedStartPeriod, strandedCallDelay = 2500 * time.Millisecond, 1500 * time.Millisecond
	quietCallInterval                      = 40 * time.Millisecond
	// containmentCallTimeout is the API's default.
	containmentCallTimeout = 5 * time.Second
)

// containmentLoad is the callers during one fault of the containment mode.
type containmentLoad struct {
	*environment
	paths    []accessPath
	isStrict bool
	round    int
	// quietBuckets are in ranges that the fault does not affect.
	quietBuckets atomic.Pointer[[]string]
	quietCallers []*quietCaller

	// outcomes has the flood's puts by write ID.
	mutex    sync.Mutex
	outcomes map[uint64]call
}

func (l *containmentLoad) startFloodAndQuietCallers(ctx context.Context, callers *sync.WaitGroup, random *rand.Rand) {
	for _, path := range l.paths {
		for range floodCallerCount {
			callers.Go(func() { l.runFloodCaller(ctx, path) })
		}
		for kind, send := range quietCalls {
			caller := &quietCaller{containmentLoad: l, path: path, kind: kind, random: forkRandom(random)}
			l.quietCallers = append(l.quietCallers, caller)
			callers.Go(func() { caller.run(ctx, send) })
		}
	}
}

// startStrandedCallers starts callers that send gets, puts and listings to a range that is down. Each has an account of its own.
func (l *containmentLoad) startStrandedCallers(ctx context.Context, callers *sync.WaitGroup, random *rand.Rand) {
	for pathIndex, path := range l.paths {
		for index := range path.strandedCallerCount {
			bucket, delay := fmt.Sprintf("%s%d-%d", strandedPrefix, pathIndex, index), pickDuration(random, strandedStartPeriod)
			callers.Go(func() {
				for sleepFor(ctx, delay); ctx.Err() == nil; sleepFor(ctx, strandedCallDelay) {
					l.report.addCount(groupResponses, "stranded "+string(sendStrandedCall(ctx, path, bucket, index).code), 1)
				}
			})
		}
	}
}

func sendStrandedCall(ctx context.Context, path accessPath, bucket string, index int) call {
	ctx, cancel := context.WithTimeout(ctx, containmentCallTimeout)
	defer cancel()
	switch index % 4 {
	case 0:
		return path.sendWrite(ctx, &writeRequest{id: 1, bucket: bucket, key: "key"})
	case 1:
		return path.sendList(ctx, listRequest{bucket: bucket, maxKeys: 1000}, "").call
	default:
		return path.sendGet(ctx, bucket, "key")
	}
}

func (l *containmentLoad) getFloodKey(rangeIndex int, writeID uint64) string {
	return fmt.Sprintf("%s%04d/%d", getFloodPrefix(rangeIndex), l.round, writeID)
}

// newFloodItem returns a put of a new key.
func (l *containmentLoad) newFloodItem(rangeIndex int) batchItem {
	writeID := l.lastWriteID.Add(1)
	return batchItem{floodBucket, l.getFloodKey(rangeIndex, writeID), writeID}
}

// runFloodCaller keeps each batch in one range, so that the ranges that are down do not end the flood of the others.
func (l *containmentLoad) runFloodCaller(ctx context.Context, path accessPath) {
	for rangeIndex := rand.IntN(floodRangeCount); ctx.Err() == nil; {
		items := make([]batchItem, floodBatchSize)
		for index := range items {
			items[index] = l.newFloodItem(rangeIndex)
		}
		if calls := l.sendBatch(path, containmentCallTimeout, items); calls[0].code != codeOK {
			sleepFor(ctx, refusedFloodDelay)
		}
	}
}

// sendBatch records the outcomes of the items of floodBucket.
func (l *containmentLoad) sendBatch(path accessPath, timeout time.Duration, items []batchItem) (calls []call) {
	measured := measureCall(timeout, func(ctx context.Context) call {
		calls = path.sendBatch(ctx, items)
		return call{}
	})
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for index, item := range items {
		calls[index].endpoint, calls[index].start, calls[index].end = path.name, measured.start, measured.end
		if item.bucket == floodBucket {
			l.outcomes[item.writeID] = calls[index]
		}
	}
	return calls
}

// auditFlood requires that the flood's acknowledged puts exist, and that its refused ones do not.
func (l *containmentLoad) auditFlood() error {
	exists := map[uint64]bool{}
	for rangeIndex := range floodRangeCount {
		request := listRequest{bucket: floodBucket, prefix: fmt.Sprintf("%s%04d/", getFloodPrefix(rangeIndex), l.round), maxKeys: 1000}
		for listed, isFirst := (page{}), true; isFirst || listed.nextPageToken != ""; isFirst = false {
			pageToken := listed.nextPageToken
			if err := waitUntil(progressTimeout, func() error {
				if listed = callList(l.nativeEndpoints[0], containmentCallTimeout, request, pageToken); listed.code != codeOK {
					return errors.New(listed.message)
				}
				return nil
			}); err != nil {
				return err
			}
			for _, entry := range listed.objects {
				if exists[entry.writeID] = true; entry.isCorrupt {
					l.report.addFindings(newFinding(promiseIntegrity, "the flood's key %q has another payload than its put", entry.key))
				}
			}
		}
	}
	for writeID, outcome := range l.outcomes {
		switch l.report.addCount(groupResponses, "flood "+string(outcome.code), 1); {
		case outcome.code == codeOK && !exists[writeID]:
			l.report.addFindings(newFinding(promiseDurability, "the flood's put %d is missing: %v", writeID, outcome))
		case outcome.code == codeResourceExhausted && exists[writeID]:
			l.report.addFindings(newFinding(promiseNoEffect, "the flood's put %d was refused and applied: %v", writeID, outcome))
		case outcome.code != codeOK && !outcome.code.isRetryable():
			l.report.addFindings(newFinding(promiseRetryableErrors, "the flood's put %d: %v", writeID, outcome))
		}
	}
	return nil
}

// quietCaller sends one kind of call to the quiet buckets, one at a time.
type quietCaller struct {
	*containmentLoad
	path   accessPath
	kind   string
	random *rand.Rand
	// lastRefusal is the last call that was refused without a wait, or nil.
	lastRefusal atomic.Pointer[call]
}

const quietKey = "key"

var quietCalls = map[string]func(c *quietCaller, bucket string) call{
	"get": func(c *quietCaller, bucket string) call {
		return callGet(c.path, containmentCallTimeout, bucket, quietKey)
	},
	"put": func(c *quietCaller, bucket string) call {
		return callWrite(c.path, containmentCallTimeout, &writeRequest{id: c.lastWriteID.Add(1), bucket: bucket, key: quietKey})
	},
	"listing": func(c *quietCaller, bucket string) call {
		return callList(c.path, containmentCallTimeout, listRequest{bucket: bucket, maxKeys: 1000}, "").call
	},
	"put in a batch after the flood's": func(c *quietCaller, bucket string) call {
		items := []batchItem{c.newFloodItem(0), {bucket, quietKey, c.lastWriteID.Add(1)}}
		return c.sendBatch(c.path, containmentCallTimeout, items)[1]
	},
	"get in a batch after a stranded one": func(c *quietCaller, bucket string) call {
		return c.sendBatch(c.path, containmentCallTimeout, []batchItem{{bucket: strandedPrefix + "0", key: "key"}, {bucket: bucket, key: quietKey}})[1]
	},
}

// run reports at most one finding.
func (c *quietCaller) run(ctx context.Context, send func(c *quietCaller, bucket string) call) {
	for hasFinding := false; ctx.Err() == nil; sleepFor(ctx, quietCallInterval) {
		sent := send(c, pickElement(c.random, *c.quietBuckets.Load()))
		c.report.addCount(groupOperations, "quiet "+c.kind, 1)
		if sent.code == codeOK || sent.code == codeNotFound {
			continue
		}
		c.report.addCount(groupResponses, "quiet "+string(sent.code), 1)
		if sent.code == codeResourceExhausted && sent.end-sent.start < admission.MaxStandingWait {
			c.lastRefusal.Store(&sent)
		}
		if !hasFinding && (c.isStrict || !sent.code.isRetryable()) {
			hasFinding = true
			c.report.addFindings(newFinding(promiseContainment, "%s", c.describeFailure(sent)))
		}
	}
}

func (c *quietCaller) describeFailure(failed call) string {
	return fmt.Sprintf("a quiet account's %s through %s got %s at %v, after %v: %s",
		c.kind, c.path.name, failed.code, failed.end.Round(time.Millisecond), (failed.end - failed.start).Round(time.Millisecond), failed.message)
}

// waitForQuietService returns once each quiet caller has gone for duration without an immediate refusal.
//
// That is what holds at any speed. A slow machine can make a call time out, be shed after admission.MaxStandingWait in a queue,
// or find a budget full for a moment. Refusals without a wait that never end show that others hold the account's share.
func (l *containmentLoad) waitForQuietService(duration time.Duration) {
	time.Sleep(duration)
	refused := slices.Clone(l.quietCallers)
	if err := waitUntil(progressTimeout, func() error {
		refused = slices.DeleteFunc(refused, func(c *quietCaller) bool {
			return c.lastRefusal.Load() == nil || readClock()-c.lastRefusal.Load().end >= duration
		})
		if len(refused) == 0 || len(l.report.getFindings()) > 0 {
			return nil
		}
		return errors.New(refused[0].describeFailure(*refused[0].lastRefusal.Load()))
	}); err != nil {
		l.report.addFindings(newFinding(promiseContainment, "%d quiet callers keep being refused: %v", len(refused), err))
	}
}
